package replication

import (
	"cmp"
	"time"

	"syncset/internal/core/protocol"
)

// livenessCheckDelay exceeds the time that a new leader needs to declare the silent nodes down.
const livenessCheckDelay = 5 * time.Second

// livenessCheck keeps the copies that were unlisted when the process registered. After an outage of the whole cluster,
// the first states still show the members on lost nodes as started.
type livenessCheck struct {
	// copyIDs is empty once a barrier that started after barrierTime is confirmed.
	copyIDs     map[protocol.CopyID]bool
	barrierTime time.Duration
	barrierID   uint64
}

func (m *CopyManager) startLivenessCheck() {
	m.livenessCheck = livenessCheck{copyIDs: map[protocol.CopyID]bool{}, barrierTime: m.now + livenessCheckDelay}
	for _, c := range m.orderedCopies {
		if !c.isListed && c.config != nil {
			m.livenessCheck.copyIDs[c.id] = true
		}
	}
}

func (m *CopyManager) advanceLivenessCheck() {
	check := &m.livenessCheck
	if len(check.copyIDs) == 0 || m.now < check.barrierTime || m.isStopped() {
		return
	}
	check.barrierID = cmp.Or(check.barrierID, m.GetNextBarrierID())
	if m.GetConfirmedBarrierID() < check.barrierID {
		m.RequestBarrier()
		return
	}
	check.copyIDs = nil
	m.dropObsoleteCopies()
}
