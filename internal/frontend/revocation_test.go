package frontend

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// laggingBackend has only current nodes, except for laggingNode, which fails a query and then reports the previous state once.
type laggingBackend struct {
	*apitest.Backend
	laggingNode protocol.NodeID
	queryCount  atomic.Int64
}

func (b *laggingBackend) GetAppliedStateVersion(_ context.Context, node protocol.NodeID) (uint64, error) {
	state := b.GetState()
	if state == nil { // A readiness check's queries can outlive its request, and so run after SetKnownState(nil).
		return 0, service.ErrNotReady
	}
	version := state.Version
	if node != b.laggingNode {
		return version, nil
	}
	switch b.queryCount.Add(1) {
	case 1:
		return 0, errors.New("connection failed")
	case 2:
		return version - 1, nil
	default:
		return version, nil
	}
}

func TestRevocationIsAcknowledgedAfterEveryLiveNodeHasAppliedIt(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleWrite, "*")
	nodeIDs := f.backend.GetState().ListLiveNodeIDs()
	backend := &laggingBackend{Backend: f.backend, laggingNode: nodeIDs[len(nodeIDs)-1]}
	f.options.Backend = backend
	f.Client = apitest.StartServer(t, buildAPIOptions(f.options))
	for _, request := range [][2]string{{"PUT /_syncset/users/scanner", `{"grants":["read:public"]}`}, {"DELETE /_syncset/users/scanner", ""}} {
		f.requireAdminStatus(http.StatusOK, request[0], request[1])
		if queryCount := backend.queryCount.Swap(0); queryCount != 3 {
			t.Errorf("%s was acknowledged after queryCount=%d, expected 3, of which only the last reports the change", request[0], queryCount)
		}
	}
}

func TestRevocationOutlastsAnUndetectedPauseOfAGateway(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleWrite, "*")
	for _, request := range [][2]string{{"PUT /_syncset/users/scanner", `{"grants":["read:public"]}`}, {"DELETE /_syncset/users/scanner", ""}} {
		startTime := time.Now()
		f.requireAdminStatus(http.StatusOK, request[0], request[1])
		if duration := time.Since(startTime); duration < service.MinDetectedPause {
			t.Errorf("%s was acknowledged after %v, expected at least %v", request[0], duration, service.MinDetectedPause)
		}
	}
}
