package backup

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// slowRepository never finishes a snapshot of more than the initial burst.
const slowRepository = `{"type": "fs", "settings": {"location": ".", "max_snapshot_bytes_per_sec": "1b"}}`

func TestFailedSnapshotIsAProblem(t *testing.T) {
	t.Parallel()
	cluster, s, root := startWithRepository(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	node := cluster.GetNodes()[1]
	cluster.RequireIndex("scans", 1, 1)
	cluster.RequireIndex("depots", 1, 1)
	s.writeDocuments("depots", "first", 400)
	s.requireStatus(200, "PUT /_snapshot/backups", slowRepository)
	s.requireStatus(200, "PUT /_snapshot/backups/monday", `{"indices": "depots"}`)
	s.requireStatus(200, "DELETE /depots", "")
	s.waitForText("/_snapshot/backups/monday", `"state":"FAILED"`)
	s.waitForText("/_syncset/status", "Snapshot monday in repository backups failed")
	s.waitForMetric(node, `cluster_backup_failed{repository="backups"} 1`)
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.requireStatus(200, "GET /_syncset/status", "", "index [depots] was deleted")
	s.requireStatus(200, "PUT /_snapshot/backups/tuesday?wait_for_completion=true", "")
	s.requireStatus(200, "GET /_syncset/status", "", `"problems":[]`)
	s.waitForMetric(node, "cluster_indices_without_backup 0")
	s.requireStatus(200, "DELETE /_snapshot/backups/tuesday", "")
	s.waitForMetric(node, "cluster_indices_without_backup 1")

	// A snapshot that cannot even start is a problem too.
	records := filepath.Join(root, "snapshots")
	testutil.RequireNoError(t, os.Rename(records, records+"-moved"))
	testutil.RequireNoError(t, os.WriteFile(records, nil, 0o600))
	s.requireStatus(500, "PUT /_snapshot/backups/friday", "")
	s.requireStatus(200, "GET /_syncset/status", "", "Snapshot friday in repository backups failed")
}

func TestSnapshotOmitsADeletedIndex(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	n.requireStatus(200, "PUT /depots", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}}`)
	n.takeSnapshot("first")
	n.writeDocuments("depots", "first", 2000)
	n.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "nightly", "max_snapshot_bytes_per_sec": "200kb"}}`)
	n.requireStatus(200, "PUT /_snapshot/backups/second", "")
	n.requireStatus(200, "DELETE /depots", "")
	n.waitForText("/_snapshot/backups/second", `"end_time"`)
	n.requireStatus(200, "GET /_snapshot/backups/second", "", `"state":"SUCCESS"`, `"indices":["scans"]`)
	n.requireStatus(404, "POST /_snapshot/backups/second/_restore", formatRename("depots", "never"))
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	n.requireRestorable("second")
}

func TestManifestThatIsLostDuringASnapshotIsUploadedAgain(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, `{"type": "fs", "settings": {"location": ".", "max_snapshot_bytes_per_sec": "200kb"}}`, 10)
	n.requireStatus(200, "PUT /depots", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}}`)
	n.writeDocuments("depots", "first", 2000)
	n.requireStatus(200, "PUT /_snapshot/backups/first", "")
	var paths []string
	testutil.WaitUntil(t, "a manifest is stored", func() bool {
		paths, _ = filepath.Glob(filepath.Join(root, "manifests", "*", "*-0"))
		return len(paths) > 0
	})
	testutil.RequireNoError(t, os.Remove(paths[0]))
	n.requireStatus(200, "DELETE /depots", "") // Its upload has kept the snapshot running.
	n.waitForText("/_snapshot/backups/first", `"state":"SUCCESS"`)
	n.requireRestorable("first")
}

func TestGatewayLeavesAPausedNode(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startWithRepository(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, GatewayCount: 1})
	gateway := newSession(t, cluster, cluster.GetGateways()[0])
	gateway.requireStatus(200, "GET /_snapshot/backups/_all", "")
	cluster.RequireNoError(cluster.GetNodes()[2].Pause())
	var requests sync.WaitGroup
	for range 24 {
		requests.Go(func() {
			if response, err := gateway.Send(t.Context(), http.MethodGet, "/_snapshot/backups/_all?timeout=30s", nil); err != nil || response.StatusCode != http.StatusOK {
				t.Errorf("the listing gave %v with err=%v, expected status 200", response, err)
			}
		})
	}
	requests.Wait()
	cluster.RequireNoError(cluster.GetNodes()[2].Resume())
}

// An empty directory replaces the repository's, as after a lost mount.
func TestSnapshotUnderAMissingMountFails(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Mkdir(root, 0o700))
	n := startSingleNode(t, []string{"--repository-path", root}, `{"type": "fs", "settings": {"location": "."}}`, 10)
	n.takeSnapshot("first")
	n.waitForMetric(n.process, "cluster_indices_without_backup 0")
	testutil.RequireNoError(t, errors.Join(os.Rename(root, root+".away"), os.Mkdir(root, 0o700)))
	n.requireStatus(500, "GET /_snapshot/backups/_all", "", "check its mount")
	n.requireStatus(500, "GET /_snapshot/backups/first", "", "check its mount")
	n.requireStatus(500, "PUT /_snapshot/backups/second?wait_for_completion=true", "", "check its mount")
	n.requireStatus(200, "GET /_syncset/status", "", "Snapshot second in repository backups failed")
	testutil.RequireNoError(t, errors.Join(os.Remove(root), os.Rename(root+".away", root))) // Remove needs an empty directory.
	n.takeSnapshot("second")
	n.requireRestorable("second")
}

func TestSecondClusterSeesARunningSnapshot(t *testing.T) {
	t.Parallel()
	source, s, root := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	source.RequireIndex("scans", 1, 0)
	s.writeDocuments("scans", "first", 400)
	s.requireStatus(200, "PUT /_snapshot/backups", slowRepository)
	s.requireStatus(200, "PUT /_snapshot/backups/monday", "")
	second := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", root}})
	reader := newSession(t, second, second.GetNodes()[0])
	reader.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": ".", "readonly": true}}`)
	for _, path := range []string{"_all", "_current", "monday/_status"} {
		reader.requireStatus(200, "GET /_snapshot/backups/"+path, "", `"state":"IN_PROGRESS"`)
	}
	s.requireStatus(200, "PUT /_snapshot/alias", slowRepository)
	s.requireStatus(200, "GET /_cat/snapshots/alias", "", "IN_PROGRESS")
	s.requireStatus(200, "DELETE /scans", "")
	reader.waitForText("/_snapshot/backups/monday", "index [scans] was deleted")
}

func TestRestoreKeepsTheGuardsOfAnIndex(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_replicas": 0, "deletion_protection": true, "version_time_unit": "1ms"}}`)
	cluster.RequireGreen()
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", formatRename("scans", "restored"))
	s.requireStatus(400, "DELETE /restored", "", "deletion_protection")
	s.requireStatus(400, "PUT /restored/_doc/1?version_type=external&version=9000000000000", "{}", "version_time_unit")
}
