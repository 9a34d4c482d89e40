package audit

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

// Client sends operations to nodes. It never retries a write.
type Client struct {
	// URLs has the nodes and gateways. A node in a method's parameters is an index into it.
	URLs           []string
	user, password string
	httpClient     *http.Client
}

// NewClient returns a client of urls. caFile and user can be empty.
func NewClient(urls []string, caFile, user, password string) (*Client, error) {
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
	return &Client{urls, user, password, &http.Client{Transport: transport, Timeout: clientTimeout}}, nil
}

// copyWithTimeout returns a client that shares c's connections, and waits for timeout instead of clientTimeout.
func (c *Client) copyWithTimeout(timeout time.Duration) *Client {
	return &Client{c.URLs, c.user, c.password, &http.Client{Transport: c.httpClient.Transport, Timeout: timeout}}
}

// SendRequest returns the status and body, or statusNotSent or statusNoResponse and the error's text.
func (c *Client) SendRequest(node int, method, path, body string) (int, []byte) {
	status, _, content := c.sendRequestForHeader(node, method, path, body)
	return status, content
}

func (c *Client) sendRequestForHeader(node int, method, path, body string) (int, http.Header, []byte) {
	request, err := http.NewRequestWithContext(context.Background(), method, c.URLs[node]+path, strings.NewReader(body))
	if err != nil {
		return statusNotSent, nil, []byte(err.Error())
	}
	request.Header.Set("Content-Type", "application/json")
	if c.user != "" {
		request.SetBasicAuth(c.user, c.password)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		if networkError := (*net.OpError)(nil); errors.As(err, &networkError) && networkError.Op == "dial" {
			return statusNotSent, nil, []byte(err.Error())
		}
		return statusNoResponse, nil, []byte(err.Error())
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return statusNoResponse, nil, []byte(err.Error())
	}
	if response.StatusCode == http.StatusTooManyRequests && response.Header.Get("Retry-After") == "" {
		return statusMalformed, nil, []byte("a 429 response lacks Retry-After")
	}
	return response.StatusCode, response.Header, content
}

// GetJSON is RequestJSON for a GET.
func (c *Client) GetJSON(node int, path string, result any) error {
	return c.RequestJSON(node, http.MethodGet, path, "", result)
}

// RequestJSON decodes the response into result. It fails unless the status is 200.
func (c *Client) RequestJSON(node int, method, path, body string, result any) error {
	status, content := c.SendRequest(node, method, path, body)
	if status != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
	}
	return json.Unmarshal(content, result)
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
	Found   *bool
	Result  string
	Status  int
	Error   struct{ Type, Reason string }
}

// apiResponse adds the fields of deletion, template, _update, _bulk, _mget and _search responses.
type apiResponse struct {
	documentResponse
	Acknowledged bool
	Count        int
	Get          documentResponse
	Templates    []struct {
		Template struct{ Version int64 } `json:"index_template"`
	} `json:"index_templates"`
	Aggregations struct {
		Depots struct {
			Buckets []struct {
				Key   string
				Count int `json:"doc_count"`
			}
		}
	}
	Items []map[string]documentResponse
	Docs  []documentResponse
	Hits  struct {
		Total struct{ Value int }
		Hits  []documentResponse
	}
}

func (d *documentResponse) getRevision() revision {
	var fields struct {
		Value, Patch int64
		Padding      string
	}
	_ = json.Unmarshal(d.Source, &fields) // a wrong source fails the check of its checksum
	content := string(d.Source)
	if fields.Patch != 0 {
		content = fields.Padding
	}
	return revision{Version: d.Version, SeqNo: d.SeqNo, Term: d.Term, Value: fields.Value, Patch: fields.Patch, Checksum: computeChecksum(content)}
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

// checkForm marks o as malformed unless the result of one document has an id, and a "result" or "found" that agrees with its status.
func (d *documentResponse) checkForm(o *operation) {
	if !o.isAnswered() || o.ErrorType != "" || o.Status == http.StatusConflict {
		return
	}
	var isConsistent bool
	switch {
	case o.isNoopUpdate():
		isConsistent = d.Result == "noop"
	case o.Kind == kindGet:
		isConsistent = d.Found != nil && *d.Found == o.isSuccessful()
	case o.Kind == kindDelete:
		isConsistent = o.Status == http.StatusOK && d.Result == "deleted" || o.Status == http.StatusNotFound && d.Result == "not_found"
	default:
		isConsistent = o.Status == http.StatusOK && d.Result == "updated" || o.Status == http.StatusCreated && d.Result == "created"
	}
	if !isConsistent || d.ID == "" {
		o.Status, o.Detail = statusMalformed, fmt.Sprintf("status %d has _id %q and result %q, or a wrong \"found\"", o.Status, d.ID, d.Result)
	}
}

// exchange sends one request and gives its result to every operation. It returns the response if the status is 200.
func (c *Client) exchange(operations []*operation, method, path, body string) *apiResponse {
	status, content := c.SendRequest(operations[0].Node, method, path, body)
	var response apiResponse
	if status == statusMalformed {
		response.Error.Reason = string(content)
	} else if status > 0 {
		if err := json.Unmarshal(content, &response); err != nil {
			status, response.Error.Reason = statusMalformed, err.Error()
		}
	}
	for _, o := range operations {
		response.copyResultTo(o, status)
	}
	if strings.Contains(path, "/_doc") || strings.Contains(path, "/_create/") || strings.Contains(path, "/_update/") {
		response.checkForm(operations[0])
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
	if o.IsInvalid {
		return `{"value":0,"value":0}`
	}
	if o.Via == viaNoopItem {
		return `{"doc":{}}`
	}
	switch o.Kind {
	case kindProtect:
		return `{"index.deletion_protection":true}`
	case kindShortenRetention:
		return `{"index.retention":"10s"}`
	case kindUpdate:
		return `{"doc":{"patch":` + strconv.FormatInt(o.Written, 10) + `},"doc_as_upsert":` + strconv.FormatBool(!o.RequiresDocument) + "}"
	case kindIndex, kindCreate, kindAppend:
		return buildSource(o.Written)
	case kindRaiseMinimum:
		return fmt.Sprintf(`{"min_in_sync_copies":%d}`, raisedMinimum)
	}
	return ""
}

// routesByKind has the method, and the path between the index and the id.
var routesByKind = map[string]struct{ method, infix string }{
	kindIndex: {http.MethodPut, "/_doc/"}, kindCreate: {http.MethodPut, "/_create/"}, kindAppend: {http.MethodPost, "/_doc"},
	kindUpdate: {http.MethodPost, "/_update/"}, kindDelete: {http.MethodDelete, "/_doc/"}, kindGet: {http.MethodGet, "/_doc/"},
	kindDeleteIndex: {http.MethodDelete, ""}, kindRaiseMinimum: {http.MethodPut, "/_settings"},
	kindProtect: {http.MethodPut, "/_settings"}, kindShortenRetention: {http.MethodPut, "/_settings"},
}

func (o *operation) buildPath(infix, timeout string) string {
	query := url.Values{"timeout": {timeout}}
	for name, value := range o.getParameters() {
		query.Set(name, fmt.Sprint(value))
	}
	return "/" + o.Index + infix + url.PathEscape(o.ID) + "?" + query.Encode()
}

func (c *Client) sendSingle(o *operation, timeout string) {
	route := routesByKind[o.Kind]
	response := c.exchange([]*operation{o}, route.method, o.buildPath(route.infix, timeout), o.buildBody())
	if response != nil && o.Kind == kindDeleteIndex && o.isSuccessful() && !response.Acknowledged {
		o.Status, o.Detail = statusMalformed, `a successful deletion lacks "acknowledged": true`
	}
	if response != nil && o.Kind == kindRaiseMinimum && response.Acknowledged {
		o.CopyCount = raisedMinimum
	}
}

func (c *Client) sendNoopUpdate(o *operation, timeout string) {
	response := c.exchange([]*operation{o}, http.MethodPost, o.buildPath("/_update/", timeout), `{"doc":{},"_source":true}`)
	if response == nil {
		return
	}
	response.Source = response.Get.Source
	o.revision = response.getRevision()
}

// sendTemplateRequest writes or reads the version of the template that o.Index names.
func (c *Client) sendTemplateRequest(o *operation, timeout string) {
	method, body := http.MethodGet, ""
	if o.Kind == kindPutTemplate {
		method, body = http.MethodPut, fmt.Sprintf(`{"index_patterns":[%q],"version":%d}`, o.Index, o.Written)
	}
	response := c.exchange([]*operation{o}, method, "/_index_template/"+o.Index+"?cluster_manager_timeout="+timeout, body)
	if response != nil && len(response.Templates) == 1 {
		o.Value = response.Templates[0].Template.Version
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
	} else if o.Via == viaNoopItem {
		return kindUpdate
	}
	return o.Kind
}

func (c *Client) sendBulk(operations []*operation, timeout string) {
	var body strings.Builder
	for _, o := range operations {
		fmt.Fprintf(&body, "{%q:%s}\n", o.getBulkAction(), o.buildMetadata())
		if o.Kind != kindDelete {
			body.WriteString(o.buildBody() + "\n")
		}
	}
	path := "/_bulk?timeout=" + timeout
	if operations[0].Via == viaGroup {
		path += "&atomic=true"
	}
	response := c.exchange(operations, http.MethodPost, path, body.String())
	if response == nil || !checkItemCount(operations, len(response.Items)) {
		return
	}
	for i, o := range operations {
		item := response.Items[i][o.getBulkAction()]
		if item.Status == 0 {
			item.Status = statusMalformed
		}
		item.copyResultTo(o, item.Status)
		item.checkForm(o)
	}
}

func (c *Client) sendMultiGet(operations []*operation, timeout string) {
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
		if document.Found != nil && *document.Found {
			status = http.StatusOK
		} else if document.Error.Type == "" || document.Error.Type == "index_not_found_exception" {
			status = http.StatusNotFound
		}
		document.copyResultTo(operations[i], status)
		document.checkForm(operations[i])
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
