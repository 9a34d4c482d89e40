package partition

import (
	"cmp"
	"math"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// No time mark spans two partitions, and each counts its live documents. So the leading marks of a partition can expire
// without the others, and all counts stay exact.

// NeedsTarget reports whether an entry that replaces or deletes the live document at seqNo must have Entry.TargetSeqNo.
func (s *Summary) NeedsTarget(seqNo uint64) bool {
	return !s.Timeline.IsZero() || seqNo <= s.GetLastCloseSeqNo()
}

// HasBoundaryBetween implements timeline.Log.
func (s *Summary) HasBoundaryBetween(afterSeqNo, beforeSeqNo uint64) bool {
	return afterSeqNo <= s.ExpiryHorizon && s.ExpiryHorizon < beforeSeqNo || s.countClosedThrough(afterSeqNo) < s.countClosedThrough(beforeSeqNo)
}

// GetExpiryHorizon implements timeline.Log.
func (s *Summary) GetExpiryHorizon() uint64 {
	return s.ExpiryHorizon
}

// GetLastTombstoneSeqNo implements timeline.Log.
func (s *Summary) GetLastTombstoneSeqNo() uint64 {
	return s.LastTombstoneSeqNo
}

func (s *Summary) extendTimeline(entry *protocol.Entry) {
	if entry.TimeMark != nil {
		for _, stamp := range entry.TimeMark.Stamps {
			s.Timeline.ApplyStamp(stamp)
		}
	}
	if entry.Operation.HasKey() {
		s.Timeline.AddEntry(entry, s)
	}
}

// expireMarks follows the expiry of the partitions through targetSeqNo, and expires the marks of the next one through it.
func (s *Summary) expireMarks(targetSeqNo uint64) {
	expiredMarks := s.Timeline.ListMarks()[:s.Timeline.CountMarksThrough(targetSeqNo)]
	if len(expiredMarks) > 0 && expiredMarks[len(expiredMarks)-1].LastSeqNo > s.ExpiryHorizon {
		horizon := expiredMarks[len(expiredMarks)-1].LastSeqNo
		owner := s.FindPartition(horizon)
		// The difference includes the documents from before the first mark.
		expiredCount := owner.DocumentCount - s.Timeline.CountDocuments(horizon, owner.getEndSeqNo())
		if s.ExpiryHorizon = horizon; expiredCount > 0 {
			owner.DocumentCount, s.DocumentCount = owner.DocumentCount-expiredCount, s.DocumentCount-expiredCount
			s.RemovedSeqNo = max(s.RemovedSeqNo, min(horizon, owner.LastWriteSeqNo))
		}
	}
	s.Timeline.RemoveDocumentsThrough(s.ExpiryHorizon)
}

func (p *Partition) getEndSeqNo() uint64 {
	return cmp.Or(p.CloseSeqNo, math.MaxUint64)
}

// FindExpiredClose returns the end of the last partition whose stamp is at most maxStamp, or zero. A stamp also holds
// for all earlier entries, whose own can be higher after an election.
func (s *Summary) FindExpiredClose(maxStamp int64) uint64 {
	for _, closed := range slices.Backward(s.Closed) {
		if closed.IsStamped && closed.Stamp <= maxStamp {
			return closed.CloseSeqNo
		}
	}
	return 0
}

// FindExpiredMark returns the end of the last mark whose stamp is at most maxStamp, or zero if that has expired already.
func (s *Summary) FindExpiredMark(maxStamp int64) uint64 {
	for _, mark := range slices.Backward(s.Timeline.ListStamped()) {
		if mark.LastSeqNo <= s.ExpiryHorizon {
			break
		}
		if mark.Stamp <= maxStamp {
			return mark.LastSeqNo
		}
	}
	return 0
}

// IsInShortPartition reports whether the mark that ends at seqNo is in a whole partition whose stamp follows its first
// write by at most maxSpan.
func (s *Summary) IsInShortPartition(seqNo uint64, maxSpan time.Duration) bool {
	owner, startSeqNo := s.FindPartition(seqNo), s.ExpiryHorizon
	if count := s.countClosedThrough(seqNo); count > 0 {
		startSeqNo = s.Closed[count-1].CloseSeqNo
	}
	marks, start, end := s.Timeline.ListStamped(), s.Timeline.CountMarksThrough(startSeqNo), s.Timeline.CountMarksThrough(owner.getEndSeqNo())
	// The partition of the first mark may have older documents. One that starts at the end of a mark has begun to expire.
	if !owner.IsStamped || end > len(marks) || start == 0 || marks[start-1].LastSeqNo == startSeqNo {
		return false
	}
	first, last := marks[start], marks[end-1]
	return time.Duration(last.LastTimeMs-first.FirstTimeMs)*time.Millisecond+time.Duration(owner.Stamp-last.Stamp) <= maxSpan
}

// ConvertStamps replaces the stamp of each partition and mark by the result of convert.
func (s *Summary) ConvertStamps(convert func(stamp int64) int64) {
	for i := range s.Closed {
		if closed := &s.Closed[i]; closed.IsStamped {
			closed.Stamp = convert(closed.Stamp)
		}
	}
	s.Timeline.ConvertStamps(convert)
}
