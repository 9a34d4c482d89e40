package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func (f *hostFixture) listContinuationFlags() (flags []bool) {
	c := f.copies[1]
	for _, entry := range c.log.getEntriesAfter(c.applied.SeqNo) {
		flags = append(flags, entry.ContinuesGroup)
	}
	return flags
}

func listOutcomes(reply *protocol.AttemptReply) (outcomes []protocol.Outcome) {
	for _, result := range reply.WriteResults {
		outcomes = append(outcomes, result.Outcome)
	}
	return outcomes
}

func TestGroupIsLoggedWholeAfterPartialLookups(t *testing.T) {
	f := newHostFixture()
	writes := make([]protocol.Write, 4)
	for i := range writes {
		writes[i] = protocol.Write{Action: protocol.ActionCreate, Key: protocol.NewKey("parcel", fmt.Sprint(i/2*i)), Source: []byte(`{}`)}
	}
	protocol.MarkGroup(writes)
	f.deliverAttempt(1, protocol.Attempt{Writes: writes})
	for range writes {
		if flags := f.listContinuationFlags(); len(flags) > 0 {
			t.Fatalf("%d entries are logged before the group's last lookup", len(flags))
		}
		job := f.jobs[0].(*LookupJob)
		f.jobs, job.Documents = f.jobs[1:], make([]protocol.Document, 1)
		f.HandleJobDone(job)
		f.Flush()
	}
	if flags := f.listContinuationFlags(); !slices.Equal(flags, []bool{true, true, false}) {
		t.Fatalf("ContinuesGroup is %v, expected one group of three entries", flags)
	}
	f.completeSync()
	expected := []protocol.Outcome{protocol.OutcomeCreated, protocol.OutcomeConflict, protocol.OutcomeCreated, protocol.OutcomeCreated}
	if outcomes := listOutcomes(&f.replies[0]); !slices.Equal(outcomes, expected) {
		t.Fatalf("got outcomes %v, expected %v", outcomes, expected)
	}
}

func TestGroupOfLargeUpdatesIsLoggedWholeOrRefusedWhole(t *testing.T) {
	for documentSize, expected := range map[int]protocol.Outcome{1 << 20: protocol.OutcomeUpdated, 3 << 20: protocol.OutcomeTooLarge} {
		f := newHostFixture()
		writes := f.buildLargeUpdates()[:protocol.MaxGroupWriteCount]
		stored := f.documents[writes[0].Key]
		stored.Source = []byte(`{"a":"` + strings.Repeat("x", documentSize) + `"}`)
		f.documents[writes[0].Key] = stored
		protocol.MarkGroup(writes)
		f.deliverAttempt(1, protocol.Attempt{Writes: writes})
		f.completeAllJobs()
		if entryCount := len(f.listContinuationFlags()); (entryCount == len(writes)) != (expected == protocol.OutcomeUpdated) || entryCount%len(writes) != 0 {
			t.Fatalf("documentSize=%d: %d entries are logged for %d writes", documentSize, entryCount, len(writes))
		}
		f.completeSync()
		if outcomes := listOutcomes(&f.replies[0]); !slices.Equal(outcomes, slices.Repeat([]protocol.Outcome{expected}, len(writes))) {
			t.Fatalf("documentSize=%d: got outcomes %v, expected all %d", documentSize, outcomes, expected)
		}
	}
}

// The second item conflicts at first, and would succeed when the retry arrives.
func TestRetryAddsNoEntryToLoggedGroup(t *testing.T) {
	f := newHostFixture()
	scanKey, stateKey := protocol.NewKey("parcel", "scan"), protocol.NewKey("parcel", "state")
	f.documents[stateKey] = protocol.Document{Position: protocol.Position{Term: 1, SeqNo: 1}, IsLive: true}
	writes := []protocol.Write{{Key: scanKey, Source: []byte(`{}`)}, {Action: protocol.ActionCreate, Key: stateKey, Source: []byte(`{}`)}}
	protocol.MarkGroup(writes)
	for inDoubtSince := range uint64(2) {
		f.deliverAttempt(1, protocol.Attempt{Writes: writes, InDoubtSince: inDoubtSince})
		f.completeAllJobs()
		f.completeSync()
		if inDoubtSince == 0 {
			delete(f.documents, stateKey)
		}
	}
	if _, isWritten := f.documents[stateKey]; isWritten || f.replies[1].WriteResults[0].Outcome != protocol.OutcomeCreated {
		t.Fatalf("the retry has outcomes %v, expected the logged result and no further entry", listOutcomes(&f.replies[1]))
	}
}
