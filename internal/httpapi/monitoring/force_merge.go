package monitoring

import (
	"context"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

type shardFailure struct {
	Index  string            `json:"index"`
	Shard  uint32            `json:"shard"`
	Reason map[string]string `json:"reason"`
}

// handleForceMerge removes deleted and replaced documents from the tables of all in-sync copies and,
// unless flush is false, from their nodes' logs.
func (h *handlers) handleForceMerge(call *rest.Call) error {
	operation := copyOperation{
		write: protocol.Write{Action: protocol.ActionForceMerge},
		query: func(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (service.Checksum, error) {
			return service.Checksum{}, h.catalog.WaitForForceMerge(ctx, node, copyID, seqNo)
		},
	}
	if call.GetParameter("flush") != "false" {
		operation.finishNode = h.catalog.EraseLog // A node's copies share one log.
	}
	results, err := h.runOnAllCopies(call, operation)
	if err != nil {
		return err
	}
	var counts struct {
		Total      int            `json:"total"`
		Successful int            `json:"successful"`
		Failed     int            `json:"failed"`
		Failures   []shardFailure `json:"failures,omitempty"`
	}
	for _, result := range results {
		counts.Total += result.targetCopyCount
		if counts.Successful += min(len(result.Copies), result.targetCopyCount); result.err != nil {
			counts.Failures = append(counts.Failures, shardFailure{result.Index, result.Shard, map[string]string{"type": "exception", "reason": result.err.Error()}})
		}
	}
	counts.Failed = counts.Total - counts.Successful
	return call.WriteJSON(map[string]any{"_shards": counts})
}
