package monitoring

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// shardFailure has no index, and the shard -1, if it concerns a node.
type shardFailure struct {
	Index  string            `json:"index,omitempty"`
	Shard  int               `json:"shard"`
	Reason map[string]string `json:"reason"`
}

type mergeCounts struct {
	Total      int            `json:"total"`
	Successful int            `json:"successful"`
	Failed     int            `json:"failed"`
	Failures   []shardFailure `json:"failures,omitempty"`
}

func (c *mergeCounts) addFailure(index string, shard int, err error) {
	c.Failures = append(c.Failures, shardFailure{index, shard, map[string]string{"type": "exception", "reason": err.Error()}})
}

// handleForceMerge removes deleted and replaced documents from the tables of the copies of each shard and,
// unless flush is false, from unlisted copies and from the logs of all nodes.
func (h *handlers) handleForceMerge(call *rest.Call) error {
	operation := copyOperation{
		write: protocol.Write{Action: protocol.ActionForceMerge}, finish: h.mergeRecoveringCopies,
		query: func(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (service.Checksum, error) {
			return service.Checksum{}, h.catalog.WaitForForceMerge(ctx, node, copyID, seqNo)
		},
	}
	var nodeFailures map[protocol.NodeID]error
	if call.GetParameter("flush") != "false" {
		operation.refusesLogCopies = true
		operation.finish = func(ctx context.Context, results []*shardResult) { nodeFailures = h.eraseNodes(ctx, results) }
	}
	results, err := h.runOnAllCopies(call, operation)
	if err != nil {
		return err
	}
	return call.WriteJSON(map[string]any{"_shards": countMergedCopies(results, nodeFailures)})
}

// countMergedCopies applies a node's failure to each of its copies. A failed node without any counts as one more copy.
// Every shard with a failed copy gets a reason.
func countMergedCopies(results []*shardResult, nodeFailures map[protocol.NodeID]error) (counts mergeCounts) {
	unreportedFailures := maps.Clone(nodeFailures)
	for _, result := range results {
		mergedCount, err := 0, result.err
		for _, member := range result.Copies {
			delete(unreportedFailures, member.nodeID)
			if nodeFailures[member.nodeID] == nil {
				mergedCount++
			}
			err = errors.Join(err, nodeFailures[member.nodeID])
		}
		if err == nil && mergedCount < result.targetCopyCount {
			err = fmt.Errorf("only %d of the shard's %d copies are available; repeat the request once the cluster is green", mergedCount, result.targetCopyCount)
		}
		maxCount := result.targetCopyCount
		if err != nil {
			maxCount-- // A moving shard has a further member, which must not hide the failure.
			counts.addFailure(result.Index, int(result.Shard), err)
		}
		counts.Total += result.targetCopyCount
		counts.Successful += min(mergedCount, maxCount)
	}
	for _, node := range slices.Sorted(maps.Keys(unreportedFailures)) {
		counts.Total++
		counts.addFailure("", -1, unreportedFailures[node])
	}
	counts.Failed = counts.Total - counts.Successful
	return counts
}
