package replication

import "syncset/internal/core/protocol"

// SnapshotFailure describes the consecutive failed transfers to one copy.
type SnapshotFailure struct {
	TargetCopy   protocol.CopyID
	TargetNode   protocol.NodeID
	FailureCount int
	LastError    string
}

func (f *follower) startSnapshot() {
	p := f.primary
	f.mode = modeSnapshot
	f.markFailed()
	p.manager.effects.StartSnapshot(&SnapshotJob{
		Shard: p.shardID, Source: p.id, Target: f.id, TargetNode: f.node, Term: p.term, follower: f,
	})
}

// finishJob probes the follower, which reveals whether the snapshot was installed. If not, the transfer
// is repeated, so the probe's delay doubles with each failure.
func (job *SnapshotJob) finishJob() {
	f := job.follower
	if !f.isListed() {
		return
	}
	f.rewindTo(f.primary.log.getLast())
	f.startProbing()
	f.primary.markDirty()
	if job.Error == "" {
		f.snapshotFailure = SnapshotFailure{}
		f.resetRecoveryProgress()
		return
	}
	previousCount := f.snapshotFailure.FailureCount
	f.probeTime += f.primary.manager.options.RetryInterval << min(previousCount, maxBackoffShift)
	f.snapshotFailure = SnapshotFailure{TargetCopy: f.id, TargetNode: f.node, FailureCount: previousCount + 1, LastError: job.Error}
}

// listSnapshotFailures omits a follower that has data, whose transfer lost only its confirmation.
func (p *primary) listSnapshotFailures() (failures []SnapshotFailure) {
	for _, f := range p.followers {
		if f.snapshotFailure.FailureCount > 0 && f.localCheckpoint == 0 {
			failures = append(failures, f.snapshotFailure)
		}
	}
	return failures
}

// BeginInstall reports whether the copy accepts a snapshot from the primary of term. If so, it
// accepts nothing else until EndInstall.
func (m *CopyManager) BeginInstall(id protocol.CopyID, term uint64) bool {
	c := m.copies[id]
	if c == nil || !c.isListed || c.isInstalling || c.isDamaged || term < c.term || c.log.getLast().SeqNo != 0 {
		return false
	}
	c.isInstalling = true
	return true
}

// EndInstall reports that the copy's engine is durable at applied. The zero position means that the
// transfer failed and the copy is still empty.
func (m *CopyManager) EndInstall(id protocol.CopyID, applied protocol.Position) {
	c := m.copies[id]
	c.isInstalling = false
	c.resetTo(applied)
	// ApplyState visits every copy, which would make a restore of thousands take quadratic time.
	c.applyConfiguration(c.config)
	if !c.isListed {
		m.dropObsoleteCopies()
	} else if c.primary == nil && c.isAssignedPrimary() {
		c.becomePrimary()
	}
}
