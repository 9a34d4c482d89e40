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
	// markedSeqNo, if not zero, existed at markTime.
	markedSeqNo uint64
	markTime    time.Duration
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
	if schedule.markedSeqNo != 0 {
		if m.now-schedule.markTime < m.options.TombstoneRetention {
			return
		}
		p.logEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: schedule.markedSeqNo})
	}
	*schedule = tombstoneSchedule{markedSeqNo: p.retention.logged.LastTombstoneSeqNo, markTime: m.now}
}
