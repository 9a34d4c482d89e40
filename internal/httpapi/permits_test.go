package httpapi_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

// saturatedBackend issues no request permit until released is closed.
type saturatedBackend struct {
	*apitest.Backend
	waiterCount atomic.Int64
	released    chan struct{}
}

func (b *saturatedBackend) AcquirePermit() {
	b.waiterCount.Add(1)
	<-b.released
}

func TestHealthCheckOnANewConnectionPassesQueuedRequests(t *testing.T) {
	backend := &saturatedBackend{Backend: apitest.NewBackend(), released: make(chan struct{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	defer close(backend.released)
	go func() { _ = httpapi.NewServer(httpapi.Options{Backend: backend}).Serve(listener) }()

	const request = "GET /_cluster/health HTTP/1.1\r\nHost: node\r\n\r\n"
	for queuedCount := range int64(2) {
		connection, err := net.Dial("tcp", listener.Addr().String())
		testutil.RequireNoError(t, err)
		defer connection.Close()
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
		_, err = io.WriteString(connection, request)
		testutil.RequireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Fatalf("status %d behind %d queued requests, expected 200", response.StatusCode, queuedCount)
		}
		_, err = io.WriteString(connection, request)
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, "the second request waits for a permit", func() bool { return backend.waiterCount.Load() == queuedCount+1 })
	}
}
