package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/documents"
	"syncset/internal/testutil"
)

// startBulkProxy forwards each request to serverURL, except a _bulk request that handleBulk has answered.
func startBulkProxy(t *testing.T, serverURL string, handleBulk func(writer http.ResponseWriter, body string) (isAnswered bool)) string {
	target, err := url.Parse(serverURL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); !strings.HasSuffix(request.URL.Path, "_bulk") || !handleBulk(writer, string(body)) {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

const twoLinesOfOneKey = `{"_id":"1","_version":2,"_source":{"n":1}}` + "\n" + `{"_id":"1","_version":1,"_source":{"n":2}}`

func TestLateForcedRequestUndoesNoLaterWrite(t *testing.T) {
	for _, keepsExisting := range []bool{false, true} {
		server, bodies := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()}), make(chan string, 100)
		server.RequireStatus(http.StatusNotFound, "DELETE /scans/_doc/1?version_type=external&version=9", "")
		proxyURL := startBulkProxy(t, server.URL, func(_ http.ResponseWriter, body string) bool { bodies <- body; return false })
		expected, source := ImportResult{Imported: 2}, `{"n":2}`
		if keepsExisting {
			expected, source = ImportResult{Imported: 1, Kept: 1}, `{"n":1}`
		}
		assertImportWithOptions(t, proxyURL, ImportOptions{KeepsExisting: keepsExisting, ReplacesExisting: !keepsExisting}, twoLinesOfOneKey, expected)
		assertSource(t, server, "1", source)
		server.RequireStatus(http.StatusOK, "DELETE /scans/_doc/1", "")
		for len(bodies) > 0 {
			server.RequireStatus(http.StatusOK, "POST /scans/_bulk", <-bodies)
			server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/1", "")
		}
	}
}

func TestForcedImportWorksThroughThePreviousRelease(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	proxyURL := startBulkProxy(t, server.URL, func(writer http.ResponseWriter, body string) bool {
		hasLimit := strings.Contains(body, documents.SeqNoLimitParameter)
		if hasLimit {
			http.Error(writer, `{"error":{"type":"illegal_argument_exception","reason":"unknown parameter [if_seq_no_below]"}}`, http.StatusBadRequest)
		}
		return hasLimit
	})
	assertImportWithOptions(t, proxyURL, ImportOptions{ReplacesExisting: true}, twoLinesOfOneKey, ImportResult{Imported: 2})
	assertSource(t, server, "1", `{"n":2}`)
}

func TestForcedImportRejectsAKeyThatClientsKeepRewriting(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusCreated, "PUT /scans/_doc/1", `{}`)
	proxyURL := startBulkProxy(t, server.URL, func(http.ResponseWriter, string) bool {
		server.RequireStatus(http.StatusOK, "PUT /scans/_doc/1", `{"n":0}`)
		return false
	})
	assertImportWithOptions(t, proxyURL, ImportOptions{ReplacesExisting: true}, `{"_id":"1","_source":{"n":1}}`, ImportResult{Rejected: 1})
	assertSource(t, server, "1", `{"n":0}`)
}

func TestForcedImportFailsIfThePreviousReleaseDoesNotAnswer(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	var unconditionalCount atomic.Int64
	proxyURL := startBulkProxy(t, server.URL, func(writer http.ResponseWriter, body string) bool {
		hasLimit := strings.Contains(body, documents.SeqNoLimitParameter)
		if hasLimit {
			http.Error(writer, `{"error":{"type":"illegal_argument_exception","reason":"unknown parameter [if_seq_no_below]"}}`, http.StatusBadRequest)
		} else if unconditionalCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		return hasLimit
	})
	options := ImportOptions{Options: buildOptions(proxyURL), ReplacesExisting: true, Concurrency: 1}
	if _, err := Import(t.Context(), options, strings.NewReader(twoLinesOfOneKey)); !errors.Is(err, errUnconditionalWrite) {
		t.Errorf("err=%v, expected %v", err, errUnconditionalWrite)
	}
}

func TestLineIsSentWhileTheInputStaysOpen(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	reader, writer := io.Pipe()
	proxyURL := startBulkProxy(t, server.URL, func(http.ResponseWriter, string) bool { writer.Close(); return false })
	go fmt.Fprintln(writer, `{"_id":"1","_source":{}}`)
	defer time.AfterFunc(time.Minute, func() { writer.CloseWithError(errors.New("the line was not sent")) }).Stop()
	if result, err := Import(t.Context(), ImportOptions{Options: buildOptions(proxyURL), Concurrency: 1}, reader); err != nil || result.Imported != 1 {
		t.Errorf("result is %+v and error is %v, expected 1 imported line", result, err)
	}
}
