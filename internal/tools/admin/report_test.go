package admin

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/httpapi/operations"
)

func TestFormatStatusGroupsWaitsAndReplacesControlCharacters(t *testing.T) {
	status := &operations.Status{ClusterID: "id", Problems: []operations.Problem{{Description: "node \x1b[2J\nis down"}}}
	for shard := range uint64(100) {
		status.Waits = append(status.Waits, operations.ShardWait{Index: "scans", Shard: shard, Reason: "start node1"})
	}
	for shard := range uint64(maxReasonCount + 2) {
		status.Waits = append(status.Waits, operations.ShardWait{Index: "parcels", Shard: shard, Reason: fmt.Sprint("reason ", shard)})
	}
	report := FormatStatus(status)
	for _, expected := range []string{"scans/7, and 92 more: start node1\n", "--json lists 3 more reasons", "node \uFFFD[2J\uFFFDis down", "leader: none"} {
		if !strings.Contains(report, expected) {
			t.Errorf("report lacks %q:\n%s", expected, report)
		}
	}
}

func TestFormatStatusSeparatesActivityFromProblems(t *testing.T) {
	const expected = "No problems.\n\nActivity:\n* A shard is moving.\n"
	if report := FormatStatus(&operations.Status{Activities: []string{"A shard is moving."}}); !strings.HasSuffix(report, expected) {
		t.Errorf("report does not end with %q:\n%s", expected, report)
	}
}
