package replication

import (
	"cmp"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// ApplyState installs a newer cluster state and the node's own incarnation. changed lists the
// shards that differ from the previous state; with isFull it is ignored.
func (h *Host) ApplyState(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool) {
	hasTicked := h.state != nil && state.RetentionClock != h.state.RetentionClock
	h.state, h.incarnation, h.firstIncarnation = state, incarnation, cmp.Or(h.firstIncarnation, incarnation)
	if isFull {
		for shard := range state.IterateShards {
			h.createAssignedCopies(shard)
		}
	} else {
		for _, id := range changed {
			h.createAssignedCopies(state.GetShard(id))
		}
	}
	// Deposed primaries go first, since their successors may be other copies on this node.
	for _, c := range h.orderedCopies {
		c.applyConfiguration(state.GetShard(c.shardID).ResolveHandoff())
	}
	h.dropObsoleteCopies()
	for _, c := range h.orderedCopies {
		if c.primary == nil && c.isAssignedPrimary() {
			c.becomePrimary()
		}
	}
	if hasTicked {
		h.applyRetentionClock()
	}
	h.confirmBarriers()
}

func (h *Host) createAssignedCopies(shard *protocol.Shard) {
	for assigned := range shard.IterateCopies {
		if assigned.NodeId == h.nodeID && h.copies[assigned.Id] == nil {
			h.effects.CreateCopy(shard.Id, assigned.Id)
			h.addCopy(shard.Id, assigned.Id).resetTo(protocol.Position{})
		}
	}
}

func (h *Host) addCopy(shard protocol.ShardID, id protocol.CopyID) *shardCopy {
	c := &shardCopy{host: h, id: id, shardID: shard}
	h.copies[id] = c
	h.orderedCopies = append(h.orderedCopies, c)
	return c
}

// dropObsoleteCopies deletes the copies of deleted shards, and unlisted copies of shards that are
// fully replicated elsewhere.
func (h *Host) dropObsoleteCopies() {
	h.orderedCopies = slices.DeleteFunc(h.orderedCopies, func(c *shardCopy) bool {
		if c.isListed || c.isInstalling || c.mayHoldMissingData() {
			return false
		}
		if !h.state.HasIssuedCopy(c.shardID, c.id) {
			return false // The control plane has lost the change that created the copy.
		}
		c.isDropped = true
		delete(h.copies, c.id)
		h.effects.DropCopy(c.id)
		return true
	})
}

// mayHoldMissingData reports whether the shard could still need an unlisted copy: it lacks a working member,
// or it has accepted a data loss since the copy was listed.
func (c *shardCopy) mayHoldMissingData() bool {
	workingCount := uint32(0)
	for _, member := range c.config.GetInSync() {
		if !member.IsFailed && !member.IsDamaged {
			workingCount++
		}
	}
	return workingCount < c.config.GetTargetCopyCount() || c.config.IsCopyKept(c.id) && (c.isDamaged || c.log.getLast().SeqNo > 0)
}

// applyConfiguration installs the shard's configuration, which is nil for a deleted shard.
func (c *shardCopy) applyConfiguration(config *protocol.Shard) {
	if c.config.GetIsRestoring() && !config.GetIsRestoring() {
		c.markDirty() // It may have deferred entries.
	}
	c.config = config
	c.isListed = config.FindCopy(c.id) != nil
	c.adoptTerm(config.GetPrimaryTerm())
	if config.FindMember(c.id).GetVerifiedIncarnation() == c.host.incarnation && !c.host.isStopped() {
		c.history.markVerified(config.ConfigVersion)
	}
	c.applyDamageFlag()
	if c.primary == nil {
		return
	}
	if c.isAssignedPrimary() {
		c.primary.applyConfiguration()
	} else {
		c.stepDown()
	}
}

// isAssignedPrimary reports whether the highest known term belongs to this copy and incarnation.
func (c *shardCopy) isAssignedPrimary() bool {
	return c.config.GetPrimaryCopyId() == c.id && c.config.PrimaryTerm == c.term &&
		c.config.PrimaryIncarnation == c.host.incarnation && !c.isDamaged && !c.isInstalling && !c.needsRestore()
}
