package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

func (c *Client) sendSearch(operations []*operation, timeout, members string) *apiResponse {
	return c.exchange(operations, http.MethodPost, "/"+operations[0].Index+"/_search?timeout="+timeout, `{"version":true,"seq_no_primary_term":true,`+members+"}")
}

// sendHistory reads a parcel's history. The status and total of a paged history are those of its last page.
func (c *Client) sendHistory(o *operation, timeout string) {
	size, paging := 10_000, ""
	if o.Via == viaPages {
		size = historyPageSize
	}
	for {
		response := c.sendSearch([]*operation{o}, timeout, fmt.Sprintf(`"query":{"term":{"_routing":%q}},"size":%d%s`, o.Routing, size, paging))
		if response == nil {
			return
		}
		o.Total = response.Hits.Total.Value
		for _, document := range response.Hits.Hits {
			o.Hits = append(o.Hits, hit{documentKey{document.Index, document.Routing, document.ID}, document.getRevision()})
		}
		if len(response.Hits.Hits) < size || len(o.Hits) > o.Total {
			return
		}
		paging = fmt.Sprintf(`,"sort":["_id"],"search_after":[%q]`, o.Hits[len(o.Hits)-1].ID)
	}
}

// sendIDSearch performs gets of one index, without routing, as one search.
func (c *Client) sendIDSearch(operations []*operation, timeout string) {
	var ids []string
	for _, o := range operations {
		ids = append(ids, o.ID)
	}
	values, _ := json.Marshal(ids) // strings only
	response := c.sendSearch(operations, timeout, fmt.Sprintf(`"query":{"ids":{"values":%s}},"size":%d`, values, len(ids)+1))
	if response == nil {
		return
	}
	for _, o := range operations {
		o.Status = http.StatusNotFound
		for _, document := range response.Hits.Hits {
			if document.ID == o.ID && o.Status == http.StatusNotFound {
				document.copyResultTo(o, http.StatusOK)
			} else if document.ID == o.ID || !slices.Contains(ids, document.ID) {
				o.Status, o.Detail = statusMalformed, "a repeated or unrequested hit has the id "+document.ID
			}
		}
	}
}

func (c *Client) getCount(node int, index string) (int, error) {
	var response struct{ Count int }
	err := c.GetJSON(node, "/"+index+"/_count", &response)
	return response.Count, err
}

// sendExport reads every page of every shard of o.Index. It fails if the index's _count changes meanwhile, as by expiry.
func (c *Client) sendExport(o *operation, shardCount int) error {
	firstCount, err := c.getCount(o.Node, o.Index)
	if err != nil {
		return err
	}
	for shard, after := 0, ""; shard < shardCount; {
		path := fmt.Sprintf("/_syncset/export/%s?shard=%d&size=200&after=%s", o.Index, shard, url.QueryEscape(after))
		status, header, content := c.sendRequestForHeader(o.Node, http.MethodGet, path, "")
		if status != http.StatusOK {
			return fmt.Errorf("GET %s: status %d: %s", path, status, content)
		}
		for line := range bytes.Lines(content) {
			var document struct {
				documentResponse
				SourceText string `json:"_source_text"`
			}
			if err := json.Unmarshal(line, &document); err != nil {
				return fmt.Errorf("GET %s: %w", path, err)
			}
			document.Source = []byte(cmp.Or(document.SourceText, string(document.Source)))
			o.Hits = append(o.Hits, hit{documentKey{o.Index, document.Routing, document.ID}, document.getRevision()})
		}
		if after = header.Get("X-Syncset-After"); after == "" {
			shard++
		}
	}
	o.Status = http.StatusOK
	if o.Total, err = c.getCount(o.Node, o.Index); err == nil && o.Total != firstCount {
		return fmt.Errorf("_count of %s changed from %d to %d during the export", o.Index, firstCount, o.Total)
	}
	return err
}
