package endpoints

import (
	"fmt"
	"time"
)

const writeBlocked = "403 cluster_block_exception"

// blockScenario sets and removes the write block of one index. Its register is 1 while the index is blocked.
type blockScenario struct {
	block register
}

func newBlockScenario(roundNumber int) *blockScenario {
	return &blockScenario{block: register{name: fmt.Sprint("automatic-blocked-", roundNumber)}}
}

func (s *blockScenario) listWorkloads() []workload {
	return []workload{{1, 60 * time.Millisecond, []action{s.addBlock, s.removeBlock}}, {1, 10 * time.Millisecond, []action{s.writeDocument}}}
}

func (s *blockScenario) addBlock(w *worker) {
	s.recordChange(w.send("PUT /"+s.block.name+"/_block/write", ""), 1)
}

func (s *blockScenario) removeBlock(w *worker) {
	s.recordChange(w.send("PUT /"+s.block.name+"/_settings", `{"index.blocks.write": false}`), 0)
}

func (s *blockScenario) recordChange(r response, token int64) {
	if r.expectOutcome("200", indexMissing) {
		r.assertTrue(r.Get("acknowledged").Bool(), "an acknowledgement")
		s.block.recordClaim(r, storeToken(token))
	}
}

// writeDocument uses one id, because two shards can apply a change at different times before it is acknowledged.
func (s *blockScenario) writeDocument(w *worker) {
	r := w.send("PUT /"+s.block.name+"/_doc/1", "{}")
	if isBlocked := r.expectOutcome(writeBlocked, "200", "201"); !r.isRefused() {
		s.block.recordClaim(r, func(state *int64) bool { return isPresent(state) == isBlocked })
	}
}

func (s *blockScenario) finishRound(w *worker) {
	w.send("DELETE /"+s.block.name, "").expectOutcome("200", indexMissing)
	s.block.assertLinearizable(w.t)
}
