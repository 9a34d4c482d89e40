package backup

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/transfer"
	"syncset/tests/testcluster"
)

// TestRecoveryFromMistakes follows "Recover from a mistake" in docs/backup.md, and runs its three scripts.
func TestRecoveryFromMistakes(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	page, err := os.ReadFile("../../docs/backup.md")
	testutil.RequireNoError(t, err)
	_, procedure, _ := strings.Cut(string(page), "## Recover from a mistake")
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(procedure, -1)
	if len(scripts) != 3 {
		t.Fatalf("the procedure has %d scripts, expected 3", len(scripts))
	}
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 3, ControllerCount: 1})
	deployment, err := os.ReadFile("../../docs/deployment.md")
	testutil.RequireNoError(t, err)
	// The cluster has no TLS, so only curl gets a CA file.
	functions := `SYNCSET_CA_FILE=/dev/null; syncset() { "$EXECUTABLE" "$@"; }; ` + string(regexp.MustCompile(`(?s)request\(\) \{.*?\n +\}\n`).Find(deployment))
	directory := t.TempDir()
	runScript := func(script string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c", functions+script)
		command.Dir, command.Env = directory, append(os.Environ(), "SYNCSET_URL="+cluster.GetNodes()[0].URL, "EXECUTABLE="+testcluster.GetExecutable(t))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
	}
	// This document has version 2 in the snapshot, and a later write gives it version 1.
	const laterPath = "/scans/_doc/later?routing=P1002"
	requireScans := func(expectedCount string) {
		t.Helper()
		s.requireStatus(200, "GET /scans/_count", "", `"count":`+expectedCount+",")
		s.requireStatus(200, "GET /scans/_doc/scan-1?routing=P1002", "", `"Lyon"`, "340123451234567895")
		s.requireStatus(200, "GET "+laterPath, "", `"delivered"`)
		s.requireStatus(409, "PUT /scans/_doc/state-P1002?routing=P1002&version_type=external&version=1800000999", "{}")
	}
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 2, "retention": "90d"}}`)
	s.requireStatus(201, "PUT /scans/_doc/scan-1?routing=P1002", "{\n\"depot\": \"Lyon\", \"sscc\": 340123451234567895}")
	s.requireStatus(201, "PUT "+laterPath, `{"state": "collected"}`)
	s.requireStatus(200, "PUT "+laterPath, `{"state": "in transit"}`)
	s.requireStatus(201, "PUT /scans/_doc/state-P1002?routing=P1002&version_type=external&version=1800001000", `{"state": "sorted"}`)
	s.requireStatus(201, "PUT /scans/_doc/scan-2?routing=P1003", `{"depot": "Nice"}`)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	const restore = "POST /_snapshot/backups/monday/_restore?wait_for_completion=true"
	const policyPath = "/_plugins/_sm/policies/nightly"
	s.requireStatus(201, "POST "+policyPath, `{"creation": {"schedule": {"cron": {"expression": "0 2 29 2 *"}}}, "snapshot_config": {"repository": "backups"}}`)

	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(200, "POST "+policyPath+"/_stop", "")
	s.requireStatus(200, "GET /_cat/snapshots/backups", "", "monday")
	s.requireStatus(201, "PUT /scans/_doc/scan-3?routing=P1004", `{"depot": "Metz"}`)
	s.requireStatus(201, "PUT "+laterPath, `{"state": "delivered"}`)
	runScript("syncset export --index scans --output new.jsonl")
	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(200, restore, `{"indices": "scans"}`)
	runScript(scripts[0][1])
	requireScans("5")

	s.requireStatus(200, "PUT /scans/_settings", `{"index.retention": "10s"}`)
	s.waitForText("/scans/_count", `"count":0`)
	s.requireStatus(200, "PUT /scans/_settings", `{"index.retention": "90d"}`)
	s.requireStatus(200, restore, formatRename("scans", "scans-restored"))
	s.requireStatus(201, "PUT "+laterPath, `{"state": "delivered"}`)
	s.requireStatus(404, "DELETE /scans/_doc/scan-2?routing=P1003", "")
	// A late scan stores this state while the higher timestamp is missing.
	const statePath = "/scans/_doc/state-P1002?routing=P1002"
	s.requireStatus(201, "PUT "+statePath+"&version_type=external&version=1800000500", `{"state": "collected"}`)
	// The import lists the lines of the later write and of the deletion, and therefore fails.
	runScript("if { " + scripts[1][1] + "} >output 2>&1; then exit 1; fi; cat output; grep -q 'rejected lines: 2;' output")
	s.requireStatus(200, "GET "+statePath, "", `"sorted"`, `"_version":1800001000`)
	requireScans("3")

	for _, key := range []string{"scan-1?routing=P1002", "state-P1002?routing=P1002"} {
		s.requireStatus(200, "DELETE /scans/_doc/"+key, "")
	}
	runScript(scripts[2][1])
	requireScans("3")

	s.requireStatus(200, "POST "+policyPath+"/_start", "")
	s.requireStatus(200, "PUT /scans/_settings", `{"index.deletion_protection": true}`)
	s.requireStatus(200, "DELETE /scans-restored", "")
	requireScans("3")
}

func buildTransferOptions(cluster *testcluster.Cluster, index string) transfer.Options {
	return transfer.Options{Client: client.Options{URLs: []string{cluster.GetNodes()[0].URL}}, Index: index, RetryTimeout: time.Minute}
}

func exportLines(t *testing.T, cluster *testcluster.Cluster, index string) []byte {
	t.Helper()
	var lines bytes.Buffer
	_, err := transfer.Export(t.Context(), buildTransferOptions(cluster, index), &lines)
	testutil.RequireNoError(t, err)
	return lines.Bytes()
}

// assertPlainImport imports lines without --keep-existing or --replace-existing.
func assertPlainImport(t *testing.T, cluster *testcluster.Cluster, index string, lines []byte, expected transfer.ImportResult) {
	t.Helper()
	options := transfer.ImportOptions{Options: buildTransferOptions(cluster, index), Concurrency: 1, OnRejected: func(int, error) {}}
	if result, err := transfer.Import(t.Context(), options, bytes.NewReader(lines)); err != nil || result != expected {
		t.Errorf("index=%s: result is %+v and error is %v, expected %+v for the lines\n%s", index, result, err, expected, lines)
	}
}

// The manual of release 0.3.0 imports a restored index into its original without a flag.
func TestPlainImportOfARestoredIndexKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	for _, index := range []string{"scans", "other"} {
		s.requireStatus(200, "PUT /"+index, `{"settings": {"number_of_shards": 2, "number_of_replicas": 0}}`)
	}
	const force = "?version_type=force&version="
	for _, id := range []string{"lower", "higher", "unchanged", "deleted", "edited"} {
		s.requireStatus(201, "PUT /scans/_doc/"+id+force+"9", `{"state": "in transit"}`)
	}
	s.requireStatus(201, "PUT /scans/_doc/multiline"+force+"9", "{\n}") // The import sends it without _bulk.
	s.requireStatus(201, "PUT /scans/_doc/timestamp"+force+"1800000002", `{"state": "in transit"}`)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", formatRename("scans", "scans-restored"))
	s.requireStatus(200, "PUT /scans-restored/_doc/edited", `{"state": "corrected"}`)

	// A forced version 1 gives the same record as a first write after an expiry.
	for _, path := range []string{"lower" + force + "1", "multiline" + force + "1", "deleted" + force + "1", "edited" + force + "9", "higher"} {
		s.requireStatus(200, "PUT /scans/_doc/"+path, `{"state": "delivered"}`)
	}
	s.requireStatus(200, "DELETE /scans/_doc/deleted", "")
	// This is the repair of a wrong timestamp.
	s.requireStatus(200, "PUT /scans/_doc/timestamp"+force+"1800000001", `{"state": "collected"}`)
	lines := exportLines(t, cluster, "scans-restored")
	assertPlainImport(t, cluster, "scans", lines, transfer.ImportResult{Imported: 1, Unchanged: 1, Superseded: 1, Rejected: 4})
	for id, state := range map[string]string{"lower": "delivered", "multiline": "delivered", "higher": "delivered", "edited": "corrected", "timestamp": "collected"} {
		s.requireStatus(200, "GET /scans/_doc/"+id, "", state)
	}
	s.requireStatus(404, "GET /scans/_doc/deleted", "")

	// A line that is edited and given a higher version replaces its own document.
	line := regexp.MustCompile(`.*"unchanged".*`).Find(lines)
	edited := strings.NewReplacer(`"_version":9`, `"_version":10`, "in transit", "corrected").Replace(string(line))
	assertPlainImport(t, cluster, "scans-restored", []byte(edited), transfer.ImportResult{Imported: 1})

	// The versions of scans say nothing about another index, which may have been created again by a later write.
	for range 20 {
		s.requireStatus(200, "POST /other/_bulk", `{"index":{"_id":"lower","version_type":"force","version":1}}`+"\n{}\n", `"errors":false`)
	}
	assertPlainImport(t, cluster, "other", lines, transfer.ImportResult{Imported: 6, Rejected: 1})
}

// The manual of release 0.3.0 imports a recreated index into the restored one without a flag.
func TestPlainImportIntoARestoredIndexDropsNoLineSilently(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	const settings = `{"settings": {"number_of_shards": 2, "number_of_replicas": 0}}`
	s.requireStatus(200, "PUT /scans", settings)
	for id, version := range map[string]string{"lower": "2", "same": "2", "rewritten": "2", "timestamp": "1800000002"} {
		s.requireStatus(201, "PUT /scans/_doc/"+id+"?version_type=external&version="+version, `{"state": "in transit"}`)
	}
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(200, "PUT /scans", settings)
	for path, state := range map[string]string{
		"lower": "delivered", "same": "in transit", "rewritten": "delivered", "new": "collected", "timestamp?version_type=external&version=1800000001": "collected",
	} {
		s.requireStatus(201, "PUT /scans/_doc/"+path, `{"state": "`+state+`"}`)
	}
	lines := exportLines(t, cluster, "scans")
	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", `{"indices": "scans"}`)
	s.requireStatus(200, "PUT /scans/_doc/rewritten", `{"state": "returned"}`)
	assertPlainImport(t, cluster, "scans", lines, transfer.ImportResult{Imported: 1, Superseded: 3, Rejected: 1})
}

// The snapshots are from before the original was deleted and restored, so they have another index UUID.
func TestPlainImportKeepsLaterWritesOfAnOriginalThatWasRestored(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}}`)
	const force = "?version_type=force&version="
	for _, id := range []string{"earlier", "outdated", "later"} {
		s.requireStatus(201, "PUT /scans/_doc/"+id+force+"8", `{"state": "collected"}`)
	}
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	for range 2 { // The terms of tuesday exceed those of writes after a restore of monday.
		cluster.GetNodes()[0].Kill()
		testutil.RequireNoError(t, cluster.GetNodes()[0].Start())
		cluster.RequireGreen()
		for _, id := range []string{"outdated", "later"} {
			s.requireStatus(200, "PUT /scans/_doc/"+id, `{"state": "in transit"}`)
		}
	}
	s.requireStatus(200, "PUT /_snapshot/backups/tuesday?wait_for_completion=true", "")
	s.requireStatus(200, "DELETE /scans", "")
	for _, name := range []string{"rehearsal", "scans"} {
		s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", formatRename("scans", name))
	}
	for _, id := range []string{"earlier", "later"} {
		s.requireStatus(200, "PUT /scans/_doc/"+id+force+"1", `{"state": "delivered"}`)
	}
	s.requireStatus(200, "POST /_snapshot/backups/tuesday/_restore?wait_for_completion=true", formatRename("scans", "scans-restored"))
	assertPlainImport(t, cluster, "scans", exportLines(t, cluster, "scans-restored"), transfer.ImportResult{Imported: 1, Rejected: 2})
	for id, state := range map[string]string{"earlier": "delivered", "outdated": "in transit", "later": "delivered"} {
		s.requireStatus(200, "GET /scans/_doc/"+id, "", state)
	}
}

func TestPlainImportOfARestoredIndexRevivesNoPurgedDeletion(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--tombstone-retention", "1s"}})
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}}`)
	s.requireStatus(201, "PUT /scans/_doc/erased", "{}")
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", formatRename("scans", "scans-restored"))
	s.requireStatus(200, "DELETE /scans/_doc/erased", "")
	s.waitForText("/_syncset/changes/scans", `"changes":[]`)
	assertPlainImport(t, cluster, "scans", exportLines(t, cluster, "scans-restored"), transfer.ImportResult{Rejected: 1})
	s.requireStatus(404, "GET /scans/_doc/erased", "")
}
