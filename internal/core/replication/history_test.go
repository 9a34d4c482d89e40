package replication

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// maxTestWriteSize bounds the bytes of a history per write with small numbers, including unused capacity.
const maxTestWriteSize = 16

func getHistorySize(history *requestHistory) int {
	return writeBlockSize * (len(history.silent.blocks) + len(history.previous.blocks) + len(history.current.blocks))
}

// The simulator never has enough origins to reach maxForgottenOriginCount.
func TestHistoryWithManyOriginsIsBoundedAndNeverFalselyComplete(t *testing.T) {
	const originCount = 3 * maxForgottenOriginCount
	options := Options{HistoryLength: 100}
	c := &shardCopy{history: newRequestHistory(0, 0)}
	for origin := uint64(1); origin <= originCount; origin++ {
		c.history.recordEntries([]protocol.Entry{{Request: protocol.RequestID{Origin: origin, Number: 1}}}, 0, &options)
	}
	if count := len(c.history.forgotten); count > maxForgottenOriginCount {
		t.Errorf("history has %d forgotten origins, expected at most %d", count, maxForgottenOriginCount)
	}
	for origin := uint64(1); origin <= originCount; origin++ {
		request := protocol.RequestID{Origin: origin, Number: 1}
		if isComplete, foundCount := c.history.isCompleteFor(request, 1), len(c.findLoggedWrites(2, request)); isComplete != (foundCount == 1) {
			t.Fatalf("request %v has isComplete=%t and %d remembered entries", request, isComplete, foundCount)
		}
	}
	if request := (protocol.RequestID{Origin: originCount - 1000, Number: 2}); !c.history.isCompleteFor(request, 1) {
		t.Errorf("request %v of a recent origin has isComplete=false, expected true", request)
	}
}

func TestOldActiveOriginOutlastsManyNewerOnes(t *testing.T) {
	history, options := newRequestHistory(0, 0), Options{HistoryLength: 100}
	for number := uint64(1); number <= 3*maxForgottenOriginCount; number++ {
		active, transient := protocol.RequestID{Origin: 1, Number: number}, protocol.RequestID{Origin: 1 + number, Number: 1 << 40}
		history.recordEntries([]protocol.Entry{{Request: active}, {Request: transient}}, 0, &options)
		if !history.isCompleteFor(active, 1) {
			t.Fatalf("request %v has isComplete=false, expected true", active)
		}
	}
}

func TestHistoryOfIdleCopyShrinks(t *testing.T) {
	const requestCount = 10_000
	f := newHostFixture()
	for number := range uint64(requestCount) {
		f.deliverAttempt(1+number, protocol.Attempt{Writes: []protocol.Write{{Key: protocol.NewKey("", "id")}}})
		f.completeJob()
		f.completeSync()
	}
	c := f.copies[1]
	for _, step := range []struct {
		idleDuration  time.Duration
		expectedCount int
	}{{30 * time.Second, requestCount}, {5 * time.Minute, f.options.HistoryLength}} {
		for f.now < step.idleDuration {
			f.advanceClock(time.Second)
			f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: f.barriers.sentID})
		}
		for number := 1; number <= requestCount; number += 7 {
			request := protocol.RequestID{Origin: 2, Number: uint64(number)}
			isComplete, isFound := c.history.isCompleteFor(request, 1), len(c.findLoggedWrites(2, request)) == 1
			if expected := number > requestCount-step.expectedCount; isComplete != expected || isFound != expected {
				t.Fatalf("request %d has isComplete=%t and isFound=%t after %s, expected %t", number, isComplete, isFound, f.now, expected)
			}
		}
		if size := getHistorySize(&c.history); size > maxTestWriteSize*step.expectedCount {
			t.Fatalf("history has %d bytes after %s, expected at most %d", size, f.now, maxTestWriteSize*step.expectedCount)
		}
	}
}

func TestIdleHistoryWithoutALeaderOutlastsTheLongestTimeout(t *testing.T) {
	const writeCount = 3000
	f := newHostFixture()
	f.deliverAttempt(1, protocol.Attempt{Writes: slices.Repeat([]protocol.Write{{Key: protocol.NewKey("", "id")}}, writeCount)})
	for len(f.jobs) > 0 {
		f.completeJob()
		f.completeSync()
	}
	for _, step := range []struct {
		idleDuration  time.Duration
		expectedCount int
	}{{10*time.Minute - time.Second, writeCount}, {11 * time.Minute, f.options.HistoryLength}} {
		for f.now < step.idleDuration {
			f.advanceClock(time.Second)
		}
		if count := len(f.copies[1].findLoggedWrites(2, protocol.RequestID{Origin: 2, Number: 1})); count != step.expectedCount {
			t.Errorf("the history has %d writes after %s, expected %d", count, f.now, step.expectedCount)
		}
	}
}

func TestUnloggedResultsDisplaceNoEntry(t *testing.T) {
	const requestCount, resultCount = 500, 300
	options := Options{HistoryLength: 100}
	c := &shardCopy{history: newRequestHistory(0, 0), manager: &StripeManager{CopyManager: &CopyManager{options: options}}}
	for number := uint64(1); number <= requestCount; number++ {
		entry := protocol.Entry{Position: protocol.Position{SeqNo: number}, Request: protocol.RequestID{Origin: 1 + number%2, Number: number}}
		if entry.Request.Origin == 2 {
			entry.UnloggedResults = make([]protocol.UnloggedResult, resultCount)
		}
		c.history.recordEntries([]protocol.Entry{entry}, 0, &options)
	}
	newCopy := &shardCopy{history: newRequestHistory(requestCount, 0)}
	newCopy.history.importPrefix(c.exportHistory(requestCount), 0)
	for name, c := range map[string]*shardCopy{"old copy": c, "new copy": newCopy} {
		if length := c.history.previous.writeCount + c.history.current.writeCount; length > 3*options.HistoryLength+2*resultCount {
			t.Errorf("%s: history has length=%d, expected the results of only the last requests", name, length)
		}
		for number := uint64(1); number <= requestCount; number++ {
			request := protocol.RequestID{Origin: 1 + number%2, Number: number}
			isComplete, foundCount, loggedCount := c.history.isCompleteFor(request, 1), len(c.findLoggedWrites(2, request)), 1+int(number%2)*resultCount
			isRecent := int(number) > requestCount-options.HistoryLength
			if isComplete && foundCount != loggedCount || isRecent && (foundCount == 0 || request.Origin == 1 && !isComplete) {
				t.Fatalf("%s: request %v has isComplete=%t and foundCount=%d of %d", name, request, isComplete, foundCount, loggedCount)
			}
		}
	}
}

func getLiveHeapSize() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// Each history ends at its largest length: two full generations, and as many writes of silent senders.
func TestHistoriesOfManyCopiesTakeLessThanAQuarterOfTheDefaultBudget(t *testing.T) {
	const copyCount, sampleCount, maxSize = 3000, 100, 256 << 20
	options, initialSize := NewDefaultOptions(), getLiveHeapSize()
	histories := make([]requestHistory, sampleCount)
	for copyIndex := range histories {
		for index := range uint64(6 * options.HistoryLength) {
			entry := newTypicalEntry(index, 1000+index/uint64(options.HistoryLength))
			histories[copyIndex].recordEntries([]protocol.Entry{entry}, time.Duration(index)*30*time.Millisecond, &options)
		}
	}
	if size := (getLiveHeapSize() - initialSize) * copyCount / sampleCount; size > maxSize {
		t.Errorf("the histories of %d copies take %d MiB, expected at most %d", copyCount, size>>20, maxSize>>20)
	}
	runtime.KeepAlive(histories)
}

// newTypicalEntry returns a single write to a shard with 100 million entries, from a node that has sent a billion batches.
func newTypicalEntry(index, origin uint64) protocol.Entry {
	return protocol.Entry{Request: protocol.RequestID{Origin: origin, Number: 1e9 + index}, Position: protocol.Position{Term: 3, SeqNo: 1e8 + index}, Version: 1}
}
