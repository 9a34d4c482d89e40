package httpapi_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

// pausedBackend leaves each connection's first request unread for a second.
type pausedBackend struct {
	*apitest.Backend
}

func (pausedBackend) AcquireConnectionPermit() { time.Sleep(time.Second) }

func TestAbandonedChangeIsNotApplied(t *testing.T) {
	for name, test := range map[string]struct {
		requestLine, body string
		isClosed          bool
		expectedStatus    int
	}{
		"timeout expired":           {"PUT /scans/_create/1?timeout=500ms", "{}", false, http.StatusServiceUnavailable},
		"client closed":             {"PUT /scans/_create/1?timeout=1m", "{}", true, http.StatusServiceUnavailable},
		"large body":                {"PUT /scans/_create/1?timeout=500ms", newDocumentOfSize(1 << 20), false, http.StatusServiceUnavailable},
		"deletion of an index":      {"DELETE /scans", "", true, http.StatusServiceUnavailable},
		"client still waits":        {"PUT /scans/_create/1?timeout=1m", "{}", false, http.StatusCreated},
		"read with expired timeout": {"POST /scans/_search?timeout=500ms", "{}", true, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := apitest.NewBackend()
			client := apitest.StartServer(t, httpapi.Options{Backend: backend})
			client.RequireStatus(http.StatusOK, "PUT /scans", "")
			connection := dialServer(t, apitest.StartServer(t, httpapi.Options{Backend: pausedBackend{backend}}))
			_, err := io.WriteString(connection, formatClosingRequest(test.requestLine, test.body))
			if testutil.RequireNoError(t, err); test.isClosed {
				testutil.RequireNoError(t, connection.CloseWrite())
			}
			requireRawStatus(t, connection, test.expectedStatus)
			if isStored := client.RequireStatus(http.StatusOK, "GET /scans/_count", "").GetField("count").Bool(); isStored != (test.expectedStatus == http.StatusCreated) {
				t.Errorf("isStored=%t after status %d", isStored, test.expectedStatus)
			}
		})
	}
}
