package transfer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A scroll cannot be resumed, and its slices cannot divide one shard cheaply. So a slice is defined by _seq_no, which every
// copy of a shard shares and which outlasts restarts: each shard is cut into blocks of consecutive values, which the
// slices take in turn. A document that is written meanwhile moves to the shard's end, and may be missed.
// Several documents of a shard can have one _seq_no, because _shrink joins the segments of shards.
const (
	// blockSize and the order of the blocks must not change, because cursor files and concurrent slices rely on them.
	blockSize = 1000
	// requestBlockCount blocks are searched at once, so that overwritten and unselected documents cost few requests.
	requestBlockCount = 64
	maxSliceCount     = 1 << 20
)

// Slice is one of Count disjoint parts of an index. The zero value is unset, and stands for the whole. It implements pflag.Value.
type Slice struct {
	Number, Count int64
}

// Set accepts both 0/N and N/N for the same slice, so the numbers may start at zero or at one.
func (s *Slice) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberError := strconv.ParseInt(numberText, 10, 64)
	count, countError := strconv.ParseInt(countText, 10, 64)
	if numberError != nil || countError != nil || count < 1 || count > maxSliceCount || number < 0 || number > count {
		return fmt.Errorf("expected NUMBER/COUNT, such as 3/64, with a COUNT of 1 to %d and a NUMBER of at most COUNT", maxSliceCount)
	}
	*s = Slice{number % count, count}
	return nil
}

// String implements pflag.Value.
func (s *Slice) String() string {
	if s.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Number, s.Count)
}

// Type implements pflag.Value.
func (*Slice) Type() string {
	return "NUMBER/COUNT"
}

// sourceIndex is one concrete index of OpenSearch.
type sourceIndex struct {
	name, uuid string
	// history changes when the index is recreated, or restored in place, which keeps its uuid.
	history string
	// shards are those that a search reads. The search_routing of an alias omits some.
	shards []int
	// filters are JSON queries that its documents must match.
	filters []string
}

// sliceReader reads one slice of the indices that an expression names in OpenSearch. It retries every request.
type sliceReader struct {
	*session
	slice   Slice
	indices []sourceIndex
	// pageSize falls whenever a page is too large for OpenSearch or for the link.
	pageSize int
}

func validateQuery(query string) error {
	if query != "" && (!gjson.Valid(query) || !gjson.Parse(query).IsObject()) {
		return fmt.Errorf(`--query is %.100q, expected a JSON object such as {"range": {"time": {"gte": "2027-01-01"}}}`, query)
	}
	return nil
}

// fetchJSON retries a request that changes nothing.
func (s *session) fetchJSON(ctx context.Context, method, path string, body []byte) (result gjson.Result, err error) {
	err = s.retryOperation(ctx, func() error {
		response, err := s.sendRequest(ctx, method, path, body)
		if err == nil {
			result = gjson.ParseBytes(response.Body)
		}
		return err
	})
	return result, err
}

// fetchIndices returns the indices that the session's expression names, by name, with all their shards.
func (s *session) fetchIndices(ctx context.Context) (indices []sourceIndex, err error) {
	settings, err := s.fetchJSON(ctx, http.MethodGet, "/"+s.escapedIndex+"/_settings/index.number_of_shards,index.uuid,index.history.uuid", nil)
	if err != nil {
		return nil, err
	}
	for name, value := range settings.ForEach {
		index := sourceIndex{name: name.Str, uuid: value.Get("settings.index.uuid").Str}
		index.history = index.uuid + value.Get("settings.index.history.uuid").Str
		for shard := range int(value.Get("settings.index.number_of_shards").Int()) {
			index.shards = append(index.shards, shard)
		}
		if index.uuid == "" || len(index.shards) == 0 {
			return nil, fmt.Errorf("the response lacks index.uuid or index.number_of_shards: %.200q", settings.Raw)
		}
		indices = append(indices, index)
	}
	if len(indices) == 0 {
		return nil, errors.New("the index expression matches no open index of OpenSearch")
	}
	slices.SortFunc(indices, func(left, right sourceIndex) int { return strings.Compare(left.name, right.name) })
	return indices, nil
}

// fetchSearchShards returns the filters of aliases, and the copies of each shard that a search reads.
func (s *session) fetchSearchShards(ctx context.Context) (result gjson.Result, err error) {
	err = s.retryOperation(ctx, func() error {
		response, err := s.sendRequest(ctx, http.MethodGet, "/"+s.escapedIndex+"/_search_shards", nil)
		if err != nil {
			return err
		}
		result = gjson.ParseBytes(response.Body)
		if slices.ContainsFunc(result.Get("shards").Array(), func(copies gjson.Result) bool { return !copies.Get("0.shard").Exists() }) {
			return errors.New("a shard of OpenSearch has no active copy")
		}
		return nil
	})
	return result, err
}

func newRecreationError(indexName string) error {
	return fmt.Errorf("index %s of OpenSearch was recreated or restored meanwhile; start all slices again, without their cursor files", indexName)
}

// verifyIndices follows the last search, because searches name an index without its uuid.
func (r *sliceReader) verifyIndices(ctx context.Context) error {
	currentIndices, err := r.fetchIndices(ctx)
	for _, index := range r.indices {
		if slices.ContainsFunc(currentIndices, func(current sourceIndex) bool { return current.name == index.name && current.history != index.history }) {
			return newRecreationError(index.name)
		}
	}
	return err
}

func newSliceReader(ctx context.Context, opened *session, options Options) (*sliceReader, error) {
	indices, err := opened.fetchIndices(ctx)
	if err != nil {
		return nil, err
	}
	// The searches name the concrete indices, so they must repeat the filter and the routing of an alias.
	searchShards, err := opened.fetchSearchShards(ctx)
	if err != nil {
		return nil, err
	}
	aliasesByIndex, shardsByIndex := searchShards.Get("indices").Map(), map[string][]int{}
	for _, copies := range searchShards.Get("shards").Array() {
		name := copies.Get("0.index").Str
		shardsByIndex[name] = append(shardsByIndex[name], int(copies.Get("0.shard").Int()))
	}
	for i := range indices {
		index := &indices[i]
		index.filters = slices.DeleteFunc([]string{options.Query, aliasesByIndex[index.name].Get("filter").Raw}, func(filter string) bool { return filter == "" })
		if shards := shardsByIndex[index.name]; len(shards) > 0 {
			index.shards = shards
		}
	}
	return &sliceReader{session: opened, slice: Slice{options.Slice.Number, max(1, options.Slice.Count)}, indices: indices, pageSize: blockSize}, nil
}

// readShard calls handlePage with the slice's hits from seqNo on, and with the seqNo that follows them. It ends at the
// shard's last document as of its start.
func (r *sliceReader) readShard(ctx context.Context, index *sourceIndex, shard int, seqNo int64, handlePage func(hits []gjson.Result, nextSeqNo int64) error) error {
	bounds, err := r.searchShard(ctx, index, shard, index.filters, func() string {
		return `"size":0,"aggs":{"first":{"min":{"field":"_seq_no"}},"last":{"max":{"field":"_seq_no"}}}`
	})
	first, last := bounds.Get("aggregations.first.value"), bounds.Get("aggregations.last.value")
	if err != nil || last.Raw == "null" {
		return err
	} else if last.Type != gjson.Number || first.Num < 0 {
		return fmt.Errorf("the search result lacks a non-negative range of _seq_no; export without --slice and --cursor-file: %.300q", bounds.Raw)
	}
	endSeqNo := int64(last.Num) + 1
	// The offset spreads the first blocks of small shards over the slices.
	offset := int64(crc32.ChecksumIEEE([]byte(index.uuid))) + int64(shard)
	for seqNo = max(seqNo, int64(first.Num)); ; {
		var ranges []string
		block, nextSeqNo := seqNo/blockSize, seqNo
		for block += (r.slice.Number + r.slice.Count - (offset+block)%r.slice.Count) % r.slice.Count; len(ranges) < requestBlockCount; block += r.slice.Count {
			start := max(seqNo, block*blockSize)
			if start >= endSeqNo {
				break
			}
			nextSeqNo = min(endSeqNo, (block+1)*blockSize)
			ranges = append(ranges, fmt.Sprintf(`{"range":{"_seq_no":{"gte":%d,"lt":%d}}}`, start, nextSeqNo))
		}
		if len(ranges) == 0 {
			return nil
		}
		filters := append(slices.Clip(index.filters), `{"bool":{"should":[`+strings.Join(ranges, ",")+`]}}`)
		hits, omittedSeqNo, err := r.fetchPage(ctx, index, shard, filters)
		if err != nil {
			return err
		}
		if nextSeqNo = min(nextSeqNo, omittedSeqNo); nextSeqNo <= seqNo {
			return fmt.Errorf("a page that starts at _seq_no %d ends before %d", seqNo, nextSeqNo)
		}
		if err := handlePage(hits, nextSeqNo); err != nil {
			return err
		}
		seqNo = nextSeqNo
	}
}

// fetchPage returns all matching hits whose _seq_no is below omittedSeqNo, and at least one if any matches.
// A full page may lack documents with the _seq_no of its last hit, so those are left to the next page.
func (r *sliceReader) fetchPage(ctx context.Context, index *sourceIndex, shard int, filters []string) (hits []gjson.Result, omittedSeqNo int64, err error) {
	for minSize, size := 2, 0; ; minSize = 2 * size {
		page, err := r.searchShard(ctx, index, shard, filters, func() string {
			size = max(minSize, r.pageSize)
			return fmt.Sprintf(`"size":%d,"sort":["_seq_no"],"version":true`, size)
		})
		if hits = page.Get("hits.hits").Array(); err != nil || len(hits) < size {
			return hits, math.MaxInt64, err
		}
		omittedSeqNo = hits[len(hits)-1].Get("sort.0").Int()
		hitCount := sort.Search(len(hits), func(i int) bool { return hits[i].Get("sort.0").Int() == omittedSeqNo })
		if hitCount > 0 {
			return hits[:hitCount], omittedSeqNo, nil
		}
	}
}

// searchShard returns only a complete result. formatMembers gives the body's members other than the query.
func (r *sliceReader) searchShard(ctx context.Context, index *sourceIndex, shard int, filters []string, formatMembers func() string) (page gjson.Result, err error) {
	path := fmt.Sprintf("/%s/_search?preference=_shards:%d&allow_partial_search_results=false", url.PathEscape(index.name), shard)
	err = r.retryOperation(ctx, func() error {
		body := fmt.Appendf(nil, `{%s,"track_total_hits":false,"query":{"bool":{"filter":[%s]}}}`, formatMembers(), strings.Join(filters, ","))
		response, err := r.sendRequest(ctx, http.MethodPost, path, body)
		if err != nil {
			r.pageSize = reducePageSize(r.pageSize, err)
			return err
		}
		page = gjson.ParseBytes(response.Body)
		if page.Get("timed_out").Bool() || page.Get("_shards.successful").Int() != 1 || !page.Get("hits.hits").IsArray() {
			return fmt.Errorf("the search result is incomplete: %.300q", response.Body)
		}
		return nil
	})
	if err != nil {
		return page, fmt.Errorf("search shard %d of index %s: %w", shard, index.name, err)
	}
	return page, nil
}

// readSlice calls handleHits with each page of options.Slice.
func (s *session) readSlice(ctx context.Context, options Options, handleHits func([]gjson.Result) error) error {
	r, err := newSliceReader(ctx, s, options)
	if err != nil {
		return err
	}
	for i := range r.indices {
		for _, shard := range r.indices[i].shards {
			if err := r.readShard(ctx, &r.indices[i], shard, 0, func(hits []gjson.Result, _ int64) error { return handleHits(hits) }); err != nil {
				return err
			}
		}
	}
	return r.verifyIndices(ctx)
}
