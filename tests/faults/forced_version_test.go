package faults

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Storage, recovery and the feed must order a key's writes by sequence number, because a forced version can fall.
func TestLoweredVersionSurvives(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 2)
	send := func(expectedStatus int, requestLine string) gjson.Result {
		t.Helper()
		method, path, _ := strings.Cut(requestLine, " ")
		return gjson.ParseBytes(cluster.RequireStatus(expectedStatus, method, path+"&timeout=60s", map[string]string{http.MethodPut: "{}"}[method]))
	}
	// readVersions returns the last version of each id in the feed after cursor.
	readVersions := func(cursor string) (versions map[string]int64, nextCursor string) {
		versions = map[string]int64{}
		for page := (gjson.Result{}); !page.Get("caught_up").Bool(); cursor = "cursor=" + page.Get("cursor").Str {
			page = send(http.StatusOK, "GET /_syncset/changes/scans?"+cursor)
			for _, change := range page.Get("changes").Array() {
				versions[change.Get("_id").Str] = change.Get("_version").Int()
			}
		}
		return versions, cursor
	}

	send(http.StatusCreated, "PUT /scans/_doc/flushed?version_type=external&version=900")
	send(http.StatusNotFound, "DELETE /scans/_doc/deleted?version_type=external&version=900")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"version_time_unit": "1ms"}`)
	send(http.StatusCreated, "PUT /scans/_doc/buffered?version_type=external&version=900")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	send(http.StatusNotFound, "DELETE /scans/_doc/deleted?version_type=external&version=901")
	send(http.StatusOK, "PUT /scans/_doc/buffered?version_type=external&version=901")
	_, cursor := readVersions("size=100")
	send(http.StatusOK, "PUT /scans/_doc/flushed?version_type=force&version=5")
	send(http.StatusOK, "PUT /scans/_doc/buffered?version_type=force&version=5")
	send(http.StatusCreated, "PUT /scans/_doc/deleted?version_type=force&version=5")

	checkVersions := func(step string) {
		t.Helper()
		resumed, _ := readVersions(cursor)
		restarted, _ := readVersions("size=100")
		for _, id := range []string{"flushed", "buffered", "deleted"} {
			stored := send(http.StatusOK, fmt.Sprintf("GET /scans/_doc/%s?realtime=true", id)).Get("_version").Int()
			if stored != 5 || resumed[id] != 5 || restarted[id] != 5 {
				t.Fatalf("after %s, %q has version %d, %d in the resumed feed and %d in a new one, expected 5", step, id, stored, resumed[id], restarted[id])
			}
		}
	}
	restartNodes := func() {
		devcluster.KillAll(cluster.GetNodes()...)
		cluster.RequireNoError(devcluster.StartAll(cluster.GetNodes()...))
		cluster.RequireGreen()
	}
	checkVersions("the writes")
	restartNodes()
	checkVersions("a replay of the logs")
	primary, _ := cluster.RequireCopies("scans", 0)
	primary.Kill()
	checkVersions("a failover")
	cluster.RequireNoError(primary.Start())
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	checkVersions("a flush and a merge")
	restartNodes()
	checkVersions("a restart from the merged tables")
	cluster.RequireEqualCopies()
	send(http.StatusOK, "PUT /scans/_doc/flushed?version_type=external&version=6")
}
