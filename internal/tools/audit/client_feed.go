package audit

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
	*Recorder
	index string
	// via is viaNow or empty.
	via string
	// ranges is empty before the first page.
	ranges []feedRange
	// id identifies the sequence of pages since the last request without a cursor.
	id int64
}

// feedRange is the position in the shards from First to Last.
type feedRange struct {
	First, Last int
	Cursor      string
}

// feedPage is a response of the change feed, or its 410.
type feedPage struct {
	Changes []struct {
		documentResponse
		Shard   int `json:"_shard"`
		Deleted bool
	}
	Cursor, Cause   string
	IsCaughtUp      bool          `json:"caught_up"`
	ResumeCursor    string        `json:"resume_cursor"`
	SurvivingSeqNos map[int]int64 `json:"last_surviving_seq_no"`
}

// requestPage returns one response, and its operation, which is not recorded yet.
func (c *feedConsumer) requestPage(node int, query string) (*operation, *feedPage) {
	o, page := &operation{Kind: kindChanges, documentKey: documentKey{Index: c.index}, Node: node, Via: c.via, Batch: c.id, Call: c.GetTime()}, &feedPage{}
	status, content := c.client.SendRequest(node, http.MethodGet, "/_syncset/changes/"+c.index+"?"+query, "")
	if (status == http.StatusOK || status == http.StatusGone) && json.Unmarshal(content, page) != nil ||
		status == http.StatusGone && (page.ResumeCursor == "") != (page.Cause == causeRecreated) {
		status = statusMalformed
	}
	if status != http.StatusOK {
		o.Detail = string(content)
	}
	for _, change := range page.Changes {
		document := hit{documentKey{c.index, change.Routing, change.ID}, change.getRevision()}
		document.IsDeleted = change.Deleted
		o.Hits = append(o.Hits, document)
	}
	o.Status, o.ErrorType, o.Return, o.IsCaughtUp = status, page.Cause, c.GetTime(), page.IsCaughtUp
	return o, page
}

// readPage records the next page of every range as one page. It returns an error unless all are caught up.
func (c *feedConsumer) readPage(node, sizePerShard int, isFinal bool) error {
	operations, err := c.fetchPage(node, sizePerShard, isFinal)
	c.addOperations(operations...)
	return err
}

// fetchPage is readPage, but returns the operations instead of recording them.
// After a 410 the consumer either continues from resume_cursor, or starts again.
func (c *feedConsumer) fetchPage(node, sizePerShard int, isFinal bool) (operations []*operation, err error) {
	if len(c.ranges) == 0 || c.ranges[0].Cursor == "" {
		c.id, c.ranges = c.lastValue.Add(1), []feedRange{{Last: c.options.ShardCount - 1}}
	}
	var merged, failed *operation
	for i := 0; i < len(c.ranges) && failed == nil; i++ {
		part := &c.ranges[i]
		query := fmt.Sprintf("wait=%dms&size=%d&cursor=%s", 100/len(c.ranges), min(10_000, sizePerShard*(part.Last-part.First+1)), part.Cursor)
		if len(c.ranges) > 1 {
			query += fmt.Sprintf("&shard=%d-%d", part.First, part.Last)
		} else if part.Cursor == "" && c.via == viaNow {
			query += "&start=now"
		}
		if part.Cursor != "" && rand.IntN(20) == 0 {
			c.requestPage(node, query) // A consumer that loses a response sends the same cursor again.
		}
		o, page := c.requestPage(node, query)
		for _, change := range page.Changes {
			if change.Shard < part.First || change.Shard > part.Last {
				o.Status, o.Detail = statusMalformed, fmt.Sprintf("shard %d is not in %d-%d", change.Shard, part.First, part.Last)
			}
		}
		switch {
		case o.Status == http.StatusGone && page.ResumeCursor != "" && rand.IntN(4) > 0:
			failed, part.Cursor = o, page.ResumeCursor
		case o.Status == http.StatusGone:
			failed, c.ranges = o, nil
		case !o.isSuccessful():
			failed = o
		case merged == nil:
			merged, part.Cursor = o, page.Cursor
		default:
			merged.Hits, merged.Return, merged.IsCaughtUp, part.Cursor = append(merged.Hits, o.Hits...), o.Return, merged.IsCaughtUp && o.IsCaughtUp, page.Cursor
		}
	}
	if merged != nil {
		merged.IsCaughtUp = merged.IsCaughtUp && failed == nil
		merged.Total, merged.IsFinal = sizePerShard, isFinal && merged.IsCaughtUp
		operations = append(operations, merged)
	}
	if failed != nil {
		return append(operations, failed), fmt.Errorf("the feed of %s has failed: status %d %s", c.index, failed.Status, failed.Detail)
	}
	if !merged.IsCaughtUp {
		return operations, fmt.Errorf("the feed of %s has not caught up", c.index)
	}
	return operations, nil
}

// splitRange divides a random range. Both parts continue from its cursor.
func (c *feedConsumer) splitRange() {
	i := rand.IntN(len(c.ranges))
	if part := c.ranges[i]; part.First < part.Last && part.Cursor != "" {
		c.ranges[i].Last = part.First + rand.IntN(part.Last-part.First)
		c.ranges = append(c.ranges, feedRange{c.ranges[i].Last + 1, part.Last, part.Cursor})
	}
}

func selectSizePerShard() int { return []int{1, 10, 100, 500}[rand.IntN(4)] }

// followFeed reads pages until ctx ends. It sometimes pauses, so that the log is trimmed and documents expire meanwhile.
func (c *feedConsumer) followFeed(ctx context.Context) {
	for SleepFor(ctx, 100*time.Millisecond) {
		_ = c.readPage(rand.IntN(len(c.client.URLs)), selectSizePerShard(), false) // the record has the result
		if rand.IntN(200) == 0 {
			SleepFor(ctx, rand.N(2*shortRetention))
		}
		if rand.IntN(50) == 0 && len(c.ranges) > 0 {
			c.splitRange()
		}
	}
}

// runStartNowLoad runs one short-lived consumer with start=now after another.
func (r *Recorder) runStartNowLoad(ctx context.Context, index string) {
	for SleepFor(ctx, rand.N(4*time.Second)) {
		consumerContext, cancel := context.WithTimeout(ctx, rand.N(shortRetention))
		(&feedConsumer{Recorder: r, index: index, via: viaNow}).followFeed(consumerContext)
		cancel()
	}
}

// finishFeeds lets each consumer catch up, and a new consumer of the same index too.
func (r *Recorder) finishFeeds(ctx context.Context, consumers []*feedConsumer) error {
	var failures []error
	for _, follower := range consumers {
		for _, c := range []*feedConsumer{follower, {Recorder: r, index: follower.index}} {
			failures = append(failures, r.retryOnNodes(ctx, func(node int) error { return c.readPage(node, 200, true) }))
		}
	}
	return errors.Join(failures...)
}

// scrollIndex appends all documents of index to o.Hits, under the name o.Index. It retries each page on any node.
func (r *Recorder) scrollIndex(ctx context.Context, index string, o *operation) error {
	path, body := "/"+index+"/_search?scroll=1m", `{"size":1000,"version":true,"sort":["_doc"]}`
	for {
		var page struct {
			apiResponse
			ScrollID string `json:"_scroll_id"`
		}
		if err := r.retryOnNodes(ctx, func(node int) error { return r.client.RequestJSON(node, http.MethodPost, path, body, &page) }); err != nil {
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
func (r *Recorder) runScrollLoad(ctx context.Context) {
	indices := r.GetPermanentIndices()
	for i := 0; SleepFor(ctx, r.options.Duration/time.Duration(3*len(indices))); i++ {
		o := &operation{Kind: kindExport, Via: viaScroll, documentKey: documentKey{Index: indices[i%len(indices)]}, Call: r.GetTime()}
		if r.scrollIndex(ctx, o.Index, o) == nil {
			o.Return = r.GetTime()
			r.addOperations(o)
		}
	}
}
