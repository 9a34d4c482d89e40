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
