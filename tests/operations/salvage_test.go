package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// salvageNodes returns the path of the file with shard 1 of the stopped nodes.
func (f *fixture) salvageNodes(nodes ...*devcluster.Process) string {
	f.t.Helper()
	outputPath := filepath.Join(f.t.TempDir(), "salvaged.jsonl")
	arguments := []string{"salvage", "--shard-id", "1", "--output", outputPath}
	for _, node := range nodes {
		arguments = append(arguments, "--data-dir", node.DataDirectory)
	}
	_, err := f.runCommand(arguments...)
	f.RequireNoError(err)
	return outputPath
}

// killAfterCommitMarks waits first, because a write from the last 250 ms has no commit mark, and salvage lists it as unconfirmed.
func killAfterCommitMarks(nodes ...*devcluster.Process) {
	time.Sleep(time.Second)
	devcluster.KillAll(nodes...)
}

// writeWhenAvailable tolerates the 404 of a repeated deletion.
func (f *fixture) writeWhenAvailable(method, id, body string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		response, err := f.RequireClient().Send(ctx, method, "/scans/_doc/"+id+"?timeout=1s", []byte(body))
		if err != nil || response.StatusCode == http.StatusNotFound {
			return err
		}
		return response.CheckStatus()
	})
}

// requireSources takes an empty source for a missing document.
func (f *fixture) requireSources(expected map[string]string) {
	f.t.Helper()
	for id, source := range expected {
		if source == "" {
			f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/"+id, "")
		} else if actual := f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_source/"+id, ""); string(actual) != source {
			f.t.Fatalf("document %q is %s, expected %s", id, actual, source)
		}
	}
}

// The crash follows the acknowledgement at once, so usually no copy has a commit mark for the write.
func TestWriteJustBeforeACrashIsImportedOrNamed(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}, 1, 2)
	nodes := f.GetNodes()
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/last", `{"state":"last"}`)
	devcluster.KillAll(nodes...)
	path := f.salvageNodes(nodes...)
	lines, err := os.ReadFile(path)
	f.RequireNoError(err)
	for _, node := range nodes {
		f.RequireNoError(node.Wipe())
	}
	f.RequireNoError(devcluster.StartAll(nodes...))
	f.waitForSuccess("accept-data-loss", "--url", nodes[0].URL, "--index", "scans", "--shard", "0", "--node", nodes[0].Name, "--allow-empty-primary")
	f.RequireGreen()

	_, err = f.runOnNode("import", "--index", "scans", path)
	if unconfirmedCount := bytes.Count(lines, []byte(`"_unconfirmed":true`)); unconfirmedCount > 0 {
		requireErrorContains(t, err, "--include-unconfirmed", fmt.Sprintf("rejected lines: %d;", unconfirmedCount))
		f.requireSources(map[string]string{"last": ""})
		_, err = f.runOnNode("import", "--index", "scans", "--include-unconfirmed", path)
	}
	f.RequireNoError(err)
	f.requireSources(map[string]string{"last": `{"state":"last"}`})
	f.requireDocuments()
}

// Only the primary logs a deletion and a replacement. All nodes crash, and the two others continue without those writes.
func TestSalvageDoesNotApplyTheWritesOfADeposedPrimary(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}, 1, 2)
	expected := map[string]string{"deleted": `{"n":1}`, "replaced": `{"n":1}`, "untouched": `{"n":1}`}
	for id, source := range expected {
		f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/"+id, source)
	}
	f.RequireEqualCopies()
	primary, replicas := f.RequireAllCopies("scans", 0)
	controller := f.GetControllers()[0]
	controller.Kill()
	killAfterCommitMarks(replicas...)
	const bulk = `{"delete":{"_id":"deleted"}}` + "\n" + `{"index":{"_id":"replaced"}}` + "\n" + `{"state":"vanished"}` + "\n"
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		_, err := f.RequireClient(primary).Send(ctx, http.MethodPost, "/scans/_bulk?timeout=200ms", []byte(bulk))
		return errors.Join(err, findInFiles(filepath.Join(primary.DataDirectory, "log"), "vanished"))
	})
	primary.Kill()
	f.RequireNoError(devcluster.StartAll(controller, replicas[0], replicas[1]))
	expected["later"] = "{}"
	f.writeWhenAvailable(http.MethodPut, "later", expected["later"])
	f.requireSources(expected)
	killAfterCommitMarks(replicas...)

	path := f.salvageNodes(f.GetNodes()...)
	lines, err := os.ReadFile(path)
	f.RequireNoError(err)
	confirmed, unconfirmedCount := map[string]string{}, 0
	for line := range bytes.Lines(lines) {
		var record struct {
			ID            string          `json:"_id"`
			Source        json.RawMessage `json:"_source"`
			IsUnconfirmed bool            `json:"_unconfirmed"`
		}
		f.RequireNoError(json.Unmarshal(line, &record))
		if record.IsUnconfirmed {
			unconfirmedCount++
		} else if expected[record.ID] != "" {
			confirmed[record.ID] += string(record.Source)
		}
	}
	if !maps.Equal(confirmed, expected) || unconfirmedCount != 2 {
		t.Fatalf("salvage wrote confirmed=%v and unconfirmedCount=%d, expected %v and 2", confirmed, unconfirmedCount, expected)
	}
	f.RequireNoError(devcluster.StartAll(f.GetNodes()...))
	f.RequireGreen()
	f.requireRefusal("rejected lines: 2;", "import", "--index", "scans", path)
	f.requireSources(expected)
}

// The outdated copy's node is the first primary, so the two files end in different terms.
func TestSalvagedCopiesCanBeImportedInEitherOrder(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	for _, isLatestFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isLatestFirst=", isLatestFirst), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
			for _, id := range []string{"updated", "deleted", "conflicting"} {
				f.writeWhenAvailable(http.MethodPut, id, `{"state":"earlier"}`)
			}
			outdated, members := f.RequireAllCopies("scans", 0)
			killAfterCommitMarks(outdated)
			f.writeWhenAvailable(http.MethodPut, "updated", `{"state":"later"}`)
			f.writeWhenAvailable(http.MethodDelete, "deleted", "")
			killAfterCommitMarks(members...)
			paths := []string{f.salvageNodes(outdated), f.salvageNodes(members...)}
			if isLatestFirst {
				slices.Reverse(paths)
			}
			for _, node := range f.GetNodes() {
				f.RequireNoError(node.Wipe())
			}
			f.RequireNoError(devcluster.StartAll(f.GetNodes()...))
			f.waitForSuccess("accept-data-loss", "--url", outdated.URL, "--index", "scans", "--shard", "0", "--node", outdated.Name, "--allow-empty-primary")
			f.writeWhenAvailable(http.MethodPut, "conflicting", `{"state":"client"}`)
			for _, path := range slices.Concat(paths, paths) {
				_, err := f.runOnNode("import", "--index", "scans", path)
				requireErrorContains(t, err, `"conflicting"`, "rejected lines: 1;")
				// The origins must survive a flush, and reach the next primary.
				f.RequireGreen()
				primary, _ := f.RequireCopies("scans", 0)
				f.RequireNoError(primary.Stop())
				f.RequireNoError(primary.Start())
				f.RequireGreen()
			}
			f.requireSources(map[string]string{"updated": `{"state":"later"}`, "deleted": "", "conflicting": `{"state":"client"}`})
			f.requireRecovery()
		})
	}
}

// The restart of the primary puts the common documents into a term after the first.
func TestCopyThatARecoveryLackedIsImportedWithoutConflicts(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
	primary, _ := f.RequireCopies("scans", 0)
	f.RequireNoError(primary.Stop())
	f.RequireNoError(primary.Start())
	f.RequireGreen()
	for _, id := range []string{"updated", "deleted"} {
		f.writeWhenAvailable(http.MethodPut, id, `{"state":"earlier"}`)
	}
	primary, replicas := f.RequireAllCopies("scans", 0)
	outdated, missing := replicas[0], []*devcluster.Process{primary, replicas[1]}
	killAfterCommitMarks(outdated)
	f.writeWhenAvailable(http.MethodPut, "updated", `{"state":"later"}`)
	f.writeWhenAvailable(http.MethodDelete, "deleted", "")
	killAfterCommitMarks(missing...)
	eraseControllers(f.Cluster)
	f.RequireNoError(outdated.Start())
	_, err := f.runCommand("recover-cluster", "--controllers", f.GetControllers()[0].ListenAddress, "--accept-data-loss", "--timeout", "20s")
	f.RequireNoError(err)
	f.RequireNoError(devcluster.StartAll(missing...))
	f.RequireGreen()
	f.RequireNoError(primary.Stop())
	output, err := f.runOnNode("import", "--index", "scans", f.salvageNodes(primary))
	if err != nil || !strings.HasPrefix(output, "2 imported") {
		t.Fatalf("import printed %q and returned %v, expected 2 imported lines", output, err)
	}
	f.requireSources(map[string]string{"updated": `{"state":"later"}`, "deleted": ""})
}

// The later copy has purged the tombstone of a document that the earlier one still has.
func TestSeparateFilesNeverReviveAPurgedDeletionSilently(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--tombstone-retention=1s"}}, 1, 0)
	node := f.GetNodes()[0]
	salvageNode := func() string {
		f.RequireNoError(node.Stop())
		path := f.salvageNodes(node)
		f.RequireNoError(node.Start())
		f.RequireGreen()
		return path
	}
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/deleted?version_type=external&version=5", "{}")
	outdated := salvageNode()
	f.writeWhenAvailable(http.MethodDelete, "deleted", "")
	var latest string
	testcluster.WaitUntil(t, func(context.Context) error {
		time.Sleep(2 * time.Second)                                               // The purge needs a running node.
		f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // The log has the deletion too.
		latest = salvageNode()
		if lines, err := os.ReadFile(latest); err != nil || bytes.Contains(lines, []byte(`"deleted"`)) {
			return errors.Join(errors.New("the tombstone is not purged yet"), err)
		}
		return nil
	})
	f.RequireIndex("latest-first", 1, 0)
	f.requireSuccess("import", "--index", "latest-first", latest)
	salvageNode() // The shard remembers the merged copy through a flush and a restart.
	_, err := f.runOnNode("import", "--index", "latest-first", outdated)
	requireErrorContains(t, err, `id "deleted" was deleted`, "rejected lines: 1;")
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/latest-first/_doc/deleted", "")

	f.RequireIndex("outdated-first", 1, 0)
	f.requireSuccess("import", "--index", "outdated-first", outdated)
	f.requireSuccess("import", "--index", "outdated-first", latest)
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/outdated-first/_doc/deleted", "")
}
