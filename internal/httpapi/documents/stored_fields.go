package documents

import (
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/fields"
	"syncset/internal/query/mapping"
)

// appendStoredFields appends the fields member after a comma, unless it would be empty. As in OpenSearch, it has those of
// stored_fields that the mappings declare with "store": true.
func (s *fieldSelection) appendStoredFields(output []byte, call *rest.Call, index *protocol.Index, source []byte) []byte {
	selectsAll, allowScan := slices.Contains(s.storedFields, "*"), call.GetFilterDeadline().AllowScan
	if !allowScan(len(index.Settings.Mappings)) {
		return output
	}
	// Many fields can repeat the same values, so the response's reservation for the source need not suffice.
	reservedEnd := len(output) + len(source)
	reserveOutput := func(size int) bool {
		const minGrowth, copyCount = 256, 2
		if len(output)+size <= reservedEnd {
			return true
		}
		growth := max(len(output)+size-reservedEnd, minGrowth)
		reservedEnd += growth
		return call.ReserveFilteredOutput(copyCount * growth)
	}
	appendedNames := map[string]bool{}
	isSelected := func(name string) bool {
		_, isListed := slices.BinarySearch(s.storedFields, name)
		return (selectsAll || isListed) && !appendedNames[name]
	}
	catalog.GetMappings(index).VisitStoredFields(isSelected, allowScan, func(field mapping.StoredField) (continues bool) {
		valueCount := 0
		appendValue := func(value string) bool {
			if value == "null" {
				value = field.NullValue
			}
			switch {
			case value == "":
				return true
			case valueCount > 0 && reserveOutput(len(value)+1):
				output = append(output, ',')
			case valueCount > 0 || !reserveOutput(len(field.Name)+len(value)):
				return false
			case len(appendedNames) == 0:
				output = append(jsonvalue.AppendString(output, `,"fields":{`, field.Name), ":["...)
			default:
				output = append(jsonvalue.AppendString(output, ",", field.Name), ":["...)
			}
			output, valueCount = append(output, value...), valueCount+1
			return true
		}
		isRefused := slices.ContainsFunc(field.SourcePaths, func(path string) bool {
			return !allowScan(len(source)) || !fields.VisitSourceValues(source, path, appendValue)
		})
		if valueCount > 0 {
			output, appendedNames[field.Name] = append(output, ']'), true
		}
		return !isRefused
	})
	if len(appendedNames) > 0 {
		output = append(output, '}')
	}
	return output
}
