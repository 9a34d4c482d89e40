package replication

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestRecoveryReportHasTheTermStartsOfTheCurrentLog(t *testing.T) {
	buildEntries := func(firstSeqNo uint64, terms ...uint64) (entries []protocol.Entry) {
		for index, term := range terms {
			entries = append(entries, protocol.Entry{Position: protocol.Position{Term: term, SeqNo: firstSeqNo + uint64(index)}, Operation: protocol.OperationNoop})
		}
		return entries
	}
	f := &hostFixture{documents: map[protocol.Key]protocol.Document{}}
	m := NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{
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
	if actual, expected := listTermStarts(), []protocol.Position{{Term: 2, SeqNo: 6}, {Term: 4, SeqNo: 9}}; !slices.Equal(actual, expected) {
		t.Errorf("term starts=%v, expected %v", actual, expected)
	}
	for term := uint64(11); term <= 50; term++ {
		m.copies[1].log.appendEntries(buildEntries(term, term))
	}
	if actual := listTermStarts(); len(actual) != maxTermStartCount || actual[len(actual)-1].Term != 50 {
		t.Errorf("term starts=%v, expected the last %d through term 50", actual, maxTermStartCount)
	}
}
