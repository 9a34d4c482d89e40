package catalog

import (
	"context"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// maxAwaitRequestCount bounds the shards that one call asks together, so that admission does not refuse them.
	maxAwaitRequestCount = 256
	awaitRetryInterval   = 50 * time.Millisecond
)

// WaitForShards reports whether each shard has, by the deadline, completed a protocol.ActionAwaitState for stateVersion
// or been deleted.
func (c *IndexResolver) WaitForShards(shardIDs []protocol.ShardID, stateVersion uint64, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for len(shardIDs) > 0 {
		requests := make([]protocol.Request, min(len(shardIDs), maxAwaitRequestCount))
		for i := range requests {
			requests[i] = protocol.Request{Shard: shardIDs[i], Writes: []protocol.Write{{Action: protocol.ActionAwaitState, Version: stateVersion}}}
		}
		if c.Execute(requests, time.Until(deadline)) == nil && haveAllCompleted(requests) {
			shardIDs = shardIDs[len(requests):]
		} else if !timeutil.SleepFor(ctx, awaitRetryInterval) {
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

// FenceIndices reports whether, by the deadline, every shard of indices enforces the write block and the aliases of the
// state with the returned version, which is this process's current one. Every write that an earlier state allowed is
// then either committed or never will be.
func (c *IndexResolver) FenceIndices(indices []*protocol.Index, deadline time.Time) (stateVersion uint64, isFenced bool) {
	state := c.GetState()
	var shardIDs []protocol.ShardID
	for _, index := range indices {
		shardIDs = append(shardIDs, state.ListServingShards(index)...)
	}
	return state.Version, c.WaitForShards(shardIDs, state.Version, deadline) && c.waitForDeletions(indices, deadline)
}

// WaitForWitnesses reports whether, by the deadline, every catalog check requires this process's current list of indices and aliases.
func (c *IndexResolver) WaitForWitnesses(deadline time.Time) bool {
	stateVersion := c.GetState().Version
	hasApplied := func(node protocol.NodeID) bool {
		version, isKnown := c.appliedVersions.Load(node)
		return isKnown && version.(uint64) >= stateVersion
	}
	for {
		awaited := c.GetState().ListAwaitedWitnesses(hasApplied)
		if len(awaited) == 0 || time.Now().After(deadline) {
			return len(awaited) == 0
		}
		for _, node := range awaited {
			c.startVersionQuery(node)
		}
		time.Sleep(propagationQueryInterval)
	}
}

// waitForDeletions reports whether none of indices is being deleted at some time before the deadline.
func (c *IndexResolver) waitForDeletions(indices []*protocol.Index, deadline time.Time) bool {
	_, areComplete := c.WaitForState(deadline, func(state *cluster.State) bool {
		return !slices.ContainsFunc(indices, func(index *protocol.Index) bool {
			current := state.Indices[index.Name]
			return current.GetUuid() == index.Uuid && current.Deletion != nil
		})
	})
	return areComplete
}
