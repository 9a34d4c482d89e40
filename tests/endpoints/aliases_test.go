package endpoints

import (
	"fmt"
	"slices"
	"time"
)

// observation is a response, and the position of the index that it names.
type observation struct {
	response
	position int64
}

// aliasScenario swaps one alias among three indices. It is no register: until a swap is acknowledged, one process can use
// the new index and then another the old one.
type aliasScenario struct {
	alias   string
	indices []string
	// One worker appends to each of these.
	swaps, observations []observation
}

func newAliasScenario(w *worker, roundNumber int) *aliasScenario {
	s := &aliasScenario{alias: fmt.Sprint("alias-", roundNumber), swaps: []observation{{}}}
	for i := range 3 {
		s.indices = append(s.indices, fmt.Sprint("aliased-", roundNumber, "-", i))
		w.send("PUT /"+s.indices[i], `{"settings": {"number_of_shards": 1}}`).expectOutcome("200")
	}
	w.send("PUT /"+s.indices[0]+"/_alias/"+s.alias, "").expectOutcome("200")
	return s
}

func (s *aliasScenario) listWorkloads() []workload {
	return []workload{
		{1, 60 * time.Millisecond, []action{s.swapAlias, s.swapAlias, s.changeOtherAlias}},
		{1, 10 * time.Millisecond, []action{s.writeDocument, s.getDocument, s.getAlias, s.listAliases}},
	}
}

func (s *aliasScenario) swapAlias(w *worker) {
	position := w.random.IntN(len(s.indices))
	r := w.send("POST /_aliases", fmt.Sprintf(`{"actions": [{"remove": {"index": "aliased-*", "alias": %q}}, {"add": {"index": %q, "alias": %[1]q}}]}`, s.alias, s.indices[position]))
	if r.expectOutcome("200") {
		r.assertTrue(r.Get("acknowledged").Bool(), "an acknowledgement")
		s.swaps = append(s.swaps, observation{r, int64(position)})
	}
}

func (s *aliasScenario) changeOtherAlias(w *worker) {
	path := " /" + drawElement(w.random, s.indices...) + "/_alias/other"
	if w.send("PUT"+path, "").expectOutcome("200") {
		w.send("DELETE"+path, "").expectOutcome("200")
	}
}

func (s *aliasScenario) recordIndex(r response, name string) {
	if !r.isRefused() {
		s.observations = append(s.observations, observation{r, int64(slices.Index(s.indices, name))})
	}
}

func (s *aliasScenario) writeDocument(w *worker) {
	r := w.send("PUT /"+s.alias+"/_doc/1", "{}")
	r.expectOutcome("200", "201")
	s.recordIndex(r, r.Get("_index").Str)
}

func (s *aliasScenario) getDocument(w *worker) {
	r := w.send("GET /"+s.alias+"/_doc/1", "")
	r.expectOutcome("200", "404")
	s.recordIndex(r, r.Get("_index").Str)
}

func (s *aliasScenario) getAlias(w *worker) {
	r := w.send("GET /_alias/"+s.alias, "")
	r.expectOutcome("200")
	s.recordIndex(r, r.Get("@keys.0").Str)
}

func (s *aliasScenario) listAliases(w *worker) {
	r := w.send("GET /_cat/aliases/"+s.alias+"?format=json", "")
	r.expectOutcome("200")
	s.recordIndex(r, r.Get("0.index").Str)
}

// finishRound requires each answer to come from the index of the last swap that was acknowledged before its request, or of a concurrent one.
func (s *aliasScenario) finishRound(w *worker) {
	for _, observed := range s.observations {
		var allowed []int64
		for _, swap := range s.swaps {
			if swap.returnTime < observed.callTime {
				allowed = nil
			}
			if swap.callTime < observed.returnTime {
				allowed = append(allowed, swap.position)
			}
		}
		observed.assertTrue(slices.Contains(allowed, observed.position), "one of the indices %v", allowed)
	}
	for _, name := range s.indices {
		w.send("DELETE /"+name, "").expectOutcome("200")
	}
}
