package faults

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

// An idle node syncs no log, so its hung disk shows first when it must save the state with a new index.
func TestNodeThatCannotSaveAStateLosesItsRolesAndReadiness(t *testing.T) {
	f := startStorageFixture(t)
	hung, healthy := f.GetNodes()[0], f.GetNodes()[1]
	injection := f.disks.Inject(hung, diskfault.Fault{Effect: diskfault.Hang, IsAffected: func(operation diskfault.Operation) bool {
		return strings.Contains(operation.Path, "cluster-state")
	}})
	defer injection.End()
	f.requireNodeStatus(healthy, http.MethodPut, "/parcels?timeout=30s", `{"settings":{"number_of_shards":3,"number_of_replicas":2}}`, http.StatusOK)
	waitForReadiness := func(expectedStatus int) {
		t.Helper()
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			response, err := f.RequireClient(hung).Send(ctx, http.MethodGet, "/_syncset/ready", nil)
			if err == nil && response.StatusCode != expectedStatus {
				return fmt.Errorf("readiness of %s has status %d, expected %d", hung.Name, response.StatusCode, expectedStatus)
			}
			return err
		})
	}
	for id := range 12 {
		f.waitForResponse(healthy, http.MethodPut, fmt.Sprintf("/parcels/_doc/%d?timeout=1s", id), "{}", `"result"`)
	}
	waitForReadiness(http.StatusServiceUnavailable)
	injection.End()
	waitForReadiness(http.StatusOK)
	f.RequireGreen()
}

func TestChangeIsAcknowledgedOnlyIfANodeHasSavedIt(t *testing.T) {
	f := startStorageFixture(t)
	fault := diskfault.Fault{Effect: diskfault.WriteError, IsAffected: func(operation diskfault.Operation) bool {
		return strings.Contains(operation.Path, "cluster-state")
	}}
	nodes := f.GetNodes()
	defer f.disks.Inject(nodes[0], fault).End()
	f.waitForResponse(nodes[0], http.MethodPut, "/scans/_settings", `{"retention":"365d"}`, `"acknowledged":true`)
	for _, node := range nodes[1:] {
		defer f.disks.Inject(node, fault).End()
	}
	// A slow control plane can cause a 503, which means "not applied". The committed change must have an unknown outcome.
	testcluster.WaitUntil(t, func(context.Context) error {
		response := f.requireNodeStatus(nodes[0], http.MethodPut, "/scans/_settings?timeout=2s", `{"retention":"400d"}`, http.StatusInternalServerError, http.StatusServiceUnavailable)
		if response.StatusCode == http.StatusInternalServerError {
			return nil
		}
		if settings := f.requireNodeStatus(nodes[0], http.MethodGet, "/scans/_settings", "", http.StatusOK).Body; strings.Contains(string(settings), "400d") {
			t.Fatalf("the settings are %s after the refusal %s", settings, response.Body)
		}
		return fmt.Errorf("the change was refused: %s", response.Body)
	})
	f.waitForResponse(nodes[0], http.MethodGet, "/scans/_settings", "", "400d")
}

// A node can refuse a control plane that has lost the change only if it has saved it.
func TestLongerRetentionIsAcknowledgedAfterEveryNodeHasSavedIt(t *testing.T) {
	f := startStorageFixture(t)
	nodes, retention := f.GetNodes(), time.Hour
	f.requireNodeStatus(nodes[0], http.MethodPut, "/scans/_settings", `{"retention":"1h"}`, http.StatusOK)
	for range 3 {
		testcluster.WaitUntil(t, func(context.Context) error {
			retention += time.Hour
			startTime := time.Now()
			f.requireNodeStatus(nodes[0], http.MethodPut, "/scans/_settings", fmt.Sprintf(`{"retention":"%.0fh"}`, retention.Hours()), http.StatusOK)
			if duration := time.Since(startTime); duration >= time.Second {
				return fmt.Errorf("the request took %v, so it may have skipped a slow node", duration)
			}
			return nil
		})
		for _, node := range nodes {
			encoded, err := datadir.ReadRecord(node.DataDirectory, datadir.StateRecordName)
			snapshot := &protocol.StateDelta{}
			if err := cmp.Or(err, proto.Unmarshal(encoded, snapshot)); err != nil {
				t.Fatal(err)
			}
			if saved := cluster.BuildState(snapshot).Indices["scans"].GetRetention(); saved != retention {
				t.Fatalf("%s has saved the retention %v, expected %v", node.Name, saved, retention)
			}
		}
	}
}
