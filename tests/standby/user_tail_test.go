package standby

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestTailDoesNotRestoreAUserThatTheNewSiteHasDeleted(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "recreated")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/recreated", "")
	for _, name := range []string{"copied-by-hand", "copied-by-tail", "new", "recreated"} {
		east.putUser(name, "second-password", "write:scans")
	}
	west.promoteIndex(t, "scans")
	west.putUser("copied-by-hand", "second-password", "write:scans")
	for _, name := range []string{"copied-by-hand", "recreated"} {
		west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/"+name, "")
	}
	recoverTail(t, east, west)
	for name, expectedStatus := range map[string]int{"copied-by-hand": http.StatusUnauthorized, "recreated": http.StatusUnauthorized, "new": http.StatusCreated} {
		west.requireWriteStatus(t, name, "second-password", expectedStatus)
	}

	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	startReplicator(t, west, east)
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin","copied-by-tail","new"]`)
}

// takeDiskImages copies the disks of the paused processes. A restart would start a term, whose loss the documents' feed detects.
func (s secureSite) takeDiskImages(imageDirectory string) (restoreImages func()) {
	for _, process := range s.GetProcesses() {
		s.RequireNoError(errors.Join(process.Pause(), os.CopyFS(filepath.Join(imageDirectory, process.Name), os.DirFS(process.DataDirectory))))
	}
	for _, process := range s.GetProcesses() {
		s.RequireNoError(process.Resume())
	}
	s.RequireGreen()
	return func() {
		devcluster.KillAll(s.GetProcesses()...)
		for _, process := range s.GetProcesses() {
			s.RequireNoError(errors.Join(os.RemoveAll(process.DataDirectory), os.Rename(filepath.Join(imageDirectory, process.Name), process.DataDirectory)))
		}
		s.RequireNoError(devcluster.StartAll(s.GetProcesses()...))
		s.RequireGreen()
	}
}

// The source has lost no document, and its state version is either below or above the copied one.
func TestTailMergesTheUsersOfASourceThatHasReturnedToDiskImages(t *testing.T) {
	t.Parallel()
	for name, changeCounts := range map[string]struct{ lost, later int }{"lower version": {lost: 60}, "higher version": {later: 60}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			east, west := startSitesWithUsers(t, "revoked-before", "revoked-later", "rotated-before", "rotated-later")
			raiseStateVersion := func(count int) {
				for number := range count {
					east.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/other", fmt.Sprintf(`{"index_patterns":["other-%d"]}`, number))
				}
			}
			restoreImages := east.takeDiskImages(t.TempDir())
			raiseStateVersion(changeCounts.lost)
			east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/revoked-before", "")
			east.putUser("rotated-before", "second-password", "write:scans")
			east.putUser("created-before", "second-password", "write:scans")
			replicator := startReplicator(t, east, west)
			waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin","created-before","revoked-later","rotated-before","rotated-later"]`)
			replicator.Kill()
			west.promoteIndex(t, "scans")

			restoreImages()
			east.putUser("rotated-later", "second-password", "write:scans")
			east.putUser("created-later", "second-password", "write:scans")
			east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/revoked-later", "")
			raiseStateVersion(changeCounts.later)
			for _, name := range []string{"revoked-before", "rotated-before"} { // Neither change may bring back the first password.
				east.RequireStatus(http.StatusOK, http.MethodPut, usersPath+"/"+name, `{"grants":["write:scans","read:other"]}`)
			}
			for range 2 {
				_, err := testcluster.RunCommand(t, listTailArguments(t, east, west)...)
				if err == nil || !strings.Contains(err.Error(), "unsent changes of users") {
					t.Errorf("the recovery returned %v, expected an error about lost changes of users", err)
				}
				waitForValue(t, west.Cluster, "/_syncset/standby/scans", "tail", "pending")
				for _, name := range []string{"revoked-before", "revoked-later", "rotated-before", "rotated-later"} {
					west.requireWriteStatus(t, name, "first-password", http.StatusUnauthorized)
				}
				for _, name := range []string{"created-before", "created-later", "rotated-before", "rotated-later"} {
					west.requireWriteStatus(t, name, "second-password", http.StatusCreated)
				}
			}
		})
	}
}
