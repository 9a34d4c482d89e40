package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// feedConsumer follows the change feed of one index, with each page from another node.
type feedConsumer struct {
	*recorder
	index, cursor string
	// id identifies the sequence of pages since the last request without a cursor.
	id int64
}

// readPage records the next page. It returns an error unless that page is caught up.
func (c *feedConsumer) readPage(node, sizePerShard int, isFinal bool) error {
	if c.cursor == "" {
		c.id = c.lastValue.Add(1)
	}
	o := &operation{Kind: kindChanges, documentKey: documentKey{Index: c.index}, Node: node, Batch: c.id, Total: sizePerShard, Call: c.getTime()}
	path := fmt.Sprintf("/_syncset/changes/%s?wait=100ms&size=%d&cursor=%s", c.index, min(10_000, sizePerShard*c.options.shardCount), c.cursor)
	status, content := c.client.sendRequest(node, http.MethodGet, path, "")
	var page struct {
		Changes []struct {
			documentResponse
			Deleted bool
		}
		Cursor     string
		IsCaughtUp bool `json:"caught_up"`
	}
	if status == http.StatusOK && json.Unmarshal(content, &page) != nil {
		status = statusMalformed
	}
	switch status {
	case http.StatusOK:
		c.cursor = page.Cursor
	case http.StatusGone:
		c.cursor = ""
		fallthrough
	default:
		o.Detail = string(content)
	}
	for _, change := range page.Changes {
		document := hit{documentKey{c.index, change.Routing, change.ID}, change.getRevision()}
		document.IsDeleted = change.Deleted
		o.Hits = append(o.Hits, document)
	}
	o.Status, o.Return, o.IsCaughtUp, o.IsFinal = status, c.getTime(), page.IsCaughtUp, isFinal && page.IsCaughtUp
	if c.addOperations(o); !page.IsCaughtUp {
		return fmt.Errorf("the feed of %s has not caught up: status %d %s", c.index, status, o.Detail)
	}
	return nil
}

// followFeed reads pages until ctx ends. It sometimes pauses, so that the log is trimmed and documents expire meanwhile.
func (c *feedConsumer) followFeed(ctx context.Context) {
	for sleepFor(ctx, 100*time.Millisecond) {
		_ = c.readPage(rand.IntN(len(c.client.urls)), []int{1, 10, 100, 500}[rand.IntN(4)], false) // the record has the result
		if rand.IntN(200) == 0 {
			sleepFor(ctx, rand.N(2*shortRetention))
		}
	}
}

// finishFeeds lets each consumer catch up, and a new consumer of the same index too.
func (r *recorder) finishFeeds(ctx context.Context, consumers []*feedConsumer) error {
	var failures []error
	for _, follower := range consumers {
		for _, c := range []*feedConsumer{follower, {recorder: r, index: follower.index}} {
			failures = append(failures, r.retryOnNodes(ctx, func(node int) error { return c.readPage(node, 200, true) }))
		}
	}
	return errors.Join(failures...)
}

// scrollIndex appends all documents of index to o.Hits, under the name o.Index. It retries each page on any node.
func (r *recorder) scrollIndex(ctx context.Context, index string, o *operation) error {
	path, body := "/"+index+"/_search?scroll=1m", `{"size":1000,"version":true,"sort":["_doc"]}`
	for {
		var page struct {
			apiResponse
			ScrollID string `json:"_scroll_id"`
		}
		if err := r.retryOnNodes(ctx, func(node int) error { return r.client.requestJSON(node, http.MethodPost, path, body, &page) }); err != nil {
			return err
		}
		if len(page.Hits.Hits) == 0 {
			o.Status = http.StatusOK
			return nil
		}
		for _, document := range page.Hits.Hits {
			o.Hits = append(o.Hits, hit{documentKey{o.Index, document.Routing, document.ID}, document.getRevision()})
		}
		path, body = "/_search/scroll", fmt.Sprintf(`{"scroll":"1m","scroll_id":%q}`, page.ScrollID)
	}
}

// runScrollLoad scrolls through each permanent index about twice.
func (r *recorder) runScrollLoad(ctx context.Context) {
	indices := r.getPermanentIndices()
	for i := 0; sleepFor(ctx, r.options.duration/time.Duration(3*len(indices))); i++ {
		o := &operation{Kind: kindExport, Via: viaScroll, documentKey: documentKey{Index: indices[i%len(indices)]}, Call: r.getTime()}
		if r.scrollIndex(ctx, o.Index, o) == nil {
			o.Return = r.getTime()
			r.addOperations(o)
		}
	}
}
