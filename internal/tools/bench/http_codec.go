package bench

import (
	"net/http"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// httpRoutes has each action's method and path for a single document.
var httpRoutes = [...]struct{ method, path string }{
	ActionCreate:     {"PUT ", "/_create/"},
	ActionPutVersion: {"PUT ", "/_doc/"},
	ActionUpdate:     {"POST ", "/_update/"},
	ActionDelete:     {"DELETE ", "/_doc/"},
	ActionGet:        {"GET ", "/_doc/"},
	ActionHistory:    {"POST ", "/_search"},
}

func appendField(output []byte, prefix string, value []byte) []byte {
	return append(append(output, prefix...), value...)
}

func (s *httpSession) appendRequest(output []byte, request *Request, body []byte) []byte {
	route, contentType := httpRoutes[request.Action], "application/json"
	if request.IsBatch {
		route.method, route.path = "POST ", "/_mget"
		if request.Action.IsWrite() {
			route.path, contentType = "/_bulk", "application/x-ndjson"
		}
	}
	for _, part := range [...]string{route.method, s.endpoint.pathPrefix, s.driver.indexPath, route.path} {
		output = append(output, part...)
	}
	if item := &request.Items[0]; !request.IsBatch {
		if request.Action != ActionHistory {
			output = append(output, item.ID...)
		}
		separator := byte('?')
		if len(item.Routing) > 0 {
			output, separator = appendField(output, "?routing=", item.Routing), '&'
		}
		if request.Action == ActionPutVersion {
			output = strconv.AppendUint(append(append(output, separator), "version_type=external&version="...), item.Version, 10)
		}
	}
	output = append(output, s.endpoint.requestSuffix...)
	if len(body) > 0 {
		output = append(append(output, "Content-Type: "...), contentType...)
		output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), int64(len(body)), 10)
		output = append(output, "\r\n"...)
	}
	return appendField(output, "\r\n", body)
}

// appendItemMetadata appends the object that names item in a batch.
func appendItemMetadata(output []byte, item *Item) []byte {
	output = appendField(output, `{"_id":"`, item.ID)
	if len(item.Routing) > 0 {
		output = appendField(output, `","routing":"`, item.Routing)
	}
	if item.Version > 0 {
		return append(strconv.AppendUint(append(output, `","version_type":"external","version":`...), item.Version, 10), '}')
	}
	return append(output, `"}`...)
}

func appendRequestBody(output []byte, request *Request) []byte {
	switch first := &request.Items[0]; {
	case request.IsBatch && request.Action.IsWrite():
		for index := range request.Items {
			actionPrefix := `{"create":`
			if request.GetItemAction(&request.Items[index]) == ActionPutVersion {
				actionPrefix = `{"index":`
			}
			output = appendItemMetadata(append(output, actionPrefix...), &request.Items[index])
			output = append(appendField(output, "}\n", request.Items[index].Source), '\n')
		}
		return output
	case request.IsBatch:
		output = append(output, `{"docs":[`...)
		for index := range request.Items {
			output = append(appendItemMetadata(output, &request.Items[index]), ',')
		}
		return append(output[:len(output)-1], "]}"...)
	case request.Action == ActionUpdate:
		return append(appendField(output, `{"doc_as_upsert":true,"doc":`, first.Source), '}')
	case request.Action == ActionHistory:
		output = strconv.AppendInt(append(output, `{"size":`...), int64(request.HitLimit), 10)
		return append(appendField(output, `,"query":{"term":{"_routing":"`, first.Routing), `"}}}`...)
	default:
		return append(output, first.Source...)
	}
}

func convertStatus(status int) Outcome {
	switch {
	case status == http.StatusOK || status == http.StatusCreated:
		return OutcomeOK
	case status == http.StatusConflict:
		return OutcomeConflict
	case status == http.StatusNotFound:
		return OutcomeNotFound
	case status == http.StatusTooManyRequests:
		return OutcomeOverloaded
	case status == http.StatusServiceUnavailable:
		return OutcomeUnavailable
	case status >= http.StatusInternalServerError:
		return OutcomeUnknown
	}
	return OutcomeInvalid
}

// parseResponse sets the outcome of every item. It keeps no reference to body.
func parseResponse(request *Request, status int, body []byte) {
	root := gjson.Parse(unsafe.String(unsafe.SliceData(body), len(body)))
	outcome := convertStatus(status)
	switch {
	case !request.IsBatch && request.Action != ActionHistory:
		parseItem(request, &request.Items[0], status, root)
	case outcome != OutcomeOK:
		request.SetOutcomes(max(outcome, OutcomeInvalid), root.Raw)
	case request.Action == ActionHistory:
		parseHistory(request, root)
	default:
		parseBatch(request, root)
	}
}

func parseBatch(request *Request, root gjson.Result) {
	count, arrayName := 0, "docs"
	if request.Action.IsWrite() {
		arrayName = "items"
	}
	root.Get(arrayName).ForEach(func(_, element gjson.Result) bool {
		if count++; count > len(request.Items) {
			return false
		}
		if request.Action.IsWrite() {
			element = element.Get("*")
		}
		parseItem(request, &request.Items[count-1], http.StatusOK, element)
		return true
	})
	if count != len(request.Items) {
		request.SetOutcomes(OutcomeInvalid, "the response has a wrong number of items: "+root.Raw)
	}
}

// parseItem reads one document's response object. Its status field, if any, replaces status.
func parseItem(request *Request, item *Item, status int, object gjson.Result) {
	var id, source string
	var hasError, isFound bool
	item.ResultVersion = 0
	object.ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "_id":
			id = value.Str
		case "_version":
			item.ResultVersion = value.Uint()
		case "_source":
			source = value.Raw
		case "found":
			isFound = value.Type == gjson.True
		case "status":
			status = int(value.Int())
		case "error":
			hasError = true
		}
		return true
	})
	item.Outcome = convertStatus(status)
	switch {
	case item.Outcome == OutcomeOK && hasError && request.Action == ActionGet: // A failed item of _mget has no status.
		item.Outcome = OutcomeUnavailable
	case item.Outcome == OutcomeConflict && request.Action == ActionUpdate: // OpenSearch's answer to concurrent updates.
		item.Outcome = OutcomeOverloaded
	case (item.Outcome == OutcomeOK || item.Outcome == OutcomeNotFound) && (hasError || id != string(item.ID)):
		item.Outcome = OutcomeInvalid
	case item.Outcome == OutcomeOK && request.Action == ActionGet && !isFound:
		item.Outcome = OutcomeNotFound
	}
	if item.Outcome != OutcomeOK {
		source = strings.TrimSpace(object.Raw)
	}
	item.ResultSource = request.CopyText(source)
}

func parseHistory(request *Request, root gjson.Result) {
	if root.Get("timed_out").Bool() || root.Get("_shards.failed").Int() > 0 {
		request.SetOutcomes(OutcomeUnavailable, root.Raw)
		return
	}
	hits := root.Get("hits.hits")
	if !hits.IsArray() {
		request.SetOutcomes(OutcomeInvalid, root.Raw)
		return
	}
	hits.ForEach(func(_, hit gjson.Result) bool {
		request.Hits = append(request.Hits, Hit{ID: request.CopyText(hit.Get("_id").Str), Source: request.CopyText(hit.Get("_source").Raw)})
		return true
	})
	request.SetOutcomes(OutcomeOK, "")
}
