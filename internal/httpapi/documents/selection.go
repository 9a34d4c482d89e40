package documents

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// fieldSelection says which parts of a document a response has. Only its cache changes. nil means that the
// client gave no selection, which is the whole source for a read and nothing for an update.
type fieldSelection struct {
	hasSourceOption bool
	omitsSource     bool
	filter          *jsonvalue.Filter
	storedFields    []string
	resolvedFields  storedFieldCache
}

// filterMemorySize is charged to the memory budget for each filter that a request body defines.
const filterMemorySize = 16 << 10

// maxSelectionSize bounds the JSON of one _source or stored_fields member.
const maxSelectionSize = 32 << 10

// applyParameters returns the selection after the query parameters.
func (s *fieldSelection) applyParameters(call *rest.Call) (_ *fieldSelection, err error) {
	includes, excludes := call.GetList("_source_includes"), call.GetList("_source_excludes")
	source := call.GetParameter("_source")
	if source != "true" && source != "false" && includes == nil {
		includes = rest.SplitList(source)
	}
	if source != "" || includes != nil || excludes != nil {
		s, err = s.replaceSource(source == "false", includes, excludes)
	}
	if storedFields := call.GetList("stored_fields"); storedFields != nil && err == nil {
		return s.replaceStoredFields(storedFields)
	}
	return s, err
}

func parseSelectionParameters(call *rest.Call) (*fieldSelection, error) {
	return (*fieldSelection)(nil).applyParameters(call)
}

// applyMember returns the selection after a body's "_source" or "stored_fields" member.
func (s *fieldSelection) applyMember(call *rest.Call, name string, value gjson.Result) (*fieldSelection, error) {
	if name == "_source" && value.IsBool() {
		return s.replaceSource(!value.Bool(), nil, nil)
	}
	if len(value.Raw) > maxSelectionSize {
		return nil, rest.NewArgumentError("[%s] has %d bytes, expected at most %d", name, len(value.Raw), maxSelectionSize)
	}
	includes, isValid := jsonvalue.GetScalarTexts(value)
	var excludes []string
	if name == "_source" && value.IsObject() {
		includes, isValid = nil, true
		for key, member := range value.ForEach {
			patterns, areScalars := jsonvalue.GetScalarTexts(member)
			switch key.Str {
			case "includes", "include":
				includes = patterns
			case "excludes", "exclude":
				excludes = patterns
			default:
				isValid = false
			}
			isValid = isValid && areScalars
		}
	}
	if !isValid {
		return nil, rest.NewArgumentError("[%s] is %s, expected field names", name, value.Raw)
	}
	if name != "_source" {
		const sizePerStoredField = 32
		if err := call.ReserveMemory(sizePerStoredField * len(includes)); err != nil {
			return nil, err
		}
		return s.replaceStoredFields(includes)
	}
	const compiledSizePerPatternByte = 256
	if err := call.ReserveMemory(filterMemorySize + compiledSizePerPatternByte*min(len(value.Raw), 2*jsonvalue.MaxPatternsSize)); err != nil {
		return nil, err
	}
	return s.replaceSource(false, includes, excludes)
}

func (s *fieldSelection) replaceSource(omitsSource bool, includes, excludes []string) (_ *fieldSelection, err error) {
	replaced := &fieldSelection{hasSourceOption: true, omitsSource: omitsSource}
	if s != nil {
		replaced.storedFields, replaced.resolvedFields = s.storedFields, s.resolvedFields
	}
	if len(includes)+len(excludes) > 0 {
		if replaced.filter, err = jsonvalue.NewSourceFilter(includes, excludes); err != nil {
			return nil, rest.NewArgumentError("[_source]: %v", err)
		}
	}
	return replaced, nil
}

func (s *fieldSelection) replaceStoredFields(storedFields []string) (*fieldSelection, error) {
	for _, name := range storedFields {
		if name != "*" && strings.Contains(name, "*") || name == "_none_" {
			return nil, rest.NewUnsupportedError("[%s] in [stored_fields]", name)
		}
	}
	var replaced fieldSelection
	if s != nil {
		replaced = *s
	}
	replaced.storedFields, replaced.resolvedFields = slices.Compact(slices.Sorted(slices.Values(storedFields))), storedFieldCache{}
	if !replaced.hasSourceOption {
		replaced.omitsSource = !slices.Contains(storedFields, "_source")
	}
	return &replaced, nil
}

func (s *fieldSelection) includesSource() bool {
	return s == nil || !s.omitsSource
}

// needsSource reports whether the primary must send the source.
func (s *fieldSelection) needsSource() bool {
	return s.includesSource() || slices.ContainsFunc(s.storedFields, func(name string) bool { return !strings.HasPrefix(name, "_") })
}

func (s *fieldSelection) appendSource(output []byte, call *rest.Call, index *protocol.Index, source []byte) []byte {
	source = catalog.FilterStoredSource(call, index, source)
	if s == nil || s.filter == nil {
		return append(output, source...)
	}
	return s.filter.AppendFiltered(output, source, call.GetFilterDeadline())
}

// appendMembers appends the _source and fields members, each after a comma.
func (s *fieldSelection) appendMembers(output []byte, call *rest.Call, index *protocol.Index, source []byte) []byte {
	if s.includesSource() {
		output = s.appendSource(append(output, `,"_source":`...), call, index, source)
	}
	if s == nil || len(s.storedFields) == 0 {
		return output
	}
	return s.appendStoredFields(output, call, index, source)
}
