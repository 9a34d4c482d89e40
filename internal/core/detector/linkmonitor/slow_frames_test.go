package linkmonitor

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// reportSlowFrames reports a frame of each peer to node 1 every 50 ms.
func (n *network) reportSlowFrames(duration time.Duration, peers ...protocol.NodeID) {
	for range duration / (50 * time.Millisecond) {
		for _, peer := range peers {
			n.nodes[1].HandleFrameProgress(peer, 250_000)
			n.advanceTime(50 * time.Millisecond / time.Duration(len(peers)))
		}
	}
}

func TestSeveralSlowLinksAreRelayedWithinASecond(t *testing.T) {
	n, peers := newNetwork(7, 7), []protocol.NodeID{2, 3, 4, 5, 6}
	n.canReach = func(from, to protocol.NodeID) bool { return to != 1 || from == 7 } // Probes queue behind the slow frames.
	n.reportSlowFrames(time.Second, peers...)
	for _, peer := range peers {
		if relay := n.nodes[1].GetRelay(peer); relay != 7 {
			t.Errorf("peer=%d has relay=%d, expected 7", peer, relay)
		}
	}
}

func TestBottleneckAtTheReceiverKeepsDirectPathsAndLimitsBursts(t *testing.T) {
	n, peers := newNetwork(20, 20), []protocol.NodeID{2, 3, 4, 5, 6}
	n.canReach = func(_, to protocol.NodeID) bool { return to != 1 }
	n.reportSlowFrames(maxBurstInterval-time.Second, peers...)
	if probeCount := n.nodes[1].probeCount; probeCount > 2*burstProbeCount {
		t.Errorf("probeCount=%d, expected at most two bursts", probeCount)
	}
	for _, peer := range peers {
		if relay := n.nodes[1].GetRelay(peer); relay != 0 {
			t.Errorf("peer=%d has relay=%d, expected the direct path", peer, relay)
		}
	}
}

func TestIdleRelayIsPreferredToOneWithSlowFramesOfAHigherRate(t *testing.T) {
	n := newNetwork(4, 4)
	receiver := n.nodes[1]
	delete(receiver.links, 4)
	for range 20 {
		receiver.HandleFrameProgress(3, 1_250_000)
		receiver.HandleFrameProgress(2, 125_000)
		n.advanceTime(50 * time.Millisecond)
	}
	if relay := receiver.GetRelay(2); relay != 4 {
		t.Errorf("relay=%d, expected the unconnected node 4", relay)
	}
}

func TestNodeWithSlowFramesRelaysIfNoOtherCan(t *testing.T) {
	n := newNetwork(4, 4)
	receiver := n.nodes[1]
	n.cutLinks([2]protocol.NodeID{1, 2}, [2]protocol.NodeID{2, 4})
	receiver.sendRequest(2)
	for deadline := n.now + time.Minute; receiver.pendingPeers[2] && n.now < deadline; n.advanceTime(pingDelay) {
		receiver.HandleFrameProgress(3, 1_250_000)
	}
	if relay := receiver.GetRelay(2); relay != 3 {
		t.Errorf("relay=%d, expected 3", relay)
	}
}

func TestOnlyRecentSlowFramesOfTwoRacksAreCongestion(t *testing.T) {
	n := newNetwork(6, 3)
	for _, step := range []struct {
		duration time.Duration
		peers    []protocol.NodeID
		expected bool
	}{
		{time.Second, []protocol.NodeID{2, 5, protocol.GatewayIDFlag}, false},
		{time.Second, []protocol.NodeID{2, 3}, true},
		{maxBurstInterval, []protocol.NodeID{3}, false},
	} {
		if n.reportSlowFrames(step.duration, step.peers...); n.nodes[1].IsCongested() != step.expected {
			t.Fatalf("isCongested=%t after %+v", !step.expected, step)
		}
	}
}

func TestPeersThatAnswerOnNoPathAreListedTogetherDuringCongestion(t *testing.T) {
	n := newNetwork(3, 3)
	n.reportSlowFrames(time.Second, 2, 3)
	n.cutLinks([2]protocol.NodeID{1, 2}, [2]protocol.NodeID{1, 3})
	n.nodes[1].sendRequest(2)
	n.advanceTime(failureTimeout / 2)
	n.nodes[1].sendRequest(3)
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{4 * failureTimeout, 0}, {failureTimeout / 2, 2}, {maxBurstInterval, 0}} {
		n.advanceTime(step.duration)
		if peers := n.nodes[1].ListSilentPeers(); len(peers) != step.expectedCount {
			t.Fatalf("the silent peers are %v after %+v", peers, step)
		}
	}
}

// Under the scheduler's limit the frames are small, and arrive at once, but the links still lose packets.
func TestLateAcknowledgementsProlongCongestion(t *testing.T) {
	n := newNetwork(6, 3)
	requireCongestion := func(expected bool, latency time.Duration, peers ...protocol.NodeID) {
		t.Helper()
		for range 3 {
			n.advanceTime(maxBurstInterval / 2)
			for _, peer := range peers {
				n.nodes[1].ObserveLatency(peer, latency)
			}
		}
		if n.nodes[1].IsCongested() != expected {
			t.Fatalf("isCongested=%t after latency=%s of peers %v", !expected, latency, peers)
		}
	}
	requireCongestion(false, time.Second, 2, 3)
	n.reportSlowFrames(time.Second, 2, 3)
	requireCongestion(true, 250*time.Millisecond, 2, 3)
	requireCongestion(false, time.Second, 1, 3)
	n.reportSlowFrames(time.Second, 2, 3)
	requireCongestion(false, 100*time.Millisecond, 2, 3)
}
