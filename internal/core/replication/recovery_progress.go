package replication

import (
	"math"
	"time"

	"syncset/internal/core/protocol"
)

// recoveryStallTimeout is the time without progress after which a recovery is reported as stalled.
const recoveryStallTimeout = time.Minute

// recoveryProgress records when a recovering follower's lag last reached a new minimum. It is only
// reported, and decides nothing.
type recoveryProgress struct {
	minLag     uint64
	minLagTime time.Duration
}

func (f *follower) resetRecoveryProgress() {
	f.recovery = recoveryProgress{minLag: math.MaxUint64, minLagTime: f.primary.manager.now}
}

func (f *follower) updateRecoveryProgress() {
	if lag := f.primary.log.getLast().SeqNo - f.localCheckpoint; lag < f.recovery.minLag {
		f.recovery = recoveryProgress{minLag: lag, minLagTime: f.primary.manager.now}
	}
}

// listStalledRecoveryNodes omits a running snapshot transfer, which has its own timeout.
func (p *primary) listStalledRecoveryNodes() (nodes []protocol.NodeID) {
	for _, f := range p.followers {
		if f.member == nil && f.isNodeAlive && f.mode != modeSnapshot && p.manager.now-f.recovery.minLagTime >= recoveryStallTimeout {
			nodes = append(nodes, f.node)
		}
	}
	return nodes
}
