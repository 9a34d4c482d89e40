package audit

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

var responseTests = []struct {
	kind, via string
	// isBatch sends the operation as the item of a _bulk or an _mget.
	isBatch  bool
	status   int
	body     string
	expected OperationCounts
}{
	{kindIndex, "", false, 201, `{"_index":"i","_id":"k","result":"created"}`, OperationCounts{AcknowledgedWrites: 1}},
	{kindIndex, "", false, 201, `{"_index":"i","_id":"other","result":"created"}`, OperationCounts{Invalid: 1}},
	{kindIndex, "", false, 201, `{"_index":"i","_id":"k","result":"updated"}`, OperationCounts{Invalid: 1}},
	{kindIndex, "", false, 201, `{"result":"created"}`, OperationCounts{Invalid: 1}},
	{kindIndex, "", false, 429, `{}`, OperationCounts{NotApplied: 1}},
	{kindIndex, "", false, 500, `{"error":{"type":"write_outcome_unknown_exception"}}`, OperationCounts{Unknown: 1}},
	{kindIndex, "", false, 500, `{"error":{"type":"other"}}`, OperationCounts{Invalid: 1}},
	{kindDelete, "", true, 200, `{"items":[{"delete":{"_index":"i","_id":"k","status":404,"result":"not_found"}}]}`, OperationCounts{AcknowledgedWrites: 1}},
	{kindDelete, "", true, 200, `{"items":[{"delete":{"_index":"i","_id":"k","status":404,"result":"deleted"}}]}`, OperationCounts{Invalid: 1}},
	{kindCreate, "", true, 200, `{"items":[{"create":{"status":409}}]}`, OperationCounts{Reads: 1}},
	{kindCreate, "", true, 200, `{"items":[]}`, OperationCounts{Invalid: 1}},
	{kindCreate, "", true, 503, `{}`, OperationCounts{NotApplied: 1}},
	{kindUpdate, "", false, 200, `{"_index":"i","_id":"k","result":"updated"}`, OperationCounts{AcknowledgedWrites: 1}},
	{kindGet, "", false, 404, `{"_index":"i","_id":"k","found":false}`, OperationCounts{Reads: 1}},
	{kindGet, "", false, 404, `{"_index":"i","_id":"k"}`, OperationCounts{Invalid: 1}},
	{kindGet, "", false, 404, `{"error":{"type":"index_not_found_exception"}}`, OperationCounts{Invalid: 1}},
	{kindGet, "", false, 200, `{"_index":"i","_id":"k","found":true,"_source":{}}`, OperationCounts{Reads: 1}},
	{kindGet, "", true, 200, `{"docs":[{"error":{"type":"unavailable_shards_exception"}}]}`, OperationCounts{NotApplied: 1}},
	{kindGet, "", true, 200, `{"docs":[{"_index":"i","_id":"k"}]}`, OperationCounts{Invalid: 1}},
	{kindGet, viaNoopUpdate, false, 200, `{"_index":"i","_id":"k","result":"updated"}`, OperationCounts{Invalid: 1}},
	{kindGet, viaSearch, false, 200, `{"hits":{"hits":[]}}`, OperationCounts{Reads: 1}},
	{kindGet, viaSearch, false, 200, `{"hits":{"hits":[{"_index":"i","_id":"k"},{"_index":"i","_id":"k"}]}}`, OperationCounts{Invalid: 1}},
	{kindGet, viaSearch, false, 200, `{"hits":{"hits":[{},{}]}}`, OperationCounts{Invalid: 1}},
}

// fixedResponse answers every request alike.
type fixedResponse struct {
	status int
	body   string
}

func (f fixedResponse) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: f.status, Header: http.Header{"Retry-After": {"1"}}, Body: io.NopCloser(strings.NewReader(f.body))}, nil
}

func newMockClient(transport http.RoundTripper) *Client {
	return &Client{URLs: []string{"http://127.0.0.1"}, httpClient: &http.Client{Transport: transport}}
}

func classifyResponse(kind, via string, isBatch bool, status int, body string) OperationCounts {
	client := newMockClient(fixedResponse{status, body})
	o, r := &operation{Kind: kind, Via: via, documentKey: documentKey{Index: "i", ID: "k"}}, NewRecorder(client, Options{})
	switch {
	case !isBatch:
		r.executeRequest(0, "1s", o)
		return r.GetCounts()
	case o.isWrite():
		client.sendBulk([]*operation{o}, "1s")
	default:
		client.sendMultiGet([]*operation{o}, "1s")
	}
	r.addOperations(o)
	return r.GetCounts()
}

func TestResponsesAreClassified(t *testing.T) {
	for _, test := range responseTests {
		if actual := classifyResponse(test.kind, test.via, test.isBatch, test.status, test.body); actual != test.expected {
			t.Errorf("%+v: counts are %+v", test, actual)
		}
	}
}

func TestRefusedConnectionIsNotApplied(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	client, err := NewClient([]string{server.URL}, "", "", "")
	if err != nil {
		t.Fatal(err)
	}
	r := NewRecorder(client, Options{})
	r.executeRequest(0, "1s", &operation{Kind: kindIndex, documentKey: documentKey{Index: "i", ID: "k"}})
	server.Close()
	r.executeRequest(0, "1s", &operation{Kind: kindIndex, documentKey: documentKey{Index: "i", ID: "k"}})
	if actual, expected := r.GetCounts(), (OperationCounts{Unknown: 1, NotApplied: 1}); actual != expected {
		t.Errorf("counts are %+v after an aborted response and a refused connection, expected %+v", actual, expected)
	}
}

// expiredTransport fails every request after its connection was established.
type expiredTransport struct{}

func (expiredTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, context.DeadlineExceeded
}

func TestWriteWithAnExpiredDeadlineIsUnknown(t *testing.T) {
	r := NewRecorder(newMockClient(expiredTransport{}), Options{})
	r.executeRequest(0, "1s", &operation{Kind: kindIndex, documentKey: documentKey{Index: "i", ID: "k"}})
	if actual, expected := r.GetCounts(), (OperationCounts{Unknown: 1}); actual != expected {
		t.Errorf("counts are %+v, expected %+v", actual, expected)
	}
}

func TestAlteredSourceInAResponseFails(t *testing.T) {
	for source, expectedViolationCount := range map[string]int{buildSource(7): 0, `{"value":7,"padding":"0"}`: 1} {
		r := NewRecorder(newMockClient(fixedResponse{200, `{"_index":"i","_id":"k","found":true,"_source":` + source + "}"}), Options{})
		r.executeRequest(0, "1s", &operation{Kind: kindGet, documentKey: documentKey{Index: "i", ID: "k"}})
		result := checkRecord(r.operations)
		if violations := result.violations[checkSourceBytes]; result.caseCounts[checkSourceBytes] != 1 || len(violations) != expectedViolationCount {
			t.Errorf("source %s has %d cases and the violations %v, expected 1 and %d", source, result.caseCounts[checkSourceBytes], violations, expectedViolationCount)
		}
	}
}

func FuzzClassifyResponse(f *testing.F) {
	for index, test := range responseTests {
		f.Add(uint(index), test.status, test.body)
	}
	f.Fuzz(func(t *testing.T, index uint, status int, body string) {
		request := responseTests[index%uint(len(responseTests))]
		if classifyResponse(request.kind, request.via, request.isBatch, status, body) == (OperationCounts{}) {
			t.Fatalf("status %d with body %q has no outcome", status, body)
		}
	})
}
