package replication

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

const (
	largeSourceSize = 1 << 20
	updateCount     = 24
)

// buildLargeUpdates stores a large document, and returns small updates of it.
func (f *hostFixture) buildLargeUpdates() []protocol.Write {
	key := protocol.NewKey("", "large")
	f.documents[key] = protocol.Document{
		Position: protocol.Position{Term: 1, SeqNo: 1}, IsLive: true, Source: []byte(`{"a":"` + strings.Repeat("x", largeSourceSize) + `"}`),
	}
	writes := make([]protocol.Write, updateCount)
	for i := range writes {
		writes[i] = protocol.Write{Action: protocol.ActionUpdate, Flags: protocol.FlagReturnSource, Key: key, Source: fmt.Appendf(nil, `{"n":%d}`, i)}
	}
	return writes
}

func (f *hostFixture) completeAllJobs() {
	for len(f.jobs) > 0 {
		f.completeJob()
	}
}

func TestUpdatesOfLargeDocumentUseBoundedMemory(t *testing.T) {
	f := newHostFixture()
	writes := f.buildLargeUpdates()
	f.deliverAttempt(1, protocol.Attempt{Writes: writes})
	for part := range updateCount {
		if part == updateCount/2 { // The first attempt has been answered.
			f.deliverAttempt(1, protocol.Attempt{Writes: writes, InDoubtSince: 1})
		}
		if f.completeAllJobs(); f.copies[1].log.size > 8*largeSourceSize {
			t.Fatalf("%d bytes are uncommitted, expected at most %d", f.copies[1].log.size, 8*largeSourceSize)
		}
		f.completeSync()
	}
	if len(f.replies) != 2 || !f.budget.Reserve(0, 0) {
		t.Fatalf("got %d replies and isBudgetUnused=%t, expected 2 and true", len(f.replies), f.budget.Reserve(0, 0))
	}
	for _, reply := range f.replies {
		for i := range updateCount {
			if result := reply.WriteResults[i]; result.Outcome != protocol.OutcomeUpdated || result.Version != uint64(i+1) {
				t.Fatalf("attempt %d, item %d has outcome=%d and version=%d", reply.Number, i, result.Outcome, result.Version)
			}
		}
	}
	if size := len(f.replies[0].AppendTo(nil)); size < protocol.MaxSourceSize/2 || size > protocol.MaxSourceSize+largeSourceSize {
		t.Fatalf("the reply has %d bytes, expected about %d", size, protocol.MaxSourceSize)
	}
}

func TestPartlyLoggedBatchIsInDoubtAfterInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(*hostFixture){
		"seal": func(f *hostFixture) {
			f.HandleControllerMessage(&protocol.ControllerMessage{Seals: []*protocol.Seal{{CopyId: 1, ConfigVersion: 1}}})
		},
		"end of the role": func(f *hostFixture) { f.MarkDamaged(1) },
	} {
		f := newHostFixture()
		f.deliverAttempt(1, protocol.Attempt{Writes: f.buildLargeUpdates()})
		f.deliverAttempt(2, protocol.Attempt{Writes: f.buildLargeUpdates()})
		f.completeAllJobs()
		interrupt(f)
		f.completeSync()
		f.completeAllJobs()
		if len(f.replies) != 2 || f.replies[0].Status != protocol.AttemptInDoubt || f.replies[1].Status != protocol.AttemptUnavailable {
			t.Errorf("%s: got %d replies, expected AttemptInDoubt and then AttemptUnavailable", name, len(f.replies))
		}
	}
}

// The sender ignores the reply to the first attempt, and the history forgets the start of a slow batch.
func TestRetryOfSlowBatchGetsAllResults(t *testing.T) {
	for _, partCount := range []int{1, 5} { // The retry arrives during the evaluation, or after it.
		f := newHostFixture()
		f.options.HistoryLength = 1
		writes := f.buildLargeUpdates()
		f.deliverAttempt(1, protocol.Attempt{Writes: writes})
		for part := range updateCount {
			if f.completeAllJobs(); part == partCount {
				f.deliverAttempt(1, protocol.Attempt{Writes: writes, InDoubtSince: 1})
			}
			f.advanceClock(f.options.HistoryAge)
			f.completeSync()
		}
		reply := f.replies[len(f.replies)-1]
		if first := reply.WriteResults[0]; reply.Number != 2 || first.Outcome != protocol.OutcomeUpdated || first.Source == nil {
			t.Errorf("partCount=%d: attempt %d has outcome=%d, expected attempt 2 with OutcomeUpdated and a source", partCount, reply.Number, first.Outcome)
		}
	}
}
