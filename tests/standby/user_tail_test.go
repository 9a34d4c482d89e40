package standby

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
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

// startSitesWithRepository is startSitesWithUsers for sites that can both read a snapshot.
func startSitesWithRepository(t *testing.T, names ...string) (east, west secureSite) {
	east, west = startEmptySites(t, 0)
	copyUsers(t, east, west, names...)
	return east, west
}

func startEmptySites(t *testing.T, gatewayCount int) (east, west secureSite) {
	options := devcluster.Options{NodeCount: 1, ControllerCount: 1, GatewayCount: gatewayCount, NodeFlags: []string{"--repository-path=" + t.TempDir()}}
	east.Cluster, east.login = startSecureSite(t, options)
	west.Cluster, west.login = startSecureSite(t, options)
	return east, west
}

func restoreStandby(from, to secureSite, name, moreMembers string) {
	from.RequireStatus(http.StatusCreated, http.MethodPost, "/"+name+"/_doc", "{}")
	from.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	from.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/seed?wait_for_completion=true", "")
	to.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups","readonly":true}}`)
	to.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/seed/_restore?wait_for_completion=true", `{"indices":"`+name+`","index_settings":{"index.standby":true}`+moreMembers+"}")
}

// promoteRestoredIndex seeds a standby from a snapshot, and promotes it before a replicator has run.
func promoteRestoredIndex(t *testing.T, from, to secureSite, name string) {
	t.Helper()
	restoreStandby(from, to, name, "")
	requireCommand(t, append([]string{"promote-standby", "--allow-incomplete", "--index", name, "--url", joinURLs(to.Cluster)}, listLoginFlags("--", to.login)...)...)
}

func TestTailRevokesUsersAfterAFailbackWithoutACopyOfTheUsers(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithRepository(t, "changed-at-east", "revoked-at-west", "rotated", "unchanged")
	west.promoteIndex(t, "scans")
	recoverTail(t, east, west)
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/revoked-at-west", "")
	west.putUser("rotated", "second-password", "write:scans")
	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	promoteRestoredIndex(t, west, east, "scans")
	east.putUser("changed-at-east", "second-password", "write:scans")
	recoverTail(t, west, east)
	for _, name := range []string{"changed-at-east", "revoked-at-west", "rotated"} {
		east.requireWriteStatus(t, name, "first-password", http.StatusUnauthorized)
	}
	for name, password := range map[string]string{"changed-at-east": "second-password", "rotated": "second-password", "unchanged": "first-password"} {
		east.requireWriteStatus(t, name, password, http.StatusCreated)
	}
}

// The other site still has its replica of the user, because the replicator of that direction is down.
func TestTailDoesNotReturnAUserToTheSiteThatHasRevokedIt(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithRepository(t, "stolen")
	west.RequireIndex("states", 1, 0)
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	promoteRestoredIndex(t, west, east, "states")
	requireCommand(t, append(listTailArguments(t, west, east), "--index=states")...)
	east.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
}

func TestTailsOfSeveralIndicesRestoreNoRevokedUser(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithRepository(t, "revoked-at-east", "revoked-at-west", "revoked-between")
	east.RequireIndex("states", 1, 0)
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/revoked-at-east", "")
	for _, name := range []string{"new", "new-and-revoked"} {
		east.putUser(name, "first-password", "write:scans")
	}
	west.promoteIndex(t, "scans")
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/revoked-at-west", "")
	recoverTail(t, east, west)
	for _, name := range []string{"new-and-revoked", "revoked-between"} { // No tail is pending, so these get no tombstones.
		west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/"+name, "")
	}
	promoteRestoredIndex(t, east, west, "states")
	requireCommand(t, append(listTailArguments(t, east, west), "--index=states")...)
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin","new"]`)
}

// A change of the grants keeps the password, which the old site has revoked.
func TestTailLogsAUserThatOneSiteHasDeletedAndTheOtherChanged(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "stolen")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	west.promoteIndex(t, "scans")
	west.putUser("only-west", "first-password", "write:scans")
	west.RequireStatus(http.StatusOK, http.MethodPut, usersPath+"/stolen", `{"grants":["write:scans","read:scans"]}`)
	output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), listTailArguments(t, east, west)...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "stolen") || strings.Contains(string(output), "only-west") {
		t.Errorf("the recovery has the error %v and the output %s, expected a warning about the user stolen", err, output)
	}
}
