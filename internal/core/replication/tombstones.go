package replication

import (
	"time"

	"syncset/internal/core/protocol"
)

// purgeScanCount is the number of scans for due purges per retention period.
const purgeScanCount = 24

// tombstoneSchedule decides when a primary logs an OperationPurge. It restarts with each term, which
// only delays a purge.
type tombstoneSchedule struct {
	// marks has one element for each scan that found new tombstones and is not due yet, oldest first.
	marks []tombstoneMark
}

// tombstoneMark records that the tombstones through seqNo existed at scanTime.
type tombstoneMark struct {
	seqNo    uint64
	scanTime time.Duration
}

// purgeTombstones visits all primaries rarely, so that an idle shard needs no timer.
func (m *CopyManager) purgeTombstones() {
	if m.now < m.nextPurgeScan {
		return
	}
	m.nextPurgeScan = m.now + m.options.TombstoneRetention/purgeScanCount
	for _, c := range m.orderedCopies {
		if c.primary != nil && !c.primary.isSealed() {
			c.primary.purgeDueTombstones()
		}
	}
}

func (p *primary) purgeDueTombstones() {
	m, schedule := p.manager, &p.tombstones
	dueCount := 0
	for dueCount < len(schedule.marks) && m.now-schedule.marks[dueCount].scanTime >= m.options.TombstoneRetention {
		dueCount++
	}
	if dueCount > 0 {
		p.logEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: schedule.marks[dueCount-1].seqNo})
		schedule.marks = dropFirst(schedule.marks, dueCount)
	}
	seqNo := p.retention.logged.LastTombstoneSeqNo
	if seqNo != 0 && (len(schedule.marks) == 0 || seqNo > schedule.marks[len(schedule.marks)-1].seqNo) {
		schedule.marks = append(schedule.marks, tombstoneMark{seqNo, m.now})
	}
}
