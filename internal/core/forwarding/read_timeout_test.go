package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestEachAttemptOfAQueryHasTheRemainingTimeout(t *testing.T) {
	f := newCreditFixture()
	f.Submit(&Call{Request: &protocol.Request{Shard: 1, Read: &protocol.Read{Kind: protocol.ReadSearch, Query: &protocol.QueryPlan{}}}, Deadline: time.Minute})
	for range 3 {
		for len(f.attempts) == 0 {
			f.advanceTime(time.Second)
		}
		if actual, expected := f.attempts[0].Read.TimeoutMs, uint32((time.Minute-f.now).Milliseconds())+1; actual != expected {
			t.Errorf("TimeoutMs=%d at %s, expected %d", actual, f.now, expected)
		}
		f.answerAttempts(protocol.AttemptUnavailable)
	}
}

func TestScanHasATimeoutOnceEveryNodeDecodesIt(t *testing.T) {
	for version, expected := range map[uint32]uint32{cluster.PreviousVersion: 0, versionScanTimeout: 1001} {
		f := newCreditFixture()
		f.state.ClusterVersion = version
		f.Submit(&Call{Request: &protocol.Request{Shard: 1, Read: &protocol.Read{Kind: protocol.ReadSearch, Limit: 1}}, Deadline: time.Second})
		if f.Flush(); f.attempts[0].Read.TimeoutMs != expected {
			t.Errorf("TimeoutMs=%d at version %d, expected %d", f.attempts[0].Read.TimeoutMs, version, expected)
		}
	}
}
