package replication

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
)

// A primary extends its shard's timeline through the entries that it logs anyway. The first write of each mark interval
// carries the leader's wall time, and the stamps that have arrived since. One barrier per node and interval provides
// the stamps of all shards that need any. See journal/time-marks.md.

const (
	// idleIntervalCount is the number of mark intervals for which the stamps of an index with a retention wait for a write.
	// After that they get an entry of their own, because they would be lost with the primary.
	idleIntervalCount = 2
	// maxTombstoneStampDelay bounds that wait for stamps that only tombstones need.
	maxTombstoneStampDelay = time.Minute
)

// stampSchedule is the node's part of the stamping.
type stampSchedule struct {
	nextScanTime time.Duration
	// barrierID is the barrier for every stampQueue.barrierSeqNo, or zero.
	barrierID uint64
}

// stampQueue holds a primary's stamps until an entry carries them.
type stampQueue struct {
	// barrierSeqNo had committed when the node's barrier began. It is zero if the primary does not wait for that barrier.
	barrierSeqNo uint64
	stamps       []protocol.Stamp
	// firstTime is when stamps[0] arrived.
	firstTime time.Duration
}

// SetLeaderTime sets the control-plane leader's Unix time, as far as it is known, for the following inputs.
func (m *CopyManager) SetLeaderTime(timeMs int64) {
	m.leaderTimeMs = timeMs
}

// getMarkInterval is shorter than timeline.MaxMarkDuration only for a very short tombstone retention.
func (m *CopyManager) getMarkInterval() time.Duration {
	return max(min(timeline.MaxMarkDuration, m.options.TombstoneRetention/purgeScanCount), time.Millisecond)
}

// attachTimeMark precedes the numbering of entry. An atomic group is numbered at one time, so no mark starts inside it.
func (p *primary) attachTimeMark(entry *protocol.Entry) {
	m, queue := p.manager, &p.stampQueue
	if entry.Operation.HasKey() {
		marks := &p.retention.logged.Timeline
		elapsed := time.Duration(m.leaderTimeMs-marks.GetLastMark().LastTimeMs) * time.Millisecond
		if !marks.IsZero() && elapsed.Abs() < m.getMarkInterval() {
			return
		}
	} else if len(queue.stamps) == 0 {
		return
	}
	for i := range queue.stamps {
		queue.stamps[i].ClockNs = cluster.RaiseAboveWatermark(p.retention.index, queue.stamps[i].ClockNs)
	}
	entry.TimeMark, queue.stamps = &protocol.TimeMark{WallTimeMs: m.leaderTimeMs, PausedSeqNo: p.findPausedSeqNo(), Stamps: queue.stamps}, nil
}

// findPausedSeqNo returns TimeMark.PausedSeqNo. A pause that resets the ages makes all earlier marks equally old.
func (p *primary) findPausedSeqNo() uint64 {
	if pause := p.retention.index.GetAgePause(); pause != nil && !pause.ResetsAges {
		for _, mark := range slices.Backward(p.retention.logged.Timeline.ListStamped()) {
			if mark.Stamp < pause.StartNs {
				return mark.LastSeqNo
			}
		}
	}
	return 0
}

// stampTimeMarks visits all primaries once per interval, so that an idle shard needs no timer.
func (m *CopyManager) stampTimeMarks() {
	schedule := &m.stampSchedule
	if m.now < schedule.nextScanTime {
		return
	}
	schedule.nextScanTime = m.now + m.getMarkInterval()
	canStartBarrier := schedule.barrierID == 0
	for _, c := range m.orderedCopies {
		p := c.primary
		if p == nil {
			continue
		}
		p.logDelayedStamps()
		if canStartBarrier {
			p.stampQueue.barrierSeqNo = p.findUnstampedSeqNo()
		}
		if canStartBarrier && p.stampQueue.barrierSeqNo != 0 {
			schedule.barrierID = m.GetNextBarrierID()
		}
	}
	if schedule.barrierID != 0 {
		m.RequestBarrier()
	}
}

// findUnstampedSeqNo returns the end of the committed marks if one of them needs a stamp, and otherwise zero.
func (p *primary) findUnstampedSeqNo() uint64 {
	logged, stampedSeqNo := &p.retention.logged, uint64(0)
	if stamps := p.stampQueue.stamps; len(stamps) > 0 {
		stampedSeqNo = stamps[len(stamps)-1].SeqNo
	} else if marks := logged.Timeline.ListStamped(); len(marks) > 0 {
		stampedSeqNo = marks[len(marks)-1].LastSeqNo
	}
	if p.retention.index.GetRetention() == 0 && logged.LastTombstoneSeqNo <= stampedSeqNo {
		return 0
	}
	committed := logged.Timeline.ListMarks()[:logged.Timeline.CountMarksThrough(p.applied.SeqNo)]
	if len(committed) == 0 || committed[len(committed)-1].LastSeqNo <= stampedSeqNo {
		return 0
	}
	return committed[len(committed)-1].LastSeqNo
}

// collectStamps follows the confirmation of any barrier.
func (m *CopyManager) collectStamps() {
	schedule := &m.stampSchedule
	if schedule.barrierID > m.barriers.sentID {
		m.RequestBarrier() // An earlier one was in progress at the scan.
	}
	if schedule.barrierID == 0 || schedule.barrierID > m.barriers.confirmedID {
		return
	}
	schedule.barrierID = 0
	for _, c := range m.orderedCopies {
		if c.primary == nil || c.primary.stampQueue.barrierSeqNo == 0 {
			continue
		}
		queue := &c.primary.stampQueue
		if len(queue.stamps) == 0 {
			queue.firstTime = m.now
		}
		queue.stamps = append(queue.stamps, protocol.Stamp{SeqNo: queue.barrierSeqNo, ClockNs: int64(m.barriers.retentionClock)})
		queue.barrierSeqNo = 0
	}
}

// logDelayedStamps logs one entry after the last write of a shard that has become idle.
func (p *primary) logDelayedStamps() {
	m, queue := p.manager, &p.stampQueue
	delay := min(m.options.TombstoneRetention/purgeScanCount, maxTombstoneStampDelay)
	if p.retention.index.GetRetention() > 0 {
		delay = idleIntervalCount * m.getMarkInterval()
	}
	if len(queue.stamps) > 0 && m.now-queue.firstTime >= delay && !p.isSealed() && p.hasEnoughHealthyMembers() {
		p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions})
	}
}
