package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// Only nodes run the fence of an alias. It must reach every index that had the alias, and a gateway's certificate may
// cover only some of them. A gateway waits until the cluster state says that a node has completed it.

const (
	// pendingFenceDelay lets a node that has received a change complete its fence, before another one repeats it.
	pendingFenceDelay = 50 * time.Millisecond
	// pendingFenceTimeout ends an attempt, so that the next one finds the index's current shards and primaries.
	pendingFenceTimeout = 30 * time.Second
)

// FenceAliases reports whether, by the deadline, no shard serves a name that matches one of patterns with an earlier
// meaning than in this process's state. That includes the changes of earlier requests that have timed out.
func (c *IndexResolver) FenceAliases(patterns []string, deadline time.Time) bool {
	isListed := map[string]bool{}
	for _, pattern := range patterns {
		isListed[pattern] = true
	}
	patterns = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return !strings.Contains(pattern, "*") })
	isSelected := func(name string) bool {
		return isListed[name] || slices.ContainsFunc(patterns, func(pattern string) bool { return MatchPattern(pattern, name) })
	}
	indices := c.GetState().ListUnfencedIndices(isSelected)
	if protocol.IsGateway(c.GetNodeID()) {
		return c.waitForConfirmedFences(indices, isSelected, deadline)
	}
	stateVersion, isFenced := c.FenceIndices(indices, deadline)
	if isFenced && len(indices) > 0 {
		c.confirmFences(indices, stateVersion, deadline)
	}
	return isFenced
}

// waitForConfirmedFences reports whether, at some time before the deadline, each of indices lists no selected name as
// unfenced, or has a fence of its changes so far. Later changes can keep a name listed indefinitely.
func (c *IndexResolver) waitForConfirmedFences(indices []*protocol.Index, isSelected func(name string) bool, deadline time.Time) bool {
	_, areConfirmed := c.WaitForState(deadline, func(state *cluster.State) bool {
		unfenced := map[string]*protocol.Index{}
		for _, index := range state.ListUnfencedIndices(isSelected) {
			unfenced[index.Uuid] = index
		}
		indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool {
			current := unfenced[index.Uuid]
			return current == nil || current.Deletion == nil && current.FencedStateVersion >= index.AliasVersion
		})
		return len(indices) == 0
	})
	return areConfirmed
}

// confirmFences ignores an error, after which CompleteAliasFences asks the shards again.
func (c *IndexResolver) confirmFences(indices []*protocol.Index, stateVersion uint64, deadline time.Time) {
	fences := &protocol.AliasFences{StateVersion: stateVersion}
	for _, index := range indices {
		fences.IndexUuids = append(fences.IndexUuids, index.Uuid)
	}
	_, _ = c.SendAdminRequest(deadline, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ConfirmAliasFences{ConfirmAliasFences: fences}})
}

// fenceResult has the result of FenceIndices for one index.
type fenceResult struct {
	index        *protocol.Index
	stateVersion uint64
	isFenced     bool
}

// CompleteAliasFences runs the fences that are assigned to this node until ctx ends. They are those of gateways, of automatic
// creations, and of requests that have timed out. Each index has its own goroutine, so an unavailable one delays no other.
func (c *IndexResolver) CompleteAliasFences(ctx context.Context) {
	listPending := func(state *cluster.State) []*protocol.Index { return state.ListIndicesToFence(c.GetNodeID()) }
	isRunning, results := map[string]bool{}, make(chan fenceResult)
	for {
		service.WaitForState(ctx, c.Backend, func(state *cluster.State) bool { return len(isRunning)+len(listPending(state)) > 0 })
		if !timeutil.SleepFor(ctx, pendingFenceDelay) {
			return
		}
		c.confirmFenceResults(results, isRunning)
		for _, index := range listPending(c.GetState()) {
			if isRunning[index.Uuid] {
				continue
			}
			isRunning[index.Uuid] = true
			go func() {
				stateVersion, isFenced := c.FenceIndices([]*protocol.Index{index}, time.Now().Add(pendingFenceTimeout))
				select {
				case results <- fenceResult{index, stateVersion, isFenced}:
				case <-ctx.Done():
				}
			}()
		}
	}
}

// confirmFenceResults takes the results that are ready, removes their uuids from isRunning, and sends one request per state version.
func (c *IndexResolver) confirmFenceResults(results <-chan fenceResult, isRunning map[string]bool) {
	fencedIndices := map[uint64][]*protocol.Index{}
	for isReady := true; isReady; {
		select {
		case result := <-results:
			if delete(isRunning, result.index.Uuid); result.isFenced {
				fencedIndices[result.stateVersion] = append(fencedIndices[result.stateVersion], result.index)
			}
		default:
			isReady = false
		}
	}
	for stateVersion, indices := range fencedIndices {
		c.confirmFences(indices, stateVersion, time.Now().Add(pendingFenceTimeout))
	}
}
