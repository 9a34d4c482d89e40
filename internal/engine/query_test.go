package engine

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"syncset/internal/core/protocol"
)

// The empty plan matches every document, in id order, so the model of a plain search applies to it.
var emptyPlan = &protocol.QueryPlan{}

func (m *model) checkQuery(t *testing.T, e *testEngine, read *protocol.Read) {
	t.Helper()
	result, err := e.Read(1, read)
	requireNoError(t, err)
	if result.Query = nil; len(result.Documents) == 0 {
		result.Documents = nil
	}
	requireEqual(t, fmt.Sprintf("result of %+v", read), result, m.computeResult(read))
}

func TestQuerySeesOnlyCurrentDocuments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	e, m := openEngineWithCopy(t, 64<<20)
	for round := range 20 {
		e.Apply(1, m.appendRandomEntries(random, 200))
		if round%3 == 0 {
			e.flushThrough(t, 1, m.getSeqNo())
		}
		for range 20 {
			m.checkQuery(t, e, &protocol.Read{
				Kind: protocol.ReadSearch, Routing: generateName(random, 45), Query: emptyPlan, Limit: uint32(random.IntN(20)), OmitsSource: random.IntN(4) == 0,
			})
		}
	}
}

// The sources exceed both the work of a bounded query and the memory for the sources of candidates.
func TestLargeQueryIsNotBounded(t *testing.T) {
	e, m := openEngineWithCopy(t, 256<<20)
	for i := range 100 {
		e.Apply(1, m.appendWrite(protocol.NewKey("depot", strconv.Itoa(i)), make([]byte, 60<<10)))
	}
	read := &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot", Query: emptyPlan, Limit: 90}
	for range 2 {
		_, err := e.ReadBounded(1, read)
		requireErrorIs(t, err, ErrNeedsScan)
		m.checkQuery(t, e, read)
		e.flushThrough(t, 1, m.getSeqNo())
	}
}
