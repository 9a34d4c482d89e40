package transfer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A scroll cannot be resumed, and its slices cannot divide one shard cheaply. So a slice is defined by _seq_no, which every
// copy of a shard shares and which outlasts restarts: each shard is cut into blocks of consecutive values, which the
// slices take in turn. A document that is written meanwhile moves to the shard's end, and may be missed.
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
	shardCount int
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

func (s *session) fetchIndexSettings(ctx context.Context) (gjson.Result, error) {
	return s.fetchJSON(ctx, http.MethodGet, "/"+s.escapedIndex+"/_settings/index.number_of_shards,index.uuid", nil)
}

func newRecreationError(indexName string) error {
	return fmt.Errorf("index %s of OpenSearch was recreated meanwhile; start all slices again, without their cursor files", indexName)
}

// verifyIndices follows the last search, because searches name an index without its uuid.
func (r *sliceReader) verifyIndices(ctx context.Context) error {
	settings, err := r.fetchIndexSettings(ctx)
	settingsByIndex := settings.Map()
	for _, index := range r.indices {
		if current, exists := settingsByIndex[index.name]; exists && current.Get("settings.index.uuid").Str != index.uuid {
			return newRecreationError(index.name)
		}
	}
	return err
}

func newSliceReader(ctx context.Context, opened *session, options Options) (*sliceReader, error) {
	settings, err := opened.fetchIndexSettings(ctx)
	if err != nil {
		return nil, err
	}
	// The searches name the concrete indices, so they must repeat the filter of an alias.
	aliases, err := opened.fetchJSON(ctx, http.MethodGet, "/"+opened.escapedIndex+"/_search_shards?filter_path=indices", nil)
	if err != nil {
		return nil, err
	}
	r := &sliceReader{session: opened, slice: Slice{options.Slice.Number, max(1, options.Slice.Count)}, pageSize: blockSize}
	aliasesByIndex := aliases.Get("indices").Map()
	for name, value := range settings.ForEach {
		index := sourceIndex{name: name.Str, uuid: value.Get("settings.index.uuid").Str, shardCount: int(value.Get("settings.index.number_of_shards").Int())}
		if index.uuid == "" || index.shardCount < 1 {
			return nil, fmt.Errorf("the response lacks index.uuid or index.number_of_shards: %.200q", settings.Raw)
		}
		index.filters = slices.DeleteFunc([]string{options.Query, aliasesByIndex[name.Str].Get("filter").Raw}, func(filter string) bool { return filter == "" })
		r.indices = append(r.indices, index)
	}
	if len(r.indices) == 0 {
		return nil, errors.New("the index expression matches no open index of OpenSearch")
	}
	slices.SortFunc(r.indices, func(left, right sourceIndex) int { return strings.Compare(left.name, right.name) })
	return r, nil
}

// readShard calls handlePage with the slice's hits from seqNo on, and with the seqNo that follows them. It ends at the
// shard's last document as of its start.
func (r *sliceReader) readShard(ctx context.Context, index *sourceIndex, shard int, seqNo int64, handlePage func(hits []gjson.Result, nextSeqNo int64) error) error {
	bounds, err := r.searchShard(ctx, index, shard, index.filters, func() string {
		return `"size":0,"aggs":{"first":{"min":{"field":"_seq_no"}},"last":{"max":{"field":"_seq_no"}}}`
	})
	last := bounds.Get("aggregations.last.value")
	if err != nil || last.Raw == "null" {
		return err
	} else if last.Type != gjson.Number {
		return fmt.Errorf("the search result lacks the range of _seq_no: %.200q", bounds.Raw)
	}
	endSeqNo := int64(last.Num) + 1
	// The offset spreads the first blocks of small shards over the slices.
	offset := int64(crc32.ChecksumIEEE([]byte(index.uuid))) + int64(shard)
	for seqNo = max(seqNo, int64(bounds.Get("aggregations.first.value").Num)); ; {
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
		page, err := r.searchShard(ctx, index, shard, filters, func() string { return fmt.Sprintf(`"size":%d,"sort":["_seq_no"],"version":true`, r.pageSize) })
		if err != nil {
			return err
		}
		hits := page.Get("hits.hits").Array()
		if len(hits) >= r.pageSize {
			if nextSeqNo = hits[len(hits)-1].Get("sort.0").Int() + 1; nextSeqNo <= seqNo {
				return fmt.Errorf("a page that starts at _seq_no %d ends at %d", seqNo, nextSeqNo-1)
			}
		}
		if err := handlePage(hits, nextSeqNo); err != nil {
			return err
		}
		seqNo = nextSeqNo
	}
}

// searchShard returns only a complete result. formatMembers gives the body's members other than the query.
func (r *sliceReader) searchShard(ctx context.Context, index *sourceIndex, shard int, filters []string, formatMembers func() string) (page gjson.Result, err error) {
	path := fmt.Sprintf("/%s/_search?preference=_shards:%d&allow_partial_search_results=false", url.PathEscape(index.name), shard)
	err = r.retryOperation(ctx, func() error {
		body := fmt.Appendf(nil, `{%s,"track_total_hits":false,"query":{"bool":{"filter":[%s]}}}`, formatMembers(), strings.Join(filters, ","))
		response, err := r.sendRequest(ctx, http.MethodPost, path, body)
		if err != nil {
			if isBodyTimeout(err) || strings.Contains(err.Error(), "circuit_breaking_exception") {
				r.pageSize = max(1, r.pageSize/4)
			}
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

// readAll calls handleHits with each page of the slice.
func (r *sliceReader) readAll(ctx context.Context, handleHits func([]gjson.Result) error) error {
	for i := range r.indices {
		for shard := range r.indices[i].shardCount {
			if err := r.readShard(ctx, &r.indices[i], shard, 0, func(hits []gjson.Result, _ int64) error { return handleHits(hits) }); err != nil {
				return err
			}
		}
	}
	return r.verifyIndices(ctx)
}

// readSlice calls handleLines with each page of options.Slice.
func (e *exporter) readSlice(ctx context.Context, options Options, handleLines func([]byte) error) error {
	reader, err := newSliceReader(ctx, e.session, options)
	if err != nil {
		return err
	}
	return reader.readAll(ctx, func(hits []gjson.Result) error {
		lines, err := formatHits(hits)
		if err != nil {
			return err
		}
		return handleLines(lines)
	})
}
