package partition

import (
	"reflect"
	"testing"

	"syncset/internal/core/protocol"
)

func applyEntries(s *Summary, entries ...protocol.Entry) {
	for _, entry := range entries {
		entry.Position = protocol.Position{Term: 1, SeqNo: s.Applied.SeqNo + 1}
		s.ApplyEntry(&entry)
	}
}

func TestExpiryUncountsOnlyDocumentsThatWereNotWrittenAgain(t *testing.T) {
	var s Summary
	create, closePartition := protocol.Entry{Operation: protocol.OperationCreate}, protocol.Entry{Operation: protocol.OperationClosePartition}
	applyEntries(&s, create, create, create, closePartition,
		protocol.Entry{Operation: protocol.OperationReplace, TargetSeqNo: 1},
		protocol.Entry{Operation: protocol.OperationDelete, TargetSeqNo: 2},
		closePartition,
		protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: 4, Version: 100},
		protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: 7, Version: 200})
	beforeExpiry := s.Clone()
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: 6})

	expected := []Partition{
		{CloseSeqNo: 4, DocumentCount: 1, LastWriteSeqNo: 3, Stamp: 100, IsStamped: true},
		{CloseSeqNo: 7, DocumentCount: 1, LastWriteSeqNo: 5, Stamp: 200, IsStamped: true},
	}
	if !reflect.DeepEqual(beforeExpiry.Closed, expected) || !reflect.DeepEqual(s.Closed, expected[1:]) {
		t.Errorf("Closed=%+v and then %+v, expected %+v and then its last element", beforeExpiry.Closed, s.Closed, expected)
	}
	if s.DocumentCount != 1 || s.ExpiryHorizon != 4 || s.RemovedSeqNo != 3 || s.IsVisible(3, true) || !s.IsVisible(3, false) {
		t.Errorf("summary=%+v, expected DocumentCount=1, ExpiryHorizon=4 and RemovedSeqNo=3", s)
	}
}

func TestRemovedSeqNoIgnoresEntriesThatRemoveNothing(t *testing.T) {
	var s Summary
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationDeleteAbsent}, protocol.Entry{}, protocol.Entry{},
		protocol.Entry{Operation: protocol.OperationPurge, Version: 3},
		protocol.Entry{Operation: protocol.OperationClosePartition},
		protocol.Entry{Operation: protocol.OperationDeleteAbsent},
		protocol.Entry{Operation: protocol.OperationPurge, Version: 5},
		protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: 5})
	if s.RemovedSeqNo != 1 {
		t.Errorf("RemovedSeqNo=%d, expected 1", s.RemovedSeqNo)
	}
}

func TestPurgeHorizonEndsAtTheLastTombstone(t *testing.T) {
	var s Summary
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationDeleteAbsent}, protocol.Entry{Operation: protocol.OperationCreate},
		protocol.Entry{Operation: protocol.OperationPurge, Version: 2}, protocol.Entry{Operation: protocol.OperationPurge, Version: 3})
	if s.PurgeHorizon != 1 {
		t.Errorf("PurgeHorizon=%d, expected 1", s.PurgeHorizon)
	}
}

func TestSummaryKeepsEveryTermWithItsID(t *testing.T) {
	var s Summary
	for term := uint64(1); term <= 200; term++ {
		noop := protocol.NewNoop(protocol.TermID{byte(term)})
		noop.Position = protocol.Position{Term: term, SeqNo: 2*term - 1}
		s.ApplyEntry(&noop)
		s.ApplyEntry(&protocol.Entry{Position: protocol.Position{Term: term, SeqNo: 2 * term}, Operation: protocol.OperationCreate})
	}
	expected := protocol.LineageElement{Position: protocol.Position{Term: 2, SeqNo: 3}, ID: protocol.TermID{2}}
	if actual := s.GetLineage().FindTerm(4); len(s.TermStarts) != 200 || actual != expected {
		t.Errorf("the summary has %d terms, and %#v at seq_no 4, expected 200 and %#v", len(s.TermStarts), actual, expected)
	}
}
