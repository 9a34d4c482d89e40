package deployment

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

func requireDeploymentTools(t *testing.T) {
	if os.Getenv("SYNCSET_DEPLOYMENT_TESTS") == "" {
		t.Skip("install nginx, haproxy and promtool, and set SYNCSET_DEPLOYMENT_TESTS=1 to run this test")
	}
}

// loadBalancer runs a file of deploy/ in front of three mock nodes.
type loadBalancer struct {
	url     string
	client  *http.Client
	nodes   []*httptest.Server
	process *os.Process

	mutex sync.Mutex
	// receiptCounts counts the requests that the nodes have read, by target.
	receiptCounts map[string]int
	// pendingRequests has the context of each request with "pending" in its target.
	pendingRequests chan context.Context
}

// ServeHTTP is a node that crashes after it has read a request with "crash" in its target, and answers one with
// "slow" after slowResponseDelay. Its Location header has the size that the longest id and routing value cause.
func (b *loadBalancer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	size, _ := io.Copy(io.Discard, request.Body)
	b.mutex.Lock()
	b.receiptCounts[request.RequestURI]++
	b.mutex.Unlock()
	if strings.Contains(request.RequestURI, "crash") {
		panic(http.ErrAbortHandler)
	}
	if strings.Contains(request.RequestURI, "slow") {
		time.Sleep(slowResponseDelay)
	}
	if strings.Contains(request.RequestURI, "pending") {
		b.pendingRequests <- request.Context()
		<-request.Context().Done()
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("Location", strings.Repeat("%FF", 255+protocol.MaxIDLength+protocol.MaxRoutingLength))
	fmt.Fprint(writer, size)
}

// sendRequest returns status 0 if the connection was closed.
func (b *loadBalancer) sendRequest(t *testing.T, method, target, body string, headers ...string) (status, receiptCount int) {
	request, err := http.NewRequestWithContext(t.Context(), method, b.url+target, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.GetBody = nil // Otherwise the client itself may resend after a closed connection.
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	if response, err := b.client.Do(request); err == nil {
		status = response.StatusCode
		_, _ = io.Copy(io.Discard, response.Body) // Only a completely read response leaves the connection reusable.
		testutil.RequireNoError(t, response.Body.Close())
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return status, b.receiptCounts[target]
}

// startLoadBalancer applies replacements, which alternate old and new texts, to the configuration.
func startLoadBalancer(t *testing.T, fileName string, replacements ...string) *loadBalancer {
	directory := t.TempDir()
	host, port := testcluster.PickAddress()
	testutil.RequireNoError(t, certificates.CreateMemberDirectory(t.TempDir(), directory, []string{host, "*.db.example.net"}, time.Hour))
	config, err := certificates.LoadMemberDirectory(directory)
	testutil.RequireNoError(t, err)
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		return string(content)
	}
	address, keyPairPath := net.JoinHostPort(host, strconv.Itoa(port)), filepath.Join(directory, "proxy.pem")
	testutil.RequireNoError(t, os.WriteFile(keyPairPath, []byte(readFile(directory+"/tls.crt")+readFile(directory+"/tls.key")), 0o600))
	b := &loadBalancer{url: "https://" + address, receiptCounts: map[string]int{}, pendingRequests: make(chan context.Context, 1), client: &http.Client{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}},
	}}
	replacements = append(replacements, "listen 443", "listen "+address, "bind :443", "bind "+address,
		"abns@syncset-nodes", "abns@syncset-"+strings.ReplaceAll(address, ":", "-"), "/etc/ssl/syncset-proxy.pem", keyPairPath, "/etc/syncset/tls", directory)
	for number := 1; number <= 3; number++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port+number)))
		testutil.RequireNoError(t, err)
		node := &httptest.Server{Listener: listener, TLS: config, Config: &http.Server{Handler: b, ErrorLog: log.New(io.Discard, "", 0)}}
		node.StartTLS()
		t.Cleanup(node.Close)
		b.nodes, replacements = append(b.nodes, node), append(replacements, fmt.Sprintf("node%d.db.example.net:9200", number), listener.Addr().String())
	}

	content, path := strings.NewReplacer(replacements...).Replace(readFile("../../deploy/"+fileName)), filepath.Join(directory, fileName)
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path)
	if fileName == "nginx.conf" {
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			content += kind + "_temp_path temporary;\n"
		}
		content = "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n" + content + "}"
		command = exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", directory, "-c", path)
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	command.Stderr = t.Output()
	testutil.RequireNoError(t, command.Start())
	b.process = command.Process
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	b.waitForSuccess(t, "/")
	return b
}

func (b *loadBalancer) waitForSuccess(t *testing.T, target string) {
	testcluster.WaitUntil(t, func(context.Context) error {
		if status, _ := b.sendRequest(t, http.MethodPut, target, strings.Repeat(" ", 2<<20)); status != http.StatusOK {
			return fmt.Errorf("PUT %s: status %d", target, status)
		}
		return nil
	})
}

func TestLoadBalancersNeverResendAWrite(t *testing.T) {
	requireDeploymentTools(t)
	for _, fileName := range []string{"nginx.conf", "haproxy.cfg"} {
		for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
			t.Run(fileName+"/"+method, func(t *testing.T) {
				b := startLoadBalancer(t, fileName)
				const unusualTarget = "/scans/_doc/a%2F..%2F%2Fb?routing=%2B"
				b.waitForSuccess(t, unusualTarget)
				if _, receiptCount := b.sendRequest(t, http.MethodGet, unusualTarget, ""); receiptCount == 0 {
					t.Errorf("the nodes did not receive %s unchanged", unusualTarget)
				}
				// By now, some connections to the nodes are reused.
				for number := range 2 {
					status, receiptCount := b.sendRequest(t, method, fmt.Sprint("/scans/_doc/crash", number), map[bool]string{true: "{}"}[method != http.MethodDelete])
					if status != http.StatusInternalServerError || receiptCount != 1 {
						t.Errorf("status is %d and the nodes received the write %d times, expected 500 and once", status, receiptCount)
					}
				}
				for _, node := range b.nodes {
					node.Close()
				}
				testcluster.WaitUntil(t, func(context.Context) error {
					if status, _ := b.sendRequest(t, method, "/scans/_doc/1", ""); status != http.StatusServiceUnavailable {
						return fmt.Errorf("status is %d without nodes, expected 503", status)
					}
					return nil
				})
			})
		}
	}
}

// This shows that the test above can detect a resent write.
func TestDefaultNginxResendsAWrite(t *testing.T) {
	requireDeploymentTools(t)
	b := startLoadBalancer(t, "nginx.conf", "proxy_next_upstream off;", "")
	if _, receiptCount := b.sendRequest(t, http.MethodPut, "/scans/_create/crash", "{}"); receiptCount < 2 {
		t.Errorf("the nodes received the write %d times, expected a resend", receiptCount)
	}
}

// A node refuses a write that has waited unread only if it sees that the client has gone. A client that has closed
// only its sending side can still read a response, which must not say that the write was refused.
func TestLoadBalancersForwardADisconnection(t *testing.T) {
	requireDeploymentTools(t)
	for _, fileName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(fileName, func(t *testing.T) {
			b := startLoadBalancer(t, fileName)
			connection, err := tls.Dial("tcp", strings.TrimPrefix(b.url, "https://"), b.client.Transport.(*http.Transport).TLSClientConfig)
			testutil.RequireNoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, "PUT /scans/_doc/pending?timeout=10m HTTP/1.1\r\nHost: proxy\r\nContent-Length: 2\r\n\r\n{}")
			testutil.RequireNoError(t, err)
			nodeContext := <-b.pendingRequests
			testutil.RequireNoError(t, errors.Join(connection.CloseWrite(), connection.NetConn().(*net.TCPConn).CloseWrite()))
			select {
			case <-nodeContext.Done():
			case <-time.After(30 * time.Second):
				t.Fatal("the node's connection is still open 30 s after the client closed its own")
			}
			if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
				defer response.Body.Close()
				if response.StatusCode != http.StatusInternalServerError {
					t.Errorf("status is %d, expected 500 or no response", response.StatusCode)
				}
			}
		})
	}
}

func TestAlertRules(t *testing.T) {
	requireDeploymentTools(t)
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yaml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

// Each request needs a local connection, which counts towards the global maxconn too.
func TestHAProxyServesItsClientsAtTheConnectionLimit(t *testing.T) {
	requireDeploymentTools(t)
	b := startLoadBalancer(t, "haproxy.cfg", "maxconn 100000", "maxconn 20", "maxconn 50000", "maxconn 10\nbacklog 100")
	b.client.Timeout = time.Minute
	for range 40 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(b.url, "https://"))
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	for number := range 20 {
		if status, _ := b.sendRequest(t, http.MethodPut, fmt.Sprint("/scans/_doc/", number), "{}"); status != http.StatusOK {
			t.Fatalf("status is %d on the kept-alive connection, expected 200", status)
		}
	}
}
