package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// prepareTimeMark makes the next write start a mark, at a time that follows its seq_no, and stamp some of the earlier ones.
func (m *model) prepareTimeMark(random *rand.Rand) {
	now := time.Duration(m.getSeqNo()) * time.Second
	stamp := protocol.Stamp{SeqNo: m.getSeqNo() - random.Uint64N(50), ClockNs: int64(now)}
	m.nextTimeMark = &protocol.TimeMark{WallTimeMs: now.Milliseconds(), Stamps: []protocol.Stamp{stamp}}
}

// expireRandomMark expires the documents through a stamped mark, which is usually inside a partition.
func (m *model) expireRandomMark(random *rand.Rand) {
	if marks := m.summary.Timeline.ListStamped(); len(marks) > 0 {
		m.expirePartitions(marks[len(marks)-1-random.IntN(min(len(marks), 40))].LastSeqNo)
	}
}

// checkTimeline requires that the copy has the marks of its log, and that all of its counts equal the model's documents.
func (r *replay) checkTimeline(index int, m *model) {
	summary, marks := r.e.GetSummary(r.copyIDs[index]), r.e.GetTimeline(r.copyIDs[index])
	requireEqual(r.t, "timeline", marks, m.summary.Timeline)
	countDocuments := func(afterSeqNo, throughSeqNo uint64) (count uint64) {
		for _, document := range m.documents {
			if document.IsLive && document.SeqNo > afterSeqNo && document.SeqNo <= throughSeqNo {
				count++
			}
		}
		return count
	}
	requireEqual(r.t, "document count", summary.DocumentCount, countDocuments(0, m.getSeqNo()))
	requireEqual(r.t, "documents of the open partition", summary.Open.DocumentCount, countDocuments(summary.GetLastCloseSeqNo(), m.getSeqNo()))
	if list := marks.ListMarks(); len(list) > 1 {
		afterSeqNo := list[r.faultRandom.IntN(len(list))].LastSeqNo
		requireEqual(r.t, "documents of the later marks", marks.CountDocuments(afterSeqNo, m.getSeqNo()), countDocuments(afterSeqNo, m.getSeqNo()))
	}
	if summary.ExpiryHorizon > 0 && !slices.Contains(m.closeSeqNos, summary.ExpiryHorizon) {
		r.eventCounts[eventPartialExpiry]++
	}
}
