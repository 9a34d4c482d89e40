package documents

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	// maxScrollBodySize leaves space for a scroll id that holds the largest search.
	maxScrollBodySize = 4 * rest.MaxQueryBodySize
	// maxScrollIDLength leaves space for the rest of such a body.
	maxScrollIDLength = maxScrollBodySize - 1024
	// maxScrollRoundSize bounds the shards that are read at once to fill a page.
	maxScrollRoundSize = 64
	endOfScroll        = math.MaxUint64
)

// perRequestParameters apply to one response, so a scroll does not repeat them.
var perRequestParameters = []string{"scroll", "timeout", "pretty", "filter_path", "human", "error_trace", "rest_total_hits_as_int"}

// scroll is the content of a scroll id. No node keeps any state, so any node continues a scroll, and a
// repeated request returns the same page. The client can forge all of it, so every page is authorized.
type scroll struct {
	Expression string       `json:"e,omitempty"`
	Parameters []rest.Field `json:"p,omitempty"`
	Body       string       `json:"b,omitempty"`
	// IndexUUIDs has, by name, the indices that are not finished.
	IndexUUIDs map[string]string `json:"i"`
	ShardCount uint64            `json:"s"`
	TotalCount uint64            `json:"t"`
	// After is the last hit of a scroll in id order.
	After []string `json:"a,omitempty"`
	// AfterKey replaces After in a search by fields, whose date math takes Now as the current time on every page.
	AfterKey []byte `json:"k,omitempty"`
	Now      int64  `json:"n,omitempty"`
	// Number is the scroll_number of that search's plans.
	Number uint64 `json:"r,omitempty"`
	// HitSize is the mean size in bytes of the sources in the previous page of such a scroll.
	HitSize uint32 `json:"h,omitempty"`
	// SurplusCount is the number of hits that the pages in key order have had beyond their size.
	SurplusCount uint32 `json:"o,omitempty"`

	// position is that of a scroll in key order. Its Number is a ShardID, or endOfScroll.
	position protocol.ShardCursor
}

// isInKeyOrder reports whether a scroll reads whole shards, for which a page in id order would scan them all.
// Such a page applies no filter.
func (s *search) isInKeyOrder() bool {
	return s.routings == nil && s.ids == nil && s.fieldQuery == nil && (!s.isSorted || s.allowsAnyOrder)
}

func validateScrollLifetime(text string) error {
	if _, isValid := rest.ParseDuration(text); !isValid {
		return rest.NewArgumentError("[scroll] is [%s], expected a duration such as 1m", text)
	}
	return nil
}

func (h *handlers) startScroll(call *rest.Call, s *search, lifetime string) error {
	if s.size == 0 || s.from > 0 || s.after.id != "" {
		return rest.NewValidationError("a scroll takes a [size] above 0, and neither [from] nor [search_after]")
	}
	if q := s.fieldQuery; q != nil && (q.request.SearchAfter.Exists() || q.request.Aggregations.Exists()) {
		return rest.NewValidationError("a scroll takes neither [search_after] nor [aggs]")
	}
	if err := validateScrollLifetime(lifetime); err != nil {
		return err
	}
	count := *s
	count.size = 0
	result, err := h.executeSearch(call, &count)
	if err != nil {
		return err
	}
	state := &scroll{
		Expression: call.GetVariable("index"), Body: string(call.Body), IndexUUIDs: map[string]string{}, ShardCount: result.shardCount, TotalCount: result.totalCount,
		Parameters: slices.DeleteFunc(slices.Clone(call.GetParameters()), func(field rest.Field) bool { return slices.Contains(perRequestParameters, field.Name) }),
	}
	if s.fieldQuery != nil {
		state.Now, state.Number = s.fieldQuery.request.Now, rand.Uint64()
	}
	for _, index := range result.indices {
		if index.Deletion == nil {
			state.IndexUUIDs[index.Name] = index.Uuid
		}
	}
	return h.writeScrollPage(call, s, state)
}

// listScrollIDs takes the ids from the path, the query string or the body.
func listScrollIDs(call *rest.Call) (ids []string, err error) {
	body, err := call.ParseBody()
	ids = rest.SplitList(cmp.Or(call.GetVariable("scroll_id"), call.GetParameter("scroll_id")))
	if lifetime, isPresent := call.LookupParameter("scroll"); isPresent {
		err = cmp.Or(err, validateScrollLifetime(lifetime))
	}
	for name, value := range body.ForEach {
		switch name.Str {
		case "scroll_id":
			ids, _ = jsonvalue.GetScalarTexts(value)
		case "scroll":
			err = cmp.Or(err, validateScrollLifetime(value.String()))
		default:
			err = rest.NewUnsupportedError("[%s] in a scroll request", name.Str)
		}
	}
	if err == nil && len(ids) == 0 {
		err = rest.NewValidationError("scroll_id is missing")
	}
	return ids, err
}

func (h *handlers) handleScroll(call *rest.Call) error {
	ids, err := listScrollIDs(call)
	if err != nil {
		return err
	}
	if len(ids) > 1 {
		return errMalformedScrollID
	}
	state, err := decodeScrollID(call, ids[0])
	if err != nil {
		return err
	}
	call.RestoreRequest(state.Expression, state.Parameters, []byte(state.Body))
	s, err := parseSearch(call)
	if err != nil {
		return err
	} else if s.size == 0 {
		return errMalformedScrollID
	}
	return call.RetryWithMemory(func() error {
		pageSearch, pageState := s, state // Reading a page changes both.
		pageState.IndexUUIDs = maps.Clone(state.IndexUUIDs)
		return h.writeScrollPage(call, &pageSearch, &pageState)
	})
}

// handleClearScroll only validates the ids, because a scroll holds no resources.
func handleClearScroll(call *rest.Call) error {
	ids, err := listScrollIDs(call)
	ids = slices.DeleteFunc(ids, func(id string) bool { return id == "_all" })
	for _, id := range ids {
		_, decodeError := decodeToken("scroll_id", id)
		err = cmp.Or(err, decodeError)
	}
	call.Output = append(jsonvalue.AppendUint(call.Output, `{"succeeded":true,"num_freed":`, uint64(len(ids))), '}')
	return err
}

func (h *handlers) writeScrollPage(call *rest.Call, s *search, state *scroll) error {
	stream := pageStream{handlers: h, call: call, search: *s, missingCount: s.size - int(state.SurplusCount)}
	hits, err := h.readScrollPage(call, s, state)
	if err != nil {
		return err
	}
	scrollID, err := h.encodeScrollID(state)
	if err != nil {
		return err
	}
	result := searchResult{hits: hits, shardCount: state.ShardCount, totalCount: state.TotalCount}
	if !isElasticdump(call) {
		return s.writeResult(call, result, scrollID)
	}
	// A scroll also returns documents that were created after its total was counted. elasticdump stops
	// at the total, and reads until the empty page only without one.
	s.omitsTotal, s.hasTotalLimit, s.returnsTotalAsInt = true, false, false
	stream.state, stream.missingCount = *state, stream.missingCount-min(s.size, len(hits))
	if len(hits) == 0 || stream.missingCount <= 0 || state.position.Number == endOfScroll {
		return s.writeResult(call, result, scrollID)
	}
	if err := s.writeResult(call, result, ""); err != nil {
		return err
	}
	return stream.completePage()
}

// readScrollPage advances state. The page has the first s.size of the hits.
func (h *handlers) readScrollPage(call *rest.Call, s *search, state *scroll) ([]hit, error) {
	indices, err := h.findScrolledIndices(call, state)
	switch {
	case err != nil:
		return nil, err
	case s.isInKeyOrder():
		return h.readInKeyOrder(call, s, state, indices)
	case len(indices) == 0:
		return nil, nil
	}
	// A later index, alias or grant must not add indices to the scroll.
	call.RestoreRequest(strings.Join(slices.Collect(maps.Keys(state.IndexUUIDs)), ","), nil, call.Body)
	return h.readInIDOrder(call, s, state)
}

func isElasticdump(call *rest.Call) bool {
	return bytes.Contains(call.HTTP.UserAgent(), []byte("elasticdump"))
}

func (h *handlers) findScrolledIndices(call *rest.Call, state *scroll) (indices []*protocol.Index, err error) {
	for name, uuid := range state.IndexUUIDs {
		index, err := h.findReadableIndex(call, name, func(known *protocol.Index) bool { return known.Uuid == uuid })
		if err == nil && index.Uuid != uuid || err != nil && rest.ToError(err).Status == http.StatusNotFound {
			return nil, newScrolledIndexDeletedError(name)
		} else if err != nil {
			return nil, err
		}
		indices = append(indices, index)
	}
	return indices, nil
}

func newScrolledIndexDeletedError(name string) error {
	return rest.NewError(http.StatusNotFound, "search_context_missing_exception", "index [%s] was deleted during the scroll", name)
}

// readInIDOrder continues the search with search_after, in the order of ids or of a fieldQuery. It lowers s.size to the hits that fit the memory budget.
func (h *handlers) readInIDOrder(call *rest.Call, s *search, state *scroll) (hits []hit, err error) {
	sorted := *s
	sorted.isSorted, sorted.size = true, max(1, min(s.size, newPageBudget(call).maxSize/max(1, int(state.HitSize))))
	if s.fieldQuery != nil {
		s.fieldQuery.afterKey, s.fieldQuery.request.Now, sorted.omitsTotal = state.AfterKey, state.Now, true
		s.fieldQuery.scrollNumber = state.Number
	} else if state.After != nil {
		encoded, _ := json.Marshal(state.After)
		if sorted.after, err = parseCursor(gjson.ParseBytes(encoded)); err != nil {
			return nil, err
		}
	}
	for availableSize := call.GetAvailableMemory(); ; sorted.size = max(1, sorted.size/4) {
		result, err := h.executeSearch(call, &sorted)
		hits, s.size = result.hits, min(sorted.size, len(result.hits))
		if err != nil && (!isTooLarge(err) || sorted.size == 1) {
			return nil, err
		}
		for _, index := range result.indices {
			if uuid, isScrolled := state.IndexUUIDs[index.Name]; isScrolled && uuid != index.Uuid {
				return nil, newScrolledIndexDeletedError(index.Name)
			}
		}
		if err == nil && (sorted.size == 1 || 2*getSourceSize(hits[:s.size]) <= call.GetAvailableMemory()) {
			break
		}
		call.ReleaseMemory(availableSize - call.GetAvailableMemory())
	}
	if s.size > 0 {
		last := hits[s.size-1].getCursor()
		state.HitSize = uint32(getSourceSize(hits[:s.size]) / s.size)
		if s.fieldQuery != nil {
			state.AfterKey = s.fieldQuery.hits[s.size-1].SortKey
		} else if state.After = []string{last.id}; hasTie(hits, s.size-1) {
			state.After = append(state.After, last.routing, last.indexName)
		}
	}
	return hits, nil
}

// readInKeyOrder fills a page from consecutive shards. It reads twice as many at once after each round that
// leaves the page short, so that small shards do not cost a round trip each.
func (h *handlers) readInKeyOrder(call *rest.Call, s *search, state *scroll, indices []*protocol.Index) (hits []hit, err error) {
	reads, err := h.planCallReads(call, s, h.catalog.GetState(), indices)
	reads = slices.DeleteFunc(reads, func(read shardRead) bool { return read.shard < state.position.Number })
	budget := newPageBudget(call)
	space := pageSpace{documentCount: s.size, size: budget.maxSize}
	// elasticdump counts each page as s.size hits toward its --size. So its page ends after the routing
	// value that does not fit, and the next page is shorter by the surplus.
	if isElasticdump(call) {
		space.documentCount, space.maxSurplusCount = max(1, s.size-int(state.SurplusCount)), s.size
	}
	for roundSize, isFull := 1, false; err == nil && !isFull && len(reads) > 0; roundSize = min(max(1, 2*roundSize), maxScrollRoundSize) {
		requests := make([]protocol.Request, min(roundSize, len(reads), max(1, maxRoundHitCount/s.size)))
		for i := range requests {
			var afterKey protocol.Key
			if reads[i].shard == state.position.Number {
				afterKey = state.position.AfterKey
			}
			requests[i] = h.newKeyOrderRequest(&budget, reads[i].shard, afterKey, space.documentCount+space.maxSurplusCount)
			requests[i].Read.OmitsSource = !s.selection.needsSource()
		}
		if len(requests) == 1 && !space.isUsed {
			err = h.executeFirstRead(&budget, requests)
		} else {
			err = h.executePageReads(&budget, requests, call.GetDeadline())
		}
		for i := 0; err == nil && !isFull && i < len(requests); i++ {
			switch outcome := requests[i].ReadResult.Outcome; {
			case outcome == protocol.OutcomeOK:
				documents, endsShard := space.takeInKeyOrder(&requests[i])
				for j := range documents {
					hits = append(hits, hit{index: reads[0].index, document: &documents[j]})
					state.position = protocol.ShardCursor{Number: reads[0].shard, Cursor: protocol.Cursor{AfterKey: documents[j].Key}}
				}
				if isFull = !endsShard || space.documentCount <= 0; endsShard {
					reads = reads[1:]
				}
			case outcome == protocol.OutcomeIndexDeleted:
				err = newScrolledIndexDeletedError(reads[0].index.Name)
			case budget.err == nil:
				err = newReadError(&requests[i], reads[0].index)
			case space.isUsed:
				isFull = true
			default: // Later shards took the memory, so this one is read alone.
				requests, roundSize = nil, 0
			}
		}
	}
	if len(reads) == 0 {
		state.position = protocol.ShardCursor{Number: endOfScroll}
	}
	for _, index := range indices {
		if index.FirstShardId+uint64(index.Settings.ShardCount) <= state.position.Number {
			delete(state.IndexUUIDs, index.Name)
		}
	}
	state.SurplusCount, s.size = uint32(max(0, int(state.SurplusCount)+len(hits)-s.size)), max(s.size, len(hits))
	budget.releaseOutputShare()
	return hits, err
}
