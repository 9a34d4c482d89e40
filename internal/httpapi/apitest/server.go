package apitest

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi"
	"syncset/internal/transport"
)

// StartServer serves the API on a free loopback port until the test ends.
func StartServer(t testing.TB, options httpapi.Options) *Client {
	t.Helper()
	return startServer(t, options, func(listener net.Listener) net.Listener { return listener })
}

// StartRawServer is StartServer with a node's sockets. The race detector does not see that their system calls order
// a test and its handlers, so those must share no unguarded memory.
func StartRawServer(t testing.TB, options httpapi.Options) *Client {
	t.Helper()
	return startServer(t, options, transport.NewRawListener)
}

func startServer(t testing.TB, options httpapi.Options, wrapListener func(net.Listener) net.Listener) *Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, served := httpapi.NewServer(options), make(chan error, 1)
	go func() { served <- server.Serve(wrapListener(listener)) }()
	t.Cleanup(func() {
		if err := server.Shutdown(context.Background()); err != nil {
			t.Errorf("Shutdown: %v", err)
		}
		_ = listener.Close() // Serve may not have started yet.
		if err := <-served; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return NewClient(t, "http://"+listener.Addr().String())
}

// Client sends requests to one server, without retries. A transport error fails the test.
type Client struct {
	URL  string
	t    testing.TB
	http *http.Client
}

// Response is a complete response.
type Response struct {
	Status int
	Header http.Header
	Body   string
}

// GetField returns the value at a gjson path of the body.
func (r Response) GetField(path string) gjson.Result {
	return gjson.Get(r.Body, path)
}

// NewClient returns a client of any server that speaks the API.
func NewClient(t testing.TB, baseURL string) *Client {
	client := &Client{URL: baseURL, t: t, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	t.Cleanup(client.http.CloseIdleConnections)
	return client
}

// Send sends requestLine, a method and an escaped target. headers alternates names and values.
// The content type defaults to JSON.
func (c *Client) Send(requestLine, body string, headers ...string) Response {
	c.t.Helper()
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, c.URL+target, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.http.Do(request)
	if err != nil {
		c.t.Fatalf("%.200s: %v", requestLine, err)
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if err != nil {
		c.t.Fatalf("%.200s: %v", requestLine, err)
	}
	return Response{response.StatusCode, response.Header, string(responseBody)}
}

// RequireStatus is Send, and fails the test unless the response has expectedStatus.
func (c *Client) RequireStatus(expectedStatus int, requestLine, body string, headers ...string) Response {
	c.t.Helper()
	response := c.Send(requestLine, body, headers...)
	if response.Status != expectedStatus {
		c.t.Fatalf("%.200s: status %d, expected %d: %.1000s", requestLine, response.Status, expectedStatus, response.Body)
	}
	return response
}
