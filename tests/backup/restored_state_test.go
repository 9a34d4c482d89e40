package backup

import (
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
)

func TestRestoredMinimumReturnsWithReplicas(t *testing.T) {
	t.Parallel()
	_, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 3, ControllerCount: 1})
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 1, "min_in_sync_copies": 3}}`)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true",
		`{"rename_pattern": ".+", "rename_replacement": "restored", "index_settings": {"index.number_of_replicas": 0}}`)
	s.requireStatus(200, "PUT /restored/_settings", `{"index.number_of_replicas": 1}`)
	s.requireStatus(200, "PUT /restored/_settings", `{"index.number_of_replicas": 2}`)
	s.waitForText("/restored/_settings", `"min_in_sync_copies":"3"`)
}

func TestRestoreRefusesConflictingTemplate(t *testing.T) {
	t.Parallel()
	_, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	const template, restore, body = `{"index_patterns": ["scans*"]}`, "POST /_snapshot/backups/monday/_restore", `{"include_global_state": true}`
	s.requireStatus(200, "PUT /_index_template/scans", template)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, restore, body)
	s.requireStatus(200, "DELETE /_index_template/scans", "")
	s.requireStatus(200, "PUT /_index_template/scans-v2", template)
	s.requireStatus(400, restore, body, "overlapping patterns")
	s.requireStatus(404, "GET /_index_template/scans", "")
}

func TestFirstSnapshotRefusesEmptiedLocation(t *testing.T) {
	t.Parallel()
	_, s, root := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	const definition = `{"type": "fs", "settings": {"location": "volume"}}`
	location := filepath.Join(root, "volume")
	s.requireStatus(200, "PUT /_snapshot/backups", definition)
	testutil.RequireNoError(t, os.Rename(location, location+".unmounted"))
	testutil.RequireNoError(t, os.Mkdir(location, 0o700))
	s.requireStatus(500, "PUT /_snapshot/backups/monday", "", "check its mount")
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "volume", "max_snapshot_bytes_per_sec": "1gb"}}`)
	s.requireStatus(500, "PUT /_snapshot/backups/monday", "", "check its mount")
	s.requireStatus(200, "DELETE /_snapshot/backups", "")
	s.requireStatus(200, "PUT /_snapshot/backups", definition)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
}
