package httpapi_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"syncset/internal/core/protocol"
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
			client := apitest.StartRawServer(t, httpapi.Options{Backend: backend})
			client.RequireStatus(http.StatusOK, "PUT /scans", "")
			connection := dialServer(t, apitest.StartRawServer(t, httpapi.Options{Backend: pausedBackend{backend}}))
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

// With the segment size of Ethernet, the first read of a large request opens the receive window.
func TestAbandonedLargeOrPipelinedChangeIsNotApplied(t *testing.T) {
	formatRequest := func(body string, headerLines ...string) string {
		return strings.Replace(formatClosingRequest("POST /scans/_doc?timeout=500ms", body), "Connection: close\r\n", strings.Join(headerLines, ""), 1)
	}
	const expectHeaderLine = "Expect: 100-continue\r\n"
	for name, requests := range map[string][]string{
		"large":             {formatRequest(newDocumentOfSize(1 << 20))},
		"pipelined":         {formatRequest("{}"), formatRequest("{}"), formatRequest("{}")},
		"small with Expect": {formatRequest("{}", expectHeaderLine)},
		"large with Expect": {formatRequest(newDocumentOfSize(1<<20), expectHeaderLine)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := apitest.StartRawServer(t, httpapi.Options{Backend: pausedBackend{apitest.NewBackend()}})
			dialer := net.Dialer{Control: func(_, _ string, rawConn syscall.RawConn) error {
				return rawConn.Control(func(descriptor uintptr) {
					testutil.RequireNoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
				})
			}}
			connection, err := dialer.Dial("tcp", strings.TrimPrefix(client.URL, "http://"))
			testutil.RequireNoError(t, err)
			defer connection.Close()
			reader := bufio.NewReader(connection)
			requireStatuses := func(expectedStatus int, requests ...string) {
				_, err := io.WriteString(connection, strings.Join(requests, ""))
				testutil.RequireNoError(t, err)
				for index := range requests {
					response, err := http.ReadResponse(reader, nil)
					if err == nil && response.StatusCode == http.StatusContinue {
						testutil.RequireNoError(t, response.Body.Close())
						response, err = http.ReadResponse(reader, nil)
					}
					testutil.RequireNoError(t, err)
					if testutil.RequireNoError(t, response.Body.Close()); response.StatusCode != expectedStatus {
						t.Errorf("request %d: status=%d, expected %d", index, response.StatusCode, expectedStatus)
					}
				}
			}
			requireStatuses(http.StatusServiceUnavailable, requests...)
			requireStatuses(http.StatusCreated, formatRequest("{}"))
			requireStatuses(http.StatusCreated, formatRequest("{}", expectHeaderLine))
		})
	}
}

// pausingListener pauses each connection for a second after it has written a response.
type pausingListener struct{ net.Listener }

func (l pausingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausingConnection{connection}, err
}

type pausingConnection struct{ net.Conn }

func (c pausingConnection) NetConn() net.Conn { return c.Conn }

func (c pausingConnection) Write(data []byte) (int, error) {
	defer time.Sleep(time.Second)
	return c.Conn.Write(data)
}

func TestChangeThatArrivesInAPauseAfterAResponseIsNotApplied(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server := httpapi.NewServer(httpapi.Options{Backend: apitest.NewBackend()})
	go func() { _ = server.Serve(pausingListener{listener}) }()
	defer func() { _ = server.Shutdown(t.Context()) }()
	connection := dialServer(t, apitest.NewClient(t, "http://"+listener.Addr().String()))
	_, err = io.WriteString(connection, "HEAD / HTTP/1.1\r\nHost: syncset\r\n\r\n")
	testutil.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	_, err = io.WriteString(connection, formatClosingRequest("PUT /scans/_create/1?timeout=100ms", "{}"))
	testutil.RequireNoError(t, err)
	requireRawStatus(t, connection, http.StatusServiceUnavailable)
}

func TestChangeThatIsPipelinedBehindASlowRequestIsApplied(t *testing.T) {
	t.Parallel()
	connection := dialServer(t, apitest.StartRawServer(t, httpapi.Options{Backend: apitest.NewBackend()}))
	_, err := io.WriteString(connection, "GET /_cluster/health?wait_for_nodes=99&timeout=3s HTTP/1.1\r\nHost: syncset\r\n\r\n"+
		formatClosingRequest("PUT /scans/_create/1?timeout=2s", "{}"))
	testutil.RequireNoError(t, err)
	if responses, err := io.ReadAll(connection); !strings.Contains(string(responses), "HTTP/1.1 201") {
		t.Errorf("responses=%q and err=%v, expected the status 201", responses, err)
	}
}

// slowCatalogBackend calls wait in each catalog check.
type slowCatalogBackend struct {
	*apitest.Backend
	wait func()
}

func (b slowCatalogBackend) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	b.wait()
	return b.Backend.ExecuteWithCatalogCheck(requests, timeout)
}

func TestWriteThatIsAbandonedDuringNameResolutionIsNotSent(t *testing.T) {
	t.Parallel()
	client, backend := startAliasServer(t)
	outdated := backend.GetState()
	client.RequireStatus(http.StatusOK, "PUT /new/_alias/parcels", "")
	backend.SetKnownState(outdated)
	connections := make(chan *net.TCPConn, 1)
	connection := dialServer(t, apitest.StartRawServer(t, httpapi.Options{Backend: slowCatalogBackend{backend, sync.OnceFunc(func() {
		_ = (<-connections).CloseWrite() // After an error, the status is 201.
		time.Sleep(2 * time.Second)
	})}}))
	connections <- connection
	_, err := io.WriteString(connection, formatClosingRequest("PUT /parcels/_create/1?timeout=1m", "{}"))
	testutil.RequireNoError(t, err)
	requireRawStatus(t, connection, http.StatusServiceUnavailable)
	client.RequireStatus(http.StatusNotFound, "GET /new/_doc/1", "")
}
