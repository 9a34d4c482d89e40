package cluster_test

import (
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
)

// expectRoutineSuffix classifies a write of term 1 that the promotion has replaced. No node has restarted.
func expectRoutineSuffix(t *testing.T, f *fixture) {
	t.Helper()
	header := suffix.Header{Shard: 1, Copy: 3, First: protocol.Position{Term: 1, SeqNo: 21}, WriteCount: 1, ReplacingTerm: 2}.Classify(f.state)
	t.Logf("result=%v", header.Class)
	if header.Class == suffix.Unproven {
		t.Errorf("the suffix is unproven with unverified_term=%d, expected a routine one", f.getShard().UnverifiedTerm)
	}
}

func TestSuffixAfterPromotionOfAMember(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{2: 20}))
	expectRoutineSuffix(t, f)
}

func TestSuffixAfterPromotionOfABaseCopy(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRemoval(3))
	noop := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.NewTermID([]byte("0123456789abcdef"))}
	f.expectApplied(f.buildShardChange(&protocol.ShardChange{Removals: []protocol.CopyID{2}, LogCopyNodeIds: []protocol.NodeID{4},
		LogStart: lineage.New(noop, protocol.Position{Term: 1, SeqNo: 10}).EncodeLogStart()}))
	var logCopyID uint64
	for _, member := range f.getShard().InSync {
		if member.IsLogCopy {
			logCopyID = uint64(member.Id)
		}
	}
	f.expectApplied(f.buildAddition(logCopyID))
	if f.getShard().FindMember(2) != nil {
		f.expectApplied(f.buildRemoval(2))
	}
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{2: 20, logCopyID: 20}))
	expectRoutineSuffix(t, f)
}
