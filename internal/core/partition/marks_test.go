package partition

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// buildMarkedCreate starts a mark at the given second, and stamps the earlier marks with it.
func buildMarkedCreate(s *Summary, second int64) protocol.Entry {
	stamp := protocol.Stamp{SeqNo: s.Applied.SeqNo, ClockNs: second * int64(time.Second)}
	return protocol.Entry{Operation: protocol.OperationCreate, TimeMark: &protocol.TimeMark{WallTimeMs: second * 1000, Stamps: []protocol.Stamp{stamp}}}
}

func TestExpiryInsideAPartitionKeepsTheCountsExact(t *testing.T) {
	var s Summary
	create := protocol.Entry{Operation: protocol.OperationCreate}
	applyEntries(&s, create, create) // These precede the marks.
	applyEntries(&s, buildMarkedCreate(&s, 1), create)
	applyEntries(&s, buildMarkedCreate(&s, 2), create,
		protocol.Entry{Operation: protocol.OperationReplace, TargetSeqNo: 1},
		protocol.Entry{Operation: protocol.OperationDelete, TargetSeqNo: 3},
		protocol.Entry{Operation: protocol.OperationDelete, TargetSeqNo: 5},
		protocol.Entry{Operation: protocol.OperationClosePartition}, create)
	seqNo := s.FindExpiredMark(int64(2 * time.Second))
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: seqNo})
	if s.ExpiryHorizon != 4 || s.RemovedSeqNo != 4 || s.DocumentCount != 3 || s.Closed[0].DocumentCount != 2 || s.FindExpiredMark(int64(time.Hour)) != 0 {
		t.Errorf("summary=%+v, expected that the documents 2 and 4 have expired, and that 6, 7 and 11 remain", s)
	}
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: 10})
	if s.DocumentCount != 1 || s.Timeline.CountDocuments(0, s.Applied.SeqNo) != 1 {
		t.Errorf("summary=%+v, expected that only the document 11 remains", s)
	}
}

func TestOnlyAWholePartitionOfTheGivenSpanIsShort(t *testing.T) {
	var s Summary
	closePartition := protocol.Entry{Operation: protocol.OperationClosePartition}
	applyEntries(&s, buildMarkedCreate(&s, 1), closePartition)
	applyEntries(&s, buildMarkedCreate(&s, 10))
	applyEntries(&s, buildMarkedCreate(&s, 12))
	applyEntries(&s, closePartition, protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: 5, Version: uint64(15 * time.Second)})
	applyEntries(&s, buildMarkedCreate(&s, 13))
	if !s.IsInShortPartition(3, 4*time.Second) || s.IsInShortPartition(3, 3*time.Second) || s.IsInShortPartition(1, time.Hour) || s.IsInShortPartition(7, time.Hour) {
		t.Errorf("summary=%+v, expected that only the second partition is short, with a span of 4 s", s)
	}
	applyEntries(&s, protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: 3})
	if s.IsInShortPartition(4, time.Hour) {
		t.Errorf("summary=%+v, expected that a partly expired partition is not short", s)
	}
}
