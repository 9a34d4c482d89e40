package transfer

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Every process returns with an image, and the operator later restores a snapshot that is newer than the images.
func TestCursorOfARolledBackClusterRereadsALaterSnapshot(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	writeIDs(cluster, "a")
	images, processes := t.TempDir(), cluster.GetProcesses()
	devcluster.KillAll(processes...)
	for _, process := range processes {
		cluster.RequireNoError(os.CopyFS(filepath.Join(images, process.Name), os.DirFS(process.DataDirectory)))
	}
	restartAll := func() {
		cluster.RequireNoError(devcluster.StartAll(processes...))
		cluster.RequireGreen()
	}
	restartAll()
	writeIDs(cluster, "b c d e f g h")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")

	devcluster.KillAll(processes...)
	for _, process := range processes {
		cluster.RequireNoError(process.Wipe())
		cluster.RequireNoError(os.CopyFS(process.DataDirectory, os.DirFS(filepath.Join(images, process.Name))))
	}
	restartAll()
	// The cursor's term is now above the snapshot's, so the term's id cannot tell the histories apart.
	cluster.RequireNoError(cluster.GetNodes()[0].Restart())
	cluster.RequireGreen()
	writeIDs(cluster, "x")
	cursor := requireIDs(t, cluster, "", "a x")

	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", "")
	refusal := waitForRefusal(t, cluster, cursor, "restored")
	if survivors := refusal.Get("last_surviving_seq_no").Raw; survivors != `{"0":-1}` {
		t.Errorf("last_surviving_seq_no is %s, expected -1", survivors)
	}
	requireIDs(t, cluster, refusal.Get("resume_cursor").Str, "a b c d e f g h")
}

// The snapshot's start is the first change of a new leader, and the control plane is recovered afterwards.
func TestCursorKeepsItsPositionInASnapshotOfAnotherLeader(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	writeIDs(cluster, "a b")
	cursor, controller := requireIDs(t, cluster, "", "a b"), cluster.GetControllers()[0]
	cluster.RequireNoError(controller.Restart())
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	controller.Kill()
	cluster.RequireNoError(controller.Wipe())
	cluster.RequireNoError(controller.Start())
	_, err := testcluster.RunCommand(t, "recover-cluster", "--controllers", controller.ListenAddress, "--timeout", testcluster.WaitTimeout.String())
	cluster.RequireNoError(err)
	cluster.RequireGreen()

	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", "")
	if survivors := waitForRefusal(t, cluster, cursor, "restored").Get("last_surviving_seq_no").Raw; survivors != `{"0":1}` {
		t.Errorf("last_surviving_seq_no is %s, expected that of b", survivors)
	}
}
