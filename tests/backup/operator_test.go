package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/testutil"
)

func TestFailedListingIsAProblemAndEndsTheClaimOfABackup(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Mkdir(root, 0o700))
	n := startSingleNode(t, []string{"--repository-path", root}, `{"type": "fs", "settings": {"location": "."}}`, 10)
	n.takeSnapshot("first")
	n.waitForMetric(n.process, "cluster_indices_without_backup 0")
	testutil.RequireNoError(t, errors.Join(os.Rename(root, root+".away"), os.Mkdir(root, 0o700)))
	n.requireStatus(500, "GET /_snapshot/backups/_all", "")
	n.waitForText("/_syncset/status", "snapshots of repository backups has failed")
	n.waitForText("/_syncset/ui/summary", `"backup_age":"unknown"`)
	n.waitForMetric(n.process, "cluster_indices_without_backup 1")

	testutil.RequireNoError(t, errors.Join(os.Remove(root), os.Rename(root+".away", root)))
	n.waitForText("/_syncset/status", `"problems":[]`)
	n.waitForMetric(n.process, "cluster_indices_without_backup 0")
}

func TestRaisedRateAppliesToARunningSnapshot(t *testing.T) {
	t.Parallel()
	n := startSingleNode(t, []string{"--repository-path", t.TempDir()}, slowRepository, 2000)
	n.requireStatus(200, "PUT /_snapshot/backups/first", "")
	n.requireStatus(409, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "other"}}`, "while a snapshot runs")
	n.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": ".", "max_snapshot_bytes_per_sec": "2b", "max_restore_bytes_per_sec": "0"}}`)
	n.requireStatus(200, "GET /_snapshot/backups/first", "", `"state":"IN_PROGRESS"`)
	n.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	n.waitForText("/_snapshot/backups/first", `"state":"SUCCESS"`)
	n.waitForMetric(n.process, "cluster_indices_without_backup 0") // The cluster state has accepted the end of the task.
	n.requireRestorable("first")
}

func TestChangeOfRatesNeedsNoVerification(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	location := filepath.Join(root, "nightly")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(location), os.WriteFile(location, nil, 0o600)))
	const changedBody = `{"type": "fs", "settings": {"location": "nightly", "max_snapshot_bytes_per_sec": "1mb"}}`
	n.requireStatus(200, "PUT /_snapshot/backups", changedBody)
	n.requireStatus(400, "PUT /_snapshot/backups", changedBody, "repository_verification_exception")
}

func TestRestoreWithAnotherShardCountNamesThatSetting(t *testing.T) {
	t.Parallel()
	n := startSingleNode(t, []string{"--repository-path", t.TempDir()}, directoryBody, 10)
	n.takeSnapshot("first")
	n.requireStatus(400, "POST /_snapshot/backups/first/_restore",
		`{"rename_pattern": "scans", "rename_replacement": "copy", "index_settings": {"number_of_shards": 7}}`, "cannot change [index.number_of_shards] from", "to 7")
}
