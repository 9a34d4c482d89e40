package indices

import (
	"context"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/timeutil"
)

const (
	// maxExpiryRequestCount bounds the shards that one call asks together, so that admission does not refuse them.
	maxExpiryRequestCount = 256
	expiryRetryInterval   = 50 * time.Millisecond
)

// waitForExpiries reports whether every shard of indices has, by the deadline, removed the documents that were due before its
// retention was last raised or removed. Every document that is readable afterwards follows the current retention.
func (h *handlers) waitForExpiries(call *rest.Call, indices []*protocol.Index) bool {
	ctx, cancel := context.WithDeadline(context.Background(), call.GetDeadline())
	defer cancel()
	state := h.catalog.GetState()
	var shardIDs []protocol.ShardID
	for _, index := range indices {
		if index = state.FindIndexByUUID(index.Uuid); index != nil && index.ExpiryWatermarkNs != nil {
			for number := range uint64(index.Settings.ShardCount) {
				shardIDs = append(shardIDs, index.FirstShardId+number)
			}
		}
	}
	for len(shardIDs) > 0 {
		requests := make([]protocol.Request, min(len(shardIDs), maxExpiryRequestCount))
		for i := range requests {
			requests[i] = protocol.Request{Shard: shardIDs[i], Writes: []protocol.Write{{Action: protocol.ActionAwaitExpiry, Version: state.Version}}}
		}
		if h.catalog.Execute(requests, time.Until(call.GetDeadline())) == nil && haveAllCompleted(requests) {
			shardIDs = shardIDs[len(requests):]
		} else if !timeutil.SleepFor(ctx, expiryRetryInterval) {
			return false
		}
	}
	return true
}

func haveAllCompleted(requests []protocol.Request) bool {
	for i := range requests {
		if outcome := requests[i].WriteResults[0].Outcome; outcome != protocol.OutcomeOK && outcome != protocol.OutcomeIndexDeleted {
			return false
		}
	}
	return true
}
