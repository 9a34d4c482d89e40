package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

type standbyFixture struct {
	t              *testing.T
	source, target *testcluster.Cluster
}

func startStandbyFixture(t *testing.T, settings string, nodeFlags ...string) standbyFixture {
	source := startSingleNode(t, settings, nodeFlags...)
	return standbyFixture{t, source, testcluster.Start(t, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1, NodeFlags: nodeFlags})}
}

func (f standbyFixture) getReplicateArguments(flags ...string) []string {
	return append([]string{"replicate", "--from", getURLList(f.source), "--to", getURLList(f.target), "--index", "scans"}, flags...)
}

func (f standbyFixture) getPromoteArguments(flags ...string) []string {
	return append([]string{"promote-standby", "--url", getURLList(f.target), "--index", "scans"}, flags...)
}

func (f standbyFixture) startReplicator() (kill func()) {
	return startKillable(f.t, exec.Command(testcluster.GetExecutable(f.t), f.getReplicateArguments()...))
}

func (f standbyFixture) getTargetValue(path, query string) string {
	response, err := f.target.RequireClient().Send(f.t.Context(), http.MethodGet, path, nil)
	f.target.RequireNoError(err)
	return gjson.GetBytes(response.Body, query).String()
}

// replicateUntilEqual compares the exports, which have the routing values, the versions and the exact bytes.
func (f standbyFixture) replicateUntilEqual() {
	defer f.startReplicator()()
	waitForText(f.t, "[]", func() string { return f.getTargetValue("/_syncset/standby/scans", `shards.#(state!="caught_up")#`) })
	exportText := func(cluster *testcluster.Cluster) string {
		return strings.Join(exportSortedLines(f.t, getOptions(cluster, "scans")), "")
	}
	waitForText(f.t, exportText(f.source), func() string { return exportText(f.target) })
}

func (f standbyFixture) requireOutput(expected string, arguments []string) {
	f.t.Helper()
	if output, err := testcluster.RunCommand(f.t, arguments...); err != nil || !strings.Contains(output, expected) {
		f.t.Fatalf("the output is %q with error %v, expected it to contain %q", output, err, expected)
	}
}

func TestStandbyRecoversEachKeysLastUnsentChange(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":30`)
	writeScans(f.source, "scans", 0, 3000)
	writeIDs(f.source, "deleted")
	f.source.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/indented?version=70&version_type=external", " {\n  \"a\": \"<é>\"\n}\n")
	f.replicateUntilEqual()
	writeIDs(f.source, "twice twice -deleted disputed state-newer state-newer state-older")
	conflictPath := filepath.Join(t.TempDir(), "conflicts.jsonl")
	recovery := f.getReplicateArguments("--recover-tail", "--external-version-prefix", "state-", "--conflict-file", conflictPath)
	requireCommandError(t, "is not promoted", recovery...)
	f.requireOutput("is promoted", f.getPromoteArguments())
	requireCommandError(t, "was promoted", f.getReplicateArguments()...)
	writeIDs(f.target, "state-newer state-older state-older")
	f.target.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/disputed", `{"site":2}`)

	f.requireOutput("stays pending", append(recovery, "--shards", "0-28"))
	f.requireOutput("1 superseded by a higher version, 1 conflicts", recovery)
	f.requireOutput("already recovered", recovery)
	for id, expected := range map[string]string{"twice": "2", "deleted": "", "disputed": "1", "state-newer": "2", "state-older": "2"} {
		if version := f.getTargetValue("/scans/_doc/"+id, "_version"); version != expected {
			t.Errorf("document %s has _version=%q, expected %q", id, version, expected)
		}
	}
	if content, _ := os.ReadFile(conflictPath); gjson.GetBytes(content, "..#.change._id").Raw != `["disputed"]` {
		t.Errorf("the conflict file has %q, expected one line for the id disputed", content)
	}
	f.source.RequireStatus(http.StatusServiceUnavailable, http.MethodPut, "/scans/_doc/late", `{}`)
}

func TestStandbyRefusesWrongTargets(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	requireCommandError(t, "the same index", standbyFixture{t, f.source, f.source}.getReplicateArguments()...)
	f.target.RequireIndex("scans", 1, 0)
	writeIDs(f.target, "own")
	requireCommandError(t, "is not a standby", f.getReplicateArguments()...)
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"standby":true}`)
	requireCommandError(t, "unrelated documents", f.getReplicateArguments()...)
	f.target.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/own", "")
	for expected, settings := range map[string]string{"number_of_shards=2": `2`, "number_of_routing_shards=3": `1,"number_of_routing_shards":3`} {
		f.target.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
		f.target.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings":{"standby":true,"number_of_replicas":0,"number_of_shards":`+settings+`}}`)
		requireCommandError(t, expected, f.getReplicateArguments()...)
	}
	requireCommandError(t, "not caught_up", f.getPromoteArguments()...)
	f.requireOutput("tail is closed. Its lag was unknown.", f.getPromoteArguments("--allow-incomplete", "--abandon-tail"))
}

func TestStandbyKeepsItsDocumentsAfterTheSourceIsDeleted(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	requireCommandError(t, "--from: status 404", f.getReplicateArguments()...)
	f.source.RequireIndex("scans", 1, 0)
	requireCommandError(t, "a copy of another index", f.getReplicateArguments()...)
	f.requireOutput("is promoted", f.getPromoteArguments())
	requireCommandError(t, "a copy of another index", f.getReplicateArguments("--recover-tail")...)
	f.source.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/b", `{}`)
	f.target.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/a", "")
}

// The purged deletion is its shard's first unsent entry. The other shard of its range has the smaller backlog, and fills a page.
func TestStandbyReportsAPurgeAndRecoversTheOtherChanges(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":14`, "--tombstone-retention=1s")
	var ids []string
	for i := range 100 {
		ids = append(ids, fmt.Sprint("k", i))
	}
	writeIDs(f.source, strings.Join(ids, " "))
	changes := gjson.ParseBytes(f.source.RequireStatus(http.StatusOK, http.MethodGet, feedPath, ""))
	deletedID, otherID := changes.Get("changes.#(_shard==1)._id").Str, changes.Get("changes.#(_shard==0)._id").Str
	f.replicateUntilEqual()
	writeIDs(f.source, "-"+deletedID)
	for routing, documentCount := range map[string]int{otherID: 1100, deletedID: 1200} {
		f.source.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?routing="+routing, strings.Repeat("{\"index\":{}}\n{}\n", documentCount))
	}
	waitForRefusal(t, f.source, f.getTargetValue("/_syncset/standby/scans", "shards.1.cursor"), "purged")
	f.requireOutput("is promoted", f.getPromoteArguments())
	for range 2 {
		requireCommandError(t, "purged or expired", f.getReplicateArguments("--recover-tail", "--conflict-file", filepath.Join(t.TempDir(), "conflicts.jsonl"))...)
	}
	if tail, count := f.getTargetValue("/_syncset/standby/scans", "tail"), f.getTargetValue("/scans/_count", "count"); tail != "pending" || count != "2400" {
		t.Errorf("the target has tail=%s and count=%s, expected pending and 2400", tail, count)
	}
}

func TestStandbyStopsAfterAPurge(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`, "--tombstone-retention=1s")
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	writeIDs(f.source, "-a b")
	waitForRefusal(t, f.source, f.getTargetValue("/_syncset/standby/scans", "shards.0.cursor"), "purged")
	requireCommandError(t, "cause: purged", f.getReplicateArguments()...)
}

// The shorter retention does not reach the standby, which can still be promoted.
func TestStandbyStopsAfterAnExpiry(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	stopTime := time.Now()
	writeIDs(f.source, "b")
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"10s"}`)
	waitForRefusal(t, f.source, f.getTargetValue("/_syncset/standby/scans", "shards.0.cursor"), "expired")
	requireCommandError(t, "cause: expired", f.getReplicateArguments()...)
	minLag := time.Since(stopTime)
	output, err := testcluster.RunCommand(t, f.getPromoteArguments()...)
	_, lagText, _ := strings.Cut(output, "Its lag was ")
	if lag, _ := time.ParseDuration(strings.TrimRight(lagText, ".\n")); lag < minLag && !strings.HasPrefix(lagText, "unknown") {
		t.Errorf("the output is %q with error %v, expected a lag of at least %v", output, err, minLag)
	}
	requireIDs(t, f.target, "", "a")
}

func TestStandbyStopsAfterTheSourceIsRestored(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	node, imagePath := f.source.GetNodes()[0], filepath.Join(t.TempDir(), "image")
	writeIDs(f.source, "a")
	f.source.RequireNoError(node.Pause())
	f.source.RequireNoError(os.CopyFS(imagePath, os.DirFS(node.DataDirectory)))
	f.source.RequireNoError(node.Resume())
	writeIDs(f.source, "b")
	f.replicateUntilEqual()

	node.Kill()
	f.source.RequireNoError(os.RemoveAll(node.DataDirectory))
	f.source.RequireNoError(os.Rename(imagePath, node.DataDirectory))
	f.source.RequireNoError(node.Start())
	f.source.RequireGreen()
	writeIDs(f.source, "-a c d")
	requireCommandError(t, "cause: restored", f.getReplicateArguments()...)

	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	f.source.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", "")
	requireCommandError(t, "if the source was restored", f.getReplicateArguments()...)
	requireIDs(t, f.target, "", "a b")
}

// Only the first release accepted this mapping.
func TestStandbyRefusesASourceThatHidesFields(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"scans":{"settings":{"index.number_of_shards":"1"},"mappings":{"_source":{"excludes":["signature"]}}}}`)
	}))
	defer server.Close()
	requireCommandError(t, "hides fields", "replicate", "--from", server.URL, "--to", server.URL, "--index", "scans")
}

func TestStandbyContinuesFromARestoredSnapshot(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":3`, "--repository-path", t.TempDir())
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	writeIDs(f.source, "a b c")
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	writeIDs(f.source, "-b c d")
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups","readonly":true}}`)
	f.target.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", `{"index_settings":{"index.standby":true}}`)
	restoredSeqNo := f.getTargetValue("/scans/_doc/a", "_seq_no")
	f.replicateUntilEqual()
	if seqNo := f.getTargetValue("/scans/_doc/a", "_seq_no"); seqNo != restoredSeqNo {
		t.Errorf("the unchanged document has _seq_no=%s, expected %s as after the restore", seqNo, restoredSeqNo)
	}
}

// replaceWithRestoredStandby replaces the index of cluster with a new snapshot of the target's.
func (f standbyFixture) replaceWithRestoredStandby(cluster *testcluster.Cluster, snapshotName string) {
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/"+snapshotName+"?wait_for_completion=true", "")
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/"+snapshotName+"/_restore?wait_for_completion=true", `{"index_settings":{"index.standby":true}}`)
}

func TestStandbySnapshotKeepsItsPositionOnlyUntilThePromotion(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups","readonly":true}}`)
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	f.replaceWithRestoredStandby(f.target, "standby")
	writeIDs(f.source, "b")
	f.replicateUntilEqual()

	f.requireOutput("is promoted", f.getPromoteArguments("--abandon-tail"))
	writeIDs(f.target, "c")
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"standby":true}`)
	f.replaceWithRestoredStandby(f.source, "fenced")
	standbyFixture{t, f.target, f.source}.replicateUntilEqual()
}

func TestStandbyHasEveryAcknowledgedWriteAfterAPlannedMove(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":4`)
	f.replicateUntilEqual()
	f.startReplicator()
	var writers errgroup.Group
	var acknowledgedCount atomic.Int64
	for writerIndex := range 8 {
		writerClient := f.source.RequireClient()
		writers.Go(func() error {
			for documentIndex := 0; ; {
				response, err := writerClient.Send(t.Context(), http.MethodPut, fmt.Sprintf("/scans/_doc/%d-%d", writerIndex, documentIndex), []byte("{}"))
				if err != nil || strings.Contains(string(response.Body), "standby_index_exception") {
					return err
				}
				if response.CheckStatus() == nil {
					documentIndex++
					acknowledgedCount.Add(1)
				}
			}
		})
	}
	waitForText(t, "true", func() string { return fmt.Sprint(acknowledgedCount.Load() > 100) })
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"standby":true}`)
	fenceTime := time.Now()
	fencedCount := gjson.GetBytes(f.source.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count", ""), "count")
	f.source.RequireNoError(writers.Wait())
	waitForText(t, "[]", func() string {
		return f.getTargetValue("/_syncset/standby/scans", fmt.Sprintf("shards.#(lag_ms>=%d)#", time.Since(fenceTime).Milliseconds()))
	})
	f.requireOutput("is promoted", f.getPromoteArguments())
	if count := f.getTargetValue("/scans/_count", "count"); count != fencedCount.Raw || fencedCount.Int() < acknowledgedCount.Load() {
		t.Errorf("the target has %s documents, expected the source's %s at the fence, and at least the %d acknowledged", count, fencedCount, acknowledgedCount.Load())
	}
}

func TestStandbyFollowsTheShardsThatAreAvailable(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{NodeCount: 2, RackCount: 2, ControllerCount: 1}
	f := standbyFixture{t, testcluster.Start(t, options), testcluster.Start(t, options)}
	f.source.RequireIndex("scans", 48, 0)
	f.replicateUntilEqual()
	f.startReplicator()
	for _, cluster := range []*testcluster.Cluster{f.source, f.target} {
		writeIDs(f.source, "a")
		changes := f.source.RequireStatus(http.StatusOK, http.MethodGet, feedPath, "")
		primary, _ := cluster.RequireCopies("scans", int(gjson.GetBytes(changes, "changes.0._shard").Int()))
		other := cluster.GetNodes()[0]
		if other == primary {
			other = cluster.GetNodes()[1]
		}
		cluster.RequireNoError(other.Pause())
		for range 2 {
			written := f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_doc/a", `{}`)
			waitForText(t, gjson.GetBytes(written, "_version").Raw, func() string { return f.getTargetValue("/scans/_doc/a", "_version") })
		}
		cluster.RequireNoError(other.Resume())
		cluster.RequireGreen()
	}
	writeScans(f.source, "scans", 0, 100)
	waitForText(t, "111", func() string { return f.getTargetValue("/scans/_count", "count") })
}

func getURLList(cluster *testcluster.Cluster) string {
	return strings.TrimPrefix(joinURLs(cluster), "--url=")
}
