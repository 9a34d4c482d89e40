package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/detector"
)

func newLargeHarness(t *testing.T) *harness {
	options := defaultOptions
	options.LargeClusterNodeCount = 30
	return newHarness(t, options, 30, 10, 300)
}

func TestSmallOrUnfinalizedClusterKeepsItsHeartbeatInterval(t *testing.T) {
	small, unfinalized := newHarness(t, defaultOptions, 30, 10, 300), newLargeHarness(t)
	unfinalized.state = clustertest.BuildUnfinalizedCluster(30, 10)
	unfinalized.electLeader()
	unfinalized.connectNodes(unfinalized.nodeList...)
	unfinalized.submitChange(clustertest.BuildIndexCreation("scans", 300, 2))
	unfinalized.runFor(2 * time.Second)
	for _, h := range []*harness{small, unfinalized} {
		h.crashNode(h.getPrimaryNode())
		h.runUntil(time.Second, "all shards are writable", h.isWritable)
		if interval := h.leader.GetDetector().GetHeartbeatInterval(); interval != detector.HeartbeatInterval {
			t.Fatalf("interval=%s at cluster version %d, expected %s", interval, h.state.ClusterVersion, detector.HeartbeatInterval)
		}
	}
}

func TestRarerHeartbeatsTolerateTheSameStall(t *testing.T) {
	h := newLargeHarness(t)
	node, interval := h.nodeList[0], h.leader.GetDetector().GetHeartbeatInterval()
	if interval != 3*detector.HeartbeatInterval {
		t.Fatalf("interval=%s, expected %s", interval, 3*detector.HeartbeatInterval)
	}
	// The stall begins just before a heartbeat is due.
	h.leader.HandleHeartbeat(h.now, node.id, nil)
	node.isSilent = true
	elapsed := h.runUntil(2*time.Second, "the node is down", func() bool { return !h.state.IsNodeAlive(node.id) })
	toleratedStall := defaultOptions.FailureTimeout - detector.HeartbeatInterval
	h.expectVerdictTime(elapsed, interval+toleratedStall, interval+toleratedStall+6*detector.TickInterval)
}

func TestSealsLeaveInTheTickOfTheVerdict(t *testing.T) {
	h := newLargeHarness(t)
	node := h.getPrimaryNode()
	node.isSilent = true
	h.sendSuspicions(suspicionDelay, slices.DeleteFunc(slices.Clone(h.nodeList), func(other *modelNode) bool { return other == node }), []*modelNode{node})
	h.runFor(40 * time.Millisecond)
	h.sendSuspicions(2*suspicionDelay, h.nodeList[1:], []*modelNode{node})
	h.runUntil(100*time.Millisecond, "the verdict", func() bool { return !h.leader.GetDetector().GetNode(node.id).Status.IsUp })
	if expected := 2 * h.countPrimaries(node.id); h.sealCount != expected || h.entryCount != 0 {
		t.Fatalf("sealCount=%d entryCount=%d, expected %d seals before any entry", h.sealCount, h.entryCount, expected)
	}
}

func TestNewSessionGetsItsSealsAtOnce(t *testing.T) {
	h := newLargeHarness(t)
	members := h.listMemberNodes()
	members[1].ignoresSeals = true
	h.crashNode(members[0])
	h.runUntil(time.Second, "seals are sent", func() bool { return h.sealCount > 0 })
	members[1].ignoresSeals = false
	h.connectNodes(members[1])
	h.runUntil(30*time.Millisecond, "all shards are writable", h.isWritable)
}
