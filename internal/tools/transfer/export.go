package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/schollz/progressbar/v3"
	"github.com/tidwall/gjson"

	"syncset/internal/tools/client"
)

const (
	maxPageDocumentCount = 5000
	// readAheadShardCount shards have a chunk in flight, so that small shards do not cost two round trips each.
	readAheadShardCount = 8
	// A chunk ends with the page that reaches minChunkSize bytes, or with its shard.
	minChunkSize = 1 << 20
	// incompleteMarker ends the stream of a failed export. It is not JSON, so every reader rejects it.
	incompleteMarker = "INCOMPLETE EXPORT"
)

type exporter struct {
	*session
	// pageDocumentCount falls whenever a page exceeds a node's memory budget, or does not arrive within attemptTimeout.
	pageDocumentCount atomic.Int64
	// The first page sets indexUUID and shardCount, before any concurrent read.
	indexUUID  string
	shardCount int
}

// chunk holds consecutive pages of one shard.
type chunk struct {
	shard int
	lines []byte
	// after is the cursor of the shard's next page, or empty at its end.
	after string
	err   error
}

// Export writes every document of the index to output, shard by shard in key order, and returns
// their number. If it fails, output ends with a line that is not JSON.
func Export(ctx context.Context, options Options, output io.Writer) (documentCount int, err error) {
	defer func() {
		if err != nil {
			_, _ = io.WriteString(output, incompleteMarker+"\n") // The first error is the one to report.
		}
	}()
	if err := validateQuery(options.Query); err != nil {
		return 0, err
	}
	opened, err := openSession(ctx, options)
	if err != nil {
		return 0, err
	}
	defer opened.client.Close()
	e := &exporter{session: opened}
	e.pageDocumentCount.Store(maxPageDocumentCount)
	var expectedCount int64
	if options.Progress != nil && options.Slice.Count == 0 && options.Query == "" {
		expectedCount = e.estimateDocumentCount(ctx)
	}
	bar := newProgressBar(options.Progress, expectedCount, progressbar.OptionSetDescription("documents"))
	defer bar.Close()
	writeLines := func(lines []byte) error {
		lineCount := bytes.Count(lines, []byte{'\n'})
		documentCount += lineCount
		_ = bar.Add(lineCount) // It fails if the index has grown past expectedCount.
		_, err := output.Write(lines)
		return err
	}
	writeHits := func(hits []gjson.Result) error {
		lines, err := formatHits(hits)
		if err != nil {
			return err
		}
		return writeLines(lines)
	}
	switch {
	case !options.IsOpenSearch:
		err = e.readShards(ctx, writeLines)
	case options.Slice.Count > 0:
		err = e.readSlice(ctx, options, writeHits)
	default:
		err = e.readScroll(ctx, scrollRequest{query: options.Query, pageSize: blockSize}, writeHits)
	}
	return documentCount, err
}

// estimateDocumentCount returns zero if the count is unavailable.
func (e *exporter) estimateDocumentCount(ctx context.Context) int64 {
	response, err := e.sendRequest(ctx, http.MethodGet, "/_cat/indices/"+e.escapedIndex+"?format=json", nil)
	if err != nil {
		return 0
	}
	return gjson.GetBytes(response.Body, `0.docs\.count`).Int()
}

// readShards calls handleLines with each chunk, in shard and key order.
func (e *exporter) readShards(ctx context.Context, handleLines func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startRead := func(shard int, after string) chan chunk {
		result := make(chan chunk, 1)
		go func() { result <- e.readChunk(ctx, shard, after) }()
		return result
	}
	for queue, nextShard := []chan chunk{startRead(0, "")}, 1; len(queue) > 0; {
		current := <-queue[0]
		switch {
		case current.err != nil:
			return fmt.Errorf("read shard %d: %w", current.shard, current.err)
		case current.after != "":
			queue[0] = startRead(current.shard, current.after)
		default:
			queue = queue[1:]
		}
		if err := handleLines(current.lines); err != nil {
			return err
		}
		for ; len(queue) < readAheadShardCount && nextShard < e.shardCount; nextShard++ {
			queue = append(queue, startRead(nextShard, ""))
		}
	}
	return nil
}

func (e *exporter) readChunk(ctx context.Context, shard int, after string) chunk {
	result := chunk{shard: shard, after: after}
	for {
		page, err := e.fetchPage(ctx, shard, result.after)
		if err == nil {
			err = e.checkIndexIdentity(page.Header)
		}
		if err != nil {
			return chunk{shard: shard, err: err}
		}
		result.lines, result.after = append(result.lines, page.Body...), page.Header.Get("X-Syncset-After")
		if result.after == "" || len(result.lines) >= minChunkSize {
			return result
		}
	}
}

func (e *exporter) checkIndexIdentity(header http.Header) (err error) {
	switch pageUUID := header.Get("X-Syncset-Index-Uuid"); {
	case e.shardCount == 0:
		e.indexUUID = pageUUID
		if e.shardCount, err = strconv.Atoi(header.Get("X-Syncset-Shard-Count")); err != nil {
			return fmt.Errorf("response header X-Syncset-Shard-Count: %w", err)
		}
	case pageUUID != e.indexUUID:
		return fmt.Errorf("the index was recreated during the export: its uuid is %s, expected %s", pageUUID, e.indexUUID)
	}
	return nil
}

func (e *exporter) fetchPage(ctx context.Context, shard int, after string) (page *client.Response, err error) {
	for {
		documentCount := e.pageDocumentCount.Load()
		path := fmt.Sprintf("/_syncset/export/%s?shard=%d&size=%d&after=%s", e.escapedIndex, shard, documentCount, after)
		isLinkSlow := false
		err = e.retryOperation(ctx, func() (err error) {
			page, err = e.sendRequest(ctx, http.MethodGet, path, nil)
			if isLinkSlow = documentCount > 1 && isBodyTimeout(err); isLinkSlow {
				return nil
			}
			return err
		})
		if isLinkSlow {
			e.pageDocumentCount.CompareAndSwap(documentCount, max(1, documentCount/readAheadShardCount))
			continue
		}
		if client.GetStatusCode(err) != http.StatusRequestEntityTooLarge || documentCount == 1 {
			return page, err
		}
		e.pageDocumentCount.CompareAndSwap(documentCount, documentCount/2)
	}
}
