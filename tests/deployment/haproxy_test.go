package deployment

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// After CloseRead on a Unix socket the peer's next write fails, and nothing warns it before. A firewall's reset has that effect on TCP.
func TestHAProxyAnswersAfterAFailedWriteToANode(t *testing.T) {
	requireDeploymentTools(t)
	directory, err := os.MkdirTemp("", "relay") // The path of t.TempDir can exceed the limit of a socket address.
	testutil.RequireNoError(t, err)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", directory+"/node1")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	b := startLoadBalancer(t, "haproxy.cfg", "node1.db.example.net:9200", directory+"/node1 no-check weight 0",
		"    option srvtcpka\n", "    use-server node1 if { path_beg /relayed }\n")
	var connections sync.Map
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", b.nodes[0].Listener.Addr().String()); err == nil {
				connections.Store(connection, upstream)
				go func() { _, _ = io.Copy(upstream, connection) }()
				go func() { _, _ = io.Copy(connection, upstream) }()
			}
		}
	}()
	defer connections.Range(func(connection, upstream any) bool {
		_ = errors.Join(connection.(net.Conn).Close(), upstream.(net.Conn).Close())
		return true
	})
	statusCounts, body := map[int]int{}, strings.Repeat(" ", 20_000) // The client sends it in several writes.
	for number := range 200 {
		for connection := range connections.Range {
			_ = connection.(*net.UnixConn).CloseRead()
		}
		status, _ := b.sendRequest(t, http.MethodPost, fmt.Sprint("/relayed/_doc/", number), body)
		statusCounts[status]++
	}
	if failureCount := statusCounts[http.StatusInternalServerError]; failureCount == 0 || failureCount+statusCounts[http.StatusOK] != 200 {
		t.Errorf("statusCounts=%v, expected 500 on reused connections and 200 on the others", statusCounts)
	}
}

func TestHAProxyServesABurstAboveTheBacklogOfOneSocket(t *testing.T) {
	requireDeploymentTools(t)
	b := startLoadBalancer(t, "haproxy.cfg", "global\n", "global\nnbthread 1\n", "mode http", "mode http\nbacklog 16", "timeout connect 1s", "timeout connect 30s")
	connections, readers := make([]net.Conn, 195), make([]*bufio.Reader, 195) // The ratio is that of 50,000 to 4,096.
	sendRequest := func(index int) {
		_, err := io.WriteString(connections[index], "PUT / HTTP/1.1\r\nHost: proxy\r\n\r\n")
		testutil.RequireNoError(t, err)
	}
	requireSuccess := func(index int) {
		response, err := http.ReadResponse(readers[index], nil)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Fatalf("status is %d on connection %d, expected 200", response.StatusCode, index)
		}
	}
	for i := range connections {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(b.url, "https://"), b.client.Transport.(*http.Transport).TLSClientConfig)
		testutil.RequireNoError(t, err)
		defer connection.Close()
		connections[i], readers[i] = connection, bufio.NewReader(connection)
		sendRequest(i)
		requireSuccess(i)
	}
	testutil.RequireNoError(t, b.process.Signal(syscall.SIGSTOP))
	for i := range connections {
		sendRequest(i)
	}
	testutil.RequireNoError(t, b.process.Signal(syscall.SIGCONT))
	for i := range connections {
		requireSuccess(i)
	}
}

// A node that the control plane lists as down fails the check, but can still serve.
func TestHAProxyUsesItsNodesIfNoneIsReady(t *testing.T) {
	requireDeploymentTools(t)
	b := startLoadBalancer(t, "haproxy.cfg", "httpchk GET /_syncset/ready", "httpchk GET /crash", "inter 1s", "inter 100ms")
	testcluster.WaitUntil(t, func(context.Context) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if checkCount := b.receiptCounts["/crash"]; checkCount < 15 {
			return fmt.Errorf("checkCount=%d, expected 15", checkCount)
		}
		return nil
	})
	b.nodes[0].Close()
	for number := range 6 {
		if status, receiptCount := b.sendRequest(t, http.MethodPut, fmt.Sprint("/scans/_doc/", number), "{}"); status != http.StatusOK || receiptCount != 1 {
			t.Errorf("status is %d and the nodes received the write %d times, expected 200 and once", status, receiptCount)
		}
	}
}
