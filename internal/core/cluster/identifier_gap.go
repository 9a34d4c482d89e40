package cluster

import (
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// After the control plane has lost changes, nodes can hold ids, terms and incarnations that its state lacks.
// A recovery therefore continues all counters far above those values, and records the gap. See
// journal/control-plane-recovery.md.

const (
	// minGapSize exceeds the number of values that lost changes can have issued from one counter.
	minGapSize = 1 << 26
	// identifiersPerSecond separates two recoveries that start from the same state, such as one backup.
	// It keeps all values below 2^53, the limit of JSON parsers that use floating point, for two centuries.
	identifiersPerSecond = 1 << 20
)

// skipIdentifiers takes the current time in unixSeconds. A wrong one only weakens identifiersPerSecond.
func (e *editor) skipIdentifiers(unixSeconds uint64) {
	highest := max(e.Version, e.lastIncarnation, e.lastShardID, e.lastCopyID) // Version bounds config versions.
	for shard := range e.IterateShards {
		highest = max(highest, shard.PrimaryTerm) // A restored shard continues the terms of another cluster.
	}
	first := max(highest+minGapSize, unixSeconds*identifiersPerSecond) / identifiersPerSecond * identifiersPerSecond
	e.gaps = append(slices.Clip(e.gaps), &protocol.IdentifierGap{LastShardId: e.lastShardID, LastCopyId: e.lastCopyID, FirstNewId: first})
	e.Version, e.CommandID, e.lastIncarnation, e.lastShardID, e.lastCopyID = first, 0, first, first, first
	for _, node := range listRecords(e.Nodes) {
		e.lastIncarnation++
		node = e.editNode(node.Id)
		node.Incarnation, node.RegistrationId = e.lastIncarnation, 0
	}
	for _, shard := range slices.Collect(e.IterateShards) {
		shard = e.editShard(shard)
		shard.ConfigVersion, shard.PrimaryTerm, shard.SuccessorCopyId = first, first, 0
	}
}

// GetRecoveryID returns a number that rises with each recovery of the control plane, or zero before the first.
func (s *State) GetRecoveryID() uint64 {
	if len(s.gaps) == 0 {
		return 0
	}
	return s.gaps[len(s.gaps)-1].FirstNewId
}

// FindRecoveriesAround returns the GetRecoveryID of the state that has issued version, and that of the following recovery or zero.
func (s *State) FindRecoveriesAround(version uint64) (previousID, nextID uint64) {
	for _, gap := range s.gaps {
		if gap.FirstNewId > version {
			return previousID, gap.FirstNewId
		}
		previousID = gap.FirstNewId
	}
	return previousID, 0
}

// HasIssuedCopy reports whether both ids come from changes that s includes. If not, the absence of the copy
// from s does not mean that it is obsolete, so it must be kept.
func (s *State) HasIssuedCopy(shard protocol.ShardID, copyID protocol.CopyID) bool {
	return shard <= s.lastShardID && copyID <= s.lastCopyID && !slices.ContainsFunc(s.gaps, func(gap *protocol.IdentifierGap) bool {
		return gap.LastShardId < shard && shard < gap.FirstNewId || gap.LastCopyId < copyID && copyID < gap.FirstNewId
	})
}

// IsShardLost reports whether the shard was created by a change that a recovery has left out.
func (s *State) IsShardLost(id protocol.ShardID) bool {
	return id <= s.lastShardID && !s.HasIssuedCopy(id, 0)
}

// hasAcceptedLoss reports whether a recovery after previous, a state of node, has heard that node or has accepted its absence.
func (s *State) hasAcceptedLoss(previous *State, node protocol.NodeID) bool {
	return slices.ContainsFunc(s.gaps, func(gap *protocol.IdentifierGap) bool {
		return gap.FirstNewId > previous.Version && (len(gap.ConsideredNodeIds) == 0 || slices.Contains(gap.ConsideredNodeIds, node))
	})
}

// findChangeMissedByRecovery describes an index or a copy of node that previous has, and that a later recovery has left out.
func (s *State) findChangeMissedByRecovery(previous *State, node protocol.NodeID) string {
	if s.GetRecoveryID() <= previous.Version {
		return ""
	}
	for shard := range previous.IterateShards {
		if s.IsShardLost(shard.Id) {
			return fmt.Sprintf("`recover-cluster` did not wait for this node, and has left out index [%s]", previous.FindIndexByShard(shard.Id).GetName())
		}
		if stored := shard.FindIntactCopy(node); stored != nil && !s.HasIssuedCopy(shard.Id, stored.Id) {
			return fmt.Sprintf("`recover-cluster` did not wait for this node, and has left out its copy %d of shard %d", stored.Id, shard.Id)
		}
	}
	return ""
}
