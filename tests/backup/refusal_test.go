package backup

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/testutil/s3test"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestSnapshotRefusedAtItsTimeoutFreesItsName(t *testing.T) {
	t.Parallel()
	bucket := s3test.NewBucket()
	var controllerToPause atomic.Pointer[devcluster.Process]
	_, nodeFlags := startMemoryBucket(t, bucket)
	_, nodeFlags[0] = startFaultInjector(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/metadata") {
			controller := controllerToPause.Swap(nil)
			if controller != nil && controller.Pause() != nil {
				t.Error("the controller was not paused")
			}
			time.Sleep(200 * time.Millisecond) // The signal is delivered asynchronously.
		}
		bucket.ServeHTTP(w, request)
	}))
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: nodeFlags})
	s, controller := newSession(t, cluster, cluster.GetNodes()[0]), cluster.GetControllers()[0]
	s.requireStatus(200, "PUT /_snapshot/backups", formatBucket("refusal", ""))
	controllerToPause.Store(controller)
	// With a much longer timeout, the node would refuse before its deadline.
	response, err := s.Send(t.Context(), http.MethodPut, "/_snapshot/backups/monday?timeout=4s", nil)
	cluster.RequireNoError(errors.Join(err, controller.Resume()))
	if response.StatusCode == http.StatusInternalServerError {
		t.Skipf("the request raced with the pause, so its outcome is unknown and it may keep the name: %s", response.Body)
	} else if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("status %d, expected 503: %s", response.StatusCode, response.Body)
	}
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
}

// The first start writes its record after the second has completed, and then cannot list the records.
func TestAbandonedStartDoesNotHideASnapshotWithItsName(t *testing.T) {
	t.Parallel()
	var isHeld, isRefused atomic.Bool
	releaseCtx, releaseStart := context.WithCancel(t.Context())
	defer releaseStart()
	bucket := s3test.NewBucket()
	injector, nodeFlags := startMemoryBucket(t, bucket)
	held := make(chan struct{})
	injector.Server = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if isRefused.Load() {
			s3test.WriteError(w, http.StatusForbidden, "AccessDenied")
			return
		}
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".start") && !isHeld.Swap(true) {
			close(held)
			<-releaseCtx.Done()
			isRefused.Store(true)
		}
		bucket.ServeHTTP(w, request)
	})
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 10)
	var firstStart sync.WaitGroup
	firstStart.Go(func() { n.requireStatus(500, "PUT /_snapshot/backups/monday", "") })
	<-held
	n.takeSnapshot("monday")
	releaseStart()
	firstStart.Wait()
	isRefused.Store(false)
	n.requireRestorable("monday")
}
