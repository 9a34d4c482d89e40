package upgrade

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Each release in turn extends one repository, restores what the other has written, and deletes an older snapshot.
func TestReleasesShareARepository(t *testing.T) {
	previous, latest := buildReleases(t)
	const documentsPerStep = 300
	cluster := testcluster.Start(t, devcluster.Options{Executable: previous, NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireIndex("scans", 1, 0)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "nightly"}}`)
	takeSnapshot := func(step int) {
		var bulk strings.Builder
		for range documentsPerStep {
			random := make([]byte, 5000)
			_, _ = rand.Read(random)
			fmt.Fprintf(&bulk, "{\"index\":{}}\n{\"signature\":\"%x\"}\n", random)
		}
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", bulk.String())
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
		cluster.RequireStatus(http.StatusOK, http.MethodPut, fmt.Sprintf("/_snapshot/backups/%d?wait_for_completion=true", step), `{"indices": "scans"}`)
		stats := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/_snapshot/backups/%d/_status", step), ""), "snapshots.0.stats")
		if step > 1 && stats.Get("incremental.size_in_bytes").Int() >= stats.Get("total.size_in_bytes").Int() {
			t.Errorf("snapshot %d has stats=%s, expected it to reuse files", step, stats)
		}
	}
	restorePrevious := func(step int) {
		cluster.RequireStatus(http.StatusOK, http.MethodPost, fmt.Sprintf("/_snapshot/backups/%d/_restore?wait_for_completion=true", step-1), `{"rename_pattern": ".+", "rename_replacement": "restored"}`)
		if count := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/restored/_count", ""), "count").Int(); count != int64(step-1)*documentsPerStep {
			t.Fatalf("snapshot %d has %d documents, expected %d", step-1, count, (step-1)*documentsPerStep)
		}
		cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/restored", "")
	}
	replaceSnapshot := func(step int) {
		restorePrevious(step)
		takeSnapshot(step)
		cluster.RequireStatus(http.StatusOK, http.MethodDelete, fmt.Sprint("/_snapshot/backups/", step-1), "")
	}
	takeSnapshot(1)
	for i, executable := range []string{latest, previous, latest} {
		for _, process := range append(cluster.GetNodes(), cluster.GetControllers()...) {
			cluster.RequireNoError(process.Stop())
			process.Command[0] = executable
			cluster.RequireNoError(process.Start())
		}
		cluster.RequireGreen()
		replaceSnapshot(i + 2)
	}
	finalizeUpgrade(t, latest, cluster.GetNodes()[0])
	replaceSnapshot(5)
	restorePrevious(6)
}

// Release 0.3.0 raises the replicas of an index that 0.4.0 has restored, without applying the deferred minimum.
func TestRestoredMinimumReturnsAfterAConversion(t *testing.T) {
	t.Parallel()
	previous, latest := buildRelease(t, version4Release), testcluster.GetExecutable(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: buildRelease(t, version3Release), NodeCount: 3, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	oldNode := cluster.GetNodes()[2]
	restartProcesses(cluster, previous, cluster.GetNodes()[:2])
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings": {"number_of_shards": 1, "min_in_sync_copies": 3}}`)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "nightly"}}`)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/monday?wait_for_completion=true", "")
	cluster.RequireNoError(cluster.RequireClient(cluster.GetNodes()[0]).SendJSON(t.Context(), http.MethodPost, "/_snapshot/backups/monday/_restore?wait_for_completion=true",
		json.RawMessage(`{"rename_pattern": ".+", "rename_replacement": "restored", "index_settings": {"index.number_of_replicas": 0}}`), nil))
	cluster.RequireNoError(cluster.RequireClient(oldNode).SendJSON(t.Context(), http.MethodPut, "/restored/_settings", json.RawMessage(`{"index.number_of_replicas": 2}`), nil))
	restartProcesses(cluster, latest, append(cluster.GetControllers(), cluster.GetNodes()...), conversionFlag)
	cluster.RequireGreen()
	testcluster.WaitUntil(t, func(context.Context) error {
		settings := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/restored/_settings", ""), "restored.settings.index")
		if settings.Get("min_in_sync_copies").Int() != 3 {
			return fmt.Errorf("settings=%s, expected min_in_sync_copies=3", settings)
		}
		return nil
	})
}
