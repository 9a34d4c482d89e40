package replication

import (
	"slices"
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// summaryFixture maintains the summary of one copy, as the engine does.
type summaryFixture struct {
	*hostFixture
	summary partition.Summary
}

func (f *summaryFixture) Apply(_ protocol.CopyID, entries []protocol.Entry) {
	for i := range entries {
		f.summary.ApplyEntry(&entries[i])
	}
}

func (f *summaryFixture) GetSummary(protocol.CopyID) partition.Summary { return f.summary.Clone() }

func TestRecoveryReportHasTheTermStartsOfTheCurrentLog(t *testing.T) {
	buildEntries := func(firstSeqNo uint64, terms ...uint64) (entries []protocol.Entry) {
		for index, term := range terms {
			entries = append(entries, protocol.Entry{Position: protocol.Position{Term: term, SeqNo: firstSeqNo + uint64(index)}, Operation: protocol.OperationNoop})
		}
		return entries
	}
	f := &hostFixture{documents: map[protocol.Key]protocol.Document{}}
	flushed := &summaryFixture{hostFixture: f, summary: partition.Summary{
		Applied: protocol.Position{Term: 1, SeqNo: 4}, TermStarts: lineage.Terms{{Position: protocol.Position{Term: 1, SeqNo: 1}}},
	}}
	m := NewCopyManager(1, NewDefaultOptions(), flushed, []RecoveredCopy{
		{Shard: 1, Copy: 1, Applied: protocol.Position{Term: 1, SeqNo: 4}, Entries: buildEntries(5, 1, 2, 2, 3), Committed: 7},
	})
	listTermStarts := func() (positions []protocol.Position) {
		reports, _ := m.StopServing(nil)
		for _, start := range reports[0].TermStarts {
			positions = append(positions, protocol.Position{Term: start.Term, SeqNo: start.SeqNo})
		}
		return positions
	}
	m.copies[1].truncateAfter(7)
	m.copies[1].log.appendEntries(buildEntries(8, 2, 4, 4))
	if actual, expected := listTermStarts(), []protocol.Position{{Term: 1, SeqNo: 1}, {Term: 2, SeqNo: 6}, {Term: 4, SeqNo: 9}}; !slices.Equal(actual, expected) {
		t.Errorf("term starts=%v, expected %v", actual, expected)
	}
	for term := uint64(11); term <= 50; term++ {
		m.copies[1].log.appendEntries(buildEntries(term, term))
	}
	if actual := listTermStarts(); len(actual) != 43 || actual[len(actual)-1].Term != 50 {
		t.Errorf("term starts=%v, expected 43 through term 50", actual)
	}
}
