package endpoints

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// allDocumentsQuery omits the documents with generated ids.
const allDocumentsQuery = `{"query": {"ids": {"values": ["scan-P1", "P1", "scan-P2", "P2"]}}}`

// parseDocuments takes the last element for each id, which in a feed is its latest change.
func parseDocuments(parcel int, elements []gjson.Result) (documents parcelDocuments) {
	for _, element := range elements {
		for position := range documents {
			if element.Get("_id").Str == getDocumentID(parcel, position) {
				documents[position] = element.Get("_source.token").Int()
			}
		}
	}
	return documents
}

// recordParcel claims both documents at one moment, so it detects half of an atomic group.
func (s *indexScenario) recordParcel(r response, parcel int, elements []gjson.Result) {
	documents := parseDocuments(parcel, elements)
	s.histories[parcel].recordClaim(r, func(state *indexState) bool { return state.isServing() && state.documents == documents })
}

// recordPages claims each document at its own moment.
func (s *indexScenario) recordPages(r response, elements []gjson.Result) {
	for parcel := range parcels {
		for position, token := range parseDocuments(parcel, elements) {
			s.histories[parcel].recordClaim(r, expectDocument(position, token))
		}
	}
}

func (s *indexScenario) getDocument(w *worker) {
	parcel, position, variant := w.random.IntN(len(parcels)), w.random.IntN(2), w.random.IntN(2)
	r := w.send(s.formatRequest("GET /INDEX/%s/%s?routing=%s", []string{"_doc", "_source"}[variant], getDocumentID(parcel, position), parcels[parcel]), "")
	if s.isAnswered(r, "200", []string{"404", resourceMissing}[variant]) {
		s.histories[parcel].recordClaim(r, expectDocument(position, r.Get([]string{"_source.token", "token"}[variant]).Int()))
	}
}

func (s *indexScenario) getParcel(w *worker) {
	parcel := w.random.IntN(len(parcels))
	r := w.send(s.formatRequest("POST /INDEX/_mget?routing=%s", parcels[parcel]), fmt.Sprintf(`{"ids": [%q, %q]}`, getDocumentID(parcel, 0), getDocumentID(parcel, 1)))
	if failure := r.Get("docs.0.error.type"); failure.Exists() {
		r.assertTrue(r.Get("docs.1.error.type").Str == failure.Str, "the same error for both documents")
		r.outcome = map[string]string{
			"index_not_found_exception": "404 ", "no_shard_available_action_exception": "503 ", "unavailable_shards_exception": "503 ", "rejected_execution_exception": "429 ",
		}[failure.Str] + failure.Str
	}
	if s.isAnswered(r, "200") {
		s.recordParcel(r, parcel, r.Get("docs").Array())
	}
}

func (s *indexScenario) searchIndex(w *worker) {
	isPattern := w.random.IntN(2) == 0
	r := w.send(s.formatRequest("POST /INDEX%s/_search", map[bool]string{true: "*"}[isPattern]), allDocumentsQuery)
	hits := r.Get("hits.hits").Array()
	if isPattern && !r.expectOutcome("200") || !s.isAnswered(r, "200") {
		return
	}
	r.assertTrue(r.Get("hits.total.value").Int() == int64(len(hits)), "a total that equals the number of hits")
	for parcel := range parcels {
		if isPattern && len(hits) == 0 {
			s.histories[parcel].recordClaim(r, func(state *indexState) bool { return !state.isServing() || state.documents == parcelDocuments{} })
		} else {
			s.recordParcel(r, parcel, hits)
		}
	}
}

func (s *indexScenario) countDocument(w *worker) {
	parcel := w.random.IntN(len(parcels))
	r := w.send(s.formatRequest("POST /INDEX/_count"), fmt.Sprintf(`{"query": {"ids": {"values": [%q]}}}`, getDocumentID(parcel, 0)))
	if count := r.Get("count").Int(); s.isAnswered(r, "200") {
		s.histories[parcel].recordClaim(r, func(state *indexState) bool { return state.isServing() && count == min(1, state.documents[0]) })
	}
}

// searchHistory claims only the first document, because the second may lack explicit routing.
func (s *indexScenario) searchHistory(w *worker) {
	parcel := w.random.IntN(len(parcels))
	r := w.send(s.formatRequest("POST /INDEX/_search"), fmt.Sprintf(`{"query": {"term": {"_routing": %q}}}`, parcels[parcel]))
	if s.isAnswered(r, "200") {
		s.histories[parcel].recordClaim(r, expectDocument(0, parseDocuments(parcel, r.Get("hits.hits").Array())[0]))
	}
}

func (s *indexScenario) scrollIndex(w *worker) {
	const scrollEnded = "404 search_context_missing_exception"
	variant := w.random.IntN(2) // A scroll with a query is in id order, and one without is in key order.
	first := w.send(s.formatRequest("POST /INDEX/_search?scroll=1m&size=%d", []int{2, 40}[variant]), []string{allDocumentsQuery, ""}[variant])
	var hits []gjson.Result
	for page := first; s.isAnswered(page, "200", scrollEnded) && page.outcome == "200"; {
		scrollID := `{"scroll_id": ` + page.Get("_scroll_id").Raw + `}`
		if page.Get("hits.hits.#").Int() == 0 {
			s.recordPages(page.extendBackward(first), hits)
			w.send("DELETE /_search/scroll", scrollID).expectOutcome("200")
			return
		}
		for _, hit := range page.Get("hits.hits").Array() {
			page.assertTrue(!slices.ContainsFunc(hits, func(other gjson.Result) bool { return other.Get("_id").Str == hit.Get("_id").Str }), "each document once")
			hits = append(hits, hit)
		}
		page = w.send("POST /_search/scroll", scrollID)
	}
}

func (s *indexScenario) exportShard(w *worker) {
	shard := w.random.IntN(shardCount)
	r := w.send(s.formatRequest("GET /_syncset/export/INDEX?size=10000&shard=%d", shard), "")
	if !s.isAnswered(r, "200") {
		return
	}
	var lines []gjson.Result
	gjson.ForEachLine(r.text, func(line gjson.Result) bool {
		lines = append(lines, line)
		return true
	})
	count, _ := strconv.ParseUint(r.header.Get("X-Syncset-Shard-Count"), 10, 32)
	settings := &protocol.IndexSettings{ShardCount: uint32(count), RoutingShardCount: document.GetDefaultRoutingShardCount(uint32(count))}
	for parcel, routing := range parcels {
		if document.GetShardNumber(settings, routing) == uint32(shard) {
			s.recordParcel(r, parcel, lines)
		}
	}
}

// readFeed replays the feed from its start, and then waits for one more page.
func (s *indexScenario) readFeed(w *worker) {
	first := w.send(s.formatRequest("GET /_syncset/changes/INDEX?size=60"), "")
	var changes []gjson.Result
	for page, hasWaited := first, false; s.isAnswered(page, "200", "410 cursor_expired_exception") && page.outcome == "200"; {
		changes = append(changes, page.Get("changes").Array()...)
		if isCaughtUp := page.Get("caught_up").Bool(); isCaughtUp && hasWaited {
			s.recordPages(page.extendBackward(first), changes)
			return
		} else if isCaughtUp {
			hasWaited = true
		}
		page = w.send(s.formatRequest("POST /_syncset/changes/INDEX?size=1000&wait=10ms"), `{"cursor": `+page.Get("cursor").Raw+`}`)
	}
}
