package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestEachAttemptOfAQueryHasTheRemainingTimeout(t *testing.T) {
	f := newCreditFixture()
	f.Submit(&Call{Request: &protocol.Request{Shard: 1, Read: &protocol.Read{Kind: protocol.ReadSearch, Query: &protocol.QueryPlan{}}}, Deadline: time.Minute})
	for range 3 {
		for len(f.attempts) == 0 {
			f.advanceTime(time.Second)
		}
		if actual, expected := f.attempts[0].Read.Query.TimeoutMs, uint32((time.Minute-f.now).Milliseconds())+1; actual != expected {
			t.Errorf("TimeoutMs=%d at %s, expected %d", actual, f.now, expected)
		}
		f.answerAttempts(protocol.AttemptUnavailable)
	}
}
