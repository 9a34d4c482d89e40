package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

const shortRebuildDelay = 5 * time.Second

// startWithLostRack returns a cluster whose rack0 has been down for longer than the rebuild delay.
func startWithLostRack(t *testing.T, nodeCount, rackCount int) (h *harness, lostNodes []*modelNode) {
	options := defaultOptions
	options.RebuildDelay = shortRebuildDelay
	h = newHarness(t, options, nodeCount, rackCount, 48)
	lostNodes = h.listRack("rack0")
	for _, node := range lostNodes {
		h.crashNode(node)
	}
	h.runFor(2 * shortRebuildDelay)
	return h, lostNodes
}

// expectTwoLiveCopies also requires that each shard still lists a copy in rack0.
func (h *harness) expectTwoLiveCopies() {
	h.t.Helper()
	for shard := range h.state.IterateShards {
		copies := slices.Collect(shard.IterateCopies)
		liveCopies := slices.DeleteFunc(slices.Clone(copies), func(listed *protocol.Copy) bool { return h.state.Nodes[listed.NodeId].Rack == "rack0" })
		if len(liveCopies) != 2 || len(copies) == 2 || h.state.CountStartedCopies(shard) != 2 {
			h.t.Fatalf("shard={%v}, expected two started copies, and the others in rack0", shard)
		}
	}
}

func TestRestartDuringARackLossLeavesNoThirdCopy(t *testing.T) {
	for _, isRebuildSlow := range []bool{false, true} {
		h, _ := startWithLostRack(t, 12, 3)
		for _, node := range slices.Concat(h.listRack("rack1"), h.listRack("rack2")) {
			h.blocksCatchUp = isRebuildSlow
			h.crashNode(node)
			h.runFor(2 * time.Second)
			if !isRebuildSlow && !h.isWritable() {
				t.Fatalf("waits=%v, expected replacements before the rebuild delay", h.leader.ListWaits(h.now))
			}
			h.startNode(node.id, node.id)
			h.blocksCatchUp = false
			h.runFor(4 * time.Second)
			h.expectTwoLiveCopies()
		}
	}
}

func TestLostRackIsRebuiltOnlyAfterItsNodesAreRemoved(t *testing.T) {
	for _, rackCount := range []int{2, 3} {
		h, lostNodes := startWithLostRack(t, 12, rackCount)
		h.expectTwoLiveCopies()
		h.expectWait("all nodes of rack rack0 are down", "syncset remove-node")
		for _, node := range lostNodes {
			h.submitChange(clustertest.BuildNodeRemoval(node.id))
		}
		h.runUntil(5*time.Second, "all shards are green", h.isGreen)
	}
}

func TestNodeDrainsDuringARackLoss(t *testing.T) {
	h, _ := startWithLostRack(t, 12, 3)
	h.submitChange(clustertest.BuildDrain(1, true))
	h.runUntil(5*time.Second, "the node is drained", func() bool { return h.countCopies(1) == 0 })
	h.expectTwoLiveCopies()
}

func TestLostRackWithoutCopiesCostsNoMember(t *testing.T) {
	h := newHarness(t, defaultOptions, 4, 2, 48)
	h.blocksCatchUp = true
	h.submitChange(clustertest.BuildRegistration(5, 5, 3, 1)) // The only node of rack2 registers, and sends no heartbeat.
	h.runFor(10 * time.Second)
	if !h.checkAllShards(func(shard *protocol.Shard) bool { return len(shard.InSync) == 3 || len(shard.Recovering) > 0 }) {
		t.Fatalf("shards=%v, expected three members in each shard that never listed rack2", slices.Collect(h.state.IterateShards))
	}
}

func TestPrimariesAreBalancedDuringARackLoss(t *testing.T) {
	h, _ := startWithLostRack(t, 3, 3)
	h.crashNode(h.nodes[1])
	h.runFor(time.Second)
	h.startNode(1, 1)
	h.runFor(10 * time.Second)
	if first, second := h.countPrimaries(1), h.countPrimaries(2); first != second {
		t.Fatalf("the live nodes have %d and %d primaries, expected equal counts", first, second)
	}
}

func TestPrimariesAreBalancedWhileALostRackMayStillReturn(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Hour
	h := newHarness(t, options, 3, 3, 48)
	h.crashNode(h.listRack("rack0")[0])
	h.runFor(5 * time.Second)
	h.crashNode(h.nodes[1])
	h.runFor(time.Second)
	h.startNode(1, 1)
	h.runFor(10 * time.Second)
	if first, second := h.countPrimaries(1), h.countPrimaries(2); first != second {
		t.Fatalf("the live nodes have %d and %d primaries, expected equal counts", first, second)
	}
}

func TestNodesOfAReturningRackGetAnotherRebuildDelay(t *testing.T) {
	h, lostNodes := startWithLostRack(t, 12, 3)
	lastCopyID := h.state.BuildSnapshot().LastCopyId
	for _, node := range lostNodes[1:] {
		h.startNode(node.id, node.id)
		h.runFor(time.Second)
	}
	if actual := h.state.BuildSnapshot().LastCopyId; actual != lastCopyID {
		t.Fatalf("%d copies were rebuilt while the rack's nodes started, expected none", actual-lastCopyID)
	}
	h.runUntil(shortRebuildDelay, "the node that stays down is rebuilt", h.isGreen)
	if !h.hasDistinctRacks() {
		t.Fatalf("shards=%v, expected one copy per rack", slices.Collect(h.state.IterateShards))
	}
}

func TestLostNodeIsRebuiltOnAllOtherNodesOfItsRackAtOnce(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = shortRebuildDelay
	h := newHarness(t, options, 24, 3, 480)
	h.blocksCatchUp = true
	h.crashNode(h.nodes[3])
	h.runFor(2 * shortRebuildDelay)
	incomingCounts := map[protocol.NodeID]int{}
	for shard := range h.state.IterateShards {
		for _, recovering := range shard.Recovering {
			if recovering.NodeId != 3 && h.state.Nodes[recovering.NodeId].Rack == "rack0" {
				incomingCounts[recovering.NodeId]++
			}
		}
	}
	if lowest, _ := getRange(incomingCounts); len(incomingCounts) != 7 || lowest < 2 {
		t.Fatalf("incomingCounts=%v, expected several copies for each of the rack's 7 other nodes", incomingCounts)
	}
	h.blocksCatchUp = false
	if h.runUntil(5*time.Second, "all shards are green", h.isGreen); !h.hasDistinctRacks() {
		t.Fatalf("shards=%v, expected one copy per rack", slices.Collect(h.state.IterateShards))
	}
}
