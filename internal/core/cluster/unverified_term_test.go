package cluster_test

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

func TestOnlyAnUnverifiedPromotionOrARecoveryRecordsItsTerm(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{1: 5, 2: 5, 3: 5}))
	if term := f.getShard().UnverifiedTerm; term != 0 {
		t.Errorf("unverified_term=%d after a verified promotion, expected 0", term)
	}
	f.expectApplied(f.buildRegistration(3, 3))
	f.expectApplied(f.buildPromotion(3, map[uint64]uint64{1: 5, 2: 5, 3: 5}))
	if term := f.getShard().UnverifiedTerm; term != 0 {
		t.Errorf("unverified_term=%d after a promotion with the reply of a verified member, expected 0", term)
	}
	f.expectApplied(f.buildRegistration(1, 1))
	f.expectApplied(f.buildRegistration(3, 3))
	f.expectApplied(f.buildPromotion(3, map[uint64]uint64{1: 5, 3: 5}))
	if term := f.getShard().UnverifiedTerm; term != 4 {
		t.Errorf("unverified_term=%d after an unverified promotion, expected 4", term)
	}
	if shard := cluster.RecoverState(f.state, buildReports(f.state), 0).State.GetShard(1); shard.UnverifiedTerm != shard.PrimaryTerm {
		t.Errorf("the recovered shard is {%v}, expected its term to be unverified", shard)
	}
}

func TestPromotionOfABaseCopyIsVerifiedOnlyByAVerifiedReply(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		f := newFixture(t, 2)
		f.expectApplied(f.buildRemoval(3))
		noop := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.NewTermID([]byte("0123456789abcdef"))}
		f.expectApplied(f.buildShardChange(&protocol.ShardChange{Removals: []protocol.CopyID{2}, LogCopyNodeIds: []protocol.NodeID{4},
			LogStart: lineage.New(noop, protocol.Position{Term: 1, SeqNo: 10}).EncodeLogStart()}))
		logCopyID := f.getShard().InSync[2].Id
		f.expectApplied(f.buildAddition(logCopyID))
		if f.getShard().FindBaseCopy(2) == nil {
			t.Fatalf("the shard is {%v}, expected base copy 2", f.getShard())
		}
		f.expectRefused(f.buildPromotion(2, map[uint64]uint64{2: 19, logCopyID: 20}), "highest position")
		lastSeqNos, expectedTerm := map[uint64]uint64{2: 20, logCopyID: 20}, uint64(0)
		if hasRestarted {
			f.expectApplied(f.buildRegistration(1, 1))
			f.expectApplied(f.buildRegistration(4, 4))
			lastSeqNos[1], expectedTerm = 20, 2
		}
		f.expectApplied(f.buildPromotion(2, lastSeqNos))
		if term := f.getShard().UnverifiedTerm; term != expectedTerm {
			t.Errorf("hasRestarted=%t: unverified_term=%d, expected %d", hasRestarted, term, expectedTerm)
		}
	}
}

// Copy 1 has the unmarked writes 9 and 10 of term 1, and the others have started term 2 at seq_no 9.
func TestRecoveryReportsUnmarkedWritesUnlessOnlyVerifiedMembersHaveLedSince(t *testing.T) {
	for name, test := range map[string]struct {
		savedTerm, unverifiedTerm uint64
		isReported                bool
	}{
		"verified promotion":   {2, 0, false},
		"unverified promotion": {2, 2, true},
		"unsaved promotion":    {1, 0, true},
	} {
		base := *newFixture(t, 2).state
		base.GetShard(1).PrimaryTerm, base.GetShard(1).UnverifiedTerm = test.savedTerm, test.unverifiedTerm
		reports := buildReports(&base)
		for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
			report := reports[nodeID].Copies[0]
			report.LastTerm, report.LastSeqNo, report.CommittedSeqNo, report.TermStarts = 1, 10, 8, []*protocol.TermStart{{Term: 1, SeqNo: 1}}
			if report.UnmarkedWriteSeqNo = 10; nodeID > 1 {
				report.LastTerm, report.TermStarts = 2, append(report.TermStarts, &protocol.TermStart{Term: 2, SeqNo: 9})
			}
		}
		recovery := cluster.RecoverState(&base, reports, 0)
		isReported := strings.Contains(strings.Join(recovery.Risks, "\n"), "node1 has writes from seq_no 9 through 10")
		if isReported != test.isReported || isReported != (len(recovery.Risks) == 1) || isReported != recovery.State.GetShard(1).IsCopyKept(1, 1) {
			t.Errorf("%s: risks=%q and shard={%v}, expected isReported=%t, and only then a kept copy", name, recovery.Risks, recovery.State.GetShard(1), test.isReported)
		}
	}
}

// Copy 1 ends with the unmarked writes 9 and 10 of term 1. The others have started each of laterTerms, the first at seq_no 9.
func TestRecoveryProvesUnmarkedWritesAcrossUnverifiedTerms(t *testing.T) {
	for name, test := range map[string]struct {
		ranges         [][2]uint64
		unverifiedTerm uint64
		laterTerms     []uint64
		isReported     bool
	}{
		"verified term first":           {[][2]uint64{{0, 2}}, 3, []uint64{2, 3}, false},
		"two recoveries":                {[][2]uint64{{1, 2}, {100, 100}}, 200, []uint64{2, 100, 200}, false},
		"unverified term first":         {[][2]uint64{{0, 1}, {2, 3}}, 4, []uint64{2, 3, 4}, true},
		"log lacks a range's last term": {[][2]uint64{{0, 3}}, 4, []uint64{2, 4}, true},
		"log lacks a later range":       {[][2]uint64{{0, 2}, {3, 3}}, 4, []uint64{2, 4}, true},
		"unsaved term":                  {[][2]uint64{{0, 2}}, 100, []uint64{2, 3, 100}, true},
		"discarded range":               {[][2]uint64{{3, 4}}, 5, []uint64{2, 3, 4, 5}, true},
	} {
		base := newFixture(t, 2).state
		shard := base.GetShard(1)
		shard.PrimaryTerm, shard.UnverifiedTerm = test.unverifiedTerm, test.unverifiedTerm
		for _, terms := range test.ranges {
			shard.EarlierTermRanges = append(shard.EarlierTermRanges, &protocol.TermRange{FirstTerm: terms[0], LastTerm: terms[1]})
		}
		reports := buildReports(base)
		for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
			report := reports[nodeID].Copies[0]
			report.LastTerm, report.LastSeqNo, report.CommittedSeqNo, report.TermStarts = 1, 10, 8, []*protocol.TermStart{{Term: 1, SeqNo: 1}}
			if nodeID == 1 {
				report.UnmarkedWriteSeqNo = 10
				continue
			}
			for index, term := range test.laterTerms {
				report.LastTerm, report.LastSeqNo = term, uint64(9+index)
				report.TermStarts = append(report.TermStarts, &protocol.TermStart{Term: term, SeqNo: report.LastSeqNo})
			}
		}
		risks := cluster.RecoverState(base, reports, 0).Risks
		if isReported := strings.Contains(strings.Join(risks, "\n"), "node1 has writes from seq_no 9 through 10"); isReported != test.isReported || !isReported && len(risks) > 0 {
			t.Errorf("%s: risks=%q, expected isReported=%t", name, risks, test.isReported)
		}
	}
}

// Copy 1 has committed the writes 9 and 10 of term 1. The others have lost them, and end with the unmarked write 10 of term 2.
func TestRecoveryReportsUnmarkedWritesOfALaterTermThanThePrimaryHas(t *testing.T) {
	base := newFixture(t, 2).state
	base.GetShard(1).PrimaryTerm, base.GetShard(1).UnverifiedTerm = 2, 2
	reports := buildReports(base)
	for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
		report := reports[nodeID].Copies[0]
		report.LastTerm, report.LastSeqNo, report.CommittedSeqNo, report.TermStarts = 1, 10, 10, []*protocol.TermStart{{Term: 1, SeqNo: 1}}
		if nodeID > 1 {
			report.LastTerm, report.CommittedSeqNo, report.CommittedWriteSeqNo, report.UnmarkedWriteSeqNo = 2, 9, new(uint64(8)), 10
			report.TermStarts = append(report.TermStarts, &protocol.TermStart{Term: 2, SeqNo: 9})
		}
	}
	recovery := cluster.RecoverState(base, reports, 0)
	shard := recovery.State.GetShard(1)
	if shard.PrimaryCopyId != 1 || len(recovery.Risks) != 2 || !shard.IsCopyKept(2, 2) || !shard.IsCopyKept(3, 3) {
		t.Errorf("risks=%q and shard={%v}, expected primary copy 1, and the others to be named and kept", recovery.Risks, shard)
	}
}

func TestShardKeepsTheLatestTermRanges(t *testing.T) {
	f := newFixture(t, 2)
	for range 6 {
		f.expectApplied(f.buildRegistration(1, 1))
		f.expectApplied(f.buildRegistration(2, 2))
		f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 5, 2: 5}))
	}
	if ranges := f.getShard().EarlierTermRanges; len(ranges) != 4 || ranges[0].FirstTerm != 3 || ranges[3].LastTerm != 6 {
		t.Errorf("earlier_term_ranges=%v, expected one for each of the terms 3 through 6", ranges)
	}
}
