package transfer

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func TestConflictsWithLargeDocumentsAreReportedByLine(t *testing.T) {
	const lineCount = 8
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 1 << 20})
	var input strings.Builder
	for id := range lineCount {
		server.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", id), `{"photo":"`+strings.Repeat("x", 200<<10)+`"}`)
		fmt.Fprintf(&input, "{\"id\":%d}\n", id)
	}
	result, err := Import(t.Context(), ImportOptions{
		Options: Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", RetryTimeout: time.Minute},
		Fields:  Fields{ID: "id"}, Concurrency: 1, OnRejected: func(int, error) {},
	}, strings.NewReader(input.String()))
	if err != nil || result != (ImportResult{Rejected: lineCount}) {
		t.Errorf("result is %+v and error is %v, expected %d rejected lines", result, err, lineCount)
	}
}

func assertImportResult(t *testing.T, serverURL, input string, expected ImportResult) {
	t.Helper()
	if result, err := importText(t, serverURL, input); err != nil || result != expected {
		t.Errorf("%q: result is %+v and error is %v, expected %+v", input, result, err, expected)
	}
}

func TestRepeatedImportKeepsADeletion(t *testing.T) {
	for _, line := range []string{`{"_id":"1","_source":{}}`, `{"_id":"1","_source":{},"_source_text":"{\n}"}`} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		assertImportResult(t, server.URL, line, ImportResult{Imported: 1})
		server.RequireStatus(200, "DELETE /scans/_doc/1", "")
		assertImportResult(t, server.URL, line, ImportResult{Rejected: 1})
		server.RequireStatus(404, "GET /scans/_doc/1", "")
	}
}

func TestFirstLineOfAnIDIsStored(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	assertImportResult(t, server.URL, `{"_id":"1","_source":{"n":1},"_source_text":"{\n\"n\":1}"}`+"\n"+`{"_id":"1","_source":{"n":2}}`, ImportResult{Imported: 1, Rejected: 1})
	if stored := server.RequireStatus(200, "GET /scans/_doc/1", ""); stored.GetField("_source.n").Int() != 1 {
		t.Errorf("the stored document is %s, expected that of line 1", stored.Body)
	}
}

func TestWhitespaceBetweenTokensIsNoDifference(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(201, "PUT /scans/_doc/1", `{"event": "in transit", "weight": 0.10000000000000000001}`)
	assertImportResult(t, server.URL, `{"_id":"1","_source":{"event":"in transit","weight":0.10000000000000000001}}
{"_id":"1","_source":{"event":"intransit","weight":0.10000000000000000001}}
{"_id":"1","_source":{"event":"in transit","weight":0.1}}`, ImportResult{Unchanged: 1, Rejected: 2})
}

func TestLoneSurrogateRejectsOnlyItsLine(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		validText := strings.Repeat("\U0001F4E6\uFFFD", 5000) // Some pairs cross the end of a buffer.
		var input []byte
		for _, unit := range utf16.Encode([]rune("\uFEFF{\"a\":\"<\"}\r\n{\"_id\":1,\"_source\":{\"a\":\"" + validText + "\"}}\r\n{\"a\":\">x\"}\r\n{}<")) {
			input = order.AppendUint16(input, cmp.Or(map[uint16]uint16{'<': 0xD83D, '>': 0xDCE6}[unit], unit))
		}
		assertImportResult(t, server.URL, string(input), ImportResult{Imported: 1, Rejected: 3})
		if text := server.RequireStatus(200, "GET /scans/_doc/1", "").GetField("_source.a").Str; text != validText {
			t.Errorf("%s: the valid line was changed", order)
		}
	}
}

func TestImportLeavesANodeThatFailsEveryItem(t *testing.T) {
	isolated := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"items":[{"index":{"status":503,"error":{"type":"unavailable_shards_exception"}}}]}`)
	}))
	defer isolated.Close()
	options := ImportOptions{Options: buildOptions(isolated.URL), Concurrency: 1}
	options.Client.URLs = append(options.Client.URLs, apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()}).URL)
	options.RetryTimeout = 10 * time.Second
	if result, err := Import(t.Context(), options, strings.NewReader("{}")); err != nil || result.Imported != 1 {
		t.Errorf("result is %+v and error is %v, expected 1 imported line", result, err)
	}
}

// The first URL stops listening after the import's first request. A source with a line break needs sendSingle.
func TestCertificateErrorEndsTheImport(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for _, line := range []string{`{"_id":"1","_source":{}}`, `{"_id":"1","_source":{},"_source_text":"{\n}"}`} {
		stopping := httptest.NewUnstartedServer(nil)
		stopping.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			stopping.Listener.Close()
			writer.Header().Set("Connection", "close")
		})
		stopping.Start()
		options := ImportOptions{Options: buildOptions(stopping.URL), Concurrency: 1}
		options.Client.URLs = append(options.Client.URLs, untrusted.URL)
		result, err := Import(t.Context(), options, strings.NewReader(line))
		if !errors.As(err, new(*tls.CertificateVerificationError)) || result != (ImportResult{}) {
			t.Errorf("%s: result is %+v and error is %v, expected only a certificate error", line, result, err)
		}
		stopping.Close()
	}
}

func TestSalvagedLinesCanBeImportedWithForcedVersions(t *testing.T) {
	const input = `{"_id":"1","_source":{},"_max_primary_term":1}
{"_id":"2","_source":{},"_source_text":"{\n}","_max_primary_term":1}`
	for _, keepsExisting := range []bool{true, false} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		result, err := Import(t.Context(), ImportOptions{
			Options:     Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", RetryTimeout: time.Minute},
			Concurrency: 1, KeepsExisting: keepsExisting, ReplacesExisting: !keepsExisting, OnRejected: func(int, error) {},
		}, strings.NewReader(input))
		if err != nil || result != (ImportResult{Imported: 2}) {
			t.Errorf("keepsExisting=%t: result is %+v and error is %v, expected 2 imported lines", keepsExisting, result, err)
		}
	}
}

func TestSecondSalvagedLineOfAKeyIsRejectedWithAnyOption(t *testing.T) {
	const input = `{"_id":"1","_version":2,"_source":{"n":1},"_max_primary_term":1}
{"_id":"1","_version":1,"_source":{"n":2},"_max_primary_term":1}
{"_id":"1","_routing":"1","_version":3,"_source":{"n":3},"_max_primary_term":1}
{"_id":"1","_routing":"P1","_version":1,"_source":{},"_max_primary_term":1}`
	for _, options := range []ImportOptions{{}, {KeepsExisting: true}, {ReplacesExisting: true}} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		options.Options = Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", RetryTimeout: time.Minute}
		options.Concurrency, options.OnRejected = 1, func(int, error) {}
		result, err := Import(t.Context(), options, strings.NewReader(input))
		stored := server.RequireStatus(http.StatusOK, "GET /scans/_doc/1", "")
		if err != nil || result != (ImportResult{Imported: 2, Rejected: 2}) || stored.GetField("_source.n").Int() != 1 {
			t.Errorf("KeepsExisting=%t, ReplacesExisting=%t: result is %+v, error is %v and the document is %s, expected only lines 2 and 3 to be rejected",
				options.KeepsExisting, options.ReplacesExisting, result, err, stored.Body)
		}
	}
}

func TestMergeOfIndicesDropsNoLineWithAnInternalVersion(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	formatLine := func(index string, version int, state string) string {
		lines, err := formatHits(gjson.Parse(fmt.Sprintf(`[{"_index":%q,"_id":"1","_version":%d,"_source":{"state":%q}}]`, index, version, state)).Array())
		testutil.RequireNoError(t, err)
		return string(lines)
	}
	assertImportResult(t, server.URL, formatLine("day-1", 2, "in transit"), ImportResult{Imported: 1})
	assertImportResult(t, server.URL, formatLine("day-2", 1, "delivered"), ImportResult{Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, formatLine("day-2", 1, "delivered"), ImportResult{Rejected: 1})
	assertImportResult(t, server.URL, formatLine("day-2", 1, "in transit"), ImportResult{Superseded: 1})
	assertImportResult(t, server.URL, formatLine("scans", 1, "sorted"), ImportResult{Superseded: 1})
	assertImportResult(t, server.URL, formatLine("day-3", 1_800_000_001, "returned"), ImportResult{Imported: 1})
	assertImportResult(t, server.URL, formatLine("day-2", 1_800_000_000, "delivered"), ImportResult{Superseded: 1})
}

// unavailableShardBackend answers no read of shard.
type unavailableShardBackend struct {
	*apitest.Backend
	shard protocol.ShardID
}

func (b unavailableShardBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	err := b.Backend.Execute(requests, timeout)
	for i := range requests {
		if requests[i].Shard == b.shard {
			requests[i].ReadResult = protocol.ReadResult{Outcome: protocol.OutcomeUnavailable}
		}
	}
	return err
}

func TestImportNeedsOnlyTheShardsOfItsLines(t *testing.T) {
	backend := apitest.NewBackend()
	writer := apitest.StartServer(t, httpapi.Options{Backend: backend})
	writer.RequireStatus(http.StatusOK, "PUT /scans", `{"settings":{"number_of_shards":64}}`)
	writer.RequireStatus(http.StatusCreated, "PUT /scans/_doc/1?version_type=external&version=2", `{"n":2}`)
	server := apitest.StartServer(t, httpapi.Options{Backend: unavailableShardBackend{backend, backend.GetState().Indices["scans"].FirstShardId}})
	server.RequireStatus(http.StatusServiceUnavailable, "GET /_syncset/export/scans", "")
	assertImportResult(t, server.URL, `{"_id":"1","_version":1,"_source":{"n":1}}`, ImportResult{Superseded: 1})
}

func TestImportShrinksRequestsThatDoNotArriveInTime(t *testing.T) {
	const lineCount = 300
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	target, err := url.Parse(server.URL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// An _mget has about 13 bytes per id.
		if request.ContentLength < map[bool]int64{false: 280_000, true: 3600}[strings.HasSuffix(request.URL.Path, "_mget")] {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	var input strings.Builder
	for id := range lineCount {
		fmt.Fprintf(&input, "{\"id\":%d,\"padding\":\"%01000d\"}\n", id, 0)
	}
	options := ImportOptions{Options: buildOptions(proxy.URL), Fields: Fields{ID: "id"}, Concurrency: 1}
	options.Client.Timeout, options.RetryTimeout = time.Second, 20*time.Second
	// A request that times out on a busy machine can have been applied.
	if result, err := Import(t.Context(), options, strings.NewReader(input.String())); err != nil || result.Imported+result.Unchanged != lineCount {
		t.Fatalf("result is %+v and error is %v, expected %d stored lines", result, err, lineCount)
	}
	if result, err := Import(t.Context(), options, strings.NewReader(input.String())); err != nil || result != (ImportResult{Unchanged: lineCount}) {
		t.Errorf("the repetition's result is %+v and its error is %v, expected %d unchanged lines", result, err, lineCount)
	}
}

// A line that joined a retry would inherit its deadline, so that --retry-timeout could end before the line's second attempt.
func TestImportAddsNoUnsentLinesToARetry(t *testing.T) {
	opened, err := openSession(t.Context(), buildOptions(apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()}).URL))
	testutil.RequireNoError(t, err)
	defer opened.client.Close()
	// Four records fit in a request after one timeout. With requestSize.timeout 0, that limit does not grow.
	m, records := &importer{session: opened}, make([]record, 10)
	for i := range records {
		records[i] = record{id: fmt.Sprint(i), source: strings.Repeat("x", 30_000)}
	}
	var requests []string
	_, err = m.writeRecords(t.Context(), records, func(_ context.Context, records []record) ([]error, error) {
		results, ids := make([]error, len(records)), ""
		for _, r := range records {
			ids += r.id
		}
		switch requests = append(requests, ids); len(requests) {
		case 1:
			return nil, context.DeadlineExceeded
		case 2:
			results[1] = &client.StatusError{StatusCode: http.StatusServiceUnavailable}
		}
		return results, nil
	})
	if actual, expected := strings.Join(requests, " "), "0123456789 0123 1 4567 89"; err != nil || actual != expected || m.result.Imported != len(records) {
		t.Errorf("requests are %q, result is %+v and error is %v, expected %q and %d imported lines", actual, m.result, err, expected, len(records))
	}
}

func TestConflictsAreComparedInTheWriteIndexOfAnAlias(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusOK, "PUT /scans-1", `{"aliases":{"scans":{}}}`)
	server.RequireStatus(http.StatusOK, "PUT /scans-2", `{"aliases":{"scans":{"is_write_index":true}}}`)
	const input = `{"_id":"1","_version":2,"_source":{}}` + "\n" + `{"_id":"2","_source":{},"_source_text":"{\n}"}` + "\n"
	assertImportResult(t, server.URL, input, ImportResult{Imported: 2})
	assertImportResult(t, server.URL, input+`{"_id":"1","_version":1,"_source":{"n":1}}`, ImportResult{Unchanged: 2, Superseded: 1})
}

func TestDeletionSupersedesALineWithAnExternalVersion(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusNotFound, "DELETE /scans/_doc/1?version_type=external&version=1800000001", "")
	assertImportResult(t, server.URL, `{"_id":"1","_version":1800000000,"_source":{}}`, ImportResult{Superseded: 1})
	assertImportResult(t, server.URL, `{"_id":"1","_version":5,"_source":{}}`, ImportResult{Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, `{"_id":"1","_version":5,"_source":{}}`, ImportResult{Superseded: 1})
}
