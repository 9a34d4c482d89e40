package failover_test

import (
	"maps"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// buildSilenceReport returns the message of a node that has no path to peers.
func buildSilenceReport(peers ...*modelNode) *protocol.NodeMessage {
	var ids []protocol.NodeID
	for _, peer := range peers {
		ids = append(ids, peer.id)
	}
	return &protocol.NodeMessage{UnresponsiveNodeIds: ids, SilentNodeIds: ids}
}

func TestReplicasThatAnswerPingsDoNotMakeTheirPrimaryIsolated(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.blocksCatchUp = true
	// A silence that has ended before the request does not count.
	h.leader.HandleNodeMessage(h.now, members[0].id, buildSilenceReport(members[1:]...))
	h.runFor(300 * time.Millisecond)
	h.requestRemovalWithoutSilence(members[1:]...)
	for range 20 {
		// Attempts time out in both directions, which causes member checks.
		h.leader.HandleNodeMessage(h.now, members[0].id, &protocol.NodeMessage{UnresponsiveNodeIds: []uint64{members[1].id, members[2].id}})
		h.leader.HandleNodeMessage(h.now, members[1].id, &protocol.NodeMessage{UnresponsiveNodeIds: []uint64{members[0].id}})
		h.runFor(250 * time.Millisecond)
		if causes := h.leader.GetDetector().ListDegradationCauses(); len(causes) > 0 || h.getPrimaryNode() != members[0] {
			t.Fatalf("causes=%v and shard={%v}, expected no degraded node and the same primary", causes, h.state.GetShard(1))
		}
	}
	// The primary does not repeat its request when it is cut off later.
	for range 8 {
		h.leader.HandleNodeMessage(h.now, members[0].id, buildSilenceReport(members[1:]...))
		h.leader.HandleNodeMessage(h.now, members[1].id, buildSilenceReport(members[0]))
		h.runFor(100 * time.Millisecond)
	}
	expected := map[string]string{h.state.Nodes[members[0].id].Name: "could not reach its peers"}
	if causes := h.leader.GetDetector().ListDegradationCauses(); !maps.Equal(causes, expected) {
		t.Fatalf("causes=%v, expected %v", causes, expected)
	}
}

func TestRemovalRequestsAloneRevealIsolationBeforeFinalization(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	h.state = clustertest.BuildUnfinalizedCluster(3, 3)
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.submitChange(clustertest.BuildIndexCreation("scans", 1, 2))
	h.runFor(2 * time.Second)
	members := h.listMemberNodes()
	h.requestRemovalWithoutSilence(members[1:]...)
	h.runUntil(200*time.Millisecond, "a replica leads", func() bool { return h.getPrimaryNode() != members[0] })
}

// Beside a lost rack the node stays up, and its peers exceed the primary limit without it.
func TestRepeatedlyStalledNodeDoesNotRegainPrimariesBetweenStalls(t *testing.T) {
	for _, stallIntervalCount := range []int{3, 10} {
		h := newHarnessWithLostRack(t)
		stalled := h.listRack("rack0")[0]
		h.reportLateLinks(stalled, 0)
		returnedCount := 0
		for elapsedCount := range 150 {
			if stalled.health = nil; elapsedCount%stallIntervalCount == 0 {
				stalled.health = &protocol.NodeHealth{IsDiskStalled: true}
			}
			previousCount := h.countPrimaries(stalled.id)
			h.reportLinks(func(node, peer *modelNode) uint32 {
				if node == stalled || peer == stalled {
					return 500_000
				}
				return 1000
			})
			h.runFor(200 * time.Millisecond)
			if h.countPrimaries(stalled.id) > previousCount {
				returnedCount++
			}
		}
		if returnedCount > 1 {
			t.Errorf("stallIntervalCount=%d: primaries returned in %d intervals, expected at most 1", stallIntervalCount, returnedCount)
		}
		stalled.health = nil
		h.runUntil(time.Minute, "the node leads again", func() bool { return h.countPrimaries(stalled.id) > 0 })
	}
}
