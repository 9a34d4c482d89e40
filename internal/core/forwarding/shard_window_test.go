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
	if len(f.completed) != 5 || len(f.reservedSizes) != 0 {
		t.Fatalf("%d calls completed and reservedSizes=%v, expected 5 and no reservation", len(f.completed), f.reservedSizes)
	}
}
