package partition

import (
	"math/rand/v2"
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

// BenchmarkApplyEntry applies the main job to the 375 copies of a node: 117 entries per copy and second, half of which
// replace a document of the last five days. With marks, each copy starts with the timeline of 90 days.
func BenchmarkApplyEntry(b *testing.B) {
	const copyCount, entriesPerSecond, initialSeconds = 375, 117, 90 * 24 * 3600
	for name, hasMarks := range map[string]bool{"without marks": false, "with marks": true} {
		b.Run(name, func(b *testing.B) {
			var initial Summary
			for second := int64(0); second < initialSeconds; second += max(1, (initialSeconds-second)/4096) {
				if initial.Applied.SeqNo = uint64(second * entriesPerSecond); hasMarks {
					applyEntries(&initial, buildMarkedCreate(&initial, second))
				}
			}
			summaries, random := make([]Summary, copyCount), rand.New(rand.NewPCG(1, 1))
			for i := range summaries {
				summaries[i] = initial.Clone()
			}
			for b.Loop() {
				s, entry := &summaries[random.IntN(copyCount)], protocol.Entry{Operation: protocol.OperationCreate}
				if seqNo := s.Applied.SeqNo; hasMarks && seqNo%entriesPerSecond == 0 {
					entry = buildMarkedCreate(s, int64(seqNo/entriesPerSecond))
				} else if seqNo%2 == 0 {
					entry.Operation, entry.TargetSeqNo = protocol.OperationReplace, seqNo-random.Uint64N(5*24*3600*entriesPerSecond)
				}
				applyEntries(s, entry)
			}
		})
	}
}
