package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

// recheckCount is how often a difference must be seen again. A document that is written often can differ at any one time.
const recheckCount = 3

// CompareOptions describes a comparison of an index with its source in OpenSearch.
type CompareOptions struct {
	// Options has the syncset cluster and index. Its Slice and Query select the documents.
	Options
	OpenSearch      client.Options
	OpenSearchIndex string
	// SettleTime is how long a document may differ, because a dual write reaches one cluster before the other.
	SettleTime time.Duration
	// FindsOnlyMissing limits the comparison to the documents of OpenSearch that syncset lacks.
	FindsOnlyMissing bool
	// OnDifference is called for each document that still differs then.
	OnDifference func(Difference) error
}

// documentKey identifies a document. Routing is empty if it has no explicit routing value.
type documentKey struct {
	ID      string `json:"_id"`
	Routing string `json:"routing,omitempty"`
}

// Difference describes one document. A version is zero where the document is missing.
type Difference struct {
	// Kind is missing_in_syncset, missing_in_opensearch, version or source.
	Kind              string `json:"difference"`
	ID                string `json:"_id"`
	Routing           string `json:"_routing,omitempty"`
	OpenSearchVersion uint64 `json:"opensearch_version,omitempty"`
	SyncsetVersion    uint64 `json:"syncset_version,omitempty"`
}

// FormatDeletion returns a line in the format of `syncset changes`, without a line break, that deletes OpenSearch's
// document and no later version of it. An import does not use the shard number.
func (d Difference) FormatDeletion() []byte {
	line := jsonvalue.AppendString(nil, `{"_shard":0,"_id":`, d.ID)
	if d.Routing != "" {
		line = jsonvalue.AppendString(line, `,"_routing":`, d.Routing)
	}
	return append(jsonvalue.AppendUint(line, `,"_version":`, d.OpenSearchVersion+1), `,"deleted":true}`...)
}

// CompareResult counts the documents that were read from each cluster, and those that differ.
type CompareResult struct {
	OpenSearchCount, SyncsetCount, DifferenceCount int
}

// suspects are documents that have differed at every check so far.
type suspects struct {
	keys       []documentKey
	dueTime    time.Time
	checkCount int
}

type comparison struct {
	options CompareOptions
	source  *session
	// indices are those of OpenSearch.
	indices []sourceIndex
	target  *exporter
	// queue is ordered by dueTime.
	queue  []suspects
	result CompareResult
}

// Compare looks up each document of OpenSearch in syncset, and each one of syncset in OpenSearch. Both may take writes meanwhile.
func Compare(ctx context.Context, options CompareOptions) (_ CompareResult, err error) {
	if err := validateQuery(options.Query); err != nil {
		return CompareResult{}, err
	}
	target, err := openSession(ctx, options.Options)
	if err != nil {
		return CompareResult{}, err
	}
	defer target.client.Close()
	source, err := openSession(ctx, Options{Client: options.OpenSearch, Index: cmp.Or(options.OpenSearchIndex, options.Index), RetryTimeout: options.RetryTimeout})
	if err != nil {
		return CompareResult{}, fmt.Errorf("--opensearch-url: %w", err)
	}
	defer source.client.Close()
	c := &comparison{options: options, source: source, target: &exporter{session: target}}
	c.target.pageDocumentCount.Store(blockSize)
	if c.indices, err = source.fetchIndices(ctx); err != nil {
		return CompareResult{}, fmt.Errorf("--opensearch-url: %w", err)
	}
	// This sets the shard count, and fails early if the index is missing.
	if err = c.target.readChunk(ctx, 0, "").err; err == nil {
		err = c.compareOriginals(ctx)
	}
	for shard := int(options.Slice.Number); err == nil && !options.FindsOnlyMissing && shard < c.target.shardCount; shard += int(max(1, options.Slice.Count)) {
		err = c.findExtraDocuments(ctx, shard)
	}
	for err == nil && len(c.queue) > 0 {
		if !timeutil.SleepFor(ctx, time.Until(c.queue[0].dueTime)) {
			return c.result, context.Cause(ctx)
		}
		err = c.recheckDueSuspects(ctx)
	}
	return c.result, err
}

// compareOriginals reads OpenSearch by a scroll, which shares no assumption with the sliceReader of an export, and misses
// no document that is rewritten meanwhile. A scroll that fails starts again, so a difference can be reported twice.
func (c *comparison) compareOriginals(ctx context.Context) error {
	request, maxReadCount := scrollRequest{c.options.Query, c.options.Slice, blockSize}, 0
	var comparisonError, err error
	for hasAdvanced := true; hasAdvanced && err == nil; {
		err = c.source.retryOperation(ctx, func() error {
			c.result.OpenSearchCount, hasAdvanced = 0, false
			err := c.source.readScroll(ctx, request, func(hits []gjson.Result) error {
				comparisonError = c.compareHits(ctx, hits)
				return comparisonError
			})
			if err == nil || comparisonError != nil {
				return nil
			}
			request.pageSize = reducePageSize(request.pageSize, err)
			if c.result.OpenSearchCount > 0 && client.GetStatusCode(err) == http.StatusNotFound {
				err = fmt.Errorf("the scroll is lost: %s", err.Error()) // Without its status, the error is transient.
			}
			// RetryTimeout starts again after an attempt that has read more than any before.
			if hasAdvanced = isTransient(err) && c.result.OpenSearchCount > maxReadCount; hasAdvanced {
				maxReadCount = c.result.OpenSearchCount
				return nil
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("--opensearch-url: %w", err)
	}
	return comparisonError
}

// getDocumentKey copies the texts, so that a queued key does not retain the response that it came from.
func getDocumentKey(document gjson.Result) documentKey {
	return documentKey{strings.Clone(document.Get("_id").String()), strings.Clone(document.Get("_routing").String())}
}

func (c *comparison) compareHits(ctx context.Context, hits []gjson.Result) error {
	keys := make([]documentKey, len(hits))
	for i, hit := range hits {
		if keys[i] = getDocumentKey(hit); !hit.Get("_source").IsObject() {
			return fmt.Errorf("document %s of OpenSearch has no _source", hit.Get("_id").Raw)
		}
	}
	stored, err := c.fetchStored(ctx, keys)
	if err != nil {
		return err
	}
	c.result.OpenSearchCount += len(hits)
	return c.addSuspects(ctx, selectKeys(keys, func(i int) bool { return c.classifyDifference(hits[i], stored[i]) != "" }))
}

// findExtraDocuments checks only existence, because compareHits covers the content of the documents that both clusters have.
func (c *comparison) findExtraDocuments(ctx context.Context, shard int) error {
	for after, isLast := "", false; !isLast; {
		current := c.target.readChunk(ctx, shard, after)
		if current.err != nil {
			return fmt.Errorf("read shard %d: %w", shard, current.err)
		}
		after, isLast = current.after, current.after == ""
		var allKeys []documentKey
		for line := range bytes.Lines(current.lines) {
			allKeys = append(allKeys, getDocumentKey(gjson.ParseBytes(line)))
		}
		for keys := range slices.Chunk(allKeys, blockSize) {
			originals, err := c.fetchOriginals(ctx, keys, false)
			if err == nil {
				err = c.addSuspects(ctx, selectKeys(keys, func(i int) bool { return !originals[i].Exists() }))
			}
			if c.result.SyncsetCount += len(keys); err != nil {
				return err
			}
		}
	}
	return nil
}

func selectKeys(keys []documentKey, isSelected func(position int) bool) (selected []documentKey) {
	for i, key := range keys {
		if isSelected(i) {
			selected = append(selected, key)
		}
	}
	return selected
}

// addSuspects queues keys that have differed once, and performs the checks that are due.
func (c *comparison) addSuspects(ctx context.Context, keys []documentKey) error {
	c.queueSuspects(keys, 0)
	return c.recheckDueSuspects(ctx)
}

func (c *comparison) queueSuspects(keys []documentKey, checkCount int) {
	if len(keys) > 0 {
		c.queue = append(c.queue, suspects{keys, time.Now().Add(c.options.SettleTime / recheckCount), checkCount})
	}
}

func (c *comparison) recheckDueSuspects(ctx context.Context) error {
	for len(c.queue) > 0 && !time.Now().Before(c.queue[0].dueTime) {
		due := c.queue[0]
		c.queue = c.queue[1:]
		originals, err := c.fetchOriginals(ctx, due.keys, true)
		if err != nil {
			return err
		}
		stored, err := c.fetchStored(ctx, due.keys)
		if err != nil {
			return err
		}
		var remaining []documentKey
		for i, key := range due.keys {
			switch kind := c.classifyDifference(originals[i], stored[i]); {
			case kind == "":
			case due.checkCount+1 < recheckCount:
				remaining = append(remaining, key)
			default:
				c.result.DifferenceCount++
				if err := c.options.OnDifference(Difference{kind, key.ID, key.Routing, originals[i].Get("_version").Uint(), stored[i].Get("_version").Uint()}); err != nil {
					return err
				}
			}
		}
		c.queueSuspects(remaining, due.checkCount+1)
	}
	return nil
}

// classifyDifference returns a Difference.Kind, or "". It ignores the whitespace that an export removes.
func (c *comparison) classifyDifference(original, stored gjson.Result) string {
	switch {
	case !original.Exists() && !stored.Exists():
		return ""
	case !stored.Exists():
		return "missing_in_syncset"
	case c.options.FindsOnlyMissing:
		return ""
	case !original.Exists():
		return "missing_in_opensearch"
	case original.Get("_version").Raw != stored.Get("_version").Raw:
		return "version"
	}
	originalSource, storedSource := jsontext.Value(original.Get("_source").Raw), jsontext.Value(stored.Get("_source").Raw)
	if bytes.Equal(originalSource, storedSource) || originalSource.Compact() == nil && storedSource.Compact() == nil && bytes.Equal(originalSource, storedSource) {
		return ""
	}
	return "source"
}

func (c *comparison) fetchStored(ctx context.Context, keys []documentKey) ([]gjson.Result, error) {
	return fetchDocuments(ctx, c.target.session, fmt.Sprintf("/%s/_mget?_source=%t", c.target.escapedIndex, !c.options.FindsOnlyMissing), keys)
}

// fetchOriginals reads from every index of OpenSearch. The later index wins, unless an earlier one has a higher timestamp as its version.
func (c *comparison) fetchOriginals(ctx context.Context, keys []documentKey, includesSource bool) ([]gjson.Result, error) {
	originals := make([]gjson.Result, len(keys))
	for _, index := range c.indices {
		// Without _source, OpenSearch returns _routing only on request.
		documents, err := fetchDocuments(ctx, c.source, fmt.Sprintf("/%s/_mget?stored_fields=_routing&_source=%t", url.PathEscape(index.name), includesSource), keys)
		if err != nil {
			return nil, fmt.Errorf("--opensearch-url: %w", err)
		}
		for i, document := range documents {
			if document.Exists() && !keys[i].matchesRouting(document) {
				if document, err = c.searchOriginal(ctx, index.name, keys[i]); err != nil {
					return nil, fmt.Errorf("--opensearch-url: %w", err)
				}
			}
			if earlierVersion := originals[i].Get("_version").Uint(); document.Exists() && (earlierVersion < protocol.MinTimestampVersion || document.Get("_version").Uint() >= earlierVersion) {
				originals[i] = document
			}
		}
	}
	return originals, nil
}

// searchOriginal is for a key whose id _mget has found under another routing value of the same shard.
// After a _shrink, that shard can hold both documents.
func (c *comparison) searchOriginal(ctx context.Context, indexName string, key documentKey) (gjson.Result, error) {
	path := "/" + url.PathEscape(indexName) + "/_search?allow_partial_search_results=false"
	body := jsonvalue.AppendString(fmt.Appendf(nil, `{"size":%d,"version":true,`, blockSize), `"query":{"ids":{"values":[`, key.ID)
	page, err := c.source.fetchJSON(ctx, http.MethodPost, path, append(body, "]}}}"...))
	for _, hit := range page.Get("hits.hits").Array() {
		if key.matchesRouting(hit) {
			return hit, nil
		}
	}
	return gjson.Result{}, err
}

func (k documentKey) matchesRouting(document gjson.Result) bool {
	return cmp.Or(document.Get("_routing").String(), k.ID) == cmp.Or(k.Routing, k.ID)
}

// fetchDocuments returns the current document of each key, or the zero value. It halves a request whose result is too large.
func fetchDocuments(ctx context.Context, from *session, path string, keys []documentKey) (documents []gjson.Result, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	body, _ := json.Marshal(map[string]any{"docs": keys})
	err = from.retryOperation(ctx, func() error {
		response, err := from.sendRequest(ctx, http.MethodPost, path, body)
		if err == nil {
			documents, err = parseDocuments(response.Body, keys)
		}
		return err
	})
	if status := client.GetStatusCode(err); len(keys) == 1 || status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge {
		return documents, err
	}
	if documents, err = fetchDocuments(ctx, from, path, keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	remaining, err := fetchDocuments(ctx, from, path, keys[len(keys)/2:])
	return append(documents, remaining...), err
}

func parseDocuments(body []byte, keys []documentKey) ([]gjson.Result, error) {
	documents := gjson.GetBytes(body, "docs").Array()
	if len(documents) != len(keys) {
		return nil, fmt.Errorf("_mget returned %d documents, expected %d", len(documents), len(keys))
	}
	for i, document := range documents {
		switch failure := document.Get("error"); {
		case document.Get("found").Bool():
			continue
		case failure.Get("type").Str == "illegal_argument_exception": // syncset limits the size of one shard's result.
			return nil, &client.StatusError{StatusCode: http.StatusBadRequest, Type: failure.Get("type").Str, Reason: failure.Get("reason").Str}
		case failure.Exists() && failure.Get("type").Str != "routing_missing_exception":
			return nil, fmt.Errorf("_mget failed for document %q: %.300s", keys[i].ID, failure.Raw)
		}
		documents[i] = gjson.Result{}
	}
	return documents, nil
}
