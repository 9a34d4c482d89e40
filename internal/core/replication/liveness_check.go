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

// GetLivenessCheckDelay returns the minimum time between the unlisting of a copy and its deletion.
func GetLivenessCheckDelay(failureTimeout time.Duration) time.Duration {
	return max(livenessCheckDelay, livenessCheckTimeoutCount*failureTimeout)
}

// livenessCheck delays the deletion of unlisted copies. A state that permits it can be outdated, as after a pause or a
// partition, and after an outage of the whole cluster it still shows the members on lost nodes as started. The delay
// also lets the nodes save a state that unlists the copy, without which a cluster recovery would report it as missing.
// A copy's check ends once a barrier that started after its barrierTime is confirmed. The oldest check is first.
type livenessCheck []checkedCopy

type checkedCopy struct {
	copyID      protocol.CopyID
	barrierTime time.Duration
	barrierID   uint64
}

// startLivenessCheck precedes applyConfiguration(next). It starts a check if next unlists the copy, or if the shard
// of an unlisted copy has gained a started member.
func (c *shardCopy) startLivenessCheck(next *protocol.Shard) {
	if next == nil || next.IsCopyListed(c.id, c.manager.nodeID) {
		return
	}
	m, previousCount := c.manager, c.startedMemberCount
	c.startedMemberCount = m.state.CountStartedCopies(next)
	if c.config == nil || c.isListed || c.startedMemberCount > previousCount {
		m.livenessCheck = append(m.livenessCheck, checkedCopy{copyID: c.id, barrierTime: m.now + GetLivenessCheckDelay(m.options.FailureTimeout)})
	}
}

func (c *shardCopy) awaitsLivenessCheck() bool {
	return c.config != nil && c.mayHaveEntries() && slices.ContainsFunc(c.manager.livenessCheck, func(check checkedCopy) bool { return check.copyID == c.id })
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
