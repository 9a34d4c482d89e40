package backup

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startWithRepository returns a cluster whose repository "backups" is the directory root.
func startWithRepository(t *testing.T, options devcluster.Options) (cluster *testcluster.Cluster, s session, root string) {
	root = t.TempDir()
	options.NodeFlags = append(options.NodeFlags, "--repository-path", root)
	cluster = testcluster.Start(t, options)
	s = newSession(t, cluster, cluster.GetNodes()[0])
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	return cluster, s, root
}

func TestSnapshotPatternDeletionNeedsTheSetting(t *testing.T) {
	t.Parallel()
	_, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	for _, name := range []string{"monday", "tuesday", "friday"} {
		s.requireStatus(200, "PUT /_snapshot/backups/"+name+"?wait_for_completion=true", "")
	}
	for _, expression := range []string{"_all", "*", "%2A", "mon*", "friday,_all", "friday,t*"} {
		s.requireStatus(400, "DELETE /_snapshot/backups/"+expression, "", "action.destructive_requires_name")
	}
	s.requireStatus(200, "GET /_snapshot/backups/_all", "", "monday", "tuesday", "friday")
	s.requireStatus(200, "DELETE /_snapshot/backups/monday,tuesday", "")
	s.requireStatus(200, "PUT /_cluster/settings", `{"persistent": {"action.destructive_requires_name": false}}`)
	s.requireStatus(200, "DELETE /_snapshot/backups/*", "")
	s.requireStatus(200, "GET /_snapshot/backups/_all", "", `{"snapshots":[]}`)
}

// Each pair of operations is sent to two nodes at about the same time. Whichever wins, each request that succeeded must
// have had its whole effect, and every snapshot that is listed as complete must restore.
func TestEveryPairOfOperations(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 1)
	s.writeDocuments("scans", "first", 5)
	s.requireStatus(200, "POST /scans/_forcemerge", "")
	expected := s.readDocuments("scans")
	// REPOSITORY stands for each round's own repository, which starts with the snapshot "old".
	operations := map[string][2]string{
		"restore":      {"POST /_snapshot/REPOSITORY/old/_restore", formatRename("scans", "restored")},
		"delete":       {"DELETE /_snapshot/REPOSITORY/old"},
		"create":       {"PUT /_snapshot/REPOSITORY/new", `{"indices": "scans"}`},
		"delete-new":   {"DELETE /_snapshot/REPOSITORY/new"},
		"cleanup":      {"POST /_snapshot/REPOSITORY/_cleanup"},
		"unregister":   {"DELETE /_snapshot/REPOSITORY"},
		"delete-alias": {"DELETE /_snapshot/REPOSITORY-alias/old"},
	}
	roundCount := 0
	runRound := func(t *testing.T, first, second string, delay time.Duration) {
		roundCount++
		s, name := newSession(t, cluster, cluster.GetNodes()[0]), fmt.Sprintf("round%d", roundCount)
		definition := fmt.Sprintf(`{"type": "fs", "settings": {"location": %q}}`, name)
		s.requireStatus(200, "PUT /_snapshot/"+name, definition)
		s.requireStatus(200, "PUT /_snapshot/"+name+"-alias?verify=false", definition)
		s.requireStatus(200, "PUT /_snapshot/"+name+"/old?wait_for_completion=true", `{"indices": "scans"}`)
		var senders sync.WaitGroup
		var statuses [2]int
		for i, operation := range []string{first, second} {
			sender := cluster.RequireClient(cluster.GetNodes()[i])
			senders.Go(func() {
				time.Sleep(time.Duration(i) * delay)
				method, path, _ := strings.Cut(strings.Replace(operations[operation][0], "REPOSITORY", name, 1), " ")
				response, err := sender.Send(t.Context(), method, path, []byte(operations[operation][1]))
				if err != nil || response.StatusCode == http.StatusInternalServerError {
					t.Errorf("%s: response %+v, error %v", operation, response, err)
				} else {
					statuses[i] = response.StatusCode
				}
			})
		}
		senders.Wait()
		successCounts := map[string]int{}
		for i, operation := range []string{first, second} {
			if statuses[i] == 200 {
				successCounts[operation]++
			}
		}
		if len(successCounts) == 0 || successCounts["restore"] > 1 || successCounts["create"] > 1 {
			if first != "delete-new" || second != first {
				t.Fatalf("the statuses are %v", statuses)
			}
		}
		if successCounts["restore"] > 0 {
			s.requireStatus(200, "GET /_cluster/health/restored?wait_for_status=green&timeout=60s", "")
			s.requireDocuments("restored", expected)
			s.requireStatus(200, "DELETE /restored", "")
		}
		s.requireStatus(404, "GET /restored", "")
		s.waitForText("/_snapshot/"+name+"-alias/_current", `{"snapshots":[]}`)
		states := s.requireStatus(200, "GET /_snapshot/"+name+"-alias/_all", "").Get("snapshots")
		isOldListed, isNewListed := states.Get(`#(snapshot=="old")`).Exists(), states.Get(`#(snapshot=="new")`).Exists()
		// A deletion whose repository is unregistered during its cleanup has an effect, but gets a 409.
		if isDeleted := successCounts["delete"]+successCounts["delete-alias"] > 0; isOldListed == isDeleted && !slices.Contains(statuses[:], 409) ||
			isNewListed != (successCounts["create"] > successCounts["delete-new"]) {
			t.Fatalf("after the statuses %v, the repository has %s", statuses, states.Raw)
		}
		for _, snapshot := range states.Array() {
			s.requireStatus(200, "POST /_snapshot/"+name+"-alias/"+snapshot.Get("snapshot").Str+"/_restore?wait_for_completion=true", formatRename("scans", "checked"))
			s.requireDocuments("checked", expected)
			s.requireStatus(200, "DELETE /checked", "")
		}
	}
	// The delays span the time that a restore needs to check the snapshot.
	for _, delay := range []time.Duration{0, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond} {
		t.Run(fmt.Sprintf("restore and delete after %v", delay), func(t *testing.T) { runRound(t, "restore", "delete", delay) })
		t.Run(fmt.Sprintf("delete and restore after %v", delay), func(t *testing.T) { runRound(t, "delete-alias", "restore", delay) })
	}
	t.Run("all pairs", func(t *testing.T) {
		testutil.SkipUnlessLong(t)
		for _, first := range slices.Sorted(maps.Keys(operations)) {
			for _, second := range slices.Sorted(maps.Keys(operations)) {
				t.Run(first+" and "+second, func(t *testing.T) { runRound(t, first, second, 0) })
			}
		}
	})
}
