package catalog

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/mapping"
)

// inertMappingOptions only determine field types and indexing, for which no write is refused.
var inertMappingOptions = []string{
	"properties", "dynamic", "dynamic_templates", "dynamic_date_formats", "date_detection", "numeric_detection", "enabled", "_meta", "_field_names",
}

// ValidateMappings refuses invalid fields, and the options that would change OpenSearch's results. Definition.Resolve checks _routing.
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
	if err := validateObjectMapping(mappings, true); err != nil {
		return err
	}
	if _, err := mapping.Parse(mappings); err != nil {
		return rest.NewError(http.StatusBadRequest, "mapper_parsing_exception", "%v", err)
	}
	return nil
}

// CheckMappingUpdate refuses an update that changes the type of one of index's fields, or the meaning of its values.
// It also returns the result of mapping.Mappings.IsRedefinedBy.
func CheckMappingUpdate(index *protocol.Index, update *mapping.Mappings) (redefinesFields bool, _ error) {
	stored, _ := mapping.Parse(jsonvalue.View(index.Settings.Mappings)) // An earlier release may have stored invalid fields.
	if err := stored.CheckUpdate(update); err != nil {
		return false, rest.NewArgumentError("%v in index [%s]", err, index.Name)
	}
	return stored.IsRedefinedBy(update), nil
}

func validateObjectMapping(object gjson.Result, isRoot bool) error {
	if dynamic := object.Get("dynamic").String(); strings.HasPrefix(dynamic, "strict") {
		return rest.NewUnsupportedError("mapping option [dynamic] with the value [%s]", dynamic)
	}
	for name, field := range object.Get("properties").ForEach {
		if isRoot && (name.Str == "_routing" || name.Str == "_source") {
			return rest.NewArgumentError("mapping option [%s] is inside [properties], expected it at the top level of the mappings", name.Str)
		}
		if err := validateObjectMapping(field, false); err != nil {
			return err
		}
	}
	return nil
}

// GetMappings returns a mapping.View of the fields of index, including the invalid ones that an earlier release stored.
func GetMappings(index *protocol.Index) *mapping.Mappings {
	return mapping.View(jsonvalue.View(index.Settings.Mappings))
}

// sourceFilters holds nil for mappings that exclude nothing.
var sourceFilters settingsCache[*jsonvalue.Filter]

// FilterStoredSource removes what the index's _source mapping excludes. The first release accepted
// that mapping and stored whole documents, so every response with a source must pass through here.
func FilterStoredSource(call *rest.Call, index *protocol.Index, source []byte) []byte {
	if len(index.Settings.Mappings) == 0 || len(source) == 0 {
		return source
	}
	filter := sourceFilters.getValue(index, newStoredSourceFilter)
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
