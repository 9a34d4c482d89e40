package replication

import "syncset/internal/core/protocol"

// A damaged copy serves nothing, and keeps its log. If its shard can do without it, it is replaced. Otherwise it stays
// a member, so that no write is acknowledged without it, and returns in three steps: the control plane records
// the damage, the driver validates the copy, and the control plane clears its record.

// MarkDamaged stops a copy whose stored data is corrupt or unreadable, and reports it to the control plane.
func (m *CopyManager) MarkDamaged(id protocol.CopyID) {
	if c := m.copies[id]; c != nil {
		c.isDamaged, c.isValidated = true, false
		c.stepDown()
		c.markDirty()
	}
}

// ListRestorableCopies returns the copies that wait for MarkValidated.
func (m *CopyManager) ListRestorableCopies() (ids []protocol.CopyID) {
	for _, c := range m.orderedCopies {
		if c.isRestorable() && !c.isValidated {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// isRestorable excludes an empty copy, which may have been created again after the loss of its files.
func (c *shardCopy) isRestorable() bool {
	return c.isDamaged && c.findMember().GetIsDamaged() && c.log.getLast().SeqNo > 0
}

// MarkValidated reports that a damaged copy's log and engine are complete, and readable again.
func (m *CopyManager) MarkValidated(id protocol.CopyID) {
	if c := m.copies[id]; c != nil && c.isRestorable() {
		c.isValidated, c.nextDamageTime = true, 0
		c.markDirty()
	}
}

// applyDamageFlag follows the control plane's record, which can outlive the process that reported the damage.
func (c *shardCopy) applyDamageFlag() {
	member := c.findMember()
	if c.isDamaged = c.isDamaged || member.GetIsDamaged(); !c.isDamaged {
		return
	}
	if c.isValidated && !member.GetIsDamaged() {
		c.isDamaged, c.isValidated = member == nil, false
	}
	c.markDirty()
}

// reportDamage repeats the copy's damage report or its request for a restoration.
func (c *shardCopy) reportDamage() {
	m := c.manager
	if !c.isListed || m.now < c.nextDamageTime {
		return
	}
	c.nextDamageTime = m.now + m.options.FailureTimeout
	if message := m.getControllerMessage(); c.isValidated {
		message.Restorations = append(message.Restorations, &protocol.Restoration{ShardId: c.shardID, CopyId: c.id, ConfigVersion: c.config.ConfigVersion})
	} else {
		message.DamageReports = append(message.DamageReports, &protocol.DamageReport{ShardId: c.shardID, CopyId: c.id})
	}
}
