package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

const (
	scrollLifetime = "10m"
	// scrollQuery asks for the versions, which hits omit by default.
	scrollQuery = `{"size":1000,"sort":["_doc"],"version":true,"track_total_hits":true,"query":%s}`
)

// readScroll calls handleLines with each page of hits of an OpenSearch cluster. It retries nothing,
// because a repeated scroll request skips a page.
func (e *exporter) readScroll(ctx context.Context, query string, handleLines func([]byte) error) error {
	path, body := "/"+e.escapedIndex+"/_search?scroll="+scrollLifetime, fmt.Appendf(nil, scrollQuery, cmp.Or(query, `{"match_all":{}}`))
	for hitCount, expectedCount := int64(0), int64(0); ; {
		response, err := e.sendRequest(ctx, http.MethodPost, path, body)
		if err != nil {
			return err
		}
		page := gjson.ParseBytes(response.Body)
		hits := page.Get("hits.hits").Array()
		// formatHits validates a page with hits, because OpenSearch returns a _source with its byte-order mark.
		if len(hits) == 0 && !gjson.ValidBytes(response.Body) || !page.Get("hits.hits").IsArray() || hitCount == 0 && page.Get("hits.total.value").Type != gjson.Number {
			return fmt.Errorf("the response is not a search result with hits.hits and hits.total.value: %.200q", response.Body)
		}
		if page.Get("timed_out").Bool() || page.Get("_shards.failed").Int() > 0 || page.Get("_shards.successful").Int() < page.Get("_shards.total").Int() {
			return fmt.Errorf("some shards did not answer: %.500s", page.Get("_shards").Raw)
		}
		if hitCount == 0 && len(hits) == 0 && page.Get("_shards.total").Raw == "0" {
			return errors.New("--index matches no open index: the search result has _shards.total 0")
		}
		if hitCount == 0 {
			expectedCount = page.Get("hits.total.value").Int()
		}
		lines, err := formatHits(hits)
		if hitCount += int64(len(hits)); err != nil {
			return err
		}
		scrollID, _ := json.Marshal(page.Get("_scroll_id").Str)
		if len(hits) == 0 {
			_, _ = e.sendRequest(ctx, http.MethodDelete, "/_search/scroll", fmt.Appendf(nil, `{"scroll_id":[%s]}`, scrollID)) // It also expires.
			if hitCount != expectedCount {
				return fmt.Errorf("the scroll returned %d documents, expected %d", hitCount, expectedCount)
			}
			return nil
		}
		if err := handleLines(lines); err != nil {
			return err
		}
		path, body = "/_search/scroll", fmt.Appendf(nil, `{"scroll":%q,"scroll_id":%s}`, scrollLifetime, scrollID)
	}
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
