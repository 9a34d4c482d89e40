package dataplane

import (
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// pollingNode records the receivers of its state queries. It is connected to the nodes up to lastConnectedID.
type pollingNode struct {
	testNode
	hasSession      bool
	lastConnectedID protocol.NodeID
	queriedIDs      map[protocol.NodeID]bool
}

func (n *pollingNode) HasSession() bool                    { return n.hasSession }
func (n *pollingNode) IsConnected(id protocol.NodeID) bool { return id <= n.lastConnectedID }

func (n *pollingNode) Send(to protocol.NodeID, encoded []byte) {
	if frame, _ := ReceiveFrame(n, to, nil, encoded, nil); frame.Kind == FrameState {
		n.queriedIDs[to] = true
	}
}

func TestProcessWithoutSessionPollsForNewerStates(t *testing.T) {
	const nodeCount = 30
	state := clustertest.BuildCluster(nodeCount, 3)
	for name, test := range map[string]struct {
		id, lastConnectedID protocol.NodeID
		hasSession          bool
		expectedCount       int
	}{
		"node with a session":         {nodeCount, 20, true, 0},
		"node with 20 connections":    {nodeCount, 20, false, 20},
		"gateway with 20 connections": {protocol.GatewayIDFlag | 1, 20, false, 20},
		"gateway without connections": {protocol.GatewayIDFlag | 1, 0, false, nodeCount},
	} {
		n := &pollingNode{hasSession: test.hasSession, lastConnectedID: test.lastConnectedID, queriedIDs: map[protocol.NodeID]bool{}}
		n.Plane = NewPlane(test.id, NewDefaultOptions(), n, n, nil, nil)
		n.Tick() // It has no state yet.
		n.ApplyState(state, state.Nodes[nodeCount].Incarnation, nil, true)
		for range 5 {
			n.Step(n.driverTime+time.Second, &Inputs{})
			n.Tick()
			n.Flush()
		}
		if len(n.queriedIDs) != test.expectedCount {
			t.Errorf("%s: queried %d nodes, expected %d", name, len(n.queriedIDs), test.expectedCount)
		}
	}
}
