package transfer

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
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
	waitForCounts := func(billedCount, copiedCount int) {
		t.Helper()
		waitForText(t, fmt.Sprintf("acme|%d\n", billedCount), f.queryInvoices)
		waitForText(t, fmt.Sprint(copiedCount), func() string { return fmt.Sprint(len(f.scrollHits("scans-search"))) })
	}
	const scan = `{"customer":"acme"}`
	f.moveAlias("scans-1")
	f.writeScans("scans", 0, 20, scan)
	killConsumers := f.startConsumers("0", "1")
	waitForCounts(20, 20)
	killConsumers()

	f.writeScans("scans", 20, 40, scan)
	f.moveAlias("scans-2")
	f.writeScans("scans", 30, 60, scan) // Ten scans are in both indices.
	f.writeScans("scans", 0, 5, `{"customer":"acme","voided":true}`)
	killConsumers = f.startConsumers("0", "1")
	waitForCounts(55, 60)

	f.moveAlias("scans-3")
	f.writeScans("scans-2", 60, 80, scan) // These also end the long polls.
	f.writeScans("scans", 80, 120, scan)
	waitForCounts(115, 120)
	killConsumers()

	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans-1?timeout=2m", "")
	f.writeScans("scans-2", 120, 130, scan)
	f.writeScans("scans", 130, 150, scan)
	f.startConsumers("0", "1")
	waitForCounts(145, 150)
}

// startAliasFixture replaces the index scans by an alias of scans-1, which has 2 shards. scans-2 has 4.
func startAliasFixture(t *testing.T) *consumerFixture {
	f := startConsumerFixture(t, 1)
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=2m", "")
	f.RequireIndex("scans-1", 2, 1)
	f.RequireIndex("scans-2", 4, 1)
	f.moveAlias("scans-1")
	return f
}

func (f *consumerFixture) moveAlias(name string) {
	f.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"remove":{"index":"*","alias":"scans"}},{"add":{"index":"`+name+`","alias":"scans"}}]}`)
}

// writeScans deletes the scans if source is empty.
func (f *consumerFixture) writeScans(name string, first, end int, source string) {
	var body strings.Builder
	for number := first; number < end; number++ {
		if source == "" {
			fmt.Fprintf(&body, "{\"delete\":{\"_id\":\"scan-%d\"}}\n", number)
		} else {
			fmt.Fprintf(&body, "{\"index\":{\"_id\":\"scan-%d\"}}\n%s\n", number, source)
		}
	}
	f.RequireStatus(http.StatusOK, http.MethodPost, "/"+name+"/_bulk?timeout=60s", body.String())
}

// runUntilCaughtUp runs a consumer with REPAIR=1, which ends it once it has read all indices.
func (f *consumerFixture) runUntilCaughtUp(command *exec.Cmd) {
	f.t.Helper()
	command.Env = append(command.Env, "REPAIR=1")
	if output, err := command.CombinedOutput(); err != nil {
		f.t.Fatalf("the consumer ends with %v: %s", err, output)
	}
}

// The database of release 0.5.0 has cursors, and no table of indices.
func TestConsumerReadsAllNewShardsWithoutARecordedShardCount(t *testing.T) {
	for name, isFormerIndexDeleted := range map[string]bool{"existing": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			f := startAliasFixture(t)
			f.writeScans("scans", 0, 20, `{"customer":"acme"}`)
			f.runUntilCaughtUp(f.newConsumers("0-1")[0])
			f.moveAlias("scans-2")
			f.writeScans("scans", 20, 60, `{"customer":"acme"}`)
			statement := "DROP TABLE indices"
			if isFormerIndexDeleted { // The consumer has recorded the move, and was stopped before its next page.
				statement = "REPLACE INTO indices VALUES (0, 'scans-1', NULL), (1, 'scans', 4)"
				f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans-1?timeout=2m", "")
			}
			f.RequireNoError(f.newCommand(nil, "sqlite3", "billing.db", statement).Run())
			for range 2 {
				f.runUntilCaughtUp(f.newConsumers("0-1")[0])
				if invoices := f.queryInvoices(); invoices != "acme|60\n" {
					t.Fatalf("the invoices are %q, expected 60 scans", invoices)
				}
			}
		})
	}
}

// requireSearchCopy compares the number of documents that the search cluster has for each customer.
func (f *consumerFixture) requireSearchCopy(expected map[string]int) {
	f.t.Helper()
	counts := map[string]int{}
	for _, hit := range f.scrollHits("scans-search") {
		counts[hit.Get("_source.customer").Str]++
	}
	if !maps.Equal(counts, expected) {
		f.t.Fatalf("the search cluster has %v, expected %v", counts, expected)
	}
}

func TestLateConsumerOfAFormerIndexKeepsNewerSearchCopies(t *testing.T) {
	for name, databaseName := range map[string]string{"shared database": "search.db", "own database": "second.db"} {
		t.Run(name, func(t *testing.T) {
			f := startAliasFixture(t)
			catchUpSecond := func() {
				command := f.newConsumers("1")[1]
				command.Args[len(command.Args)-1] = databaseName
				f.runUntilCaughtUp(command)
			}
			f.runUntilCaughtUp(f.newConsumers("0")[1])
			for range 3 { // The second process's version counter gets ahead.
				f.writeScans("scans", 0, 40, `{"customer":"former"}`)
				catchUpSecond()
			}
			f.writeScans("scans", 0, 60, `{"customer":"former"}`)
			f.moveAlias("scans-2")
			f.writeScans("scans", 0, 40, `{"customer":"latest"}`)
			f.runUntilCaughtUp(f.newConsumers("0")[1])
			catchUpSecond()
			f.requireSearchCopy(map[string]int{"latest": 40, "former": 20})
		})
	}
}

func TestLateConsumerOfAFormerIndexRevivesNoDeletedSearchCopy(t *testing.T) {
	f := startAliasFixture(t)
	f.runUntilCaughtUp(f.newConsumers("0")[1])

	// The second process exits with unanswered changes in its outbox, and has not read the next ones.
	f.writeScans("scans", 0, 20, `{"customer":"unanswered"}`)
	heldBodies := make(chan []byte, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		heldBodies <- body
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	command := f.newConsumers("1")[1]
	command.Env = append(command.Env, "SEARCH_URL="+proxy.URL)
	if output, _ := command.CombinedOutput(); len(heldBodies) == 0 {
		t.Fatalf("the consumer has sent no request: %s", output)
	}
	f.writeScans("scans", 20, 40, `{"customer":"unread"}`)

	f.moveAlias("scans-2")
	f.writeScans("scans", 0, 40, `{"customer":"latest"}`)
	f.writeScans("scans", 0, 40, "")
	f.runUntilCaughtUp(f.newConsumers("0")[1])
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans-search?timeout=2m", "") // Like index.gc_deletes, this forgets the deletions' versions.
	f.RequireIndex("scans-search", 1, 0)
	f.runUntilCaughtUp(f.newConsumers("1")[1])
	f.requireSearchCopy(nil)

	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans-search/_bulk?timeout=60s", string(<-heldBodies))
	if len(f.scrollHits("scans-search")) == 0 {
		t.Fatal("the late request has revived no document")
	}
	f.runUntilCaughtUp(f.newConsumers("0")[1])
	f.requireSearchCopy(nil)
}
