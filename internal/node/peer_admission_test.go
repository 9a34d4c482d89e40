package node

import (
	"log/slog"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/transport"
)

func TestOnlyTheRegisteredProcessOrAddressIsAdmitted(t *testing.T) {
	startMesh := func(options transport.MeshOptions) (*transport.Endpoint, *transport.Mesh) {
		endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
		testutil.RequireNoError(t, err)
		mesh := transport.NewMesh(endpoint, options)
		t.Cleanup(func() {
			mesh.Close()
			endpoint.Close()
		})
		return endpoint, mesh
	}
	for name, expected := range map[string]bool{"registered": true, "restarted": true, "clone": false, "unknown": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			env := newEnvironment(t.Context(), &Options{})
			n, outcomes := &Node{environment: env, statePublisher: env.states}, make(chan bool, 2)
			n.endpoint, _ = startMesh(transport.MeshOptions{
				NodeID: 1, AdmitPeer: n.admitPeer, OnFrame: func(protocol.NodeID, []byte) { outcomes <- true }, OnPeerDown: func(protocol.NodeID) {},
			})
			dialerEndpoint, dialer := startMesh(transport.MeshOptions{
				NodeID: 2, ResolveAddress: func(protocol.NodeID) string { return n.endpoint.GetAddress() }, OnPeerDown: func(protocol.NodeID) { outcomes <- false },
			})
			originalEndpoint, original := startMesh(transport.MeshOptions{NodeID: 2})
			record := &protocol.Node{Id: 2, TransportAddress: originalEndpoint.GetAddress(), MeshSessionId: original.GetSessionID()}
			switch name {
			case "registered":
				record.MeshSessionId = dialer.GetSessionID()
			case "restarted":
				record.TransportAddress = dialerEndpoint.GetAddress()
			case "unknown":
				record.Id = 3
			}
			n.publishState(cluster.BuildState(&protocol.StateDelta{Version: 1, Nodes: []*protocol.Node{record}}))
			testutil.WaitUntil(t, "the dial has the expected outcome", func() bool {
				dialer.Send(1, []byte("frame"))
				isDelivered := <-outcomes
				if isDelivered && !expected {
					t.Fatal("the frame was delivered, expected a refused connection")
				}
				return isDelivered == expected
			})
		})
	}
}
