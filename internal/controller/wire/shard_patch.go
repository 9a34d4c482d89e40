package wire

import (
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// unchangedBit is set in a reference to a copy that is equal in both records.
const unchangedBit = 1

// shardPatcher converts the shards of one delta, in order, to or from patches. A patch is a Shard whose
// ids and counters are relative to the shard's record in base, so that shards that changed in the same
// way have equal patches. Every field that is not named here keeps its value.
type shardPatcher struct {
	base *cluster.State
	// lastNewCopyID is the id of the most recent copy that base lacks.
	lastNewCopyID protocol.CopyID
	// A new copy names its node by 1 + its index in the concatenation of these lists. baseNodeIDs is sorted,
	// and nil until it is needed.
	baseNodeIDs, extraNodeIDs []protocol.NodeID
	// checksum covers the absolute values of the relative fields.
	checksum uint64
}

func (p *shardPatcher) buildPatch(shard *protocol.Shard) *protocol.Shard {
	p.updateChecksum(shard)
	old, patch := p.base.GetShard(shard.Id), shard.Clone()
	patch.Id = 0
	patch.ConfigVersion -= old.GetConfigVersion()
	patch.PrimaryTerm -= old.GetPrimaryTerm()
	patch.PrimaryIncarnation -= shard.GetPrimary().GetVerifiedIncarnation()
	if index := slices.Index(shard.InSync, shard.GetPrimary()); index >= 0 {
		patch.PrimaryCopyId = uint64(index)
	} else {
		patch.PrimaryCopyId += uint64(len(shard.InSync))
	}
	oldCopies := slices.Concat(old.GetInSync(), old.GetRecovering())
	for listed := range patch.IterateCopies {
		// A node_id of zero marks an id that is a reference to oldCopies.
		index := slices.IndexFunc(oldCopies, func(other *protocol.Copy) bool { return other.Id == listed.Id && other.NodeId == listed.NodeId })
		switch {
		case index < 0:
			p.swapIncarnation(listed)
			listed.Id, p.lastNewCopyID = listed.Id-p.lastNewCopyID, listed.Id
			listed.NodeId = p.assignNodeNumber(listed.NodeId)
		case listed.IsEqual(oldCopies[index]):
			listed.Reset()
			listed.Id = uint64(index)<<1 | unchangedBit
		default:
			p.swapIncarnation(listed)
			listed.Id, listed.NodeId = uint64(index)<<1, 0
		}
	}
	return patch
}

func (p *shardPatcher) listBaseNodeIDs() []protocol.NodeID {
	if p.baseNodeIDs == nil {
		p.baseNodeIDs = slices.Sorted(maps.Keys(p.base.Nodes))
	}
	return p.baseNodeIDs
}

func (p *shardPatcher) assignNodeNumber(id protocol.NodeID) uint64 {
	index, isInBase := slices.BinarySearch(p.listBaseNodeIDs(), id)
	if !isInBase {
		if !slices.Contains(p.extraNodeIDs, id) {
			p.extraNodeIDs = append(p.extraNodeIDs, id)
		}
		index = len(p.baseNodeIDs) + slices.Index(p.extraNodeIDs, id)
	}
	return uint64(index + 1)
}

// resolveNodeNumber returns zero for an unknown number.
func (p *shardPatcher) resolveNodeNumber(number uint64) protocol.NodeID {
	for _, ids := range [...][]protocol.NodeID{p.listBaseNodeIDs(), p.extraNodeIDs} {
		if number <= uint64(len(ids)) {
			return ids[number-1]
		}
		number -= uint64(len(ids))
	}
	return 0
}

// applyPatch is the inverse of buildPatch. It returns nil if patch refers to an unknown copy or node.
func (p *shardPatcher) applyPatch(id protocol.ShardID, patch *protocol.Shard) *protocol.Shard {
	old, memberCount := p.base.GetShard(id), len(patch.InSync)
	copies := slices.Concat(patch.InSync, patch.Recovering)
	for index := range copies {
		if copies[index] = p.applyCopyPatch(old, copies[index]); copies[index] == nil {
			return nil
		}
	}
	shard := copyShallow(patch)
	shard.Id, shard.InSync, shard.Recovering = id, copies[:memberCount:memberCount], copies[memberCount:]
	shard.ConfigVersion += old.GetConfigVersion()
	shard.PrimaryTerm += old.GetPrimaryTerm()
	if patch.PrimaryCopyId < uint64(memberCount) {
		shard.PrimaryCopyId = copies[patch.PrimaryCopyId].Id
	} else {
		shard.PrimaryCopyId -= uint64(memberCount)
	}
	shard.PrimaryIncarnation += shard.GetPrimary().GetVerifiedIncarnation()
	p.updateChecksum(shard)
	return shard
}

func (p *shardPatcher) applyCopyPatch(old *protocol.Shard, patch *protocol.Copy) *protocol.Copy {
	var id protocol.CopyID
	var node protocol.NodeID
	if patch.NodeId != 0 {
		p.lastNewCopyID += patch.Id
		if id, node = p.lastNewCopyID, p.resolveNodeNumber(patch.NodeId); node == 0 {
			return nil
		}
	} else {
		source := getCopyAt(old, patch.Id>>1)
		if source == nil || patch.Id&unchangedBit != 0 {
			return source
		}
		id, node = source.Id, source.NodeId
	}
	listed := copyShallow(patch)
	listed.Id, listed.NodeId = id, node
	p.swapIncarnation(listed)
	return listed
}

// swapIncarnation exchanges the values 1 and the node's incarnation in verified_incarnation. It is its
// own inverse.
func (p *shardPatcher) swapIncarnation(listed *protocol.Copy) {
	if listed.VerifiedIncarnation == 0 {
		return
	}
	switch incarnation := max(1, p.base.Nodes[listed.NodeId].GetIncarnation()); listed.VerifiedIncarnation {
	case incarnation:
		listed.VerifiedIncarnation = 1
	case 1:
		listed.VerifiedIncarnation = incarnation
	}
}

func (p *shardPatcher) updateChecksum(shard *protocol.Shard) {
	const multiplier = 0x9E3779B97F4A7C15 // Odd, so that every change of one value changes the checksum.
	addValues := func(first, second, third uint64) {
		p.checksum = ((p.checksum*multiplier+first)*multiplier+second)*multiplier + third
	}
	addValues(shard.PrimaryCopyId, shard.ConfigVersion, shard.PrimaryTerm)
	for listed := range shard.IterateCopies {
		addValues(listed.Id, listed.NodeId, listed.VerifiedIncarnation)
	}
}

// getCopyAt returns the copy at index in the order of IterateCopies, or nil.
func getCopyAt(shard *protocol.Shard, index uint64) *protocol.Copy {
	for listed := range shard.IterateCopies {
		if index == 0 {
			return listed
		}
		index--
	}
	return nil
}

// copyShallow is several times faster than proto.Clone. No other goroutine may use source, and what
// source refers to must be immutable.
func copyShallow[Message any](source *Message) *Message {
	return new(*source)
}
