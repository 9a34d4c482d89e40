package catalog

import (
	"slices"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// maxDefinitionSize bounds one index's mappings and inert settings. A change sends both the old and the new
// definition in one request of at most 2 MiB.
const maxDefinitionSize = 1020 << 10

func computeDefinitionSize(settings *protocol.IndexSettings) int {
	const maxEntryOverheadSize = 12
	size := len(settings.GetMappings())
	for name, value := range settings.GetOtherSettings() {
		if !slices.Contains(effectiveSettings, name) {
			size += len(name) + len(value) + maxEntryOverheadSize
		}
	}
	return size
}

// computeFieldNamesSize returns the bytes of the dotted names of mapping's fields, which stored_fields=* lists.
func computeFieldNamesSize(mapping gjson.Result, prefixSize int) (size int) {
	for name, field := range mapping.Get("properties").ForEach {
		nameSize := prefixSize + len(name.Str)
		size += nameSize + computeFieldNamesSize(field, nameSize+1)
	}
	return size
}

// CheckDefinitionGrowth refuses only growth beyond previous, which may be nil, so that a definition stored by an earlier
// release stays usable.
func CheckDefinitionGrowth(previous, settings *protocol.IndexSettings) error {
	if size := computeDefinitionSize(settings); size > maxDefinitionSize && size > computeDefinitionSize(previous) {
		return rest.NewArgumentError("the mappings and settings of the index would have %d bytes, expected at most %d", size, maxDefinitionSize)
	}
	size := computeFieldNamesSize(jsonvalue.View(settings.GetMappings()), 0)
	if size > maxFlatNamesSize && size > computeFieldNamesSize(jsonvalue.View(previous.GetMappings()), 0) {
		return rest.NewArgumentError("the dotted names of the mapped fields would have %d bytes, expected at most %d", size, maxFlatNamesSize)
	}
	return nil
}

// checkDefinitionSize compares a new index with its template, and accepts any restored index.
func checkDefinitionSize(state *cluster.State, request *protocol.AdminRequest) error {
	if index := request.GetUpdateIndex(); index != nil {
		return CheckDefinitionGrowth(state.FindIndexByUUID(index.Uuid).GetSettings(), index.Settings)
	}
	if index := request.GetCreateIndex(); index != nil && index.Restore == nil {
		templated, _ := buildIndex(state, index.Name, Definition{}) // After an error, the plain limits apply.
		return CheckDefinitionGrowth(templated.GetSettings(), index.Settings)
	}
	return nil
}
