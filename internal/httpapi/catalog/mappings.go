package catalog

import (
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// inertMappingOptions only determine field types and indexing, which are stored and not enforced.
var inertMappingOptions = []string{
	"properties", "dynamic", "dynamic_templates", "dynamic_date_formats", "date_detection", "numeric_detection", "enabled", "_meta", "_field_names",
}

// ValidateMappings refuses the options that would change OpenSearch's results. Definition.Resolve checks _routing.
func ValidateMappings(mappings gjson.Result) error {
	for name, value := range mappings.ForEach {
		switch {
		case name.Str == "_source":
			for option, setting := range value.ForEach {
				isDefault := option.Str == "enabled" && setting.String() == "true" ||
					(option.Str == "includes" || option.Str == "excludes") && setting.IsArray() && len(setting.Array()) == 0
				if !isDefault {
					return rest.NewUnsupportedError("mapping option [_source.%s] with the value %s", option.Str, setting.Raw)
				}
			}
		case name.Str != "_routing" && !slices.Contains(inertMappingOptions, name.Str):
			return rest.NewUnsupportedError("mapping type or option [%s]", name.Str)
		}
	}
	return validateObjectMapping(mappings, true)
}

func validateObjectMapping(mapping gjson.Result, isRoot bool) error {
	if dynamic := mapping.Get("dynamic").String(); strings.HasPrefix(dynamic, "strict") {
		return rest.NewUnsupportedError("mapping option [dynamic] with the value [%s]", dynamic)
	}
	for name, field := range mapping.Get("properties").ForEach {
		if isRoot && (name.Str == "_routing" || name.Str == "_source") {
			return rest.NewArgumentError("mapping option [%s] is inside [properties], expected it at the top level of the mappings", name.Str)
		}
		if err := validateObjectMapping(field, false); err != nil {
			return err
		}
	}
	return nil
}

const sourceFilterCacheSize = 1024

// sourceFilters holds nil for mappings that exclude nothing. lru.New fails only for a size below 1.
var sourceFilters, _ = lru.New[*protocol.IndexSettings, *jsonvalue.Filter](sourceFilterCacheSize)

// FilterStoredSource removes what the index's _source mapping excludes. The first release accepted
// that mapping and stored whole documents, so every response with a source must pass through here.
func FilterStoredSource(call *rest.Call, index *protocol.Index, source []byte) []byte {
	if len(index.Settings.Mappings) == 0 || len(source) == 0 {
		return source
	}
	filter, isCached := sourceFilters.Peek(index.Settings)
	if !isCached {
		filter = newStoredSourceFilter(index)
		sourceFilters.Add(index.Settings, filter)
	}
	if filter == nil {
		return source
	}
	return filter.AppendFiltered(nil, source, call.GetFilterDeadline())
}

// IsSourceDisabled reports whether the index's mappings have _source.enabled=false.
func IsSourceDisabled(index *protocol.Index) bool {
	return gjson.GetBytes(index.Settings.Mappings, "_source.enabled").String() == "false"
}

func newStoredSourceFilter(index *protocol.Index) *jsonvalue.Filter {
	getPatterns := func(path string) (patterns []string) {
		for _, pattern := range gjson.GetBytes(index.Settings.Mappings, path).Array() {
			patterns = append(patterns, pattern.String())
		}
		return patterns
	}
	includes, excludes := getPatterns("_source.includes"), getPatterns("_source.excludes")
	if includes == nil && excludes == nil && !IsSourceDisabled(index) {
		return nil
	}
	filter, err := jsonvalue.NewSourceFilter(includes, excludes)
	if err != nil || IsSourceDisabled(index) {
		filter, _ = jsonvalue.NewSourceFilter(nil, []string{"*"})
	}
	return filter
}
