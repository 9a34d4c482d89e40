package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const policyPath = "/_plugins/_sm/policies/nightly"

// formatPolicy returns a policy for the index scans, which runs every second.
func formatPolicy(timeLimit, deletionCondition string) string {
	return fmt.Sprintf(`{"creation": {"schedule": {"cron": {"expression": "* * * * * *", "timezone": "Europe/Paris"}}, "time_limit": %q},
		"deletion": {"condition": %s}, "snapshot_config": {"repository": "backups", "indices": "scans", "metadata": {"team": "operations"}}}`, timeLimit, deletionCondition)
}

// listGoodSnapshots returns the names of the complete snapshots that the policy has taken, oldest first.
func (s session) listGoodSnapshots() (names []string) {
	s.t.Helper()
	for _, name := range s.requireStatus(200, "GET /_snapshot/backups/nightly-*", "").Get(`snapshots.#(state=="SUCCESS")#.snapshot`).Array() {
		names = append(names, name.Str)
	}
	return names
}

// waitForNewSnapshots waits until the policy has taken newCount further snapshots.
func (s session) waitForNewSnapshots(newCount int) {
	s.t.Helper()
	names := s.listGoodSnapshots()
	expectedCount := len(names) + newCount
	testcluster.WaitUntil(s.t, func(context.Context) error {
		if names = slices.Compact(slices.Sorted(slices.Values(append(names, s.listGoodSnapshots()...)))); len(names) < expectedCount {
			return fmt.Errorf("the snapshots so far are %v, expected %d", names, expectedCount)
		}
		return nil
	})
}

func TestPolicyRequests(t *testing.T) {
	t.Parallel()
	_, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	valid := strings.Replace(formatPolicy("1h", `{"max_count": 3}`), "* * * * * *", "0 0 29 2 *", 1)
	for _, c := range [][3]string{
		{`"time_limit"`, `"limit"`, "member [creation.limit]"},
		{`"deletion": {`, `"notification": {}, "deletion": {`, "member [notification]"},
		{`"deletion": {`, `"deletion": {"schedule": {}, `, "member [deletion.schedule]"},
		{`"indices"`, `"date_format"`, "member [snapshot_config.date_format]"},
		{`"indices": "scans"`, `"partial": "true"`, "partial"},
		{`"max_count": 3`, `"max_count": 0`, "[deletion.condition.max_count]"},
		{`"max_count": 3`, `"max_age": "7"`, "[deletion.condition.max_age]"},
		{`"max_count": 3`, `"max_count": 3, "min_count": 4`, "[min_count] is 4"},
		{`"max_count": 3`, `"min_count": 3`, "needs [max_age] or [max_count]"},
		{"Europe/Paris", "Paris", "[timezone] is [Paris]"},
		{"29 2", "30 2", "matches no date"},
		{`"operations"`, `"` + strings.Repeat("x", 5000) + `"`, "expected at most 4096"},
	} {
		s.requireStatus(400, "POST "+policyPath, strings.Replace(valid, c[0], c[1], 1), c[2])
	}
	s.requireStatus(404, "POST "+policyPath, strings.Replace(valid, "backups", "typo", 1), "repository_missing_exception")
	s.requireStatus(404, "PUT "+policyPath, valid)
	seqNo := s.requireStatus(201, "POST "+policyPath, valid, `"enabled":true`, `"max_count":3`).Get("_seq_no").Raw
	s.requireStatus(409, "POST "+policyPath, valid)
	s.requireStatus(200, "PUT "+policyPath+"?if_primary_term=1&if_seq_no="+seqNo, strings.Replace(valid, ": 3", ": 5", 1))
	s.requireStatus(409, "PUT "+policyPath+"?if_primary_term=1&if_seq_no="+seqNo, valid)
	s.requireStatus(200, "POST "+policyPath+"/_stop", "")
	s.requireStatus(200, "GET /_plugins/_sm/policies", "", `"total_policies":1`, `"enabled":false`, `"max_count":5`)
	s.requireStatus(200, "POST "+policyPath+"/_start", "")
	s.requireStatus(409, "DELETE /_snapshot/backups", "", "policy [nightly]")
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": ".", "max_snapshot_bytes_per_sec": "1mb"}}`)
	s.requireStatus(200, "GET /_plugins/_sm/policies/night*/_explain", "", `"enabled":true`, `"overdue":false`, `"trigger":{"time":`)
	s.requireStatus(200, "DELETE "+policyPath, "")
	s.requireStatus(404, "GET "+policyPath, "")
	s.requireStatus(200, "DELETE /_snapshot/backups", "")
}

func TestScheduleSurvivesFailoversAndRestarts(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{})
	cluster.RequireIndex("scans", 3, 2)
	s.writeDocuments("scans", "first", 20)
	s.requireStatus(200, "PUT /_snapshot/backups/manual?wait_for_completion=true", "")
	s.requireStatus(201, "POST "+policyPath, formatPolicy("1h", `{"max_count": 2}`))
	s.waitForNewSnapshots(3)
	// One of the nodes is the coordinator.
	for i, node := range cluster.GetNodes() {
		victims := []*devcluster.Process{node, cluster.RequireLeader()}
		devcluster.KillAll(victims...)
		cluster.RequireLeader()
		newSession(t, cluster, cluster.GetNodes()[(i+1)%3]).waitForNewSnapshots(2)
		cluster.RequireNoError(devcluster.StartAll(victims...))
		cluster.RequireGreen()
	}
	s.writeDocuments("scans", "second", 20)
	devcluster.KillAll(cluster.GetProcesses()...)
	cluster.RequireNoError(devcluster.StartAll(cluster.GetProcesses()...))
	cluster.RequireGreen()
	s.waitForNewSnapshots(3)
	testcluster.WaitUntil(t, func(context.Context) error {
		if names := s.listGoodSnapshots(); len(names) != 2 {
			return fmt.Errorf("the policy keeps %v, expected max_count=2", names)
		}
		return nil
	})
	s.requireStatus(200, "POST "+policyPath+"/_stop", "")
	names := s.listGoodSnapshots()
	s.requireStatus(200, "POST /_snapshot/backups/"+names[len(names)-1]+"/_restore?wait_for_completion=true", formatRename("scans", "restored"))
	s.requireDocuments("restored", s.readDocuments("scans"))
	s.requireStatus(200, "GET /_snapshot/backups/_all", "", `"snapshot":"manual"`, `"metadata":{"sm_policy":"nightly","team":"operations"}`)
}

func (s session) waitForMetric(node *devcluster.Process, line string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, func(context.Context) error {
		response, err := http.Get(node.URL + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		exposition, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(exposition), "\nsyncset_"+line+"\n") {
			return fmt.Errorf("/metrics lacks %s", line)
		}
		return err
	})
}

// The deletion of the index makes every run fail, while each snapshot is past max_age.
func TestFailingScheduleKeepsTheLastGoodSnapshot(t *testing.T) {
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	node := cluster.GetNodes()[1]
	cluster.RequireIndex("scans", 1, 1)
	s.writeDocuments("scans", "first", 20)
	expected := s.readDocuments("scans")
	s.requireStatus(201, "POST "+policyPath, formatPolicy("1s", `{"max_age": "1ms"}`))
	s.waitForNewSnapshots(2)
	s.requireStatus(200, "DELETE /scans", "")
	s.waitForText("/_syncset/status", "index [scans] does not exist")
	s.waitForText("/_syncset/status", "The backup of policy nightly is overdue")
	s.waitForText(policyPath+"/_explain", `"status":"FAILED"`)
	s.waitForMetric(node, `cluster_backup_failed{repository="backups"} 1`)
	s.waitForMetric(node, `cluster_backup_overdue{policy="nightly"} 1`)
	// An edit hides neither, and a snapshot of another kind makes the policy check its conditions again.
	s.requireStatus(200, "PUT "+policyPath, formatPolicy("1s", `{"max_age": "1ms", "max_count": 1}`))
	s.requireStatus(200, "PUT /_snapshot/backups/manual?wait_for_completion=true", "")
	s.requireStatus(200, "DELETE /_snapshot/backups/manual", "")
	s.requireStatus(200, "GET /_syncset/status", "", "index [scans] does not exist", "is overdue")
	names := s.listGoodSnapshots()
	if len(names) != 1 {
		t.Fatalf("the policy keeps %v, expected its last good snapshot", names)
	}
	s.requireStatus(200, "POST /_snapshot/backups/"+names[0]+"/_restore?wait_for_completion=true", "")
	s.requireDocuments("scans", expected)
	s.requireStatus(200, "PUT "+policyPath, formatPolicy("1h", `{"max_count": 1}`))
	s.waitForText("/_syncset/status", `"problems":[]`)
	s.waitForMetric(node, `cluster_backup_failed{repository="backups"} 0`)
	s.waitForMetric(node, `cluster_indices_without_backup 0`)
}
