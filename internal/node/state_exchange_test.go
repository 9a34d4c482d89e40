package node

import (
	"testing"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/stateexchange"
)

func TestRemovedNodeAuthenticatesWithThePeerState(t *testing.T) {
	n := &Node{environment: newTestEnvironment(t)}
	n.statePublisher, n.loop = n.states, &eventLoop{environment: n.environment}
	peerState := clustertest.BuildCluster(3, 3)
	n.publishState(&cluster.State{Version: peerState.Version - 1})
	// No event loop installs the state, as on a node that the state no longer lists.
	n.loop.receiveSnapshot(dataplane.Frame{
		Kind: dataplane.FrameState, Argument: peerState.Version, Payload: append([]byte{byte(stateexchange.KindState)}, wire.EncodeState(peerState)...),
	})
	if version := n.GetReceivedState().Version; version != peerState.Version {
		t.Errorf("version=%d, expected the peer's %d", version, peerState.Version)
	}
	n.publishState(&cluster.State{Version: peerState.Version + 1})
	if version := n.GetReceivedState().Version; version != peerState.Version+1 {
		t.Errorf("version=%d, expected the applied %d", version, peerState.Version+1)
	}
}

func FuzzReceiveSnapshot(f *testing.F) {
	f.Add([]byte{0})
	f.Add(wire.EncodeDelta(nil, clustertest.BuildCluster(3, 3).BuildSnapshot()))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		loop := &eventLoop{environment: newTestEnvironment(t)}
		loop.states.publishState(&cluster.State{})
		loop.receiveSnapshot(dataplane.Frame{Kind: dataplane.FrameState, Argument: 1, Payload: append([]byte{byte(stateexchange.KindState)}, snapshot...)})
		if frames := loop.inbox.pending.Frames; len(frames) > 0 && frames[0].State == nil {
			t.Fatal("a frame without State was posted")
		}
	})
}
