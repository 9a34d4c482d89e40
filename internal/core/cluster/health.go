package cluster

import "syncset/internal/core/protocol"

// Health is a shard's availability. A greater value is worse, so max combines several shards.
type Health uint8

const (
	// HealthGreen means that the primary is available and target_copy_count copies are started.
	HealthGreen Health = iota
	// HealthYellow means that the primary is available and fewer copies are started.
	HealthYellow
	// HealthRed means that the shard has no available primary, or is being restored.
	HealthRed
)

// String returns green, yellow or red.
func (h Health) String() string {
	return [...]string{"green", "yellow", "red"}[h]
}

// IsCopyVerified reports whether the member was verified under its node's current incarnation.
func (s *State) IsCopyVerified(member *protocol.Copy) bool {
	node := s.Nodes[member.GetNodeId()]
	return node != nil && node.Incarnation == member.VerifiedIncarnation
}

// IsCopyStarted reports whether a member of in_sync is complete, verified, intact, not failed and on a live
// node. The HTTP API shows such a copy as STARTED. It is false for a recovering copy and for a log copy.
func (s *State) IsCopyStarted(member *protocol.Copy) bool {
	return s.IsMemberWorking(member) && !member.IsLogCopy
}

// CountStartedCopies returns the number of members for which IsCopyStarted is true.
func (s *State) CountStartedCopies(shard *protocol.Shard) int {
	return countCopies(shard.GetInSync(), s.IsCopyStarted)
}

// IsPrimaryAvailable reports whether the primary is intact and the incarnation that owns the term
// is alive.
func (s *State) IsPrimaryAvailable(shard *protocol.Shard) bool {
	return s.FindPrimaryNode(shard).GetIsAlive() && !shard.GetPrimary().IsDamaged
}

// GetShardHealth returns the shard's health.
func (s *State) GetShardHealth(shard *protocol.Shard) Health {
	switch {
	case !s.IsPrimaryAvailable(shard) || shard.IsRestoring:
		return HealthRed
	case s.CountStartedCopies(shard) < int(shard.TargetCopyCount):
		return HealthYellow
	default:
		return HealthGreen
	}
}

// GetEffectiveMinInSyncCopies returns the minimum that every shard of index enforces. It is below the
// index's setting while a shard still lacks the members for a raised value.
func (s *State) GetEffectiveMinInSyncCopies(index *protocol.Index) uint32 {
	lowest := index.Settings.MinInSyncCopies
	for number := range uint64(index.Settings.ShardCount) {
		if shard := s.GetShard(index.FirstShardId + number); shard != nil {
			lowest = min(lowest, shard.MinInSyncCopies)
		}
	}
	return lowest
}
