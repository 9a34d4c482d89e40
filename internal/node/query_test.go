package node

import (
	"context"
	"errors"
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
