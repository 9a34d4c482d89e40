package failover_test

import (
	"maps"
	"testing"
	"time"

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

// Beside a lost rack the node stays up, and its peers exceed the primary limit without it.
func TestRepeatedlyStalledNodeDoesNotRegainPrimariesBetweenStalls(t *testing.T) {
	for _, test := range []struct {
		h           *harness
		stallPeriod time.Duration
		isSlow      bool
	}{
		{newHarness(t, defaultOptions, 3, 3, 30), 2 * time.Second, false},
		{newHarness(t, defaultOptions, 9, 3, 90), 600 * time.Millisecond, true},
	} {
		h, stalled, returnCount := test.h, test.h.listRack("rack0")[0], 0
		setSilent(true, h.listRack("rack2")...)
		h.runFor(5 * time.Second)
		if h.reportLateLinks(stalled, 0); (h.state.Nodes[stalled.id].Slowness != nil) != test.isSlow {
			t.Fatalf("node={%v}, expected isSlow=%t", h.state.Nodes[stalled.id], test.isSlow)
		}
		const step = 200 * time.Millisecond
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += step {
			stalled.health = &protocol.NodeHealth{IsDiskStalled: elapsed%test.stallPeriod == 0}
			h.reportLinks(func(node, peer *modelNode) uint32 {
				if node == stalled || peer == stalled {
					return 500_000
				}
				return 1000
			})
			previousCount := h.countPrimaries(stalled.id)
			if h.runFor(step); h.countPrimaries(stalled.id) > previousCount {
				returnCount++
			}
		}
		if returnCount > 1 {
			t.Errorf("isSlow=%t: primaries returned in %d steps, expected at most 1", test.isSlow, returnCount)
		}
		h.runUntil(time.Minute, "the node leads again", func() bool { return h.countPrimaries(stalled.id) > 0 })
	}
}

func TestRecoveringCopyIsIsolatedOnlyByLastingSilence(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 6, 1)
	members := h.listMemberNodes()
	primary, recovering := members[0], members[2]
	recovering.blocksCatchUp = true
	h.requestRemovalWithoutSilence(recovering)
	for _, phase := range []struct {
		name               string
		message            *protocol.NodeMessage
		duration           time.Duration
		expectedCauseCount int
	}{
		{"attempts time out", &protocol.NodeMessage{UnresponsiveNodeIds: []uint64{recovering.id}}, 15 * time.Second, 0},
		{"pings are unanswered briefly", buildSilenceReport(recovering), time.Second, 0},
		{"pings stay unanswered", buildSilenceReport(recovering), 2 * time.Second, 1},
	} {
		for range phase.duration / (100 * time.Millisecond) {
			h.leader.HandleNodeMessage(h.now, primary.id, phase.message)
			h.runFor(100 * time.Millisecond)
		}
		if causes := h.leader.GetDetector().ListDegradationCauses(); len(causes) != phase.expectedCauseCount {
			t.Fatalf("%s: causes=%v, expected %d", phase.name, causes, phase.expectedCauseCount)
		}
	}
}

func TestOneSilentReplicaDoesNotMakeItsPrimaryIsolated(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.blocksCatchUp = true
	// The other replica has a slow disk, and answers pings.
	h.leader.HandleNodeMessage(h.now, members[0].id, buildSilenceReport(members[1]))
	h.requestRemovalWithoutSilence(members[1:]...)
	for range 50 {
		h.runFor(100 * time.Millisecond)
		if causes := h.leader.GetDetector().ListDegradationCauses(); len(causes) > 0 {
			t.Fatalf("causes=%v, expected no degraded node", causes)
		}
	}
}
