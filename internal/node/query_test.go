package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/transport"
)

// Readiness, status and metrics depend on this to report a blocked event loop.
func TestLocalQueryFailsWhileTheEventLoopIsBlocked(t *testing.T) {
	queries := newQueryService(newTestEnvironment(t), 1, gatewayRole{})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if answer := queries.answerLocalQuery(ctx, nodeQuery{AsksStateVersion: true}); answer.Error != context.DeadlineExceeded.Error() {
		t.Errorf("answer is %+v, expected a timeout", answer)
	}
}

// startTestMesh returns a mesh that listens on the loopback interface, and its address.
func startTestMesh(t *testing.T, options transport.MeshOptions) (*transport.Mesh, string) {
	endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	mesh := transport.NewMesh(endpoint, options)
	t.Cleanup(func() {
		mesh.Close()
		endpoint.Close()
	})
	return mesh, endpoint.GetAddress()
}

// startUnregisteredNode starts a node whose only controller never answers.
func startUnregisteredNode(t *testing.T, options Options) *Node {
	controller, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	options.Controllers, options.TransportListen, options.Logger = []string{controller.Addr().String()}, "127.0.0.1:0", slog.New(slog.DiscardHandler)
	n, err := Start(options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(controller.Close(), n.Close())) })
	return n
}

func TestUnregisteredNodeRefusesRepositoryRequests(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory = t.TempDir()
	n := startUnregisteredNode(t, options)
	_, err := n.CallRepository(t.Context(), n.GetNodeID(), &service.RepositoryRequest{Operation: service.RepositoryVerify, Repository: &protocol.Repository{Type: "invalid"}})
	requireErrorContains(t, err, errUnregistered.Error())
}

func TestUnregisteredPeerGetsNoRepositoryRequestBeforeVersion4(t *testing.T) {
	for _, stateVersion := range []uint64{0, 7} {
		asker, peer := newQueryService(newTestEnvironment(t), 1, nil), newQueryService(newTestEnvironment(t), 2, nil)
		frames := make(chan []byte, 2)
		var peerAddress string
		receiveFrame := func(_ protocol.NodeID, encoded []byte) { frames <- bytes.Clone(encoded) }
		peer.mesh, peerAddress = startTestMesh(t, transport.MeshOptions{NodeID: 2, OnFrame: receiveFrame, OnPeerDown: peer.failQueries, ResolveAddress: func(protocol.NodeID) string { return "" }})
		asker.mesh, _ = startTestMesh(t, transport.MeshOptions{NodeID: 1, OnFrame: receiveFrame, OnPeerDown: asker.failQueries, ResolveAddress: func(protocol.NodeID) string { return peerAddress }})
		results := make(chan error)
		go func() {
			_, err := asker.CallRepository(t.Context(), 2, &service.RepositoryRequest{Operation: service.RepositoryReadClock})
			results <- err
		}()
		for hasRequest, isDone := false, false; !isDone; {
			select {
			case encoded := <-frames:
				hasRequest = hasRequest || bytes.Contains(encoded, []byte(service.RepositoryReadClock))
				for id := range asker.pendingQueries.Range {
					asker.handleAnswer(id.(uint64), fmt.Appendf(nil, `{"state_version":%d}`, stateVersion))
					break
				}
			case err := <-results:
				if isDone = true; hasRequest != (stateVersion != 0) || errors.Is(err, errUnregistered) != (stateVersion == 0) {
					t.Errorf("stateVersion=%d: hasRequest=%t and err=%v, expected a request only to a registered peer", stateVersion, hasRequest, err)
				}
			}
		}
	}
}

func TestProbeReportsTheStateOfTheDisk(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory = t.TempDir()
	n := startUnregisteredNode(t, options)
	probe, err := n.ProbeNode(t.Context(), n.GetNodeID())
	requireNoError(t, err)
	if expected := n.IsDiskFull(n.GetNodeID()); probe.IsDiskFull == nil || *probe.IsDiskFull != expected {
		t.Errorf("probe is %+v, expected IsDiskFull=%t", probe, expected)
	}
}
