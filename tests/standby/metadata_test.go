package standby

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/auth"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const namesQuery, usersPath = `#(name!%"depot*")#.name`, "/_syncset/users"

// secureSite is a cluster of one node, and its administrator's login.
type secureSite struct {
	*testcluster.Cluster
	login client.Options
}

func listReplicateArguments(from, to secureSite, flags ...string) []string {
	return slices.Concat([]string{"replicate", "--index=scans", "--from", joinURLs(from.Cluster), "--to", joinURLs(to.Cluster)},
		listLoginFlags("--from-", from.login), listLoginFlags("--to-", to.login), flags)
}

func startSmallSecureSite(t *testing.T) secureSite {
	cluster, login := startSecureSite(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	return secureSite{cluster, login}
}

func (s secureSite) putUser(name, password, grant string) {
	s.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/"+name, fmt.Sprintf(`{"password":%q,"grants":[%q]}`, password, grant))
}

func (s secureSite) requireWriteStatus(t *testing.T, name, password string, expectedStatus int) {
	t.Helper()
	userClient, err := client.New(client.Options{URLs: []string{joinURLs(s.Cluster)}, Username: name, Password: password, CAFile: s.login.CAFile})
	testutil.RequireNoError(t, err)
	defer userClient.Close()
	response, err := userClient.Send(t.Context(), http.MethodPost, "/scans/_doc", []byte("{}"))
	if testutil.RequireNoError(t, err); response.StatusCode != expectedStatus {
		t.Errorf("a write of %s has status %d, expected %d: %s", name, response.StatusCode, expectedStatus, response.Body)
	}
}

func requireCommand(t *testing.T, arguments ...string) {
	t.Helper()
	_, err := testcluster.RunCommand(t, arguments...)
	testutil.RequireNoError(t, err)
}

func (s secureSite) promoteIndex(t *testing.T, name string) {
	t.Helper()
	requireCommand(t, append([]string{"promote-standby", "--index", name, "--url", joinURLs(s.Cluster)}, listLoginFlags("--", s.login)...)...)
}

func startReplicator(t *testing.T, from, to secureSite, flags ...string) *devcluster.Process {
	return startCommand(t, listReplicateArguments(from, to, flags...)...)
}

func startCommand(t *testing.T, arguments ...string) *devcluster.Process {
	command := append([]string{testcluster.GetExecutable(t)}, arguments...)
	replicator := devcluster.NewProcess(devcluster.Spec{Name: "replicator"}, command, filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, replicator.Start())
	t.Cleanup(replicator.Kill)
	return replicator
}

// startSitesWithUsers returns a caught-up standby of index "scans", whose replicator has ended.
func startSitesWithUsers(t *testing.T, names ...string) (east, west secureSite) {
	east, west = startSmallSecureSite(t), startSmallSecureSite(t)
	copyUsers(t, east, west, names...)
	return east, west
}

func copyUsers(t *testing.T, east, west secureSite, names ...string) {
	east.RequireIndex("scans", 1, 0)
	for _, name := range names {
		east.putUser(name, "first-password", "write:scans")
	}
	defer startReplicator(t, east, west).Kill()
	waitForValue(t, west.Cluster, usersPath, "#", fmt.Sprint(1+len(names)))
	waitUntilCaughtUp(t, west.Cluster)
}

func listTailArguments(t *testing.T, from, to secureSite) []string {
	return listReplicateArguments(from, to, "--recover-tail", "--conflict-file", filepath.Join(t.TempDir(), "conflicts.jsonl"))
}

func recoverTail(t *testing.T, from, to secureSite) {
	t.Helper()
	requireCommand(t, listTailArguments(t, from, to)...)
}

func TestTailIncludesTheUnsentChangesOfUsers(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "both", "deleted-later", "rotated", "stolen")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	for _, name := range []string{"both", "deleted-later", "new", "new-and-deleted", "rotated"} {
		east.putUser(name, "second-password", "write:scans")
	}
	west.promoteIndex(t, "scans")
	west.putUser("both", "third-password", "write:scans")
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/deleted-later", "")
	recoverTail(t, east, west)
	west.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "rotated", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "deleted-later", "second-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "both", "third-password", http.StatusCreated)
	west.requireWriteStatus(t, "new", "second-password", http.StatusCreated)
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/new-and-deleted", "")

	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	startReplicator(t, west, east)
	waitUntilCaughtUp(t, east.Cluster)
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin","both","new","rotated"]`)
}

func TestReplicatorOfTheOtherDirectionDoesNotRestoreARevokedUser(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "stolen")
	west.RequireIndex("states", 1, 0)
	startReplicator(t, west, east, "--index=states")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	west.promoteIndex(t, "scans")
	west.putUser("later", "first-password", "write:scans")
	waitForValue(t, east.Cluster, usersPath, `#(name=="later").name`, "later")
	east.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
	recoverTail(t, east, west)
	west.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
}

// Neither change makes the replicator of "scans" store a user.
func TestFailbackRevokesUsersThatWereRepeatedOrCopiedWithAnotherIndex(t *testing.T) {
	t.Parallel()
	east, west := startSitesWithUsers(t, "repeated", "unchanged")
	east.RequireIndex("states", 1, 0)
	east.putUser("later", "first-password", "write:scans")
	replicator := startReplicator(t, east, west, "--index=states")
	waitForValue(t, west.Cluster, usersPath, "#", "4")
	east.RequireStatus(http.StatusOK, http.MethodPut, usersPath+"/repeated", `{"grants":["write:scans"]}`)
	east.RequireStatus(http.StatusOK, http.MethodPut, "/states/_settings", `{"retention":"90d"}`)
	waitForValue(t, west.Cluster, "/states", "states.settings.index.retention", "90d")
	replicator.Kill()
	west.RequireStatus(http.StatusOK, http.MethodDelete, "/states", "")
	west.promoteIndex(t, "scans")
	for _, name := range []string{"later", "repeated"} {
		west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/"+name, "")
	}
	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	startReplicator(t, west, east)
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin","unchanged"]`)
	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/unchanged", "") // The tail is still pending.
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin"]`)
}

func TestUsersAndSettingsFollowAFailoverAndAFailback(t *testing.T) {
	t.Parallel()
	east, west := startSmallSecureSite(t), startSmallSecureSite(t)
	east.RequireIndex("scans", 2, 0)
	for _, name := range []string{"demoted", "rotated", "stolen", "stolen-later"} {
		east.putUser(name, "first-password", "write:scans")
	}
	west.putUser("local", "first-password", "read:*")
	// These need several commands, and share a list of grants.
	const depotCount = 2000
	generatedPassword := auth.GeneratePassword()
	for first := 0; first < depotCount; first += 500 {
		batch := map[string]any{}
		for number := first; number < first+500; number++ {
			batch[fmt.Sprint("depot", number)] = map[string]any{"password": generatedPassword, "grants": []string{"write:scans", "read:" + strings.Repeat("x", 200)}}
		}
		east.RequireStatus(http.StatusOK, http.MethodPut, usersPath, encodeJSON(batch))
	}
	startReplicator(t, east, west)
	waitForValue(t, west.Cluster, usersPath, "#", fmt.Sprint(depotCount+6))
	west.RequireStatus(http.StatusBadRequest, http.MethodDelete, usersPath+"/stolen", "")

	east.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"90d","deletion_protection":true,"blocks.write":true}`)
	east.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`)
	east.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_alias/tracking", "")
	east.putUser("demoted", "first-password", "read:scans")
	east.putUser("rotated", "second-password", "write:scans")
	east.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen", "")
	waitForValue(t, west.Cluster, usersPath, namesQuery, `["admin","demoted","local","rotated","stolen-later"]`)
	waitForValue(t, west.Cluster, "/scans", "scans.[settings.index.retention,settings.index.deletion_protection,mappings.properties.depot.type,aliases]", `["90d","true","keyword",{"tracking":{}}]`)
	waitUntilCaughtUp(t, west.Cluster)
	west.promoteIndex(t, "scans")
	west.requireWriteStatus(t, "stolen", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "demoted", "first-password", http.StatusForbidden)
	west.requireWriteStatus(t, "rotated", "first-password", http.StatusUnauthorized)
	west.requireWriteStatus(t, "rotated", "second-password", http.StatusCreated)
	west.requireWriteStatus(t, "depot1999", generatedPassword, http.StatusCreated)
	west.RequireStatus(http.StatusCreated, http.MethodPost, "/tracking/_doc", "{}")

	west.RequireStatus(http.StatusOK, http.MethodDelete, usersPath+"/stolen-later", "")
	east.putUser("only-east", "first-password", "read:*")
	recoverTail(t, east, west)
	east.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"deletion_protection":false}`)
	east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	startReplicator(t, west, east)
	waitForValue(t, east.Cluster, usersPath, namesQuery, `["admin","demoted","local","only-east","rotated"]`)
}

// The request declares a large body and sends only its start, so only a refusal that precedes the body can arrive.
func TestRoutesAuthorizeBeforeTheyReadTheBody(t *testing.T) {
	t.Parallel()
	site := startSmallSecureSite(t)
	site.putUser("scanner", "first-password", "write:scans")
	site.putUser("owner", "first-password", "admin:scans")
	for requestLine, name := range map[string]string{
		"POST /_syncset/standby/scans/_apply": "scanner", "POST /_syncset/standby/other/_apply": "owner", "PUT /_syncset/standby/scans/_metadata": "owner",
		"GET /_syncset/standby/scans/_metadata": "owner", "POST /_syncset/standby/scans/_promote": "scanner", "DELETE /_syncset/standby/scans/_tail": "scanner",
		"POST /_syncset/standby/scans/_tail": "scanner", "POST /_syncset/standby/scans/_fence": "scanner",
	} {
		connection, err := tls.Dial("tcp", site.GetNodes()[0].HTTPAddress, site.RequireClient().GetTLSConfig())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(testcluster.WaitTimeout)))
		_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Type: application/json\r\nContent-Length: 50000000\r\n\r\n%s",
			requestLine, base64.StdEncoding.EncodeToString([]byte(name+":first-password")), strings.Repeat(" ", 16<<10))
		testutil.RequireNoError(t, err)
		if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(line, " 403 ") {
			t.Errorf("%s by %s has the status line %q and the error %v, expected a 403", requestLine, name, line, err)
		}
		_ = connection.Close()
	}
}
