package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/testutil"
)

// exchange is a request that the consumer must send, by a substring of its path and body, and the response.
type exchange struct {
	request  string
	status   int
	response string
}

const billedScan = `{"_id":"a","_routing":"P","_shard":0,"_seq_no":7,"_source":{"customer":"acme"}}`

func expectPage(request, change, nextCursor string) exchange {
	return exchange{request, http.StatusOK, fmt.Sprintf(`{"changes":[%s],"cursor":%q,"caught_up":true}`, change, nextCursor)}
}

func expectRestore(request string, survivingSeqNo int) exchange {
	return exchange{request, http.StatusGone, fmt.Sprintf(`{"cause":"restored","last_surviving_seq_no":{"0":%d},"resume_cursor":"resumed"}`, survivingSeqNo)}
}

func expectRefetch(documents string) exchange {
	return exchange{"_mget", http.StatusOK, `{"docs":[` + documents + `]}`}
}

// expectDeletion has the versionType external_gte for the repetition that follows a write with an unknown outcome.
func expectDeletion(id, versionType string) exchange {
	request := fmt.Sprintf(`{"delete":{"_id":"[\"P\",\"%s\"]","version_type":%q`, id, versionType)
	return exchange{request, http.StatusOK, `{"items":[{"delete":{"status":200}}]}`}
}

// expectExit ends the consumer during a request, as a kill would.
func expectExit(request string) exchange {
	return exchange{request, http.StatusForbidden, ""}
}

func newMockedConsumerFixture(t *testing.T) *consumerFixture {
	skipWithoutConsumerPrograms(t)
	t.Parallel()
	return &consumerFixture{t: t, directory: t.TempDir()}
}

// runExchanges runs the consumer against a mock of both clusters, and returns its output.
func (f *consumerFixture) runExchanges(shards string, usesSearch bool, exchanges ...exchange) string {
	f.t.Helper()
	return f.runExchangesWithVariables([]string{"SHARDS=" + shards}, usesSearch, exchanges...)
}

func (f *consumerFixture) runExchangesWithVariables(variables []string, usesSearch bool, exchanges ...exchange) string {
	f.t.Helper()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		index, text := int(requestCount.Add(1))-1, request.URL.Path+" "+string(body)
		if index >= len(exchanges) || !strings.Contains(text, exchanges[index].request) {
			f.t.Errorf("request %d is %q, expected those of %+v", index, text, exchanges)
			response.WriteHeader(http.StatusForbidden)
			return
		}
		response.WriteHeader(exchanges[index].status)
		_, _ = io.WriteString(response, exchanges[index].response)
	}))
	defer server.Close()
	scriptPath, err := filepath.Abs("../../examples/consumer.py")
	testutil.RequireNoError(f.t, err)
	variables = append(variables, "URL="+server.URL)
	if usesSearch {
		variables = append(variables, "SEARCH_URL="+server.URL)
	}
	output, _ := f.newCommand(variables, "python3", scriptPath, "billing.db").CombinedOutput()
	if int(requestCount.Load()) != len(exchanges) {
		f.t.Fatalf("requestCount=%d, expected %d: %s", requestCount.Load(), len(exchanges), output)
	}
	return string(output)
}

func (f *consumerFixture) requireInvoices(expected string) {
	f.t.Helper()
	if invoices := f.queryInvoices(); invoices != expected {
		f.t.Errorf("invoices=%q, expected %q", invoices, expected)
	}
}

func TestSearchConsumerCommitsItsRowsWithTheirCursor(t *testing.T) {
	f := newMockedConsumerFixture(t)
	f.runExchanges("0", true, expectPage("null", billedScan, "first"), expectExit("_bulk"))
	f.runExchanges("0", true, exchange{`{"customer":"acme"}`, http.StatusOK, `{"items":[{"index":{"status":201}}]}`}, expectExit(`"first"`))
}

func TestSearchConsumerContinuesAfterARejectedDocument(t *testing.T) {
	f := newMockedConsumerFixture(t)
	expectRejection := func(operation, errorType string) exchange {
		return exchange{operation, http.StatusOK, fmt.Sprintf(`{"items":[{%q:{"status":400,"error":{"type":%q}}}]}`, operation, errorType)}
	}
	// A 400 for the whole index stops the consumer, and skips nothing.
	f.runExchanges("0", true, expectPage("null", billedScan, "first"), expectRejection("index", "index_closed_exception"), expectRejection("delete", "index_closed_exception"))
	f.runExchanges("0", true, expectRejection("index", "mapper_parsing_exception"), expectDeletion("a", "external"), expectDeletion("a", "external_gte"), expectExit(`"first"`))
	f.runProcedure("sqlite3 billing.db 'SELECT * FROM rejected_documents'", "P|a|mapper_parsing_exception")
}

// OpenSearch runs no pipeline for a deletion, so that would succeed.
func TestSearchConsumerStopsAtAMissingPipeline(t *testing.T) {
	f := newMockedConsumerFixture(t)
	const reason = "pipeline with id [enrich] does not exist"
	refusal := exchange{"acme", http.StatusOK, `{"items":[{"index":{"status":400,"error":{"type":"illegal_argument_exception","reason":"` + reason + `"}}}]}`}
	if output := f.runExchanges("0", true, expectPage("null", billedScan, "first"), refusal); !strings.Contains(output, reason) {
		t.Errorf("output=%q, expected %q", output, reason)
	}
	f.runExchanges("0", true, exchange{"acme", http.StatusOK, `{"items":[{"index":{"status":201}}]}`}, expectExit(`"first"`))
}

func TestSearchConsumerSplitsARequestThatIsTooLarge(t *testing.T) {
	f := newMockedConsumerFixture(t)
	expectRefusal := func(request string) exchange {
		return exchange{request, http.StatusRequestEntityTooLarge, "<html>"}
	}
	largeScan := strings.NewReplacer(`"a"`, `"b"`, "acme", "large").Replace(billedScan)
	f.runExchanges("0", true, expectPage("null", billedScan+","+largeScan, "first"), expectRefusal("large"),
		exchange{"acme", http.StatusOK, `{"items":[{"index":{"status":201}}]}`}, expectRefusal("large"), expectRefusal("delete"))
	// The 413 for a deletion has stopped the consumer, and skipped nothing.
	f.runExchanges("0", true, expectRefusal("large"), exchange{"acme", http.StatusOK, `{"items":[{"index":{"status":409,"error":{}}}]}`},
		expectRefusal("large"), expectDeletion("b", "external"), expectDeletion("b", "external_gte"), expectExit(`"first"`))
	f.runProcedure("sqlite3 billing.db 'SELECT * FROM rejected_documents'", "P|b|request_too_large")
}

func TestConsumerRefusesToMergeRanges(t *testing.T) {
	f := newMockedConsumerFixture(t)
	f.runExchanges("0-1", false, expectPage("null", "", "first"), expectExit(`"first"`))
	f.runExchanges("0", false, expectPage(`"first"`, billedScan, "second"), expectExit(`"second"`))
	for _, shards := range []string{"0-1", "0-2"} {
		if output := f.runExchanges(shards, false); !strings.Contains(output, "not merged") {
			t.Errorf("SHARDS=%s prints %q, expected a refusal", shards, output)
		}
	}
	f.requireInvoices("acme|1\n")
}

func TestConsumerRetriesARequestTimeout(t *testing.T) {
	newMockedConsumerFixture(t).runExchanges("0", false, exchange{"null", http.StatusRequestTimeout, ""}, expectExit("null"))
}

func TestSecondRestoreKeepsAScanThatWasUploadedAgain(t *testing.T) {
	f := newMockedConsumerFixture(t)
	f.runExchanges("0", false, expectPage("null", billedScan, "first"), expectRestore(`"first"`, 5), expectRefetch(`{"_id":"a","found":false}`),
		expectPage(`"resumed"`, billedScan, "second"), expectRestore(`"second"`, 7), expectExit(`"resumed"`))
	f.requireInvoices("acme|1\n")
}

func TestInterruptedRepairIsRepeatedAfterAnotherRestore(t *testing.T) {
	const voidedScan = `{"_id":"a","_routing":"P","_shard":0,"_seq_no":9,"_source":{"voided":true}}`
	const state = `{"_id":"state-Q","_routing":"Q","_shard":0,"_seq_no":10,"_source":{}}`
	f := newMockedConsumerFixture(t)
	f.runExchanges("0", false, expectPage("null", voidedScan+","+state, "first"), expectRestore(`"first"`, 7),
		exchange{"_mget", http.StatusRequestEntityTooLarge, `{"error":{},"status":413}`}, expectRefetch(billedScan), expectExit("state-Q"))
	f.requireInvoices("acme|1\n")
	f.runExchanges("0", false, expectRestore(`"first"`, 10), expectRefetch(voidedScan+","+state), expectExit(`"resumed"`))
	f.requireInvoices("")
}

func TestRepairCatchesUpBeforeItRefetches(t *testing.T) {
	expectPurge := func(request, resumeCursor string) exchange {
		return exchange{request, http.StatusGone, fmt.Sprintf(`{"cause":"purged","resume_cursor":%q}`, resumeCursor)}
	}
	f := newMockedConsumerFixture(t)
	f.runExchanges("0", false, expectPage("null", billedScan, "first"), expectExit(`"first"`))
	f.runExchangesWithVariables([]string{"SHARDS=0", "REPAIR=1"}, false, expectPurge(`"first"`, "second"), expectPurge(`"second"`, "third"),
		expectPage(`"third"`, "", "fourth"), expectRefetch(`{"_id":"a","found":false}`))
	f.requireInvoices("")
}

// The first refetch reads the restore of an older snapshot, which no response of the feed reports.
func TestConsumerRepeatsARefetchThatNoPageHasConfirmed(t *testing.T) {
	const olderScan = `{"_id":"a","_seq_no":2,"_source":{"customer":"outdated"}}`
	expectPartialPage := func(request, change string) exchange {
		return exchange{request, http.StatusOK, `{"changes":[` + change + `],"cursor":"partial","unavailable_shards":[0]}`}
	}
	f := newMockedConsumerFixture(t)
	f.runExchangesWithVariables([]string{"SHARDS=0-1", "REPAIR=1"}, false, expectPage("null", billedScan, "first"))
	f.runExchangesWithVariables([]string{"SHARDS=0-1", "REPAIR=1"}, false, exchange{`"first"`, http.StatusGone, `{"cause":"purged","resume_cursor":"second"}`},
		expectPage(`"second"`, "", "third"), expectRefetch(olderScan))
	f.runExchanges("0-1", false, expectPartialPage(`"third"`, ""), expectRestore(`"partial"`, 7), expectRefetch(olderScan),
		expectRestore(`"resumed"`, 7), expectRefetch(billedScan), expectExit(`"resumed"`))
	f.requireInvoices("acme|1\n")
	// A page with caught_up confirms the refetch, and a change of the key replaces it.
	f.runExchanges("0-1", false, expectPage(`"resumed"`, "", "fourth"), expectRestore(`"fourth"`, 7), expectRestore(`"resumed"`, 5), expectRefetch(billedScan),
		expectPartialPage(`"resumed"`, billedScan), expectRestore(`"partial"`, 7), expectExit(`"resumed"`))
}

// The trigger ends the consumer between the page's rows and its cursor.
func TestBillingConsumerCommitsItsRowsWithTheirCursor(t *testing.T) {
	f := newMockedConsumerFixture(t)
	f.runExchanges("0", false, expectExit("null"))
	f.runProcedure(`sqlite3 billing.db "CREATE TRIGGER refuse_cursor BEFORE INSERT ON cursors BEGIN SELECT RAISE(ABORT, 'refused cursor'); END"`, "")
	if output := f.runExchanges("0", false, expectPage("null", billedScan, "first")); !strings.Contains(output, "refused cursor") {
		t.Fatalf("the consumer prints %q, expected the trigger's error", output)
	}
	f.requireInvoices("")
}
