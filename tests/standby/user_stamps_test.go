package standby

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"syncset/tests/testcluster"
)

func TestFailbackOfAnotherIndexRevokesAnAdministratorAndKeepsANamesake(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "rotated")
	east.putUser("operator", "first-password", "admin:*")
	east.putUser("reports", "password-of-east", "write:scans")
	west.putUser("reports", "password-of-west", "write:*")
	west.promoteIndex(t, "scans")
	recoverTail(t, east, west)
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/operator", "")
	west.putUser("rotated", "second-password", "write:scans")
	west.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	west.RequireIndex("scans", 1, 0)
	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	startReplicator(t, west, east)
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin","reports","rotated"]`)
	waitUntilCaughtUp(t, east.Cluster)
	east.promoteIndex(t, "scans")
	east.requireWriteStatus(t, "rotated", "first-password", http.StatusUnauthorized)
	east.requireWriteStatus(t, "rotated", "second-password", http.StatusCreated)
	east.requireWriteStatus(t, "reports", "password-of-west", http.StatusUnauthorized)
	east.requireWriteStatus(t, "reports", "password-of-east", http.StatusCreated)
}

func TestTailRevokesWhatOneSiteHasRevokedAndTheOtherRegranted(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "deleted", "rotated")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/deleted", "")
	east.putUser("rotated", "second-password", "write:scans")
	west.promoteIndex(t, "scans")
	west.RequireStatus(http.StatusOK, http.MethodPut, usersPath, `{"deleted":{"grants":["write:*"]},"rotated":{"grants":["read:scans"]}}`)
	recoverTail(t, east, west)
	west.requireWriteStatus(t, "deleted", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "rotated", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "rotated", "second-password", http.StatusForbidden)
}

func TestStandbyLosesARestoredUserThatTheSourceHasDeletedBeforeTheFirstCopy(t *testing.T) {
	t.Parallel()
	east, west := startEmptySites(t, 0)
	east.RequireIndex("scans", 1, 0)
	east.putUser("stolen", "first-password", "write:scans")
	restoreStandby(east, west, "scans", `,"include_users":true`)
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin","stolen"]`)
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	startReplicator(t, east, west)
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin"]`)
}

func TestRevocationsContinueBesideTheLastAdministrator(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "stolen")
	east.putUser("operator", "first-password", "admin:*")
	replicator := startReplicator(t, east, west)
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin","operator","stolen"]`)
	replicator.Kill()
	west.putUser("admin", west.login.Password, "read:*")
	asOperator := west
	asOperator.login.Username, asOperator.login.Password = "operator", "first-password"
	for _, name := range []string{"operator", "stolen"} {
		east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/"+name, "")
	}
	asOperator.promoteIndex(t, "scans")
	if _, err := testcluster.RunCommand(t, listTailArguments(t, east, asOperator)...); err == nil || !strings.Contains(err.Error(), "[operator]") {
		t.Errorf("the recovery returned %v, expected an error that names the last administrator", err)
	}
	west.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
	requireCommand(t, append([]string{"users", "set", "admin", "--grant=admin:*", "--url", joinURLs(west.Cluster)}, listLoginFlags("--", asOperator.login)...)...)
	recoverTail(t, east, west)
	west.requireWriteStatus(t, "operator", "first-password", http.StatusUnauthorized)
}

func TestReplicatorLeavesAGatewayAmongItsURLs(t *testing.T) {
	t.Parallel()
	east, west := startEmptySites(t, 1)
	copyUsers(t, east, west, "stolen")
	arguments := listReplicateArguments(east, west)
	for _, site := range []secureSite{east, west} {
		arguments[slices.Index(arguments, joinURLs(site.Cluster))] = site.GetGateways()[0].URL + "," + joinURLs(site.Cluster)
	}
	startCommand(t, arguments...)
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin"]`)
}
