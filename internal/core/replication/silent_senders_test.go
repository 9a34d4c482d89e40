package replication

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// One batch of a _bulk request can have several times HistoryLength writes.
func TestLargeBatchOfASilentSenderOutlastsTheDefaultTimeout(t *testing.T) {
	const writeCount, writeInterval = 6000, 100 * time.Millisecond
	options, request := NewDefaultOptions(), protocol.RequestID{Origin: 1, Number: 1}
	for _, firstCount := range []int{writeCount, writeCount / 2} { // The second batch spans two generations.
		c := &shardCopy{history: newRequestHistory(0, 0)}
		recordWrites := func(request protocol.RequestID, count int, now time.Duration) {
			c.history.recordEntries(slices.Repeat([]protocol.Entry{{Request: request}}, count), now, &options)
		}
		recordWrites(request, firstCount, 0)
		now := options.HistoryAge
		recordWrites(request, writeCount-firstCount, now)
		for _, step := range []struct {
			endTime       time.Duration
			expectedCount int
		}{{time.Minute, writeCount}, {3 * time.Minute, 3 * options.HistoryLength}} {
			for ; now < step.endTime; now += writeInterval {
				recordWrites(protocol.RequestID{Origin: 2, Number: uint64(now)}, options.HistoryLength/16, now)
			}
			count, isComplete := len(c.findLoggedWrites(2, request)), c.history.isCompleteFor(request, 1)
			if count > step.expectedCount || isComplete != (count == writeCount) || isComplete != (step.expectedCount == writeCount) {
				t.Errorf("firstCount=%d: %d writes and isComplete=%t after %s, expected %d", firstCount, count, isComplete, now, step.expectedCount)
			}
		}
	}
}

func TestIdleHistoryReleasesTheWritesOfSilentSenders(t *testing.T) {
	options, history := NewDefaultOptions(), newRequestHistory(0, 0)
	for origin := range uint64(3) {
		entries := slices.Repeat([]protocol.Entry{{Request: protocol.RequestID{Origin: origin + 1, Number: 1}}}, 5*options.HistoryLength)
		history.recordEntries(entries, time.Duration(origin)*options.HistoryAge, &options)
	}
	if history.shrink(options.HistoryLength); getHistorySize(&history) > 2*maxTestWriteSize*options.HistoryLength || history.isCompleteFor(protocol.RequestID{Origin: 1, Number: 1}, 1) {
		t.Errorf("history has %d bytes, expected at most %d and an incomplete first request", getHistorySize(&history), 2*maxTestWriteSize*options.HistoryLength)
	}
}
