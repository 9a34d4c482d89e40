package transfer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// The alias moves to an index with as many shards while the consumers are stopped, and to one with more while they run.
func TestConsumersFollowAnAliasAndFinishItsFormerIndices(t *testing.T) {
	f := startConsumerFixture(t, 1)
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=2m", "")
	for name, shardCount := range map[string]int{"scans-1": 2, "scans-2": 2, "scans-3": 5} {
		f.RequireIndex(name, shardCount, 1)
	}
	moveAlias := func(name string) {
		f.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"remove":{"index":"*","alias":"scans"}},{"add":{"index":"`+name+`","alias":"scans"}}]}`)
	}
	writeScans := func(name string, first, end int, source string) {
		var body strings.Builder
		for number := first; number < end; number++ {
			fmt.Fprintf(&body, "{\"index\":{\"_id\":\"scan-%d\"}}\n%s\n", number, source)
		}
		f.RequireStatus(http.StatusOK, http.MethodPost, "/"+name+"/_bulk?timeout=60s", body.String())
	}
	waitForCounts := func(billedCount, copiedCount int) {
		t.Helper()
		waitForText(t, fmt.Sprintf("acme|%d\n", billedCount), f.queryInvoices)
		waitForText(t, fmt.Sprint(copiedCount), func() string { return fmt.Sprint(len(f.scrollHits("scans-search"))) })
	}
	const scan = `{"customer":"acme"}`
	moveAlias("scans-1")
	writeScans("scans", 0, 20, scan)
	killConsumers := f.startConsumers("0", "1")
	waitForCounts(20, 20)
	killConsumers()

	writeScans("scans", 20, 40, scan)
	moveAlias("scans-2")
	writeScans("scans", 30, 60, scan) // Ten scans are in both indices.
	writeScans("scans", 0, 5, `{"customer":"acme","voided":true}`)
	killConsumers = f.startConsumers("0", "1")
	waitForCounts(55, 60)

	moveAlias("scans-3")
	writeScans("scans-2", 60, 80, scan) // These also end the long polls.
	writeScans("scans", 80, 120, scan)
	waitForCounts(115, 120)
	killConsumers()

	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans-1?timeout=2m", "")
	writeScans("scans-2", 120, 130, scan)
	writeScans("scans", 130, 150, scan)
	f.startConsumers("0", "1")
	waitForCounts(145, 150)
}
