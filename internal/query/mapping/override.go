package mapping

import (
	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

// Override merges the mappings of a create request into those of its template. As in OpenSearch, objects are
// merged, and any other field of overrides replaces the template's definition whole.
func Override(template, overrides []byte) []byte {
	cleared, _ := document.Merge(template, appendClearingPatch(nil, gjson.ParseBytes(template), gjson.ParseBytes(overrides)))
	merged, _ := document.Merge(cleared, overrides)
	return merged
}

// appendClearingPatch appends a partial document that sets each replaced field of template to null.
func appendClearingPatch(patch []byte, template, overrides gjson.Result) []byte {
	templateFields, separator := template.Get("properties").Map(), `"properties":{`
	patch = append(patch, '{')
	for name, override := range overrides.Get("properties").ForEach {
		replaced, isDefined := templateFields[name.Str]
		if !isDefined {
			continue
		}
		patch, separator = append(patch, separator+name.Raw+":"...), ","
		if isContainer(getType(replaced)) && isContainer(getType(override)) {
			patch = appendClearingPatch(patch, replaced, override)
		} else {
			patch = append(patch, "null"...)
		}
	}
	if separator == "," {
		patch = append(patch, '}')
	}
	return append(patch, '}')
}
