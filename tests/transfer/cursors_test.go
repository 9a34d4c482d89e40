package transfer

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const feedPath = "/_syncset/changes/scans?timeout=60s"

// waitForRefusal returns the 410 that cursor gets.
func waitForRefusal(t *testing.T, cluster *testcluster.Cluster, cursor, expectedCause string) (refusal gjson.Result) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := cluster.RequireClient().Send(ctx, http.MethodGet, "/_syncset/changes/scans?cursor="+cursor, nil)
		if err != nil {
			return err
		}
		if refusal = gjson.ParseBytes(response.Body); response.StatusCode != http.StatusGone {
			return fmt.Errorf("status %d, expected 410: %.300s", response.StatusCode, response.Body)
		}
		return nil
	})
	if refusal.Get("cause").Str != expectedCause || refusal.Get("resume_cursor").Exists() == (expectedCause == "recreated") {
		t.Fatalf("the 410 is %s, expected the cause %s", refusal.Raw, expectedCause)
	}
	return refusal
}

// readIDs returns the sorted ids of the changes from cursor to caught_up. A deletion has the prefix "-".
func readIDs(cluster *testcluster.Cluster, query, cursor string) (ids []string, next string) {
	for isCaughtUp := false; !isCaughtUp; {
		page := gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+query+"&cursor="+cursor, ""))
		for _, change := range page.Get("changes").Array() {
			ids = append(ids, map[bool]string{true: "-"}[change.Get("deleted").Bool()]+change.Get("_id").Str)
		}
		cursor, isCaughtUp = page.Get("cursor").Str, page.Get("caught_up").Bool()
	}
	slices.Sort(ids)
	return ids, cursor
}

func requireIDs(t *testing.T, cluster *testcluster.Cluster, cursor, expected string) (next string) {
	t.Helper()
	ids, next := readIDs(cluster, "", cursor)
	if actual := strings.Join(ids, " "); actual != expected {
		t.Fatalf("the feed has %q, expected %q", actual, expected)
	}
	return next
}

// writeIDs writes each of ids, or deletes one with the prefix "-".
func writeIDs(cluster *testcluster.Cluster, ids string) {
	var body strings.Builder
	for id := range strings.FieldsSeq(ids) {
		if id, isDeletion := strings.CutPrefix(id, "-"); isDeletion {
			fmt.Fprintf(&body, "{\"delete\":{\"_id\":%q}}\n", id)
		} else {
			fmt.Fprintf(&body, "{\"index\":{\"_id\":%q}}\n{}\n", id)
		}
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())
}

func startSingleNode(t *testing.T, settings string, nodeFlags ...string) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1, NodeFlags: nodeFlags})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans?timeout=2m", `{"settings":{"number_of_replicas":0,`+settings+`}}`)
	cluster.RequireGreen()
	return cluster
}

// The only copy returns with an older disk, which no controller can reveal, and uses the cursor's seq_no again.
func TestCursorOfALostEntryIsRefused(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`)
	node, imagePath := cluster.GetNodes()[0], filepath.Join(t.TempDir(), "image")
	writeIDs(cluster, "a b")
	controller := cluster.GetControllers()[0]
	controller.Kill()
	cluster.RequireNoError(node.Pause())
	cluster.RequireNoError(os.CopyFS(imagePath, os.DirFS(node.DataDirectory)))
	cluster.RequireNoError(node.Resume())
	writeIDs(cluster, "c d e")
	cursor := requireIDs(t, cluster, "", "a b c d e")
	node.Kill()
	cluster.RequireNoError(os.RemoveAll(node.DataDirectory))
	cluster.RequireNoError(os.Rename(imagePath, node.DataDirectory))
	cluster.RequireNoError(devcluster.StartAll(controller, node))
	cluster.RequireGreen()
	writeIDs(cluster, "f g h i j")
	refusal := waitForRefusal(t, cluster, cursor, "restored")
	if survivors := refusal.Get("last_surviving_seq_no").Raw; survivors != `{"0":1}` {
		t.Errorf("last_surviving_seq_no is %s, expected that of b", survivors)
	}
	requireIDs(t, cluster, refusal.Get("resume_cursor").Str, "f g h i j")

	// The lineage still has the end of the cursor's term after a second restart, and once the log is trimmed.
	cluster.RequireNoError(node.Restart())
	cluster.RequireGreen()
	requireIDs(t, cluster, waitForRefusal(t, cluster, cursor, "restored").Get("resume_cursor").Str, "f g h i j")

	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // It trims the log.
	requireIDs(t, cluster, waitForRefusal(t, cluster, cursor, "restored").Get("resume_cursor").Str, "f g h i j")
}

// The newest log segments of the only copy are lost, and the operator accepts that.
func TestCursorIsRefusedAfterAcceptedDataLoss(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`)
	for range 30 { // They fill the first two segments.
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", fmt.Sprintf("{\"index\":{\"_id\":\"a\"}}\n{\"text\":\"%60000d\"}\n", 0))
	}
	writeIDs(cluster, "b c")
	cursor, node := requireIDs(t, cluster, "", "a b c"), cluster.GetNodes()[0]
	node.Kill()
	segments, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	cluster.RequireNoError(err)
	for _, path := range segments[len(segments)-2:] {
		cluster.RequireNoError(os.Remove(path))
		cluster.RequireNoError(os.RemoveAll(strings.TrimSuffix(path, ".log") + ".index"))
	}
	cluster.RequireNoError(node.Start())
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := testcluster.RunCommand(t, "accept-data-loss", "--url", node.URL, "--index", "scans", "--shard", "0", "--node", node.Name, "--allow-empty-primary")
		return err
	})
	cluster.RequireGreen()
	writeIDs(cluster, "d e f g")
	refusal := waitForRefusal(t, cluster, cursor, "restored")
	if survivors := refusal.Get("last_surviving_seq_no").Raw; survivors != `{"0":-1}` {
		t.Errorf("last_surviving_seq_no is %s, expected none", survivors)
	}
	requireIDs(t, cluster, refusal.Get("resume_cursor").Str, "d e f g")
}

func TestResumeCursorAfterAPurge(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--tombstone-retention=1s")
	writeIDs(cluster, "a b")
	cursor := requireIDs(t, cluster, "", "a b")
	writeIDs(cluster, "c e -e d")
	// The log still has e. If it were trimmed after a page with that write, the deletion would never follow.
	requireIDs(t, cluster, waitForRefusal(t, cluster, cursor, "purged").Get("resume_cursor").Str, "c d")
}

func TestExpiryRefusesOnlyACursorThatHasFinishedItsFirstPass(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`)
	writeIDs(cluster, "a b")
	finished := requireIDs(t, cluster, "", "a b")
	writeIDs(cluster, "c")
	unfinished := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&size=1", ""), "cursor").Str
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"10s"}`)
	resumed := waitForRefusal(t, cluster, finished, "expired").Get("resume_cursor").Str
	requireIDs(t, cluster, unfinished, "")
	_, resumed = readIDs(cluster, "", resumed)
	writeIDs(cluster, "d")
	requireIDs(t, cluster, resumed, "d")
}

func TestExpiryAfterAChangeOfPrimaryIsNotReportedAsAPurge(t *testing.T) {
	testutil.SkipUnlessLong(t)
	cluster := startSingleNode(t, `"number_of_shards":1`, "--tombstone-retention=1s")
	writeIDs(cluster, "a")
	cursor := requireIDs(t, cluster, "", "a")
	writeIDs(cluster, "b")
	cluster.RequireNoError(cluster.GetNodes()[0].Restart())
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"10s"}`)
	waitForRefusal(t, cluster, cursor, "expired")
}

func TestFeedPassesAGroupThatExceedsTheMemoryOfARequest(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--memory-budget=256MiB")
	const ids = "a b c d e f g h i j k l m n o p"
	var updates strings.Builder
	for id := range strings.FieldsSeq(ids) {
		cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/"+id+"?routing=P&timeout=60s", `{"text":"`+strings.Repeat("x", 2_000_000)+`"}`)
		fmt.Fprintf(&updates, "{\"update\":{\"_id\":%q}}\n{\"doc\":{\"voided\":true}}\n", id)
	}
	cursor := requireIDs(t, cluster, "", ids)
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?routing=P&timeout=60s", updates.String())
	requireIDs(t, cluster, cursor, ids)
}

func TestResumeCursorAfterARestore(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	writeIDs(cluster, "a b c")
	behind := requireIDs(t, cluster, "", "a b c")
	// This first pass omits c, which is written again during it, and ends before that write.
	unsettled := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&size=1", ""), "cursor").Str
	cluster.RequireNoError(cluster.GetNodes()[0].Restart())
	cluster.RequireGreen()
	writeIDs(cluster, "d")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	writeIDs(cluster, "c -a")
	unsettled = gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&size=1&cursor="+unsettled, ""), "cursor").Str
	ahead := requireIDs(t, cluster, behind, "-a c d")

	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", "")
	writeIDs(cluster, "e f g")
	seqNo := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/d", ""), "_seq_no").Raw
	for cursor, expected := range map[string]string{ahead: "e f g", behind: "d e f g", unsettled: "a b c d e f g"} {
		refusal := waitForRefusal(t, cluster, cursor, "restored")
		expectedSeqNo := map[string]string{ahead: seqNo, behind: seqNo, unsettled: "-1"}[cursor]
		if survivor := refusal.Get("last_surviving_seq_no.0").Raw; survivor != expectedSeqNo {
			t.Errorf("last_surviving_seq_no is %s, expected %s", survivor, expectedSeqNo)
		}
		requireIDs(t, cluster, refusal.Get("resume_cursor").Str, expected)
	}
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireIndex("scans", 1, 0)
	waitForRefusal(t, cluster, ahead, "recreated")
}

// A consumer keeps its documents when it reads a shard again, so that pass must not ignore a purge as a first pass does.
func TestRereadAfterARestoreReportsPurgedDeletions(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--repository-path", t.TempDir(), "--tombstone-retention=1s")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	writeIDs(cluster, "a b c")
	unfinished := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&size=2", ""), "cursor").Str
	writeIDs(cluster, "-a")
	waitForRefusal(t, cluster, unfinished, "purged")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/first/_restore?wait_for_completion=true", "")
	refusal := waitForRefusal(t, cluster, unfinished, "restored")
	if survivors := refusal.Get("last_surviving_seq_no").Raw; survivors != `{"0":-1}` {
		t.Errorf("last_surviving_seq_no is %s, expected -1, because only a refetch shows the deletion of a", survivors)
	}
	resumed := refusal.Get("resume_cursor").Str
	requireIDs(t, cluster, resumed, "b c")
	writeIDs(cluster, "-b")
	requireIDs(t, cluster, waitForRefusal(t, cluster, resumed, "purged").Get("resume_cursor").Str, "c")
}

func TestResumeCursorReturnsExpiredDocumentsThatARestoreBringsBack(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":1`, "--repository-path", t.TempDir())
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	writeIDs(cluster, "a b")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/before?wait_for_completion=true", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"10s"}`)
	waitForText(t, "0", func() string {
		return gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count", ""), "count").Raw
	})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":null}`)
	writeIDs(cluster, "c")
	cursor := requireIDs(t, cluster, "", "c")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/after?wait_for_completion=true", "")
	for snapshot, expected := range map[string]string{"before": "a b", "after": ""} {
		cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/"+snapshot+"/_restore?wait_for_completion=true", "")
		requireIDs(t, cluster, waitForRefusal(t, cluster, cursor, "restored").Get("resume_cursor").Str, expected)
	}
}

func TestStartNowRemainingAndPartsOfARange(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":300`)
	writeScans(cluster, "scans", 0, 90)
	page := gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&size=30", ""))
	if changeCount := page.Get("changes.#").Int(); changeCount != 30 || page.Get("remaining").Int() != 70 {
		t.Errorf("the first page has %d changes and remaining=%s, expected 30 and 70", changeCount, page.Get("remaining").Raw)
	}
	page = gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&start=now", ""))
	if summary := page.Get("[changes,caught_up,remaining]").Raw; summary != "[[],true,0]" {
		t.Errorf("start=now gives %s, expected no changes, caught_up and none remaining", summary)
	}
	writeIDs(cluster, "a b c d e f g h")
	low, _ := readIDs(cluster, "&start=now&shard=0-149", page.Get("cursor").Str)
	high, cursor := readIDs(cluster, "&shard=150-299", page.Get("cursor").Str)
	if all := slices.Sorted(slices.Values(slices.Concat(low, high))); len(low) == 0 || len(high) == 0 || strings.Join(all, "") != "abcdefgh" {
		t.Errorf("the parts have %v and %v, expected each of the new ids once", low, high)
	}
	cluster.RequireStatus(http.StatusBadRequest, http.MethodGet, feedPath+"&shard=149-299&cursor="+cursor, "")
}

// A default nginx accepts a request line of 8 KiB.
func TestCursorOf256ShardsWithABacklogFitsInAURL(t *testing.T) {
	const documentCount, maxCursorLength = 3000, 8000
	cluster := startSingleNode(t, `"number_of_shards":256`)
	var body strings.Builder
	for number := range documentCount {
		fmt.Fprintf(&body, "{\"index\":{\"_id\":\"%0512d\",\"routing\":\"%01024d\"}}\n{}\n", number, number/2)
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s&filter_path=errors", body.String())
	changeCount := 0
	for page := (gjson.Result{}); !page.Get("caught_up").Bool(); changeCount += int(page.Get("changes.#").Int()) {
		page = gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&shard=0-255&size=301&cursor="+page.Get("cursor").Str, ""))
		if length := len(page.Get("cursor").Str); length > maxCursorLength || page.Get("changes.#").Int()%2 != 0 {
			t.Fatalf("the cursor has %d characters after %s changes, expected at most %d after whole routing values", length, page.Get("changes.#").Raw, maxCursorLength)
		}
	}
	if changeCount != documentCount {
		t.Errorf("the feed has %d changes, expected %d", changeCount, documentCount)
	}
}

// A waiting consumer learns of each write by a notice, also through a failover.
func TestFollowerOfManyShardsGetsEveryWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 3, ControllerCount: 1})
	cluster.RequireIndex("scans", 300, 2)
	_, cursor := readIDs(cluster, "", "")
	follower := cluster.RequireClient(cluster.GetNodes()[0])
	for number := range 20 {
		if number == 10 {
			cluster.GetNodes()[1].Kill()
		}
		written := make(chan struct{})
		go func() {
			defer close(written)
			_, _ = follower.Send(t.Context(), http.MethodPut, fmt.Sprint("/scans/_create/", number, "?timeout=60s"), []byte("{}"))
		}()
		response, err := follower.Send(t.Context(), http.MethodGet, feedPath+"&wait=1m&cursor="+cursor, nil)
		cluster.RequireNoError(err)
		<-written
		if ids := gjson.GetBytes(response.Body, "changes.#._id").Raw; ids != fmt.Sprintf(`["%d"]`, number) {
			t.Fatalf("the page is %.300s, expected document %d", response.Body, number)
		}
		cursor = gjson.GetBytes(response.Body, "cursor").Str
	}
	requireIDs(t, cluster, cursor, "")
}

// Requests without wait keep the process's statuses recent, so their age never makes the follower confirm its shards.
func TestBusyFollowerGetsCaughtUpBesideAnotherConsumer(t *testing.T) {
	cluster := startSingleNode(t, `"number_of_shards":20`)
	_, cursor := readIDs(cluster, "", "")
	testcluster.WaitUntil(t, func(context.Context) error {
		writeIDs(cluster, "a")
		cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&start=now", "")
		page := gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, feedPath+"&wait=1m&cursor="+cursor, ""))
		if cursor = page.Get("cursor").Str; !page.Get("caught_up").Bool() {
			return fmt.Errorf("the page is %s, expected caught_up=true", page.Raw)
		}
		return nil
	})
}
