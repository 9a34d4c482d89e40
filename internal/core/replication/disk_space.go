package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// fullDiskTimeoutCount is the number of failure timeouts after which a busy follower is taken to have a full disk.
const fullDiskTimeoutCount = 16

// busyPeriod describes when a follower became busy.
type busyPeriod struct {
	startTime     time.Duration
	expiryHorizon uint64
}

// recordBusy replaces a recovering copy that stays busy while its documents expire. It receives no entries, so it
// would never get the expiry that frees its disk, and the entries before that one need not fit.
func (f *follower) recordBusy(isBusy bool) {
	p := f.primary
	m, expiryHorizon := p.manager, p.retention.logged.ExpiryHorizon
	if !f.isBusy || f.isRequired() {
		f.busyPeriod = busyPeriod{m.now, expiryHorizon}
	}
	f.isBusy = isBusy
	if !isBusy || m.now-f.busyPeriod.startTime < fullDiskTimeoutCount*m.options.FailureTimeout || f.mode != modeStreaming {
		return
	}
	if f.sent.SeqNo > 0 && expiryHorizon > min(f.busyPeriod.expiryHorizon, f.sent.SeqNo) && p.hasRedundantMembers() {
		f.mode = modeRebuild
		f.markFailed()
	}
}

// DropOversizedCopies takes the copies beside which the disk has no space for their replacement. It deletes those
// that are unlisted, unless their shards could need them or are getting a copy elsewhere.
func (m *CopyManager) DropOversizedCopies(ids []protocol.CopyID) {
	if m.isStopped() {
		return
	}
	m.dropUnlistedCopies(func(c *shardCopy) bool {
		isReplacedElsewhere := slices.ContainsFunc(c.config.GetRecovering(), func(recovering *protocol.Copy) bool {
			return recovering.NodeId != m.nodeID && m.state.IsNodeAlive(recovering.NodeId)
		})
		return !slices.Contains(ids, c.id) || isReplacedElsewhere || !c.hasRedundantMembers() || c.config.IsCopyKept(c.id, m.nodeID)
	})
}

// hasRedundantMembers reports whether the shard accepts writes on at least two verified members of live nodes.
func (c *shardCopy) hasRedundantMembers() bool {
	return c.manager.state.CountStartedCopies(c.config) >= max(2, int(c.config.GetMinInSyncCopies()))
}
