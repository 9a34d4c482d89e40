package linkmonitor

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

const (
	failureTimeout = 600 * time.Millisecond
	// relayDuration is the longest time from a request on a broken path until its repetition is answered.
	relayDuration = 250 * time.Millisecond
)

// network connects monitors on a simulated clock. Each hop takes a millisecond.
type network struct {
	now      time.Duration
	state    *cluster.State
	nodes    map[protocol.NodeID]*testNode
	canReach func(from, to protocol.NodeID) bool
	// pausedNode receives its frames when it resumes.
	pausedNode protocol.NodeID
	inFlight   []frame
}

type frame struct {
	route   []protocol.NodeID
	deliver func()
}

type testNode struct {
	*Monitor
	network           *network
	pendingPeers      map[protocol.NodeID]bool
	isHandshakeQueued bool
	silenceReports    [][]protocol.NodeID

	pingCount, probeCount, dialingProbeCount, retryCount, reportCount, resetCount int
}

// newNetwork returns a cluster in which every pair of nodes has exchanged a request.
func newNetwork(nodeCount, rackCount int) *network {
	n := &network{now: time.Hour, state: clustertest.BuildCluster(nodeCount, rackCount), nodes: map[protocol.NodeID]*testNode{}}
	n.cutLinks()
	for id := range n.state.Nodes {
		node := &testNode{network: n, pendingPeers: map[protocol.NodeID]bool{}}
		node.Monitor, n.nodes[id] = NewMonitor(id, failureTimeout, node), node
		node.SetTime(n.now)
		node.ApplyState(n.state)
		for peer := range n.state.Nodes {
			if peer != id {
				node.sendRequest(peer)
			}
		}
	}
	n.advanceTime(10 * time.Millisecond)
	return n
}

// cutLinks breaks exactly the given links, in both directions.
func (n *network) cutLinks(links ...[2]protocol.NodeID) {
	isCut := map[[2]protocol.NodeID]bool{}
	for _, link := range links {
		isCut[link] = true
	}
	n.canReach = func(from, to protocol.NodeID) bool { return !isCut[[2]protocol.NodeID{min(from, to), max(from, to)}] }
}

// sendFrame runs deliver after the route's last hop. It skips hops that are zero.
func (n *network) sendFrame(deliver func(), route ...protocol.NodeID) {
	sent := frame{deliver: deliver}
	for _, hop := range route {
		if hop != 0 {
			sent.route = append(sent.route, hop)
		}
	}
	n.inFlight = append(n.inFlight, sent)
}

func (n *network) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		n.now += time.Millisecond
		for id, node := range n.nodes {
			if node.SetTime(n.now); n.now%(10*time.Millisecond) == 0 && id != n.pausedNode {
				node.testPaths()
				node.reportSilentPeers()
			}
		}
		arriving := n.inFlight
		n.inFlight = nil
		for _, sent := range arriving {
			switch {
			case sent.route[1] == n.pausedNode:
				n.inFlight = append(n.inFlight, sent)
			case !n.canReach(sent.route[0], sent.route[1]):
			case len(sent.route) == 2:
				sent.deliver()
			default:
				n.sendFrame(sent.deliver, sent.route[1:]...)
			}
		}
	}
}

func (t *testNode) sendRequest(peer protocol.NodeID) {
	t.pendingPeers[peer] = true
	relay := t.RouteFrame(peer, true)
	t.network.sendFrame(func() {
		receiver := t.network.nodes[peer]
		receiver.HandleFrame(t.nodeID, relay, false)
		replyRelay := receiver.RouteFrame(t.nodeID, false)
		t.network.sendFrame(func() {
			delete(t.pendingPeers, peer)
			t.HandleFrame(peer, replyRelay, true)
		}, peer, replyRelay, t.nodeID)
	}, t.nodeID, relay, peer)
}

func (t *testNode) SendPing(peer protocol.NodeID, sendTime time.Duration) {
	t.pingCount++
	t.network.sendFrame(func() { t.HandlePong(peer, sendTime) }, t.nodeID, peer, t.nodeID)
}

func (t *testNode) SendProbe(peer, relay protocol.NodeID, mayDial bool) {
	if t.probeCount++; mayDial {
		t.dialingProbeCount++
	}
	t.network.sendFrame(func() { t.HandleProbe(peer, relay) }, t.nodeID, relay, peer, relay, t.nodeID)
}

func (t *testNode) AnnounceDirectPath(peer protocol.NodeID) {
	t.network.sendFrame(func() { t.network.nodes[peer].HandleDirectPath(t.nodeID) }, t.nodeID, peer)
}

func (t *testNode) RetryRequests(peer protocol.NodeID) {
	if t.pendingPeers[peer] {
		t.retryCount++
		t.network.sendFrame(func() { t.sendRequest(peer) }, t.nodeID, t.nodeID)
	}
}

func (t *testNode) SendToController(message *protocol.NodeMessage) {
	t.silenceReports = append(t.silenceReports, message.SilentNodeIds)
}

func (t *testNode) ReportUnresponsive(protocol.NodeID)     { t.reportCount++ }
func (t *testNode) Disconnect(protocol.NodeID)             { t.resetCount++ }
func (t *testNode) IsHandshakeQueued(protocol.NodeID) bool { return t.isHandshakeQueued }

// expectReply sends a request from node 1 to node 2.
func (n *network) expectReply(t *testing.T, timeout time.Duration) {
	t.Helper()
	n.nodes[1].sendRequest(2)
	if n.advanceTime(timeout); n.nodes[1].pendingPeers[2] {
		t.Fatalf("no reply within %v; path=%+v", timeout, n.nodes[1].links[2])
	}
}

// expectRelayed checks both ends of the path between nodes 1 and 2.
func (n *network) expectRelayed(t *testing.T, expected bool) {
	t.Helper()
	if first, second := n.nodes[1].GetRelay(2) != 0, n.nodes[2].GetRelay(1) != 0; first != expected || second != expected {
		t.Fatalf("isRelayed is %t and %t, expected %t", first, second, expected)
	}
}

func TestWorkingPathsCostNoMessages(t *testing.T) {
	n := newNetwork(3, 3)
	n.expectReply(t, 2*time.Millisecond)
	if n.advanceTime(time.Minute); n.nodes[1].pingCount+n.nodes[1].probeCount != 0 {
		t.Errorf("pingCount=%d and probeCount=%d, expected 0", n.nodes[1].pingCount, n.nodes[1].probeCount)
	}
}

func TestBrokenLinkIsRelayedUntilItHeals(t *testing.T) {
	n := newNetwork(3, 3)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.expectReply(t, relayDuration)
	n.advanceTime(time.Minute)
	n.expectRelayed(t, true)
	n.expectReply(t, 4*time.Millisecond)

	n.cutLinks()
	n.advanceTime((requiredPongCount + 1) * directPingInterval)
	n.expectRelayed(t, false)
	n.expectReply(t, 2*time.Millisecond)
}

func TestPingOfAnIdlePeerReplacesOnlyABrokenPath(t *testing.T) {
	n := newNetwork(3, 3)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.nodes[1].PingPeer(2)
	n.nodes[1].PingPeer(3)
	n.advanceTime(relayDuration)
	if broken, working := n.nodes[1].GetRelay(2), n.nodes[1].GetRelay(3); broken != 3 || working != 0 {
		t.Errorf("the relays are %d and %d, expected 3 and none", broken, working)
	}
}

func TestFirstSearchAvoidsBothRacksOfABrokenLink(t *testing.T) {
	n := newNetwork(30, 3)
	n.canReach = func(from, to protocol.NodeID) bool { return from%3 == to%3 || from%3 == 0 || to%3 == 0 }
	for peer := protocol.NodeID(2); peer <= 30; peer += 3 {
		n.nodes[1].sendRequest(peer)
	}
	if n.advanceTime(relayDuration); len(n.nodes[1].pendingPeers) != 0 {
		t.Errorf("pendingPeers=%v, expected none", n.nodes[1].pendingPeers)
	}
}

func TestOnlyAWorkingRelayGetsData(t *testing.T) {
	n := newNetwork(6, 1)
	delete(n.nodes[1].links, 6) // The only working relay needs a dial.
	n.cutLinks([][2]protocol.NodeID{{1, 2}, {2, 3}, {2, 4}, {2, 5}}...)
	sender := n.nodes[1]
	sender.sendRequest(2)
	for deadline := n.now + 5*time.Minute; sender.pendingPeers[2] && n.now < deadline; { // Each search is random.
		n.advanceTime(time.Second)
	}
	if sender.pendingPeers[2] || sender.retryCount != 1 {
		t.Errorf("pendingPeers=%v and retryCount=%d, expected none and 1", sender.pendingPeers, sender.retryCount)
	}
}

func TestPeersRequestsDoNotHideAOneWayFailure(t *testing.T) {
	n := newNetwork(3, 3)
	n.canReach = func(from, to protocol.NodeID) bool { return from != 1 || to != 2 }
	n.nodes[1].sendRequest(2)
	for range relayDuration / time.Millisecond {
		n.nodes[1].HandleFrame(2, 0, false)
		n.advanceTime(time.Millisecond)
	}
	n.expectRelayed(t, true)
}

func TestLossyLinkStaysRelayed(t *testing.T) {
	n := newNetwork(3, 3)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.expectReply(t, relayDuration)
	n.canReach = func(from, to protocol.NodeID) bool { return from == 3 || to == 3 || n.now/time.Second%2 == 0 }
	for range 100 {
		n.expectReply(t, 4*time.Millisecond)
		n.advanceTime(pingDelay)
		n.expectRelayed(t, true)
	}
}

func TestFailedRelayIsReplacedAtBothEnds(t *testing.T) {
	n := newNetwork(4, 4)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.expectReply(t, relayDuration)
	n.pausedNode = n.nodes[1].links[2].relay
	n.expectReply(t, relayDuration)
}

func TestDirectPathReplacesTheOnlyRelay(t *testing.T) {
	n := newNetwork(3, 3)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.expectReply(t, relayDuration)
	n.cutLinks([2]protocol.NodeID{2, 3})
	n.expectReply(t, relayDuration)
	n.expectRelayed(t, false)
}

func TestBothEndsAgreeAfterSimultaneousSearches(t *testing.T) {
	n := newNetwork(20, 20)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.nodes[2].sendRequest(1)
	n.expectReply(t, relayDuration+pingDelay)
	n.expectReply(t, 4*time.Millisecond)
	if first, second := n.nodes[1].links[2].relay, n.nodes[2].links[1].relay; first != second {
		t.Errorf("relays are %d and %d, expected the same", first, second)
	}
}

func TestRepliesFollowThePeersNewRelay(t *testing.T) {
	n := newNetwork(5, 5)
	for _, step := range []struct {
		delay                        time.Duration
		incomingRelay, expectedRelay protocol.NodeID
	}{
		{0, 3, 3},
		{3 * pingDelay, 4, 4},
		{pingDelay / 10, 5, 4}, // Both ends may have changed at once, and must not keep swapping.
		{pingDelay, 5, 5},
	} {
		n.now += step.delay
		n.nodes[1].SetTime(n.now)
		n.nodes[1].HandleFrame(2, step.incomingRelay, false)
		if relay := n.nodes[1].RouteFrame(2, false); relay != step.expectedRelay {
			t.Fatalf("relay=%d after %+v", relay, step)
		}
	}
}

func TestReplyingNodeLeavesARelayThatOnlyItUses(t *testing.T) {
	n := newNetwork(3, 3)
	n.nodes[2].HandleFrame(1, 3, false) // Node 3 delivers an old frame, and stops.
	n.pausedNode = 3
	n.nodes[1].sendRequest(2)
	n.advanceTime(relayDuration)
	n.expectRelayed(t, false)
	if n.nodes[1].pendingPeers[2] {
		t.Error("the request whose reply was lost has not been repeated")
	}
}

func TestPausedPeerIsReportedButNotRelayed(t *testing.T) {
	n := newNetwork(6, 3)
	sender := n.nodes[1]
	n.pausedNode = 2
	sender.sendRequest(2)
	if n.advanceTime(failureTimeout / 2); sender.reportCount != 1 {
		t.Errorf("reportCount=%d after half the failure timeout, expected 1", sender.reportCount)
	}
	if n.advanceTime(time.Minute); sender.probeCount > 4*60 {
		t.Errorf("probeCount=%d in a minute, expected at most 4 per second", sender.probeCount)
	}
	sender.HandleProbe(2, 3) // It overtakes the direct answers.
	n.pausedNode = 0
	if n.advanceTime(pingDelay); sender.retryCount != 0 || sender.pendingPeers[2] {
		t.Errorf("retryCount=%d and pendingPeers=%v, expected none", sender.retryCount, sender.pendingPeers)
	}
	n.expectRelayed(t, false)
}

func TestStuckHandshakeIsBypassedWithoutDialing(t *testing.T) {
	n := newNetwork(3, 3)
	n.nodes[1].isHandshakeQueued = true
	n.cutLinks([2]protocol.NodeID{1, 2})
	if n.expectReply(t, relayDuration); n.nodes[1].dialingProbeCount != 0 {
		t.Errorf("dialingProbeCount=%d, expected 0", n.nodes[1].dialingProbeCount)
	}
}

func TestRestartResetsOnlyABrokenConnection(t *testing.T) {
	n := newNetwork(3, 3)
	n.cutLinks([2]protocol.NodeID{1, 2})
	n.expectReply(t, relayDuration)
	restarted, _, _ := cluster.Apply(n.state, &protocol.Command{Changes: []*protocol.Change{clustertest.BuildRegistration(2, 2, 3, 2)}})
	for id, expectedCount := range map[protocol.NodeID]int{1: 1, 3: 0} {
		if n.nodes[id].ApplyState(restarted); n.nodes[id].resetCount != expectedCount || n.nodes[id].GetRelay(2) != 0 {
			t.Errorf("node %d has resetCount=%d and path=%+v, expected %d and a direct path", id, n.nodes[id].resetCount, n.nodes[id].links[2], expectedCount)
		}
	}
}
