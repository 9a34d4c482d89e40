package failover_test

import (
	"testing"
	"time"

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
