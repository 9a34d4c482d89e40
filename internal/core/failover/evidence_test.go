package failover_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// suspicionDelay is the silence after which model observers report a node, and they repeat that every 20 ms.
const suspicionDelay = 40 * time.Millisecond

// runSuspicions runs until duration has passed or the suspects are down, and returns the time since their silence began.
func (h *harness) runSuspicions(duration time.Duration, observers []*modelNode, suspects ...*modelNode) time.Duration {
	start := h.now
	for h.now-start < duration && slices.ContainsFunc(suspects, func(node *modelNode) bool { return h.state.IsNodeAlive(node.id) }) {
		if silence := h.now - start; silence >= suspicionDelay && silence%(20*time.Millisecond) == 0 {
			h.sendSuspicions(silence, observers, suspects)
		}
		h.runStep()
	}
	return h.now - start
}

func (h *harness) sendSuspicions(silence time.Duration, observers, suspects []*modelNode) {
	message := &protocol.NodeMessage{}
	for _, suspect := range suspects {
		message.Suspicions = append(message.Suspicions, &protocol.Suspicion{NodeId: suspect.id, SilenceMs: uint32(silence.Milliseconds())})
	}
	for _, observer := range observers {
		h.leader.HandleNodeMessage(h.now, observer.id, message)
	}
}

func (h *harness) listObservers() []*modelNode {
	return []*modelNode{h.listRack("rack1")[0], h.listRack("rack2")[0]}
}

func setSilent(isSilent bool, nodes ...*modelNode) {
	for _, node := range nodes {
		node.isSilent = isSilent
	}
}

func (h *harness) expectVerdictTime(actual, minimum, maximum time.Duration) {
	h.t.Helper()
	if actual < minimum || actual > maximum {
		h.t.Fatalf("the verdict came after %s of silence, expected %s to %s", actual, minimum, maximum)
	}
}

func TestSuspectedRackFailsAsOneBeforeTheTimeout(t *testing.T) {
	h := newHarness(t, defaultOptions, 150, 10, 3000)
	rack := h.listRack("rack3")
	setSilent(true, rack...)
	// The other nodes of the rack have no observers.
	h.expectVerdictTime(h.runSuspicions(time.Second, h.listObservers(), rack[0]), 100*time.Millisecond, 110*time.Millisecond)
	h.runUntil(20*time.Millisecond, "all shards are writable", h.isWritable)
	h.expectEntryCount(2)
}

func TestSuspectedNodeFailsAsFastAsARack(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	suspect := h.listRack("rack3")[0]
	suspect.isSilent = true
	h.expectVerdictTime(h.runSuspicions(time.Second, h.listObservers(), suspect), 100*time.Millisecond, 110*time.Millisecond)
	h.runFor(time.Second)
	for _, node := range h.nodeList {
		if h.state.IsNodeAlive(node.id) == (node == suspect) {
			t.Fatalf("node %d has is_alive=%t, expected only node %d to be down", node.id, h.state.IsNodeAlive(node.id), suspect.id)
		}
	}
}

func TestObserversInTheOnlyRackAreEnough(t *testing.T) {
	h := newHarness(t, defaultOptions, 4, 1, 4)
	h.nodes[1].isSilent = true
	h.expectVerdictTime(h.runSuspicions(time.Second, h.nodeList[1:3], h.nodes[1]), 100*time.Millisecond, 110*time.Millisecond)
}

func TestSuspectThatAnswersProbesStaysUp(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	h.runSuspicions(3*time.Second, h.listObservers(), h.listRack("rack3")...)
	if h.expectEntryCount(0); h.probeCount == 0 {
		t.Fatal("probeCount=0, expected the suspects to be probed")
	}
}

func TestWeakEvidenceFallsBackToTheFailureTimeout(t *testing.T) {
	for name, weakenEvidence := range map[string]func(h *harness, suspect *modelNode) (observers []*modelNode){
		"observers in one rack": func(h *harness, _ *modelNode) []*modelNode { return h.listRack("rack1") },
		"stalled observer": func(h *harness, _ *modelNode) []*modelNode {
			h.listObservers()[0].health = &protocol.NodeHealth{SchedulingDelayMs: 300}
			return h.listObservers()
		},
		"jittery suspect": func(h *harness, suspect *modelNode) []*modelNode {
			suspect.health = &protocol.NodeHealth{SchedulingDelayMs: 100}
			return h.listObservers()
		},
		"jittery cluster": func(h *harness, _ *modelNode) []*modelNode {
			for _, node := range h.nodeList[20:] {
				node.health = &protocol.NodeHealth{SchedulingDelayMs: 100}
			}
			return h.listObservers()
		},
		"suspect short of CPU time": func(h *harness, suspect *modelNode) []*modelNode {
			suspect.health = &protocol.NodeHealth{IsShortOfCpu: true}
			return h.listObservers()
		},
		"cluster short of CPU time": func(h *harness, _ *modelNode) []*modelNode {
			for _, node := range h.nodeList[20:] {
				node.health = &protocol.NodeHealth{IsShortOfCpu: true}
			}
			return h.listObservers()
		},
		"late heartbeat": func(h *harness, suspect *modelNode) []*modelNode {
			suspect.isSilent = true
			h.runFor(200 * time.Millisecond)
			suspect.isSilent = false
			return h.listObservers()
		},
		"stalled leader": func(h *harness, _ *modelNode) []*modelNode {
			h.now += 100 * time.Millisecond
			return h.listObservers()
		},
		"restarted suspect": func(h *harness, suspect *modelNode) []*modelNode {
			h.startNode(suspect.id, suspect.id)
			return h.listObservers()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, defaultOptions, 30, 10, 90)
			suspect := h.listRack("rack3")[0]
			observers := weakenEvidence(h, suspect)
			h.runFor(200 * time.Millisecond)
			suspect.isSilent = true
			h.expectVerdictTime(h.runSuspicions(time.Second, observers, suspect), 500*time.Millisecond, 620*time.Millisecond)
		})
	}
}

func TestRackEvidenceOutweighsModerateJitter(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{SchedulingDelayMs: 40, IsShortOfCpu: true}
	}
	h.runFor(time.Second)
	rack := h.listRack("rack3")
	setSilent(true, rack...)
	h.expectVerdictTime(h.runSuspicions(time.Second, h.listObservers(), rack...), 110*time.Millisecond, 130*time.Millisecond)
}

func TestBriefStallsOfTwoBusyNodesAreNoSilentRack(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{SchedulingDelayMs: 60, IsShortOfCpu: true}
	}
	h.runFor(time.Second)
	rack := h.listRack("rack0")
	rack[0].isSilent = true
	h.runSuspicions(200*time.Millisecond, h.listObservers(), rack[0])
	rack[1].isSilent = true
	h.runSuspicions(120*time.Millisecond, h.listObservers(), rack...)
	setSilent(false, rack...)
	h.runFor(10 * time.Second)
	setSilent(true, rack...)
	h.runSuspicions(300*time.Millisecond, h.listObservers(), rack...)
	setSilent(false, rack...)
	h.runFor(time.Second)
	h.expectEntryCount(0)
}

func TestSilenceInManyRacksIsCongestion(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	suspects := append(h.listRack("rack3"), h.listRack("rack4")[0], h.listRack("rack5")[0])
	setSilent(true, suspects...)
	h.expectVerdictTime(h.runSuspicions(time.Second, h.listObservers(), suspects...), 500*time.Millisecond, 620*time.Millisecond)
}

func TestLateHeartbeatsOnALossyNetworkEvictOnlyANodeThatPeersMiss(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{SchedulingDelayMs: 150}
	}
	h.runFor(time.Second)
	late, failed := h.listRack("rack3")[0], h.listRack("rack4")[0]
	setSilent(true, late, failed)
	h.expectVerdictTime(h.runSuspicions(time.Second, h.listObservers(), failed), 500*time.Millisecond, 620*time.Millisecond)
	if h.runFor(400 * time.Millisecond); !h.state.IsNodeAlive(late.id) {
		t.Fatal("a node that no peer misses is down after 1 s, expected it to be alive")
	}
	h.runUntil(400*time.Millisecond, "the late node is down", func() bool { return !h.state.IsNodeAlive(late.id) })
}

func TestWronglyEvictedNodeIsReadmittedAtOnceAndNotEvictedAgain(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	suspect := h.listRack("rack3")[0]
	for range 3 {
		suspect.isSilent = true
		h.runFor(300*time.Millisecond - h.runSuspicions(300*time.Millisecond, h.listObservers(), suspect))
		suspect.isSilent = false
		h.runFor(350 * time.Millisecond)
		if !h.isGreen() || h.countEvictions() != 1 {
			t.Fatalf("isGreen=%t after %d evictions, expected green after 1", h.isGreen(), h.countEvictions())
		}
	}
}

func TestFlappingNodeIsDampedAfterAnEarlyVerdict(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	suspect := h.listRack("rack3")[0]
	for range 10 {
		suspect.isSilent = true
		h.runFor(time.Second - h.runSuspicions(time.Second, h.listObservers(), suspect))
		suspect.isSilent = false
		h.runFor(time.Second)
	}
	if downCount := h.countEvictions(); downCount != 1 {
		t.Fatalf("the node was evicted %d times, expected 1", downCount)
	}
}

func TestNewLeaderAcceptsTheSilenceThatObserversMeasured(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	rack, late := h.listRack("rack3"), h.listRack("rack4")[0]
	setSilent(true, append(rack, late)...)
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.sendSuspicions(150*time.Millisecond, h.listObservers(), rack)
	h.runUntil(35*time.Millisecond, "the rack is down", func() bool { return h.countEvictions() > 0 })
	for _, node := range h.nodeList {
		if h.state.IsNodeAlive(node.id) == slices.Contains(rack, node) {
			t.Fatalf("node %d has is_alive=%t, expected only rack3 to be down", node.id, h.state.IsNodeAlive(node.id))
		}
	}
}

func TestLongSyncOfAStarvedProcessIsNoStalledDisk(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	h.nodes[1].health = &protocol.NodeHealth{IsDiskStalled: true, SchedulingDelayMs: 400}
	h.runFor(time.Second)
	h.expectEntryCount(0)
	h.nodes[1].health = &protocol.NodeHealth{IsDiskStalled: true, SchedulingDelayMs: 50}
	h.runUntil(200*time.Millisecond, "all shards are writable", func() bool { return h.countEvictions() == 1 && h.isWritable() })
}

func TestGatewaysCountAsLocationsOnlyIfTwoRacksCannotBeAsked(t *testing.T) {
	for rackCount, expectsEviction := range map[int]bool{2: true, 3: false} {
		h := newHarness(t, defaultOptions, 6, rackCount, 12)
		rack := h.listRack("rack1")
		setSilent(true, rack...)
		message := &protocol.NodeMessage{Suspicions: []*protocol.Suspicion{{NodeId: rack[0].id, SilenceMs: 40}}}
		for range 15 {
			for index, location := range []string{"gateway/a", "gateway/b"} {
				h.leader.HandleGatewayMessage(h.now, &protocol.Node{Id: protocol.GatewayIDFlag | uint64(index), Rack: location}, nil, message)
			}
			h.sendSuspicions(suspicionDelay, h.listRack("rack0")[:1], rack[:1])
			h.runFor(20 * time.Millisecond)
		}
		if isEvicted := !h.state.IsNodeAlive(rack[0].id); isEvicted != expectsEviction {
			t.Errorf("rackCount=%d: isEvicted=%t, expected %t", rackCount, isEvicted, expectsEviction)
		}
	}
}

// reportLateLinks reports for 10 s that the links of late are slow, and that the first congestedCount nodes are congested.
func (h *harness) reportLateLinks(late *modelNode, congestedCount int) {
	for range 50 {
		for index, node := range h.nodeList {
			report := &protocol.LatencyReport{IsCongested: index < congestedCount}
			for _, peer := range h.nodeList {
				latency := &protocol.PeerLatency{NodeId: peer.id, LatencyUs: 1000}
				if peer != node && (peer == late || node == late) {
					latency.LatencyUs = 500_000
				}
				report.Peers = append(report.Peers, latency)
			}
			h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{LatencyReport: report})
		}
		h.runFor(200 * time.Millisecond)
	}
}

func TestLateLinksMakeNoNodeSlowWhileMostNodesAreCongested(t *testing.T) {
	for congestedCount, expectsVerdict := range map[int]bool{1: true, 2: false} {
		h := newHarness(t, defaultOptions, 3, 3, 6)
		late := h.nodeList[0]
		h.reportLateLinks(late, congestedCount)
		if hasVerdict := h.state.Nodes[late.id].Slowness != nil; hasVerdict != expectsVerdict {
			t.Errorf("congestedCount=%d: hasVerdict=%t, expected %t", congestedCount, hasVerdict, expectsVerdict)
		}
	}
}

func TestSlowMemberStaysForItsRack(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Hour
	h := newHarness(t, options, 4, 2, 12)
	late := h.nodeList[0]
	h.blocksCatchUp = true // Model primaries would add an excluded copy back.
	h.reportLateLinks(late, 0)
	removedCount, retainedCount := 0, len(h.state.Nodes[late.id].GetSlowness().GetRetainedShardIds())
	for shard := range h.state.IterateShards {
		racks := map[string]bool{}
		for _, member := range shard.InSync {
			racks[h.state.Nodes[member.NodeId].Rack] = true
		}
		if len(racks) < 2 {
			t.Errorf("shard={%v}, expected members in two racks", shard)
		}
		if len(shard.Recovering) > 0 {
			removedCount++
		}
	}
	if removedCount == 0 || retainedCount == 0 {
		t.Errorf("removedCount=%d and retainedCount=%d, expected both above 0", removedCount, retainedCount)
	}
}
