package lineage

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

// modelLog is a complete log. The Version of each entry is unique, so the model compares logs without term ids.
type modelLog []protocol.Entry

// generateLogs returns logs that fork from one another, and that often reuse term numbers.
func generateLogs(random *rand.Rand) []modelLog {
	logs, entryCount := []modelLog{nil}, uint64(0)
	for range 1 + random.IntN(8) {
		parent := logs[random.IntN(len(logs))]
		log := slices.Clone(parent[:len(parent)-random.IntN(min(len(parent), 4)+1)])
		term := 1 + random.Uint64N(2)
		if len(log) > 0 {
			term += log[len(log)-1].Term
		}
		for index := range 1 + random.IntN(4) {
			entryCount++
			entry := protocol.Entry{Operation: protocol.OperationCreate}
			if index == 0 {
				entry = protocol.NewNoop(protocol.TermID(binary.BigEndian.AppendUint64(make([]byte, 8), entryCount)))
			}
			entry.Position, entry.Version = protocol.Position{Term: term, SeqNo: uint64(len(log) + 1)}, entryCount
			log = append(log, entry)
		}
		logs = append(logs, log, log[:random.IntN(len(log))])
	}
	return logs
}

func compareLogs(a, b modelLog) Comparison {
	commonCount := 0
	for commonCount < min(len(a), len(b)) && a[commonCount].Version == b[commonCount].Version {
		commonCount++
	}
	result := Comparison{CommonSeqNo: uint64(commonCount)}
	switch {
	case commonCount == len(a) && commonCount == len(b):
		result.Relation = Equal
	case commonCount == len(a):
		result.Relation = Ancestor
	case commonCount == len(b):
		result.Relation = Descendant
	default:
		result.Relation, result.ConflictSeqNo = Diverged, result.CommonSeqNo+1
	}
	return result
}

// degradeLineage drops the oldest terms and some ids, as earlier releases do.
func degradeLineage(random *rand.Rand, complete Lineage) Lineage {
	terms := slices.Clone(complete.Terms[random.IntN(2)*random.IntN(len(complete.Terms)+1):])
	for i := range terms {
		if random.IntN(2) == 0 {
			terms[i].ID = protocol.TermID{}
		}
	}
	return Lineage{Terms: terms, Last: complete.Last}
}

// findLastSharedSeqNo returns the last seq_no at which both lineages name one id.
func findLastSharedSeqNo(a, b Lineage) uint64 {
	for seqNo := min(a.Last.SeqNo, b.Last.SeqNo); seqNo > 0; seqNo-- {
		if id := a.FindTerm(seqNo).ID; !id.IsZero() && id == b.FindTerm(seqNo).ID {
			return seqNo
		}
	}
	return 0
}

// hasKnownTermConflict reports whether both lineages name the term of some entry, and the numbers differ.
func hasKnownTermConflict(a, b Lineage) bool {
	for seqNo := min(a.Last.SeqNo, b.Last.SeqNo); seqNo > 0; seqNo-- {
		if termA, termB := a.TruncateAfter(seqNo).Last.Term, b.TruncateAfter(seqNo).Last.Term; termA != 0 && termB != 0 && termA != termB {
			return true
		}
	}
	return false
}

func TestCompareAgreesWithTheLogs(t *testing.T) {
	degradedCounts := map[Relation]int{}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		logs := generateLogs(random)
		for _, logA := range logs {
			for _, logB := range logs {
				a, b, expected := Lineage{}.AppendEntries(logA), Lineage{}.AppendEntries(logB), compareLogs(logA, logB)
				if actual := Compare(a, b); actual != expected {
					t.Fatalf("seed %d: Compare(%v, %v)=%+v, expected %+v", seed, a, b, actual, expected)
				}
				length := random.IntN(len(logA) + 1)
				if actual, expected := CountMissingEntries(a, uint64(length), b), uint64(length)-compareLogs(logA[:length], logB).CommonSeqNo; actual != expected {
					t.Fatalf("seed %d: CountMissingEntries(%v, %d, %v)=%d, expected %d", seed, a, length, b, actual, expected)
				}
				a, b, expected = degradeLineage(random, a).TruncateAfter(uint64(length)), degradeLineage(random, b), compareLogs(logA[:length], logB)
				actual := Compare(a, b)
				degradedCounts[actual.Relation]++
				isSound := (actual.Relation == Unknown || actual.Relation == expected.Relation) && actual.CommonSeqNo <= expected.CommonSeqNo &&
					(actual.Relation != Diverged || actual.ConflictSeqNo >= expected.ConflictSeqNo)
				isComplete := actual.CommonSeqNo == findLastSharedSeqNo(a, b) && (actual.Relation == Diverged || !hasKnownTermConflict(a, b))
				if !isSound || !isComplete || !a.IsValid() {
					t.Fatalf("seed %d: Compare(%v, %v)=%+v with isSound=%t and isComplete=%t; the logs give %+v", seed, a, b, actual, isSound, isComplete, expected)
				}
			}
		}
	}
	if len(degradedCounts) != 5 {
		t.Errorf("incomplete lineages gave the relations %v, expected all five", degradedCounts)
	}
}
