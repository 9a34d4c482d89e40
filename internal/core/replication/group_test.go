package replication

import (
	"fmt"
	"reflect"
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

func TestRetryAnswersNoItemFromLaterWrites(t *testing.T) {
	key, otherKey, source := protocol.NewKey("parcel", "scan"), protocol.NewKey("parcel", "state"), []byte(`{"n":1}`)
	update := protocol.Write{Action: protocol.ActionUpdate, Flags: protocol.FlagDetectNoop, Key: key, Source: source}
	create := protocol.Write{Action: protocol.ActionCreate, Key: key, Source: source}
	deletion, otherWrite := protocol.Write{Action: protocol.ActionDelete, Key: key}, protocol.Write{Key: otherKey, Source: source}
	for name, test := range map[string]struct {
		writes, laterRequest []protocol.Write
		isGroup              bool
	}{
		"before a create":                   {writes: []protocol.Write{update, create}},
		"before a delete":                   {writes: []protocol.Write{create, update, deletion}},
		"conflict before a delete":          {writes: []protocol.Write{create, create, deletion}},
		"conflict in a group, then deleted": {writes: []protocol.Write{create, create}, isGroup: true, laterRequest: []protocol.Write{deletion}},
		"after a create":                    {writes: []protocol.Write{create, update, otherWrite}},
		"in an unchanged group":             {writes: []protocol.Write{update, otherWrite}, isGroup: true},
		"in a group, then created":          {writes: []protocol.Write{update, otherWrite}, isGroup: true, laterRequest: []protocol.Write{create}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture()
			executeAttempt := func(requestNumber uint64, attempt protocol.Attempt) []protocol.Outcome {
				f.deliverAttempt(requestNumber, attempt)
				f.completeAllJobs()
				f.completeSync()
				return listOutcomes(&f.replies[len(f.replies)-1])
			}
			if test.isGroup {
				protocol.MarkGroup(test.writes)
			}
			expected := executeAttempt(1, protocol.Attempt{Writes: test.writes})
			if test.laterRequest != nil {
				executeAttempt(2, protocol.Attempt{Writes: test.laterRequest})
			}
			if actual := executeAttempt(1, protocol.Attempt{Writes: test.writes, InDoubtSince: 1}); !slices.Equal(actual, expected) {
				t.Errorf("the retry has outcomes %v, expected %v", actual, expected)
			}
		})
	}
}

func TestRetryRepeatsUnloggedResults(t *testing.T) {
	key, otherKey, source := protocol.NewKey("parcel", "scan"), protocol.NewKey("parcel", "state"), []byte(`{"n":1}`)
	update := protocol.Write{Action: protocol.ActionUpdate, Flags: protocol.FlagDetectNoop, Key: key, Source: source}
	create := protocol.Write{Action: protocol.ActionCreate, Key: key, Source: source}
	deletion, otherWrite := protocol.Write{Action: protocol.ActionDelete, Key: key}, protocol.Write{Key: otherKey, Source: source}
	returningUpdate := update
	returningUpdate.Flags |= protocol.FlagReturnSource
	for name, test := range map[string]struct {
		writes, laterRequest []protocol.Write
		isGroup              bool
	}{
		"missing before a create":            {writes: []protocol.Write{update, create}},
		"no-op and conflict before a delete": {writes: []protocol.Write{create, update, create, deletion}},
		"no-op in a group with a delete":     {writes: []protocol.Write{create, update, deletion}, isGroup: true},
		"end of a group, then deleted":       {writes: []protocol.Write{create, update, create}, isGroup: true, laterRequest: []protocol.Write{deletion}},
		"end of a group, then created":       {writes: []protocol.Write{otherWrite, update}, isGroup: true, laterRequest: []protocol.Write{create}},
		"no-op with its source":              {writes: []protocol.Write{create, returningUpdate, otherWrite}},
	} {
		for _, isHistoryTransferred := range []bool{false, true} {
			f, state := newHostFixture(), buildState(2)
			f.ApplyState(state, 1, nil, true)
			executeAttempt := func(requestNumber uint64, attempt protocol.Attempt) []protocol.WriteResult {
				f.deliverAttempt(requestNumber, attempt)
				f.completeAllJobs()
				f.completeSync()
				return f.replies[len(f.replies)-1].WriteResults
			}
			if test.isGroup {
				protocol.MarkGroup(test.writes)
			}
			expected := executeAttempt(1, protocol.Attempt{Writes: test.writes})
			if test.laterRequest != nil {
				executeAttempt(2, protocol.Attempt{Writes: test.laterRequest})
			}
			if c := f.copies[1]; isHistoryTransferred {
				exported := c.exportHistory(c.applied.SeqNo)
				c.history = newRequestHistory(c.applied.SeqNo, 0)
				c.history.importPrefix(exported, f.now)
			}
			if actual := executeAttempt(1, protocol.Attempt{Writes: test.writes, InDoubtSince: 1}); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s, isHistoryTransferred=%t: the retry has results %v, expected %v", name, isHistoryTransferred, actual, expected)
			}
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
