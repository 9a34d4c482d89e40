package stateexchange

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// testNode is node 1 of three, without a session. It records the receivers of its messages, and installs no state.
type testNode struct {
	*Exchange
	state     *cluster.State
	receivers map[Kind][]protocol.NodeID
}

func newTestNode() *testNode {
	n := &testNode{state: clustertest.BuildCluster(3, 3), receivers: map[Kind][]protocol.NodeID{}}
	n.Exchange = NewExchange(1, n)
	return n
}

func (n *testNode) GetState() *cluster.State         { return n.state }
func (n *testNode) HasSession() bool                 { return false }
func (n *testNode) IsConnected(protocol.NodeID) bool { return true }
func (n *testNode) InstallPeerState(*cluster.State)  {}

func (n *testNode) SendStateMessage(to protocol.NodeID, message Message) {
	n.receivers[message.Kind] = append(n.receivers[message.Kind], to)
}

func (n *testNode) ListStateSources() (peers, allNodes []protocol.NodeID) {
	return nil, []protocol.NodeID{1, 2, 3}
}

// expectRequest delivers an answer of the node with id from, and checks whether a request follows.
func (n *testNode) expectRequest(t *testing.T, now time.Duration, from protocol.NodeID, version uint64, isExpected bool) {
	t.Helper()
	clear(n.receivers)
	n.HandleMessage(now, from, Message{Kind: KindAnswer, Version: version})
	if isRequested := slices.Contains(n.receivers[KindRequest], from); isRequested != isExpected {
		t.Errorf("now=%v, from=%d, version=%d: isRequested=%t, expected %t", now, from, version, isRequested, isExpected)
	}
}

func TestSlowTransferIsNotRepeatedWithOtherNodes(t *testing.T) {
	n := newTestNode()
	version := n.state.Version + 2
	n.expectRequest(t, 0, 2, version, true)
	n.expectRequest(t, time.Second, 3, version, false)
	n.expectRequest(t, time.Second, 2, version, true) // The request or the state was lost.
	n.expectRequest(t, initialTransferTimeout, 3, version, true)
	n.expectRequest(t, 2*initialTransferTimeout, 2, version, false)
	n.state.Version++
	n.expectRequest(t, 2*initialTransferTimeout+time.Second, 2, version, true)
}

func TestRemovedNodeFetchesEachVersionOnce(t *testing.T) {
	n := newTestNode()
	version := n.state.Version + 1
	n.expectRequest(t, 0, 2, version, true)
	n.HandleMessage(0, 2, Message{Kind: KindState, Version: version, State: &cluster.State{Version: version}})
	n.expectRequest(t, time.Second, 2, version, false)
	n.expectRequest(t, 2*time.Second, 3, version+1, true)
}

func TestGatewayWithNewerVersionStartsSearchWithoutPolling(t *testing.T) {
	n := newTestNode()
	n.expectRequest(t, 0, protocol.GatewayIDFlag|1, n.state.Version+1, false)
	if queried := slices.Sorted(slices.Values(n.receivers[KindQuery])); !slices.Equal(queried, []protocol.NodeID{2, 3}) {
		t.Errorf("queried the nodes %v, expected [2 3]", queried)
	}
}
