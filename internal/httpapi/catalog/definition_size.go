package catalog

import (
	"cmp"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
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

// checkDefinitionSize refuses only growth, so that a definition stored by an earlier release can shrink.
func checkDefinitionSize(state *cluster.State, request *protocol.AdminRequest) error {
	index := cmp.Or(request.GetCreateIndex(), request.GetUpdateIndex())
	size := computeDefinitionSize(index.GetSettings())
	if size > maxDefinitionSize && size > computeDefinitionSize(state.FindIndexByUUID(index.Uuid).GetSettings()) {
		return rest.NewArgumentError("the mappings and settings of the index would have %d bytes, expected at most %d", size, maxDefinitionSize)
	}
	return nil
}
