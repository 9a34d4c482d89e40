package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
)

const clientTimeout = 8 * time.Second

// apiClient sends operations to nodes. It never retries a write.
type apiClient struct {
	urls           []string
	user, password string
	httpClient     *http.Client
}

func newAPIClient(urls []string, caFile, user, password string) (*apiClient, error) {
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, MaxIdleConnsPerHost: 64}
	if caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--ca-file %s contains no PEM certificate", caFile)
		}
	}
	return &apiClient{urls, user, password, &http.Client{Transport: transport, Timeout: clientTimeout}}, nil
}

// sendRequest returns the status and body, or statusNotSent or statusNoResponse and the error's text.
func (c *apiClient) sendRequest(node int, method, path, body string) (int, []byte) {
	request, err := http.NewRequestWithContext(context.Background(), method, c.urls[node]+path, strings.NewReader(body))
	if err != nil {
		return statusNotSent, []byte(err.Error())
	}
	request.Header.Set("Content-Type", "application/json")
	if c.user != "" {
		request.SetBasicAuth(c.user, c.password)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		if networkError := (*net.OpError)(nil); errors.As(err, &networkError) && networkError.Op == "dial" {
			return statusNotSent, []byte(err.Error())
		}
		return statusNoResponse, []byte(err.Error())
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return statusNoResponse, []byte(err.Error())
	}
	return response.StatusCode, content
}

// documentResponse has the fields of a write result, a get result, a hit and an error.
type documentResponse struct {
	Index   string                   `json:"_index"`
	ID      string                   `json:"_id"`
	Routing string                   `json:"_routing"`
	Version int64                    `json:"_version"`
	SeqNo   int64                    `json:"_seq_no"`
	Term    int64                    `json:"_primary_term"`
	Source  json.RawMessage          `json:"_source"`
	Shards  struct{ Successful int } `json:"_shards"`
	Found   bool
	Status  int
	Error   struct{ Type, Reason string }
}

// apiResponse adds the fields of deletion, _bulk, _mget and _search responses.
type apiResponse struct {
	documentResponse
	Acknowledged bool
	Items        []map[string]documentResponse
	Docs         []documentResponse
	Hits         struct {
		Total struct{ Value int }
		Hits  []documentResponse
	}
}

func (d *documentResponse) getRevision() revision {
	var fields struct{ Value, Patch int64 }
	_ = json.Unmarshal(d.Source, &fields) // a wrong source fails the check of its checksum
	return revision{d.Version, d.SeqNo, d.Term, fields.Value, fields.Patch, computeChecksum(string(d.Source))}
}

func (d *documentResponse) copyResultTo(o *operation, status int) {
	o.Status, o.ErrorType, o.revision = status, d.Error.Type, d.getRevision()
	if o.isWrite() {
		o.CopyCount = d.Shards.Successful
	}
	if !o.isAnswered() {
		o.Detail = d.Error.Reason
	}
	if d.ID != "" && o.ID != "" && (d.ID != o.ID || d.Index != o.Index) {
		o.Status, o.Detail = statusMalformed, "the result is for "+d.Index+"/"+d.ID
	}
}

// exchange sends one request and gives its result to every operation. It returns the response if the status is 200.
func (c *apiClient) exchange(operations []*operation, method, path, body string) *apiResponse {
	status, content := c.sendRequest(operations[0].Node, method, path, body)
	var response apiResponse
	if status > 0 {
		if err := json.Unmarshal(content, &response); err != nil {
			status, response.Error.Reason = statusMalformed, err.Error()
		}
	}
	for _, o := range operations {
		response.copyResultTo(o, status)
	}
	if status != http.StatusOK {
		return nil
	}
	return &response
}

// getParameters returns the routing and conditions of o, by their names in a query string and in an action line.
func (o *operation) getParameters() map[string]any {
	parameters := map[string]any{}
	if o.Routing != "" {
		parameters["routing"] = o.Routing
	}
	if o.Condition != nil {
		parameters["if_seq_no"], parameters["if_primary_term"] = o.Condition.SeqNo, o.Condition.Term
	}
	if o.VersionType != "" {
		parameters["version"], parameters["version_type"] = o.ExternalVersion, o.VersionType
	}
	return parameters
}

func (o *operation) buildBody() string {
	switch o.Kind {
	case kindUpdate:
		return `{"doc":{"patch":` + strconv.FormatInt(o.Written, 10) + `},"doc_as_upsert":true}`
	case kindIndex, kindCreate, kindAppend:
		return buildSource(o.Written)
	case kindRaiseMinimum:
		return fmt.Sprintf(`{"min_in_sync_copies":%d}`, raisedMinimum)
	case kindHistory:
		return fmt.Sprintf(`{"query":{"term":{"_routing":%q}},"size":10000,"version":true,"seq_no_primary_term":true}`, o.Routing)
	}
	return ""
}

// routesByKind has the method, and the path between the index and the id.
var routesByKind = map[string]struct{ method, infix string }{
	kindIndex: {http.MethodPut, "/_doc/"}, kindCreate: {http.MethodPut, "/_create/"}, kindAppend: {http.MethodPost, "/_doc"},
	kindUpdate: {http.MethodPost, "/_update/"}, kindDelete: {http.MethodDelete, "/_doc/"}, kindGet: {http.MethodGet, "/_doc/"},
	kindHistory: {http.MethodPost, "/_search"}, kindDeleteIndex: {http.MethodDelete, ""}, kindRaiseMinimum: {http.MethodPut, "/_settings"},
}

func (c *apiClient) sendSingle(o *operation, timeout string) {
	query := url.Values{"timeout": {timeout}}
	for name, value := range o.getParameters() {
		query.Set(name, fmt.Sprint(value))
	}
	route := routesByKind[o.Kind]
	response := c.exchange([]*operation{o}, route.method, "/"+o.Index+route.infix+url.PathEscape(o.ID)+"?"+query.Encode(), o.buildBody())
	if response != nil && o.Kind == kindDeleteIndex && o.isSuccessful() && !response.Acknowledged {
		o.Status, o.Detail = statusMalformed, `a successful deletion lacks "acknowledged": true`
	}
	if response != nil && o.Kind == kindRaiseMinimum && response.Acknowledged {
		o.CopyCount = raisedMinimum
	}
	if response != nil && o.Kind == kindHistory {
		o.Total = response.Hits.Total.Value
		for _, document := range response.Hits.Hits {
			o.Hits = append(o.Hits, hit{documentKey{document.Index, document.Routing, document.ID}, document.getRevision()})
		}
	}
}

func (o *operation) buildMetadata() string {
	metadata := o.getParameters()
	metadata["_index"] = o.Index
	if o.ID != "" {
		metadata["_id"] = o.ID
	}
	text, _ := json.Marshal(metadata) // strings and integers only
	return string(text)
}

func (o *operation) getBulkAction() string {
	if o.Kind == kindAppend {
		return kindIndex
	}
	return o.Kind
}

func (c *apiClient) sendBulk(operations []*operation, timeout string) {
	var body strings.Builder
	for _, o := range operations {
		fmt.Fprintf(&body, "{%q:%s}\n", o.getBulkAction(), o.buildMetadata())
		if o.Kind != kindDelete {
			body.WriteString(o.buildBody() + "\n")
		}
	}
	response := c.exchange(operations, http.MethodPost, "/_bulk?timeout="+timeout, body.String())
	if response == nil || !checkItemCount(operations, len(response.Items)) {
		return
	}
	for i, o := range operations {
		item := response.Items[i][o.getBulkAction()]
		if item.Status == 0 {
			item.Status = statusMalformed
		}
		item.copyResultTo(o, item.Status)
	}
}

func (c *apiClient) sendMultiGet(operations []*operation, timeout string) {
	var documents []string
	for _, o := range operations {
		documents = append(documents, o.buildMetadata())
	}
	response := c.exchange(operations, http.MethodPost, "/_mget?timeout="+timeout, `{"docs":[`+strings.Join(documents, ",")+`]}`)
	if response == nil || !checkItemCount(operations, len(response.Docs)) {
		return
	}
	for i, document := range response.Docs {
		status := http.StatusServiceUnavailable // an _mget item has no status of its own
		if document.Found {
			status = http.StatusOK
		} else if document.Error.Type == "" || document.Error.Type == "index_not_found_exception" {
			status = http.StatusNotFound
		}
		document.copyResultTo(operations[i], status)
	}
}

// checkItemCount marks the operations as malformed unless the response has one item for each.
func checkItemCount(operations []*operation, itemCount int) bool {
	if itemCount != len(operations) {
		for _, o := range operations {
			o.Status, o.Detail = statusMalformed, fmt.Sprintf("%d items, expected %d", itemCount, len(operations))
		}
	}
	return itemCount == len(operations)
}
