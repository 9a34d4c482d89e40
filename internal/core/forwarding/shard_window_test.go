package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestLargeWritesOfOneShardWaitForItsWindow(t *testing.T) {
	f := newBulkFixture()
	source := make([]byte, shardWindowSize/2)
	for _, timeout := range []time.Duration{time.Minute, time.Second / 2, time.Minute, time.Minute} {
		f.Submit(&Call{Request: &protocol.Request{Shard: 1, Writes: []protocol.Write{{Source: source}}}, Deadline: timeout})
	}
	if f.submitWrites(1, time.Minute); len(f.attempts) != 3 {
		t.Fatalf("%d attempts were sent, expected 2 large ones and the small one", len(f.attempts))
	}
	f.answerFirstAttempt()
	f.attempts = f.attempts[1:] // The second call times out.
	for range 10 {
		for f.advanceTime(100 * time.Millisecond); len(f.attempts) > 0; {
			f.answerFirstAttempt()
		}
	}
	if len(f.completed) != 5 || len(f.shardWindows) != 0 {
		t.Fatalf("%d calls completed and shardWindows=%v, expected 5 and no reservation", len(f.completed), f.shardWindows)
	}
}

func (f *bulkFixture) submitWindowSizedWrite(timeout time.Duration) *Call {
	call := &Call{Request: &protocol.Request{Shard: 1, Writes: []protocol.Write{{Source: make([]byte, shardWindowSize)}}}, Deadline: f.now + timeout}
	f.Submit(call)
	return call
}

func TestShardWindowIsGrantedInOrderOfArrival(t *testing.T) {
	f := newBulkFixture()
	calls := []*Call{f.submitWindowSizedWrite(time.Minute), f.submitWindowSizedWrite(time.Minute), f.submitWindowSizedWrite(time.Minute)}
	for index := range 6 {
		f.answerFirstAttempt()
		if f.completed[index] != calls[index] {
			t.Fatalf("call %d was overtaken by a later one", index)
		}
		calls = append(calls, f.submitWindowSizedWrite(time.Minute))
		f.advanceTime(f.options.MaxBackoff)
	}
}

func TestBatchNearItsDeadlineLeavesTheShardWindowQueue(t *testing.T) {
	const timeout = 800 * time.Millisecond
	f := newBulkFixture()
	f.submitWindowSizedWrite(time.Minute)
	expiring := f.submitWindowSizedWrite(timeout)
	f.submitWindowSizedWrite(time.Minute)
	f.advanceTime(timeout / 2)
	f.answerFirstAttempt()
	f.advanceTime(timeout / 2)
	f.answerFirstAttempt()
	if outcome := expiring.Request.WriteResults[0].Outcome; outcome != protocol.OutcomeUnavailable || len(f.completed) != 3 {
		t.Fatalf("outcome=%d and %d calls completed, expected OutcomeUnavailable and 3", outcome, len(f.completed))
	}
}
