// Package timeline maps ranges of a shard's seq_no to times.
//
// Each range, or mark, has two times. Its wall time is the control-plane leader's when the range's entries were
// numbered. It serves display and restores, and no safety property depends on it. Its stamp is a reading of the retention
// clock from after those entries had committed, and decides when their documents expire and their tombstones are purged.
//
// A Timeline is a function of the log, so all copies have the same one at the same position. Its rules, thinning
// included, are therefore part of the log's format.
package timeline

import (
	"slices"
	"sort"
	"time"

	"syncset/internal/core/protocol"
)

// MaxMarkDuration bounds the wall time over which a primary adds entries to one mark.
const MaxMarkDuration = time.Second

// Mark describes the entries after the previous mark's LastSeqNo. It never ends inside an atomic group.
type Mark struct {
	// LastSeqNo is that of an entry with a key.
	LastSeqNo uint64
	// DocumentCount counts the live documents whose latest entry is in the mark.
	DocumentCount uint64
	// LastTombstoneSeqNo is that of the mark's last deletion, or zero. The first mark also has the deletions before it.
	LastTombstoneSeqNo uint64
	// FirstTimeMs and LastTimeMs are the Unix times at which the first and the last of the marks began that thinning has
	// merged into this one.
	FirstTimeMs, LastTimeMs int64
	// Stamp is valid in the marks of ListStamped. It can be negative in a restored index.
	Stamp int64
}

// Timeline is empty until an entry has a protocol.TimeMark. Its methods modify the marks in place, so a timeline that must
// outlast them needs Clone.
type Timeline struct {
	// firstSeqNo is the first entry of the first mark. Nothing is known about the times of earlier ones.
	firstSeqNo uint64
	marks      []Mark
	// stampedCount is the number of leading marks that have a stamp.
	stampedCount int
	// addedCount counts the marks that a protocol.TimeMark has started since the last thinning.
	addedCount int
}

// IsZero reports whether the timeline has no mark.
func (t *Timeline) IsZero() bool {
	return len(t.marks) == 0
}

// Clone returns a copy that shares no memory with t.
func (t *Timeline) Clone() Timeline {
	clone := *t
	clone.marks = slices.Clone(t.marks)
	return clone
}

// ListMarks returns all marks, oldest first. The caller must not modify them.
func (t *Timeline) ListMarks() []Mark {
	return t.marks
}

// ListStamped returns the marks that have a stamp, oldest first. The caller must not modify them.
func (t *Timeline) ListStamped() []Mark {
	return t.marks[:t.stampedCount]
}

// GetLastMark returns the zero Mark if there is none.
func (t *Timeline) GetLastMark() Mark {
	if t.IsZero() {
		return Mark{}
	}
	return t.marks[len(t.marks)-1]
}

// CountMarksThrough returns the number of marks that end at or before seqNo.
func (t *Timeline) CountMarksThrough(seqNo uint64) int {
	return sort.Search(len(t.marks), func(index int) bool { return t.marks[index].LastSeqNo > seqNo })
}

// FindTime returns bounds of the leader's Unix time at which the entry with a key at seqNo was numbered. They are
// MaxMarkDuration apart for a recent entry, and at most a sixteenth of its age more for an old one.
func (t *Timeline) FindTime(seqNo uint64) (minTimeMs, maxTimeMs int64, isFound bool) {
	mark := t.findMark(seqNo)
	if mark == nil {
		return 0, 0, false
	}
	return mark.FirstTimeMs, mark.LastTimeMs + MaxMarkDuration.Milliseconds(), true
}

// FindSeqNo returns the end of the leading marks whose entries were all numbered before the Unix time timeMs. isFound is
// false if there is no such mark. If the leader's clock has stepped back, the first occurrence of timeMs counts.
func (t *Timeline) FindSeqNo(timeMs int64) (seqNo uint64, isFound bool) {
	for _, mark := range t.marks {
		if mark.LastTimeMs+MaxMarkDuration.Milliseconds() > timeMs {
			break
		}
		seqNo = mark.LastSeqNo
	}
	return seqNo, seqNo != 0
}

func (t *Timeline) findMark(seqNo uint64) *Mark {
	if seqNo < t.firstSeqNo || seqNo > t.GetLastMark().LastSeqNo || t.IsZero() {
		return nil
	}
	return &t.marks[t.CountMarksThrough(seqNo-1)]
}

// ApplyStamp stamps the marks that end at or before stamp.SeqNo and have no stamp.
func (t *Timeline) ApplyStamp(stamp protocol.Stamp) {
	for ; t.stampedCount < len(t.marks) && t.marks[t.stampedCount].LastSeqNo <= stamp.SeqNo; t.stampedCount++ {
		t.marks[t.stampedCount].Stamp = stamp.ClockNs
	}
}

// ConvertStamps replaces each stamp by the result of convert.
func (t *Timeline) ConvertStamps(convert func(stamp int64) int64) {
	for i := range t.ListStamped() {
		t.marks[i].Stamp = convert(t.marks[i].Stamp)
	}
}

// Log is what a Timeline needs to know about the entries before the one that it adds.
type Log interface {
	// HasBoundaryBetween reports whether the end of a partition, or of the expired documents, separates the two entries.
	HasBoundaryBetween(afterSeqNo, beforeSeqNo uint64) bool
	// GetExpiryHorizon returns the seq_no through which documents have expired.
	GetExpiryHorizon() uint64
	// GetLastTombstoneSeqNo returns the seq_no of the last unpurged tombstone, or zero.
	GetLastTombstoneSeqNo() uint64
}

// AddEntry adds an entry with a key, after its stamps have been applied. The entry starts a mark if it has a
// TimeMark, if the last mark has a stamp, or if a boundary separates it from that mark.
func (t *Timeline) AddEntry(entry *protocol.Entry, log Log) {
	switch count := len(t.marks); {
	case entry.TimeMark != nil:
		t.addMark(entry.SeqNo, entry.TimeMark.WallTimeMs, log)
		if t.addedCount++; t.addedCount == thinningPeriod {
			t.thinMarks(log, entry.TimeMark.PausedSeqNo)
			t.addedCount = 0
		}
	case count == 0:
		return
	case t.stampedCount == count || log.HasBoundaryBetween(t.marks[count-1].LastSeqNo, entry.SeqNo):
		t.addMark(entry.SeqNo, t.marks[count-1].LastTimeMs, log)
	}
	last := &t.marks[len(t.marks)-1]
	last.LastSeqNo = entry.SeqNo
	if entry.Operation.IsDeletion() {
		last.LastTombstoneSeqNo = entry.SeqNo
	} else {
		last.DocumentCount++
	}
}

func (t *Timeline) addMark(seqNo uint64, timeMs int64, log Log) {
	mark := Mark{LastSeqNo: seqNo, FirstTimeMs: timeMs, LastTimeMs: timeMs}
	if t.IsZero() {
		t.firstSeqNo, mark.LastTombstoneSeqNo = seqNo, log.GetLastTombstoneSeqNo()
	}
	t.marks = append(t.marks, mark)
}

// RemoveDocument uncounts the live document at seqNo. The marks do not count a document from before them.
func (t *Timeline) RemoveDocument(seqNo uint64) {
	if mark := t.findMark(seqNo); mark != nil {
		mark.DocumentCount--
	}
}

// RemoveDocumentsThrough uncounts the documents of the marks that end at or before seqNo.
func (t *Timeline) RemoveDocumentsThrough(seqNo uint64) {
	for i := range t.CountMarksThrough(seqNo) {
		t.marks[i].DocumentCount = 0
	}
}

// CountDocuments returns the number of live documents in the marks that end after afterSeqNo and at or before throughSeqNo.
func (t *Timeline) CountDocuments(afterSeqNo, throughSeqNo uint64) (count uint64) {
	for _, mark := range t.marks[t.CountMarksThrough(afterSeqNo):t.CountMarksThrough(throughSeqNo)] {
		count += mark.DocumentCount
	}
	return count
}
