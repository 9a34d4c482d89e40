package timeline

import "slices"

const (
	// thinningPeriod is the number of new marks after which the timeline is thinned. That many of the newest are never merged.
	thinningPeriod = 16
	// A merged mark spans at most 1/ageDivisor of its age. It then delays an expiry by at most that share of any
	// retention, and a shard that is written for 90 days has about 300 marks.
	ageDivisor = 16
	// maxPausedMarkCount bounds the timeline of an index whose retention is removed again and again.
	maxPausedMarkCount = 2048
)

// thinMarks merges neighboring marks. It keeps the first mark, because nothing bounds the age of the entries before it.
// It also keeps the unexpired marks through pausedSeqNo.
func (t *Timeline) thinMarks(log Log, pausedSeqNo uint64) {
	index := len(t.marks) - 1
	if index <= thinningPeriod {
		return
	} else if index >= maxPausedMarkCount {
		pausedSeqNo = 0
	}
	// The ages are those of marks[index]. They add only forward steps, because both clocks can step back.
	var wallAgeMs, stampAge int64
	for ; index >= 2; index-- {
		earlier, later := &t.marks[index-1], &t.marks[index]
		isStamped := index < t.stampedCount
		merged := Mark{
			LastSeqNo: later.LastSeqNo, DocumentCount: earlier.DocumentCount + later.DocumentCount, Stamp: later.Stamp,
			LastTombstoneSeqNo: max(earlier.LastTombstoneSeqNo, later.LastTombstoneSeqNo),
			FirstTimeMs:        min(earlier.FirstTimeMs, later.FirstTimeMs), LastTimeMs: max(earlier.LastTimeMs, later.LastTimeMs),
		}
		// The stamp of the mark before the pair is the best lower bound of the time of its first write.
		isNarrow := merged.LastTimeMs-merged.FirstTimeMs <= wallAgeMs/ageDivisor && (!isStamped || later.Stamp-t.marks[index-2].Stamp <= stampAge/ageDivisor)
		isPaused := earlier.LastSeqNo <= pausedSeqNo && earlier.LastSeqNo > log.GetExpiryHorizon()
		if isNarrow && !isPaused && index < len(t.marks)-thinningPeriod && index != t.stampedCount && !log.HasBoundaryBetween(earlier.LastSeqNo, later.LastSeqNo) {
			*earlier = merged
			t.marks = slices.Delete(t.marks, index, index+1)
			if isStamped {
				t.stampedCount--
			}
			continue
		}
		wallAgeMs += max(0, later.LastTimeMs-earlier.LastTimeMs)
		if isStamped {
			stampAge += max(0, later.Stamp-earlier.Stamp)
		}
	}
}
