package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func buildOptions(serverURL string) Options {
	return Options{Client: client.Options{URLs: []string{serverURL}}, Index: "scans", RetryTimeout: time.Minute}
}

func importText(t *testing.T, serverURL, input string) (ImportResult, error) {
	return Import(t.Context(), ImportOptions{Options: buildOptions(serverURL), Concurrency: 1, OnRejected: func(int, error) {}}, strings.NewReader(input))
}

func TestOtherLayoutsAreRefusedAndStoreNothing(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	for input, expectedError := range map[string]string{
		"{\"index\":{}}\n{\"n\":1}\n{\"index\":{}}\n{\"n\":1}\n":                   "_bulk",
		"\uFEFF\r\n{ \"create\": {\"_id\":1,\"routing\":\"P\"} }\r\n{\"n\":1}\r\n": "_bulk",
		"[\n{\"n\":1},\n{\"n\":2}\n]\n":                                            "on one line",
		"{\n\"events\": [\n{\"n\":1}\n]\n}\n":                                      "on one line",
		`{"index":{"_id":"1","dynamic_templates":{"a":"b"}}}` + "\n{}":             "_bulk",
		`{"index":{"_id":"1","future_option":1}}` + "\n{}":                         "_bulk",
		"{\"scans\":\n\n[\n{\"n\":1},\n{\"n\":2}\n]\n}\n":                          "on one line",
		"{\"count\":1\n,\"scans\":[\n{\"n\":1}\n]}\n":                              "on one line",
		"{\"scans\":[\n{\"n\":NaN},\n{\"n\":2}\n]}\n":                              "on one line",
		`{"took":1,"hits":{"hits":[{"_id":"1","_source":{}}]}}`:                    "search response",
		`{"scans":[{"n":1},{"n":2}]}`:                                              "array of objects",
	} {
		if _, err := importText(t, server.URL, input); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%q: error is %v, expected %q", input, err, expectedError)
		}
	}
	server.RequireStatus(404, "HEAD /scans", "")
}

func TestLinesThatResembleOtherLayoutsDoNotStopAnImport(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	assertImportResult(t, server.URL, "{\"n\":1,\n{\"n\":2}\n{\"n\":3}\n", ImportResult{Imported: 2, Rejected: 1})
	assertImportResult(t, server.URL, "{\"n\":\n{\"n\":4}\n{\"n\":5}\n", ImportResult{Imported: 2, Rejected: 1})
	assertImportResult(t, server.URL, `{"update":{"version":3}}`+"\n"+`{"index":{"version":3}}`, ImportResult{Imported: 2})
}

func TestEnvelopesOfOtherToolsKeepTheirRouting(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	result, err := importText(t, server.URL, `{"_index":"old","_id":"1","_score":1,"_source":{},"fields":{"_routing":"P"}}
{"_id":"2","routing":"P","_source":{}}
{"_id":"3","_source":{},"event":"would be lost"}
{"update":{"status":"a document, not an action"}}`)
	if err != nil || result != (ImportResult{Imported: 3, Rejected: 1}) {
		t.Errorf("result is %+v and error is %v, expected 3 imported and 1 rejected", result, err)
	}
	server.RequireStatus(200, "GET /scans/_doc/1?routing=P", "")
	server.RequireStatus(200, "GET /scans/_doc/2?routing=P", "")
}

// startProxy forwards to a new server each request for which getRefusal returns zero.
func startProxy(t *testing.T, getRefusal func(*http.Request) int) (proxyURL string, server *apitest.Client) {
	server = apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	target, err := url.Parse(server.URL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := getRefusal(request); status != 0 {
			writer.WriteHeader(status)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, server
}

func TestImportSplitsABatchThatAProxyRefuses(t *testing.T) {
	proxyURL, _ := startProxy(t, func(request *http.Request) int {
		if request.ContentLength > 1000 {
			return http.StatusRequestEntityTooLarge
		}
		return 0
	})
	var input strings.Builder
	for i := range 100 {
		fmt.Fprintf(&input, "{\"n\":%d}\n", i)
	}
	fmt.Fprintf(&input, "{\"text\":\"%02000d\"}\n", 0)
	for _, expected := range []ImportResult{{Imported: 100, Rejected: 1}, {Unchanged: 100, Rejected: 1}} {
		if result, err := importText(t, proxyURL, input.String()); err != nil || result != expected {
			t.Errorf("result is %+v and error is %v, expected %+v", result, err, expected)
		}
	}
}

func TestExportRetriesItsFirstRequest(t *testing.T) {
	var requestCount atomic.Int64
	proxyURL, server := startProxy(t, func(*http.Request) int {
		if requestCount.Add(1) <= 2 {
			return http.StatusBadGateway
		}
		return 0
	})
	server.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	if count, err := Export(t.Context(), buildOptions(proxyURL), io.Discard); err != nil || count != 1 {
		t.Errorf("export has %d documents and error %v, expected 1", count, err)
	}
}

func TestAdvisedConversionsKeepLongNumbers(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("install python3 to run this test")
	}
	const parcel = "340123450000000017"
	const numbers = `[1767795300.123456789,19.90,1E400,-0,"19.90"]`
	const line = `{"_id":` + parcel + `,"_source":{"parcel":` + parcel + `,"numbers":` + numbers + `}}`
	for input, program := range map[string]string{
		"\uFEFF[\r\n" + line + "\r\n]":                         "python3",
		`{"hits":{"hits":[` + line + `]}}`:                     "python3",
		`{"it's":[` + line + `]}`:                              "python3",
		strings.Repeat("{\n  "+line[1:len(line)-1]+"\n}\n", 2): "awk",
	} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		_, err := importText(t, server.URL, input)
		advice := regexp.MustCompile(`(` + program + ` .*?) <FILE`).FindStringSubmatch(fmt.Sprint(err))
		if advice == nil {
			t.Fatalf("%q: error is %v, expected a %s command", input, err, program)
		}
		command := exec.CommandContext(t.Context(), "sh", "-c", advice[1])
		command.Stdin = strings.NewReader(input)
		lines, err := command.Output()
		testutil.RequireNoError(t, err)
		if result, err := importText(t, server.URL, string(lines)); err != nil || result.Rejected > 0 {
			t.Errorf("%q: result is %+v and error is %v, expected no rejection", lines, result, err)
		}
		if source := server.RequireStatus(200, "GET /scans/_source/"+parcel, "").Body; !strings.Contains(source, parcel) || !strings.Contains(strings.ReplaceAll(source, " ", ""), numbers) {
			t.Errorf("%q: the stored source is %s, expected the parcel %s and %s", input, source, parcel, numbers)
		}
	}
}
