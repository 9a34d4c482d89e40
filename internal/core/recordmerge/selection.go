package recordmerge

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// Copy describes one salvaged copy. Any of its values may be lower or shorter than the truth, if its files are damaged.
type Copy struct {
	// History includes the uncommitted entries.
	History lineage.Lineage
	// CommittedSeqNo is the highest seq_no that the copy knows to be committed.
	CommittedSeqNo uint64
	// Summary is that of a prefix of the committed entries. HasAllRecords is set if all records of that prefix were read.
	Summary       partition.Summary
	HasAllRecords bool
	// No term after LastLossTerm and through LastKnownTerm has begun with an acceptance of data loss, or with an unverified primary.
	LastLossTerm, LastKnownTerm uint64
	// IsQuarantined marks the entries that a copy has discarded. They are selected although a later term has replaced them.
	IsQuarantined bool
}

// Record is one version of a key in one copy.
type Record struct {
	protocol.Document
	CopyIndex int
}

// Selected is a record that SelectRecords has chosen.
type Selected struct {
	*Record
	// Offered is the origin for the record's merge. It is empty if no copy knows that the record's entry has committed.
	// Such a record must not be merged, because a term that none of the copies has seen may have replaced its entry.
	// It is also empty if another copy may have removed the record.
	Offered protocol.Origin
	// UncommittedOrigin lets an operator merge a record of the first kind anyway, without replacing a later write.
	UncommittedOrigin protocol.Origin
}

// Selector chooses the records to offer from a set of copies of one shard.
type Selector struct {
	copies []Copy
	// comparisons has the comparison of each pair of copies.
	comparisons [][]lineage.Comparison
	exportID    uint32
}

// NewSelector keeps copies, which Record.CopyIndex refers to.
func NewSelector(copies []Copy) *Selector {
	s := &Selector{copies: copies, comparisons: make([][]lineage.Comparison, len(copies))}
	for i := range copies {
		encoded, _ := copies[i].History.AppendBinary(nil)
		s.exportID += uint32(xxh3.Hash(encoded))
		for j := range copies {
			s.comparisons[i] = append(s.comparisons[i], lineage.Compare(copies[i].History, copies[j].History))
		}
	}
	return s
}

type candidate struct {
	*Record
	// isCommitted is set if the copy at witnessIndex has committed the record's entry.
	isCommitted  bool
	witnessIndex int
}

// SelectRecords takes all records of one key, and returns the last one of each history that still exists there.
// Committed records come first, and then those with higher positions.
func (s *Selector) SelectRecords(records []Record) (selected []Selected) {
	candidates := make([]candidate, len(records))
	for i := range records {
		candidates[i] = s.findWitness(&records[i])
	}
	slices.SortStableFunc(candidates, s.compareCandidates)
	for i, c := range candidates {
		isDuplicate := slices.ContainsFunc(candidates[:i], func(other candidate) bool { return s.isDuplicate(c, other) })
		if isDuplicate || slices.ContainsFunc(candidates, func(other candidate) bool { return s.isOverwritten(c, other) }) {
			continue
		}
		switch witness := &s.copies[c.witnessIndex]; {
		case !c.isCommitted && (witness.IsQuarantined || !s.isReplaced(c.Record)):
			selected = append(selected, Selected{Record: c.Record, UncommittedOrigin: s.buildUncommittedOrigin(c.Record)})
		case s.mayBeRemoved(c, records):
			selected = append(selected, Selected{Record: c.Record})
		case !c.isCommitted || s.isRemoved(c.Record, records):
		case s.mayBePurged(c.Record, records):
			selected = append(selected, Selected{Record: c.Record})
		default:
			offered := origin{c.SeqNo, witness.History.TruncateAfter(witness.CommittedSeqNo), s.findPurgeHorizon(c.witnessIndex), uint64(s.exportID)}
			selected = append(selected, Selected{Record: c.Record, Offered: offered.encodeOrigin()})
		}
	}
	return selected
}

// buildUncommittedOrigin returns the unknown origin if the copy of r has truncated its entry.
func (s *Selector) buildUncommittedOrigin(r *Record) protocol.Origin {
	if !s.isInLog(r, r.CopyIndex) {
		return ""
	}
	return origin{seqNo: r.SeqNo, history: s.copies[r.CopyIndex].History, exportID: uint64(s.exportID)}.encodeOrigin()
}

// findPurgeHorizon also asks the other copies of the history, because a log copy has no summary.
func (s *Selector) findPurgeHorizon(copyIndex int) (horizon uint64) {
	for otherIndex, comparison := range s.comparisons[copyIndex] {
		if other := s.copies[otherIndex].Summary.PurgeHorizon; otherIndex == copyIndex || other <= comparison.CommonSeqNo {
			horizon = max(horizon, other)
		}
	}
	return horizon
}

// compareCandidates prefers a copy with a lineage among equal committed records, because only the first of them is judged.
func (s *Selector) compareCandidates(a, b candidate) int {
	getLineageRank := func(c candidate) int { return min(len(s.copies[c.witnessIndex].History.Terms), 1) }
	switch {
	case a.isCommitted && b.isCommitted:
		return cmp.Or(b.Compare(a.Position), cmp.Compare(getLineageRank(b), getLineageRank(a)))
	case a.isCommitted == b.isCommitted:
		return b.Compare(a.Position)
	case a.isCommitted:
		return -1
	default:
		return 1
	}
}

// findWitness prefers the record's own copy, unless another has the longer history.
func (s *Selector) findWitness(r *Record) candidate {
	c := candidate{Record: r, witnessIndex: r.CopyIndex, isCommitted: s.isCommittedIn(r, r.CopyIndex)}
	for copyIndex := range s.copies {
		if s.isCommittedIn(r, copyIndex) && (!c.isCommitted || s.copies[copyIndex].CommittedSeqNo > s.copies[c.witnessIndex].CommittedSeqNo) {
			c.isCommitted, c.witnessIndex = true, copyIndex
		}
	}
	return c
}

// isInLog reports whether the log of the copy at copyIndex is proven to have had the entry of r.
func (s *Selector) isInLog(r *Record, copyIndex int) bool {
	// A truncated entry is read again if the record of its truncation is unreadable.
	if term := s.copies[r.CopyIndex].History.FindTerm(r.SeqNo).Term; cmp.Or(term, r.Term) != r.Term {
		return false
	}
	return copyIndex == r.CopyIndex || r.SeqNo <= s.comparisons[r.CopyIndex][copyIndex].CommonSeqNo
}

func (s *Selector) isCommittedIn(r *Record, copyIndex int) bool {
	return r.SeqNo <= s.copies[copyIndex].CommittedSeqNo && s.isInLog(r, copyIndex)
}

// isDuplicate needs no ids, because offering either of two equal records stores the same.
func (s *Selector) isDuplicate(c, other candidate) bool {
	conflictSeqNo := s.comparisons[c.CopyIndex][other.CopyIndex].ConflictSeqNo
	return c.Position == other.Position && (conflictSeqNo == 0 || conflictSeqNo > c.SeqNo) &&
		c.Version == other.Version && c.IsLive == other.IsLive && bytes.Equal(c.Source, other.Source)
}

// isOverwritten reports whether other follows c in one history, or is a merged copy of c or of such a record.
// An uncommitted record never hides a committed one.
func (s *Selector) isOverwritten(c, other candidate) bool {
	if c.isCommitted && !other.isCommitted {
		return false
	}
	return c.SeqNo < other.SeqNo && s.isInLog(c.Record, other.CopyIndex) ||
		c.isCommitted && origin{seqNo: c.SeqNo, history: s.copies[c.witnessIndex].History}.isAtOrBefore(decodeOrigin(other.Origin))
}

// isReplaced reports whether an ordinary promotion has committed a later term at or before r, which was therefore never acknowledged.
func (s *Selector) isReplaced(r *Record) bool {
	own := &s.copies[r.CopyIndex]
	for copyIndex := range s.copies {
		other, conflictSeqNo := &s.copies[copyIndex], s.comparisons[r.CopyIndex][copyIndex].ConflictSeqNo
		isSameHistory := other.LastLossTerm == own.LastLossTerm && other.LastLossTerm <= r.Term && (conflictSeqNo == 0 || conflictSeqNo > min(own.CommittedSeqNo, r.SeqNo-1))
		if term := other.History.FindTerm(min(r.SeqNo, other.CommittedSeqNo)).Term; isSameHistory && r.Term < term && term <= other.LastKnownTerm {
			return true
		}
	}
	return false
}

// isRemoved reports whether a copy that has committed r has since expired it, or has purged it or its key's later tombstone.
func (s *Selector) isRemoved(r *Record, records []Record) bool {
	for copyIndex := range s.copies {
		if s.isCommittedIn(r, copyIndex) && s.isRemovedFrom(r, records, copyIndex) {
			return true
		}
	}
	return false
}

// mayBeRemoved is isRemoved for a copy that has lost its lineage. An equal term number proves nothing, so the record is listed without an origin.
func (s *Selector) mayBeRemoved(c candidate, records []Record) bool {
	if !c.isCommitted || len(s.copies[c.witnessIndex].History.Terms) > 0 {
		return false
	}
	for copyIndex := range s.copies {
		if s.copies[copyIndex].History.FindTerm(c.SeqNo).Term == c.Term && s.isRemovedFrom(c.Record, records, copyIndex) {
			return true
		}
	}
	return false
}

// mayBePurged reports whether a damaged copy that has committed r has purged tombstones which every copy with r has missed.
// The damaged copy then lacks r either because its block is unreadable, or because one of those tombstones has deleted it.
func (s *Selector) mayBePurged(r *Record, records []Record) bool {
	for copyIndex := range s.copies {
		horizon := s.copies[copyIndex].Summary.PurgeHorizon
		hasSeenPurges := func(held Record) bool {
			isCommon := held.CopyIndex == copyIndex || s.comparisons[held.CopyIndex][copyIndex].CommonSeqNo >= horizon
			return held.Position == r.Position && isCommon && s.copies[held.CopyIndex].CommittedSeqNo >= horizon
		}
		if r.IsLive && r.SeqNo < horizon && s.isCommittedIn(r, copyIndex) && !slices.ContainsFunc(records, hasSeenPurges) {
			return true
		}
	}
	return false
}

// isRemovedFrom assumes that the copy at copyIndex has committed r.
func (s *Selector) isRemovedFrom(r *Record, records []Record, copyIndex int) bool {
	other := &s.copies[copyIndex]
	isPresent := slices.ContainsFunc(records, func(stored Record) bool { return stored.CopyIndex == copyIndex && stored.SeqNo == r.SeqNo })
	return r.IsLive && r.SeqNo <= other.Summary.ExpiryHorizon || other.HasAllRecords && !isPresent && r.SeqNo <= other.Summary.RemovedSeqNo
}
