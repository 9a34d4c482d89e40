package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

const (
	scrollLifetime = "10m"
	// maxScrollSliceCount is OpenSearch's default for index.max_slices_per_scroll.
	maxScrollSliceCount = 1024
)

// scrollRequest selects the documents of a scroll.
type scrollRequest struct {
	query string
	// slice divides the documents by shard and id, so a write moves no document to another slice.
	slice    Slice
	pageSize int
}

// formatBody asks for the versions, which hits omit by default.
func (r scrollRequest) formatBody() []byte {
	body := fmt.Appendf(nil, `{"size":%d,"sort":["_doc"],"version":true,"track_total_hits":true,"query":%s`, r.pageSize, cmp.Or(r.query, `{"match_all":{}}`))
	if r.slice.Count > 1 {
		body = fmt.Appendf(body, `,"slice":{"id":%d,"max":%d}`, r.slice.Number, min(r.slice.Count, maxScrollSliceCount))
	}
	return append(body, '}')
}

// readScroll calls handleHits with each page of one point in time of an OpenSearch cluster, and fails unless the pages have
// as many hits as OpenSearch has counted. It retries nothing, because a repeated scroll request skips a page.
func (s *session) readScroll(ctx context.Context, request scrollRequest, handleHits func([]gjson.Result) error) error {
	if request.slice.Number >= maxScrollSliceCount {
		return nil // The lower slices have all documents.
	}
	var scrollID []byte
	defer func() {
		if scrollID != nil {
			_, _ = s.sendRequest(ctx, http.MethodDelete, "/_search/scroll", fmt.Appendf(nil, `{"scroll_id":[%s]}`, scrollID)) // It also expires.
		}
	}()
	path, body := "/"+s.escapedIndex+"/_search?scroll="+scrollLifetime, request.formatBody()
	for hitCount, expectedCount := int64(0), int64(0); ; {
		response, err := s.sendRequest(ctx, http.MethodPost, path, body)
		if err != nil {
			return err
		}
		page := gjson.ParseBytes(response.Body)
		hits := page.Get("hits.hits").Array()
		// formatHits validates a page with hits, because OpenSearch returns a _source with its byte-order mark.
		if len(hits) == 0 && !gjson.ValidBytes(response.Body) || !page.Get("hits.hits").IsArray() || hitCount == 0 && page.Get("hits.total.value").Type != gjson.Number {
			return fmt.Errorf("the response is not a search result with hits.hits and hits.total.value: %.200q", response.Body)
		}
		scrollID, _ = json.Marshal(page.Get("_scroll_id").Str)
		if page.Get("timed_out").Bool() || page.Get("_shards.failed").Int() > 0 || page.Get("_shards.successful").Int() < page.Get("_shards.total").Int() {
			return fmt.Errorf("some shards did not answer: %.500s", page.Get("_shards").Raw)
		}
		if hitCount == 0 && len(hits) == 0 && page.Get("_shards.total").Raw == "0" {
			return errors.New("--index matches no open index: the search result has _shards.total 0")
		}
		if hitCount == 0 {
			expectedCount = page.Get("hits.total.value").Int()
		}
		if hitCount += int64(len(hits)); len(hits) == 0 {
			if hitCount != expectedCount {
				return fmt.Errorf("the scroll returned %d documents, expected %d", hitCount, expectedCount)
			}
			return nil
		}
		if err := handleHits(hits); err != nil {
			return err
		}
		path, body = "/_search/scroll", fmt.Appendf(nil, `{"scroll":%q,"scroll_id":%s}`, scrollLifetime, scrollID)
	}
}

// reducePageSize returns a smaller size if err says that a page was too large for OpenSearch or for the link.
func reducePageSize(pageSize int, err error) int {
	if isBodyTimeout(err) || strings.Contains(err.Error(), "circuit_breaking_exception") {
		return max(1, pageSize/4)
	}
	return pageSize
}

// formatHits returns export lines. It keeps the text of numbers, since a version can exceed 2^53.
func formatHits(hits []gjson.Result) (lines []byte, err error) {
	for _, hit := range hits {
		if !hit.Get("_source").IsObject() || !hit.Get("_version").Exists() {
			return nil, fmt.Errorf("document %s has no _source or no _version", hit.Get("_id").Raw)
		}
		line := jsontext.Value(hit.Get(`{_index,_id,_routing,_version,_source}`).Raw)
		if err := line.Compact(); err != nil {
			return nil, fmt.Errorf("document %s: %w", hit.Get("_id").Raw, err)
		}
		lines = append(append(lines, line...), '\n')
	}
	return lines, nil
}
