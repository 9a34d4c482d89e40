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

func TestStartFailsIfTheNodeRunsAtItsAdvertisedAddress(t *testing.T) {
	options := newMinimalOptions()
	options.Name, options.Controllers, options.Logger = "node1", []string{"127.0.0.1:1"}, slog.New(slog.DiscardHandler)
	options.DataDirectory, options.TransportListen = t.TempDir(), "127.0.0.1:0"
	directory := openTestDirectory(t, options.DataDirectory)
	requireNoError(t, directory.close())
	original, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: options.Logger})
	requireNoError(t, err)
	defer original.Close()
	defer transport.NewMesh(original, transport.MeshOptions{NodeID: directory.identity.NodeID}).Close()
	options.TransportAdvertise = original.GetAddress()
	// The check passes if the original is starved of CPU until its timeout.
	for range 5 {
		var started *Node
		started, err = Start(options)
		if err != nil {
			break
		}
		requireNoError(t, started.Close())
	}
	requireErrorContains(t, err, "with the same node id")
}
