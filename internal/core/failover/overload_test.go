package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// reportLinks sends one report of each working node about all of its working peers.
func (h *harness) reportLinks(getLatencyUs func(node, peer *modelNode) uint32) {
	for _, node := range h.nodeList {
		report := &protocol.LatencyReport{}
		for _, peer := range h.nodeList {
			if peer != node && peer.isWorking() {
				report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: peer.id, LatencyUs: getLatencyUs(node, peer)})
			}
		}
		if node.isWorking() {
			h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{LatencyReport: report})
		}
	}
}

func newHarnessWithLostRack(t *testing.T) *harness {
	h := newHarness(t, defaultOptions, 9, 3, 90)
	setSilent(true, h.listRack("rack2")...)
	h.runFor(5 * time.Second)
	return h
}

func TestPrimaryWithAcknowledgementsIsNotIsolated(t *testing.T) {
	for hasAcknowledgements, expectsDegradation := range map[bool]bool{true: false, false: true} {
		h := newHarnessWithLostRack(t)
		saturated := h.listRack("rack0")[0]
		if hasAcknowledgements {
			h.reportLinks(func(*modelNode, *modelNode) uint32 { return 700_000 })
		}
		h.runFor(100 * time.Millisecond)
		message := &protocol.NodeMessage{}
		for shard := range h.state.IterateShards {
			for _, member := range shard.InSync {
				if shard.GetPrimary().NodeId == saturated.id && member.NodeId != saturated.id {
					message.SilentNodeIds = append(message.SilentNodeIds, member.NodeId)
					message.Changes = append(message.Changes, &protocol.ShardChange{
						ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm, Removals: []protocol.CopyID{member.Id},
					})
				}
			}
		}
		h.leader.HandleNodeMessage(h.now, saturated.id, message)
		h.runFor(time.Second)
		if isDegraded := h.leader.GetDetector().GetNode(saturated.id).Status.IsDegraded; isDegraded != expectsDegradation {
			t.Errorf("hasAcknowledgements=%t: isDegraded=%t, expected %t", hasAcknowledgements, isDegraded, expectsDegradation)
		}
	}
}

func TestShortPauseBesideALostRackEvictsNoNode(t *testing.T) {
	h := newHarnessWithLostRack(t)
	rack := h.listRack("rack0")
	setSilent(true, rack[0])
	for range 15 {
		h.sendSuspicions(suspicionDelay, append(h.listRack("rack1"), rack[1:]...), rack[:1])
		if h.runFor(20 * time.Millisecond); !h.state.IsNodeAlive(rack[0].id) {
			t.Fatal("the node was declared down within 300 ms, expected after FailureTimeout")
		}
	}
	h.runUntil(400*time.Millisecond, "the node is down", func() bool { return !h.state.IsNodeAlive(rack[0].id) })
}

func TestSaturatedSendersIncriminateNoPeer(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 90)
	// Their load exempts the senders from a verdict. Their queues to one peer are the longest.
	senders := []*modelNode{h.listRack("rack0")[0], h.listRack("rack1")[0]}
	peer := h.listRack("rack2")[0]
	for range 50 {
		for _, node := range h.nodeList {
			report := &protocol.LatencyReport{}
			isSender := node == senders[0] || node == senders[1]
			for _, other := range h.nodeList {
				latency := &protocol.PeerLatency{NodeId: other.id, LatencyUs: 1000}
				if isSender && other == peer {
					latency.LatencyUs = 500_000
				} else if isSender {
					latency.LatencyUs = 30_000
				}
				report.Peers = append(report.Peers, latency)
			}
			if isSender {
				report.Load = 100 << 20
			}
			h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{LatencyReport: report})
		}
		h.runFor(200 * time.Millisecond)
	}
	h.expectEntryCount(0)
}

func TestSlowRackHandsOffThePrimariesOfSmallIndices(t *testing.T) {
	for shardCount := uint32(1); shardCount <= 16; shardCount++ {
		for _, rack := range []string{"rack0", "rack1", "rack2"} {
			h := newHarness(t, defaultOptions, 12, 3, shardCount)
			lateNodes := h.listRack(rack)
			for range 15 {
				h.reportLinks(func(node, peer *modelNode) uint32 {
					if slices.Contains(lateNodes, node) || slices.Contains(lateNodes, peer) {
						return 500_000
					}
					return 1000
				})
				h.runFor(200 * time.Millisecond)
			}
			for _, late := range lateNodes {
				if primaryCount := h.countPrimaries(late.id); primaryCount > 0 {
					t.Errorf("shardCount=%d: slow node %d has %d primaries, expected 0", shardCount, late.id, primaryCount)
				}
			}
		}
	}
}

func TestSlowNodeBesideALostRackKeepsThePrimariesThatOthersLackRoomFor(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Hour
	h := newHarness(t, options, 6, 3, 120)
	late := h.nodeList[0]
	h.reportDelay(late, 50*time.Millisecond) // A log copy would replace a node with much longer delays.
	if h.state.Nodes[late.id].Slowness == nil {
		t.Fatal("the late node has no verdict")
	}
	setSilent(true, h.listRack("rack2")...)
	h.runFor(3 * time.Second)
	for _, node := range h.nodeList {
		if primaryCount := h.countPrimaries(node.id); primaryCount > 36 {
			t.Errorf("node %d has %d primaries, expected at most 1.2 times the mean of 30", node.id, primaryCount)
		}
	}
	h.submitChange(clustertest.BuildDrain(late.id, true))
	h.runUntil(time.Second, "the draining node has no primaries", func() bool { return h.countPrimaries(late.id) == 0 })
}

func TestSlowNodeIsDeclaredDownForItsStalledDisk(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 90)
	late := h.nodeList[0]
	h.runUntil(5*time.Second, "the node is slow", func() bool {
		h.reportLinks(func(node, peer *modelNode) uint32 {
			if node == late || peer == late {
				return 40_000
			}
			return 1000
		})
		h.runFor(200 * time.Millisecond)
		return h.state.Nodes[late.id].Slowness != nil
	})
	late.health = &protocol.NodeHealth{IsDiskStalled: true}
	h.runUntil(time.Second, "the node is down", func() bool { return !h.state.IsNodeAlive(late.id) })
	if cause := h.leader.GetDetector().GetFailureCause(late.id); cause != "has a stalled disk" {
		t.Errorf("cause=%q, expected the stalled disk", cause)
	}
}

// reportDelay reports for 10 s that all links of late take delay.
func (h *harness) reportDelay(late *modelNode, delay time.Duration) {
	for range 50 {
		h.reportLinks(func(node, peer *modelNode) uint32 {
			if node == late || peer == late {
				return uint32(delay.Microseconds())
			}
			return 1000
		})
		h.runFor(200 * time.Millisecond)
	}
}

func TestVerySlowNodeBesideALostRackHandsOffAllPrimariesForGood(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 120)
	late := h.nodeList[0]
	h.reportDelay(late, 500*time.Millisecond)
	setSilent(true, h.listRack("rack2")...)
	h.reportDelay(late, 500*time.Millisecond)
	if primaryCount := h.countPrimaries(late.id); primaryCount > 0 {
		t.Errorf("the slow node has %d primaries, expected 0", primaryCount)
	}
	h.entryCount = 0
	h.reportDelay(late, 500*time.Millisecond)
	h.expectEntryCount(0)
}
