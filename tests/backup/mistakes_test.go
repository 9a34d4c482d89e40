package backup

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// TestRecoveryFromMistakes follows "Recover from a mistake" in docs/backup.md, and runs its four scripts.
func TestRecoveryFromMistakes(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	page, err := os.ReadFile("../../docs/backup.md")
	testutil.RequireNoError(t, err)
	_, procedure, _ := strings.Cut(string(page), "## Recover from a mistake")
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(procedure, -1)
	if len(scripts) != 4 {
		t.Fatalf("the procedure has %d scripts, expected 4", len(scripts))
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
		s.requireStatus(409, "PUT /scans/_doc/state-P1002?routing=P1002&version_type=external&version=999", "{}")
	}
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 2, "retention": "90d"}}`)
	s.requireStatus(201, "PUT /scans/_doc/scan-1?routing=P1002", "{\n\"depot\": \"Lyon\", \"sscc\": 340123451234567895}")
	s.requireStatus(201, "PUT "+laterPath, `{"state": "collected"}`)
	s.requireStatus(200, "PUT "+laterPath, `{"state": "in transit"}`)
	s.requireStatus(201, "PUT /scans/_doc/state-P1002?routing=P1002&version_type=external&version=1000", `{"state": "sorted"}`)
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
	runScript(scripts[1][1])
	requireScans("4")

	for _, key := range []string{"scan-1?routing=P1002", "state-P1002?routing=P1002", "scan-2?routing=P1003"} {
		s.requireStatus(200, "DELETE /scans/_doc/"+key, "")
	}
	runScript(scripts[3][1])
	requireScans("3")

	// This is the state that a late scan stores while version 1000 is missing.
	const statePath = "/scans/_doc/state-P1002?routing=P1002"
	s.requireStatus(200, "PUT "+statePath+"&version_type=force&version=500", `{"state": "collected"}`)
	s.requireStatus(200, "PUT "+laterPath+"&version_type=external&version=2000", `{"state": "delivered"}`)
	runScript(scripts[1][1] + scripts[2][1])
	s.requireStatus(200, "GET "+statePath, "", `"sorted"`, `"_version":1000`)

	s.requireStatus(200, "POST "+policyPath+"/_start", "")
	s.requireStatus(200, "PUT /scans/_settings", `{"index.deletion_protection": true}`)
	s.requireStatus(200, "DELETE /scans-restored", "")
	requireScans("4")
}
