package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// A restore installs records unchanged, and the previous release cannot read those of the latest cluster version.
func TestLaterSnapshotIsRestoredOnlyAfterFinalization(t *testing.T) {
	previous, latest := buildReleases(t)
	options := devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}}
	source := testcluster.Start(t, options)
	source.RequireIndex("scans", 1, 0)
	source.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/state?version_type=external&version=7", "{}")
	source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")

	options.Executable = previous
	target := testcluster.Start(t, options)
	restartProcesses(target, latest, append(target.GetNodes(), target.GetControllers()...))
	target.RequireGreen()
	target.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups","readonly":true}}`)
	const restorePath = "/_snapshot/backups/first/_restore?wait_for_completion=true"
	if response := target.RequireStatus(http.StatusBadRequest, http.MethodPost, restorePath, "{}"); !strings.Contains(string(response), "finalize-upgrade") {
		t.Errorf("the refusal is %s, expected it to name finalize-upgrade", response)
	}
	finalizeUpgrade(t, latest, target.GetNodes()[0])
	target.RequireStatus(http.StatusOK, http.MethodPost, restorePath, "{}")
	target.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/state", "")
}
