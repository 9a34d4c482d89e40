package client

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func createClient(t *testing.T, options Options) *Client {
	t.Helper()
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestCredentialsPrecedenceOverTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		username, password, _ := request.BasicAuth()
		fmt.Fprint(writer, username+":"+password)
	}))
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	urlWithCredentials := strings.Replace(server.URL, "://", "://url:2@", 1)
	for expected, options := range map[string]Options{
		"option:1": {URLs: []string{server.URL}, Username: "option", Password: "1", CAFile: caFile},
		"url:2":    {URLs: []string{urlWithCredentials}, Username: "option", Password: "1", CAFile: caFile},
	} {
		response, err := createClient(t, options).Send(t.Context(), http.MethodGet, "/", nil)
		if err != nil || string(response.Body) != expected {
			t.Errorf("result is %+v, %v, expected %s", response, err, expected)
		}
	}
}

func TestErrorsNameTheFlagToChange(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for expected, url := range map[string]string{
		"--ca-file":    untrusted.URL,
		"https:// URL": startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		"--user":       startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }),
	} {
		if _, err := createClient(t, Options{URLs: []string{url}}).GetHealth(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestInvalidURLErrorOmitsThePassword(t *testing.T) {
	for _, rawURL := range []string{"ftp://user:secret@localhost", "http://user:secret@localhost:port", "http://user:secret@"} {
		if _, err := New(Options{URLs: []string{rawURL}}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: error is %v, expected one without the password", rawURL, err)
		}
	}
}

func TestOnlyRepeatableRequestsGoToTheNextNode(t *testing.T) {
	var requestCount atomic.Int64
	options := Options{URLs: []string{
		startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		startServer(t, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }),
	}}
	if err := createClient(t, options).SendJSON(t.Context(), http.MethodPost, "/", nil, nil); err == nil || requestCount.Load() != 0 {
		t.Errorf("POST: error is %v after %d resends, expected an error and none", err, requestCount.Load())
	}
	if err := createClient(t, options).SendJSON(t.Context(), http.MethodGet, "/", nil, nil); err != nil || requestCount.Load() != 1 {
		t.Errorf("GET: error is %v after %d resends, expected success after one", err, requestCount.Load())
	}
}

func TestRequestGoesToTheNextNodeAfterA503(t *testing.T) {
	unavailable := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	aborting := startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	healthy := startServer(t, func(http.ResponseWriter, *http.Request) {})
	for _, test := range []struct {
		method, secondURL string
		expectedStatus    int // Zero stands for an error.
	}{
		{http.MethodPost, healthy, http.StatusOK},
		{http.MethodPost, unavailable, http.StatusServiceUnavailable},
		{http.MethodGet, aborting, http.StatusServiceUnavailable},
		{http.MethodPost, aborting, 0}, // A 503 would hide that the outcome is unknown.
	} {
		status := 0
		response, err := createClient(t, Options{URLs: []string{unavailable, test.secondURL}}).Send(t.Context(), test.method, "/", nil)
		if err == nil {
			status = response.StatusCode
		}
		if status != test.expectedStatus {
			t.Errorf("%+v: status=%d, error=%v", test, status, err)
		}
	}
	err := createClient(t, Options{URLs: []string{unavailable, healthy}, ReturnsFirstResponse: true}).SendJSON(t.Context(), http.MethodGet, "/", nil, nil)
	if GetStatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("ReturnsFirstResponse=true: error is %v, expected status 503", err)
	}
}

func TestWriteGoesToTheNextNodeAfterAHandshakeTimeout(t *testing.T) {
	silent := httptest.NewUnstartedServer(nil) // Only the kernel accepts its connections, as for a paused process.
	defer silent.Close()
	healthy := startServer(t, func(http.ResponseWriter, *http.Request) {})
	c := createClient(t, Options{URLs: []string{"https://" + silent.Listener.Addr().String(), healthy}})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := c.SendJSON(ctx, http.MethodDelete, "/", nil, nil); err != nil {
		t.Errorf("error is %v, expected the second node's response", err)
	}
}

func TestWaitForGreenRetriesExceptRefusedCredentials(t *testing.T) {
	var requestCount atomic.Int64
	c := createClient(t, Options{URLs: []string{startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		switch count := requestCount.Add(1); count {
		case 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case 2, 3:
			fmt.Fprintf(writer, `{"status":"green","number_of_data_nodes":%d}`, count)
		default:
			http.Error(writer, `{"error":{"type":"security_exception","reason":"no"}}`, http.StatusUnauthorized)
		}
	})}})
	if err := c.WaitForGreen(t.Context(), 3); err != nil || requestCount.Load() != 3 {
		t.Errorf("error is %v after %d requests, expected success after 3", err, requestCount.Load())
	}
	err := c.WaitForGreen(context.Background(), 3)
	if statusError, _ := errors.AsType[*StatusError](err); statusError == nil || statusError.Type != "security_exception" {
		t.Errorf("error is %v, expected security_exception", err)
	}
}

func TestVerifyCopiesFailsOnAnyFinding(t *testing.T) {
	for body, expectsError := range map[string]bool{
		`{"shard_count":1,"copy_count":3,"differences":[],"errors":[]}`: false,
		`{"differences":[{"shard":4}]}`:                                 true,
		`{"errors":["node1 did not answer"]}`:                           true,
	} {
		url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) })
		if _, err := createClient(t, Options{URLs: []string{url}}).VerifyCopies(t.Context()); (err != nil) != expectsError {
			t.Errorf("%s: error is %v", body, err)
		}
	}
}
