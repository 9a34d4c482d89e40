package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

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
	f.requireNodeStatus(nodes[0], http.MethodPut, "/scans/_settings?timeout=2s", `{"retention":"400d"}`, http.StatusInternalServerError, http.StatusServiceUnavailable)
}
