package lineage

import (
	"math"

	"syncset/internal/core/protocol"
)

// Relation says what one log is to another.
type Relation uint8

const (
	// Unknown means that ids are missing, and that the term numbers show no difference.
	Unknown Relation = iota
	// Equal logs have the same entries.
	Equal
	// Ancestor means that the first log is a proper prefix of the second.
	Ancestor
	// Descendant means that the second log is a proper prefix of the first.
	Descendant
	// Diverged logs have different entries at some seq_no. That is normal for uncommitted entries, so a caller that
	// looks for lost writes considers only the committed part; see CountMissingEntries.
	Diverged
)

// String returns the relation's name in lower case.
func (r Relation) String() string {
	return [...]string{"unknown", "equal", "ancestor", "descendant", "diverged"}[r]
}

// Comparison is the result of Compare.
type Comparison struct {
	Relation Relation
	// CommonSeqNo is the highest seq_no through which both logs are proven to be equal.
	CommonSeqNo uint64
	// ConflictSeqNo is the lowest seq_no at which they are proven to differ, and zero unless Relation is Diverged.
	// It is CommonSeqNo+1 if both lineages are complete and have all ids.
	ConflictSeqNo uint64
}

// Compare returns what the log of a is to the log of b. It claims only what the lineages prove.
func Compare(a, b Lineage) Comparison {
	result := Comparison{CommonSeqNo: findCommonSeqNo(a, b)}
	switch endsA, endsB := result.CommonSeqNo == a.Last.SeqNo, result.CommonSeqNo == b.Last.SeqNo; {
	case endsA && endsB:
		result.Relation = Equal
	case endsA:
		result.Relation = Ancestor
	case endsB:
		result.Relation = Descendant
	default:
		if result.ConflictSeqNo = findConflictSeqNo(a, b, result.CommonSeqNo); result.ConflictSeqNo != 0 {
			result.Relation = Diverged
		}
	}
	return result
}

// CountMissingEntries returns how many of the entries of a through seqNo the log of b is proven to lack. They are the last ones.
func CountMissingEntries(a Lineage, seqNo uint64, b Lineage) uint64 {
	lastSharedSeqNo := b.Last.SeqNo
	if comparison := Compare(a, b); comparison.Relation == Diverged {
		lastSharedSeqNo = comparison.ConflictSeqNo - 1
	}
	return seqNo - min(seqNo, lastSharedSeqNo)
}

// findCommonSeqNo returns the last seq_no that both logs have in the latest term whose id they share, or zero.
func findCommonSeqNo(a, b Lineage) uint64 {
	for indexA, indexB := len(a.Terms)-1, len(b.Terms)-1; indexA >= 0 && indexB >= 0; {
		switch termA, termB := a.Terms[indexA], b.Terms[indexB]; {
		case termA == termB && !termA.ID.IsZero():
			return min(a.describeEntry(termA.SeqNo).lastSeqNo, b.describeEntry(termB.SeqNo).lastSeqNo)
		case termA.Term > termB.Term:
			indexA--
		default:
			indexB--
		}
	}
	return 0
}

// findConflictSeqNo returns the first seq_no after commonSeqNo whose entries are proven to differ, or zero.
func findConflictSeqNo(a, b Lineage, commonSeqNo uint64) uint64 {
	for seqNo := commonSeqNo; seqNo < min(a.Last.SeqNo, b.Last.SeqNo); {
		entryA, entryB := a.describeEntry(seqNo+1), b.describeEntry(seqNo+1)
		if entryA.conflictsWith(entryB) {
			return seqNo + 1
		}
		seqNo = min(entryA.lastSeqNo, entryB.lastSeqNo)
	}
	return 0
}

// entryDescription is what a lineage proves about an entry, and about all later ones through lastSeqNo.
type entryDescription struct {
	minTerm, maxTerm uint64
	// term is zero if the entry precedes Lineage.Terms.
	term      protocol.LineageElement
	lastSeqNo uint64
}

func (l Lineage) describeEntry(seqNo uint64) entryDescription {
	count := l.Terms.countStartedThrough(seqNo)
	description := entryDescription{maxTerm: math.MaxUint64, lastSeqNo: l.Last.SeqNo}
	if count < len(l.Terms) {
		description.maxTerm, description.lastSeqNo = l.Terms[count].Term-1, l.Terms[count].SeqNo-1
	}
	switch {
	case count > 0:
		description.term = l.Terms[count-1]
		description.minTerm, description.maxTerm = description.term.Term, description.term.Term
	case len(l.Terms) > 0 || l.Last.Term == 0:
	case seqNo == l.Last.SeqNo:
		description.minTerm, description.maxTerm = l.Last.Term, l.Last.Term
	default:
		description.maxTerm, description.lastSeqNo = l.Last.Term, l.Last.SeqNo-1
	}
	return description
}

func (d entryDescription) conflictsWith(other entryDescription) bool {
	hasOtherStart := d.term.SeqNo != 0 && other.term.SeqNo != 0 && d.term.SeqNo != other.term.SeqNo
	hasOtherID := !d.term.ID.IsZero() && !other.term.ID.IsZero() && d.term.ID != other.term.ID
	return d.maxTerm < other.minTerm || other.maxTerm < d.minTerm || hasOtherStart || hasOtherID
}
