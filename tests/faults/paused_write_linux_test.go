package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestWriteIsNotSentAfterAPauseBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{NodeCount: 3, ControllerCount: 1})}
	f.RequireIndex("scans", 1, 0)
	primary, _ := f.RequireCopies("scans", 0)
	others := slices.DeleteFunc(slices.Clone(f.GetNodes()), func(node *devcluster.Process) bool { return node == primary })
	paused, healthy := others[0], others[1]
	pausedClient := f.RequireClient(paused)
	primary.Kill()
	testcluster.WaitUntil(t, func(ctx context.Context) error { // From then on, the node sends no write to that process.
		response, err := pausedClient.Send(ctx, http.MethodPut, "/scans/_doc/probe?timeout=200ms", []byte("{}"))
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("status is %d, expected 503", response.StatusCode)
		}
		return err
	})
	statuses := make(chan int, 1)
	go func() {
		defer close(statuses)
		if response, err := pausedClient.Send(t.Context(), http.MethodPut, fmt.Sprint("/scans/_create/1?timeout=", timeout), []byte("{}")); err == nil {
			statuses <- response.StatusCode
		}
	}()
	time.Sleep(timeout / 6)
	f.RequireNoError(paused.Pause())
	f.RequireNoError(primary.Start())
	f.requireNodeStatus(healthy, http.MethodPut, "/scans/_create/1?timeout=60s", "{}", http.StatusCreated)
	f.requireNodeStatus(healthy, http.MethodDelete, "/scans/_doc/1?timeout=60s", "", http.StatusOK)
	time.Sleep(timeout)
	f.RequireNoError(paused.Resume())
	if status := <-statuses; status != http.StatusServiceUnavailable {
		t.Errorf("the first create has status %d, expected 503", status)
	}
	f.requireNodeStatus(healthy, http.MethodGet, "/scans/_doc/1?timeout=60s", "", http.StatusNotFound)
}
