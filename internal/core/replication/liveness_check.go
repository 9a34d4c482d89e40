package replication

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// The larger of livenessCheckDelay and livenessCheckTimeoutCount failure timeouts exceeds the time
// that a new leader needs to declare the silent nodes down.
const (
	livenessCheckDelay        = 5 * time.Second
	livenessCheckTimeoutCount = 8
)

// livenessCheck keeps the copies that became unlisted while the node was down, paused or partitioned. The states that it
// receives first can be outdated and, after an outage of the whole cluster, still show the members on lost nodes as started.
// A copy's check ends once a barrier that started after its barrierTime is confirmed. The oldest check is first.
type livenessCheck []checkedCopy

type checkedCopy struct {
	copyID      protocol.CopyID
	barrierTime time.Duration
	barrierID   uint64
}

// startLivenessCheck precedes applyConfiguration(next). It does nothing unless next unlists the copy after an absence of its node.
func (c *shardCopy) startLivenessCheck(next *protocol.Shard) {
	if next == nil || next == c.config || next.FindCopy(c.id) != nil {
		return
	}
	m := c.manager
	if c.config == nil || c.isListed && (next.ConfigVersion > c.config.ConfigVersion+1 || !m.state.IsNodeAlive(m.nodeID)) {
		delay := max(livenessCheckDelay, livenessCheckTimeoutCount*m.options.FailureTimeout)
		m.livenessCheck = append(m.livenessCheck, checkedCopy{copyID: c.id, barrierTime: m.now + delay})
	}
}

func (c *shardCopy) awaitsLivenessCheck() bool {
	return c.config != nil && slices.ContainsFunc(c.manager.livenessCheck, func(check checkedCopy) bool { return check.copyID == c.id })
}

func (m *CopyManager) advanceLivenessCheck() {
	finishedCount := 0
	for index := range m.livenessCheck {
		check := &m.livenessCheck[index]
		if m.now < check.barrierTime || m.isStopped() {
			break
		}
		check.barrierID = cmp.Or(check.barrierID, m.GetNextBarrierID())
		if m.GetConfirmedBarrierID() < check.barrierID {
			m.RequestBarrier()
		} else {
			finishedCount++
		}
	}
	if finishedCount > 0 {
		m.livenessCheck = slices.Delete(m.livenessCheck, 0, finishedCount)
		m.dropObsoleteCopies()
	}
}
