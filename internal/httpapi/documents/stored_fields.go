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

// storedFieldCache has the fields that one request's stored_fields selects in each index.
type storedFieldCache map[*protocol.IndexSettings][]mapping.StoredField

// resolveStoredFields returns an incomplete list once the call's filter deadline has expired.
func (s *fieldSelection) resolveStoredFields(call *rest.Call, index *protocol.Index) []mapping.StoredField {
	resolved, isCached := s.resolvedFields[index.Settings]
	deadline := call.GetFilterDeadline()
	if isCached || !deadline.AllowScan(len(index.Settings.Mappings)) {
		return resolved
	}
	selectsAll, resolvedNames := slices.Contains(s.storedFields, "*"), map[string]bool{}
	isSelected := func(name string) bool {
		_, isListed := slices.BinarySearch(s.storedFields, name)
		return (selectsAll || isListed) && !resolvedNames[name]
	}
	catalog.GetMappings(index).VisitStoredFields(isSelected, deadline.AllowScan, func(field mapping.StoredField) (continues bool) {
		const overheadSize = 64
		size := overheadSize + len(field.Name)
		for _, path := range field.SourcePaths {
			size += overheadSize + len(path)
		}
		resolved, resolvedNames[field.Name] = append(resolved, field), true
		return call.ReserveFilteredOutput(size)
	})
	if !deadline.IsExpired() {
		s.resolvedFields[index.Settings] = resolved
	}
	return resolved
}

// appendStoredFields appends the fields member after a comma, unless it would be empty. As in OpenSearch, it has those of
// stored_fields that the mappings declare with "store": true.
func (s *fieldSelection) appendStoredFields(output []byte, call *rest.Call, index *protocol.Index, source []byte) []byte {
	allowScan := call.GetFilterDeadline().AllowScan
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
	hasFields := false
	for _, field := range s.resolveStoredFields(call, index) {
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
			case !hasFields:
				output = append(jsonvalue.AppendString(output, `,"fields":{`, field.Name), ":["...)
			default:
				output = append(jsonvalue.AppendString(output, ",", field.Name), ":["...)
			}
			output, valueCount = append(output, value...), valueCount+1
			return true
		}
		isRefused := slices.ContainsFunc(field.SourcePaths, func(path string) bool {
			const setupSize = 512 // Starting an extraction takes as long as scanning this many bytes.
			return !allowScan(setupSize+len(source)) || !fields.VisitSourceValues(source, path, appendValue)
		})
		if valueCount > 0 {
			output, hasFields = append(output, ']'), true
		}
		if isRefused {
			break
		}
	}
	if hasFields {
		output = append(output, '}')
	}
	return output
}
