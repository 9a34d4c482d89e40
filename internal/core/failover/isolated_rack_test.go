package failover_test

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// reportPartition makes the selected primaries report the copies beyond the partition, and request their removal.
func (h *harness) reportPartition(isReporting func(primary *protocol.Node) bool) {
	for shard := range h.state.IterateShards {
		primary := h.state.FindPrimaryNode(shard)
		if !isReporting(primary) {
			continue
		}
		message := &protocol.NodeMessage{}
		change := &protocol.ShardChange{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm}
		for listed := range shard.IterateCopies {
			if !h.nodes[listed.NodeId].isRunning || !h.isPartitioned(primary.Id, listed.NodeId) {
				continue
			}
			message.UnresponsiveNodeIds = append(message.UnresponsiveNodeIds, listed.NodeId)
			message.SilentNodeIds = message.UnresponsiveNodeIds
			if shard.FindMember(listed.Id) != nil && !listed.IsFailed {
				change.Removals, message.Changes = append(change.Removals, listed.Id), []*protocol.ShardChange{change}
			}
		}
		h.leader.HandleNodeMessage(h.now, primary.Id, message)
	}
}

// With a node down, a primary outside the isolated rack can lose all its replicas too, and report that first.
func TestIsolatedRackDoesNotKeepHealthyNodesDegraded(t *testing.T) {
	const reportInterval, maxFailoverTime = 250 * time.Millisecond, 4 * time.Second
	for _, isolatedRackDelay := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		h := newHarness(t, defaultOptions, 6, 3, 24)
		h.crashNode(h.nodes[2])
		h.runFor(5 * time.Second)
		h.isolatedRack = h.state.Nodes[1].Rack
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += reportInterval {
			h.reportPartition(func(primary *protocol.Node) bool {
				return primary.Rack != h.isolatedRack || elapsed >= isolatedRackDelay
			})
			h.runFor(reportInterval)
			if elapsed < isolatedRackDelay+maxFailoverTime {
				continue
			}
			for _, monitor := range h.leader.GetDetector().ListNodes() {
				if monitor.Status.IsDegraded && monitor.Record.Rack != h.isolatedRack {
					t.Fatalf("isolatedRackDelay=%s: node %d outside the isolated rack is degraded after %s", isolatedRackDelay, monitor.Record.Id, elapsed)
				}
			}
			h.runUntil(0, "all shards are writable", h.isWritable)
		}
	}
}
