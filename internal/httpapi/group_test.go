package httpapi_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

func buildCreateItem(index, id, routing, text string) string {
	return fmt.Sprintf("{\"create\":{\"_index\":%q,\"_id\":%q,\"routing\":%q}}\n{\"text\":%q}\n", index, id, routing, text)
}

// countGroupedWrites makes backend count the writes that it receives as parts of atomic groups.
func countGroupedWrites(backend *apitest.Backend) *atomic.Int64 {
	var count atomic.Int64
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		for i := range requests {
			writes := requests[i].Writes
			for j := range writes {
				if writes[j].ContinuesGroup() || (j > 0 && writes[j-1].ContinuesGroup()) {
					count.Add(1)
				}
			}
			apitest.SetOutcome(&requests[i], protocol.OutcomeCreated)
		}
		return nil
	}})
	return &count
}

func TestBulkIsGroupWithinLimits(t *testing.T) {
	client, backend := startServer(t)
	groupedCount := countGroupedWrites(backend)
	scan := buildCreateItem("scans", "scan", "P1", "")
	for _, testCase := range []struct {
		body, violation string
		groupedCount    int64
	}{
		{body: scan},
		{body: scan + buildCreateItem("scans", "state", "P1", ""), groupedCount: 2},
		{body: scan + "{\"delete\":{\"_index\":\"scans\",\"_id\":\"P1\"}}\n", groupedCount: 2},
		{body: strings.Repeat(scan, protocol.MaxGroupWriteCount), groupedCount: protocol.MaxGroupWriteCount},
		{body: strings.Repeat(scan, protocol.MaxGroupWriteCount+1), violation: fmt.Sprint("more than ", protocol.MaxGroupWriteCount, " items")},
		{body: scan + buildCreateItem("scans", "state", "P1", strings.Repeat("x", protocol.MaxGroupSize)), violation: "exceeds 1 MiB"},
		{body: scan + buildCreateItem("states", "state", "P1", ""), violation: "more than one index"},
		{body: scan + buildCreateItem("scans", "state", "P2", ""), violation: "more than one routing value"},
	} {
		for _, query := range []string{"", "?atomic=true"} {
			if query == "" || testCase.violation == "" {
				client.RequireStatus(200, "POST /_bulk"+query, testCase.body)
			} else if response := client.RequireStatus(400, "POST /_bulk"+query, testCase.body); !strings.Contains(response.Body, testCase.violation) {
				t.Errorf("got %s, expected the reason %q", response.Body, testCase.violation)
			}
			if count := groupedCount.Swap(0); count != testCase.groupedCount {
				t.Errorf("_bulk%s with %.200q has %d grouped writes, expected %d", query, testCase.body, count, testCase.groupedCount)
			}
		}
	}
	client.RequireStatus(400, "POST /_bulk?atomic=yes", scan)
	client.RequireStatus(200, "POST /_bulk", scan+strings.Replace(scan, `{"text":""}`, "{", 1)+scan)
	if count := groupedCount.Load(); count != 2 {
		t.Errorf("a _bulk with a malformed document has %d grouped writes, expected the other 2", count)
	}
}
