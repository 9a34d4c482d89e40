package indices

import (
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// waitForExpiries reports whether every shard of indices has, by the deadline, removed the documents that were due before its
// retention was last raised or removed. Every document that is readable afterwards follows the current retention.
func (h *handlers) waitForExpiries(call *rest.Call, indices []*protocol.Index) bool {
	state := h.catalog.GetState()
	var shardIDs []protocol.ShardID
	for _, index := range indices {
		if index = state.FindIndexByUUID(index.Uuid); index != nil && index.ExpiryWatermarkNs != nil {
			for number := range uint64(index.Settings.ShardCount) {
				shardIDs = append(shardIDs, index.FirstShardId+number)
			}
		}
	}
	return h.catalog.WaitForShards(shardIDs, state.Version, call.GetDeadline())
}
