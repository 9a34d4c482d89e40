package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// runKeepingStartedCopies fails as soon as a shard has fewer started copies, or has them in fewer racks, than it had at the call.
func (h *harness) runKeepingStartedCopies(duration time.Duration) {
	h.t.Helper()
	before := h.state
	for endTime := h.now + duration; h.now < endTime; h.runStep() {
		for shard := range h.state.IterateShards {
			old := before.GetShard(shard.Id)
			if h.state.CountStartedCopies(shard) < min(3, before.CountStartedCopies(old)) || clustertest.CountRacks(h.state, shard) < clustertest.CountRacks(before, old) {
				h.t.Fatalf("shard={%v}, expected as many started copies and racks as in {%v}", shard, old)
			}
		}
	}
}

// The rack counts as lost, although its draining node still has a working copy of each shard.
func TestDrainKeepsItsCopiesWhileTheRestOfItsRackIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		rackCount int
		downtime  time.Duration
	}{
		"three racks, restart": {3, time.Second}, "three racks, outage": {3, 3 * shortRebuildDelay},
		"two racks, restart": {2, time.Second}, "two racks, outage": {2, 3 * shortRebuildDelay},
	} {
		t.Run(name, func(t *testing.T) {
			options := defaultOptions
			options.RebuildDelay = shortRebuildDelay
			h := newHarness(t, options, 2*test.rackCount, test.rackCount, 48)
			rack := h.listRack("rack0")
			h.blocksCatchUp = true
			h.submitChange(clustertest.BuildDrain(rack[0].id, true))
			h.runFor(time.Second)
			h.crashNode(rack[1])
			before := h.state
			h.runFor(test.downtime)
			for shard := range before.IterateShards {
				isOnDrainingNode := func(member *protocol.Copy) bool { return member.NodeId == rack[0].id }
				if current := h.state.GetShard(shard.Id); slices.ContainsFunc(shard.InSync, isOnDrainingNode) && !slices.ContainsFunc(current.InSync, isOnDrainingNode) {
					t.Fatalf("shard={%v} has lost its member on the draining node %d, without a replacement", current, rack[0].id)
				}
			}
			h.startNode(rack[1].id, rack[1].id)
			h.blocksCatchUp = false
			h.runUntil(20*time.Second, "the node is drained", func() bool { return h.countCopies(rack[0].id) == 0 && h.isGreen() })
		})
	}
}

// rack0 is retired, and the only node of the rack that replaces it registers but never sends a heartbeat.
func TestRetiredRackKeepsItsCopiesWhileItsReplacementIsDown(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = shortRebuildDelay
	h := newHarness(t, options, 6, 3, 48)
	h.submitChange(clustertest.BuildRegistration(7, 7, 4, 1))
	h.runFor(time.Second)
	for _, node := range h.listRack("rack0") {
		h.submitChange(clustertest.BuildDrain(node.id, true))
	}
	h.runKeepingStartedCopies(3 * shortRebuildDelay)
}

// The only node of a third rack restarts while a node of the first two drains.
func TestDrainKeepsThreeCopiesWhileANewRackIsBrieflyDown(t *testing.T) {
	h := newHarness(t, defaultOptions, 4, 2, 48)
	h.submitChange(clustertest.BuildRegistration(5, 5, 3, 1))
	h.blocksCatchUp = true
	h.runFor(time.Second)
	h.submitChange(clustertest.BuildDrain(1, true))
	h.runKeepingStartedCopies(10 * time.Second)
}

func TestIndexCreatedDuringARackLossIsDrained(t *testing.T) {
	h, _ := startWithLostRack(t, 12, 3)
	h.submitChange(clustertest.BuildIndexCreation("parcels", 24, 2))
	h.runFor(time.Second)
	h.submitChange(clustertest.BuildDrain(1, true))
	h.runKeepingStartedCopies(5 * time.Second)
	if copyCount := h.countCopies(1); copyCount > 0 {
		t.Fatalf("copyCount=%d on the draining node, expected 0; waits=%v", copyCount, h.leader.ListWaits(h.now))
	}
}
