package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/tools/client"
)

// IndexOptions describes the index that holds all of a benchmark's documents.
type IndexOptions struct {
	Name string
	// ShardCount defaults to two per node. It and ReplicaCount apply only if the index does not exist.
	ShardCount, ReplicaCount int
	// Settings, such as index.retention, are those of a new index, and are applied to an existing one.
	Settings map[string]string
}

// HTTPDriver drives syncset or OpenSearch with one HTTP/1.1 connection per session.
type HTTPDriver struct {
	client               *client.Client
	indexName, indexPath string
	isOpenSearch         bool
	endpoints            []httpEndpoint
}

type httpEndpoint struct {
	url, address string
	tlsConfig    *tls.Config // nil for http
	// pathPrefix is the URL's path. requestSuffix follows a request's target, and ends with the
	// headers that all requests share.
	pathPrefix, requestSuffix string
}

// NewHTTPDriver finds out which store clusterClient reaches, creates the index unless it exists, and
// waits until all its primaries and, if it is new, its replicas are started.
func NewHTTPDriver(ctx context.Context, clusterClient *client.Client, index IndexOptions) (*HTTPDriver, error) {
	d := &HTTPDriver{client: clusterClient, indexName: index.Name, indexPath: "/" + url.PathEscape(index.Name)}
	for _, endpoint := range clusterClient.GetEndpoints() {
		d.endpoints = append(d.endpoints, newHTTPEndpoint(endpoint, clusterClient.GetTLSConfig()))
	}
	health, err := clusterClient.GetHealth(ctx)
	if err != nil {
		return nil, err
	}
	response, err := clusterClient.Send(ctx, http.MethodGet, "/_syncset/status", nil)
	if err != nil {
		return nil, err
	}
	d.isOpenSearch = response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusMethodNotAllowed
	if err := d.createIndex(ctx, index, health.NodeCount); err != nil {
		return nil, fmt.Errorf("prepare index %q: %w", index.Name, err)
	}
	return d, nil
}

func newHTTPEndpoint(endpoint client.Endpoint, tlsConfig *tls.Config) httpEndpoint {
	created := httpEndpoint{url: endpoint.URL.String(), pathPrefix: endpoint.URL.EscapedPath(),
		address:       net.JoinHostPort(endpoint.URL.Hostname(), cmp.Or(endpoint.URL.Port(), endpoint.URL.Scheme)),
		requestSuffix: " HTTP/1.1\r\nHost: " + endpoint.URL.Host + "\r\n"}
	if endpoint.Authorization != "" {
		created.requestSuffix += "Authorization: " + endpoint.Authorization + "\r\n"
	}
	if endpoint.URL.Scheme == "https" {
		tlsConfig.ServerName = endpoint.URL.Hostname()
		created.tlsConfig = tlsConfig
	}
	return created
}

func (d *HTTPDriver) createIndex(ctx context.Context, index IndexOptions, nodeCount int) error {
	const startTimeout = 2 * time.Minute
	settings := map[string]any{"number_of_shards": cmp.Or(index.ShardCount, 2*nodeCount), "number_of_replicas": index.ReplicaCount}
	body := map[string]any{"settings": settings}
	if d.isOpenSearch { // The same durability as syncset, and no indexing work.
		settings["translog.durability"], settings["refresh_interval"] = "request", "30s"
		body["mappings"] = map[string]any{"enabled": false}
	}
	for name, value := range index.Settings {
		settings[strings.TrimPrefix(name, "index.")] = value
	}
	response, err := d.client.Send(ctx, http.MethodHead, d.indexPath, nil)
	if err != nil {
		return err
	}
	isNew := response.StatusCode == http.StatusNotFound
	if isNew && !d.isOpenSearch && nodeCount == 1 && index.ReplicaCount > 0 {
		return fmt.Errorf("--replicas is %d, but a cluster with one node accepts writes only with --replicas 0", index.ReplicaCount)
	}
	if isNew {
		err := d.client.SendJSON(ctx, http.MethodPut, d.indexPath, body, nil)
		// Another generator can create the index first.
		if statusError, _ := errors.AsType[*client.StatusError](err); err != nil && (statusError == nil || statusError.Type != "resource_already_exists_exception") {
			return err
		}
	} else if len(index.Settings) > 0 {
		if err := d.client.SendJSON(ctx, http.MethodPut, d.indexPath+"/_settings", index.Settings, nil); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return d.client.WaitForIndexHealth(ctx, index.Name, func(health client.Health) bool {
		needsGreen := isNew && index.ReplicaCount < health.NodeCount
		return health.Status == "green" || health.Status == "yellow" && !needsGreen
	})
}

// Refresh makes all writes visible to OpenSearch's searches. It changes nothing in syncset.
func (d *HTTPDriver) Refresh(ctx context.Context) error {
	return d.client.SendJSON(ctx, http.MethodPost, d.indexPath+"/_refresh", nil, nil)
}

// GetEndpoints returns the nodes' URLs.
func (d *HTTPDriver) GetEndpoints() []string {
	var urls []string
	for _, endpoint := range d.endpoints {
		urls = append(urls, endpoint.url)
	}
	return urls
}

// IsLinearizable is false for OpenSearch, whose searches see only refreshed writes.
func (d *HTTPDriver) IsLinearizable() bool { return !d.isOpenSearch }

// Connect implements Driver.
func (d *HTTPDriver) Connect(endpointIndex int, deadline time.Time) (Session, error) {
	connection, err := d.endpoints[endpointIndex].dialConnection(deadline)
	if err != nil {
		return nil, err
	}
	return &httpSession{driver: d, endpoint: &d.endpoints[endpointIndex], connection: connection}, nil
}

func (e *httpEndpoint) dialConnection(deadline time.Time) (net.Conn, error) {
	dialer := &net.Dialer{Deadline: deadline, KeepAlive: -1}
	if e.tlsConfig != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: e.tlsConfig}).Dial("tcp", e.address)
	}
	return dialer.Dial("tcp", e.address)
}

// Probe asks for something that the node answers without any other process.
func (d *HTTPDriver) Probe(endpointIndex int, deadline time.Time) error {
	endpoint := &d.endpoints[endpointIndex]
	connection, err := endpoint.dialConnection(deadline)
	if err != nil {
		return err
	}
	defer connection.Close()
	path := "/_cluster/health"
	if d.isOpenSearch {
		path += "?local=true"
	}
	buffers := &exchangeBuffers{reader: bufio.NewReader(nil)}
	buffers.message = []byte("GET " + endpoint.pathPrefix + path + endpoint.requestSuffix + "\r\n")
	if err := buffers.exchangeMessages(connection, deadline); err != nil {
		return err
	}
	if status := buffers.response.StatusCode(); status >= http.StatusInternalServerError {
		return fmt.Errorf("GET %s: status %d", path, status)
	}
	return nil
}

// exchangeBuffers is the memory of one request in flight.
type exchangeBuffers struct {
	message, body []byte
	reader        *bufio.Reader
	response      fasthttp.Response
}

var exchangeBufferPool = sync.Pool{New: func() any { return &exchangeBuffers{reader: bufio.NewReaderSize(nil, 8192)} }}

// exchangeMessages sends b.message and reads b.response.
func (b *exchangeBuffers) exchangeMessages(connection net.Conn, deadline time.Time) error {
	if err := connection.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := connection.Write(b.message); err != nil {
		return err
	}
	b.reader.Reset(connection)
	return b.response.Read(b.reader)
}

type httpSession struct {
	driver     *HTTPDriver
	endpoint   *httpEndpoint
	connection net.Conn // nil after the server asked to close it
}

func (s *httpSession) Close() {
	if s.connection != nil {
		s.connection.Close()
	}
}

func (s *httpSession) Execute(request *Request, deadline time.Time) (err error) {
	if s.connection == nil {
		if s.connection, err = s.endpoint.dialConnection(deadline); err != nil {
			return err
		}
	}
	buffers := exchangeBufferPool.Get().(*exchangeBuffers)
	defer exchangeBufferPool.Put(buffers)
	buffers.body = appendRequestBody(buffers.body[:0], request)
	buffers.message = s.appendRequest(buffers.message[:0], request, buffers.body)
	if err := buffers.exchangeMessages(s.connection, deadline); err != nil {
		return err
	}
	parseResponse(request, buffers.response.StatusCode(), buffers.response.Body())
	if buffers.response.ConnectionClose() {
		s.Close()
		s.connection = nil
	}
	return nil
}
