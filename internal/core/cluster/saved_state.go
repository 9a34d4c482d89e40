package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// Each node keeps a recent state on its disk. RecoverState rebuilds the control plane from the newest one, and
// the node compares its own with each full state that it receives.

// NeedsSaving reports whether the node must fsync s before it acts on s. saved, which may be nil, is the state
// on its disk. Other changes may be saved later, because recovery learns them from the copies or can lose them.
func (s *State) NeedsSaving(saved *State, node protocol.NodeID) bool {
	if saved == nil || saved.GetRecoveryID() != s.GetRecoveryID() || saved.ClusterVersion != s.ClusterVersion {
		return true
	}
	if saved.Nodes[node].GetIncarnation() != s.Nodes[node].GetIncarnation() {
		return true // CheckDirectory would take the directory for an outdated copy after a move.
	}
	for _, index := range s.Indices {
		// The node's report of s would acknowledge the deletion.
		for _, unfenced := range index.GetDeletion().GetUnfencedShards() {
			if saved.Version < index.Deletion.StateVersion && slices.Contains(unfenced.MemberNodeIds, node) {
				return true
			}
		}
		// The node's copy would acknowledge writes to an index that no disk describes, or to a shard that every disk
		// describes as restoring. A recovered control plane could start that restore again.
		isUnsaved, wasRestoring := index.FirstShardId > saved.lastShardID, saved.Indices[index.Name].GetRestore() != nil
		// The node would show a raised min_in_sync_copies that a recovery could lose. A lowered one is saved so that the next raise differs.
		old := saved.Indices[index.Name]
		changesMinimum := old != nil && saved.GetEffectiveMinInSyncCopies(old) != s.GetEffectiveMinInSyncCopies(index)
		// The node's primaries would confirm a write block, an alias change or a standby's mode that a recovery could lose.
		changesFence := old != nil && (old.AliasVersion != index.AliasVersion || old.Settings.GetBlocksWrites() != index.Settings.GetBlocksWrites() ||
			IsStandby(old) != IsStandby(index) || WasPromoted(old) != WasPromoted(index))
		for number := uint64(0); (isUnsaved || wasRestoring || changesMinimum || changesFence) && number < uint64(index.Settings.ShardCount); number++ {
			shard := s.GetShard(index.FirstShardId + number)
			if changesFence && shard.ResolveHandoff().GetPrimary().GetNodeId() == node {
				return true
			}
			for listed := range shard.IterateCopies {
				if listed.NodeId == node && (isUnsaved || changesMinimum || !shard.IsRestoring && saved.GetShard(shard.Id).GetIsRestoring()) {
					return true
				}
			}
		}
	}
	return false
}

// MayUseUnsavedNode reports whether s has a node that saved lacks, and a shard or copy that previous lacks.
func (s *State) MayUseUnsavedNode(previous, saved *State) bool {
	if s.lastShardID == previous.lastShardID && s.lastCopyID == previous.lastCopyID {
		return false
	}
	for id := range s.Nodes {
		if saved.Nodes[id] == nil {
			return true
		}
	}
	return false
}

// CheckContinuity returns an error if s lacks a change to the node's data, so that acting on s could delete
// or misread a copy. previous, which may be nil, is an earlier state of the node, and copies are those that it
// had before it registered. A recovery that has accepted the loss leaves only id conflicts.
func (s *State) CheckContinuity(previous *State, node protocol.NodeID, copies []*protocol.CopyReport) error {
	previous = cmp.Or(previous, &State{})
	evidence := s.findConflictingCopy(previous, node, copies)
	if evidence != "" {
		return fmt.Errorf("the control plane has lost committed changes and reused an id: %s; the data directory is unchanged; "+
			"move it aside, and start the node with an empty one", evidence)
	}
	if !s.hasAcceptedLoss(previous, node) {
		evidence = cmp.Or(s.findLostChange(previous, copies), s.findChangeMissedByRecovery(previous, node))
	}
	if evidence != "" {
		return buildLostChangeError(evidence)
	}
	return nil
}

func (s *State) findConflictingCopy(previous *State, node protocol.NodeID, copies []*protocol.CopyReport) string {
	shardIDs := map[protocol.CopyID]protocol.ShardID{}
	for _, stored := range copies {
		shardIDs[stored.CopyId] = stored.ShardId
		old, current := previous.FindIndexByShard(stored.ShardId), s.FindIndexByShard(stored.ShardId)
		if old != nil && current != nil && old.Uuid != current.Uuid {
			return fmt.Sprintf("copy %d belongs to index [%s/%s], but its shard id to [%s/%s]", stored.CopyId, old.Name, old.Uuid, current.Name, current.Uuid)
		}
	}
	for shard := range s.IterateShards {
		for listed := range shard.IterateCopies {
			// After a recovery of diverged histories, two nodes can store different copies under one id.
			isAccepted := listed.NodeId != node && listed.Id < s.GetRecoveryID()
			if id, isStored := shardIDs[listed.Id]; isStored && id != shard.Id && !isAccepted {
				return fmt.Sprintf("copy %d belongs to shard %d, but its id to shard %d", listed.Id, id, shard.Id)
			}
		}
	}
	return ""
}

func (s *State) findLostChange(previous *State, copies []*protocol.CopyReport) string {
	if s.lastShardID < previous.lastShardID || s.lastCopyID < previous.lastCopyID || s.ClusterVersion < previous.ClusterVersion {
		return fmt.Sprintf("its state version %d lacks shards, copies or the cluster version of version %d", s.Version, previous.Version)
	}
	for _, old := range listRecords(previous.Indices) {
		if current := s.FindIndexByShard(old.FirstShardId); current != nil && current.Uuid != old.Uuid {
			return fmt.Sprintf("index [%s] has the shard ids of index [%s]", current.Name, old.Name)
		}
	}
	for shard := range s.IterateShards {
		old := previous.GetShard(shard.Id)
		if shard.ConfigVersion < old.GetConfigVersion() || old == nil && shard.Id <= previous.lastShardID && previous.HasIssuedCopy(shard.Id, 0) {
			return fmt.Sprintf("shard %d has config_version=%d, but was changed or deleted after that", shard.Id, shard.ConfigVersion)
		}
	}
	for _, stored := range copies {
		shard := s.GetShard(stored.ShardId).ResolveHandoff()
		if stored.ShardId > s.lastShardID || stored.CopyId > s.lastCopyID || shard != nil && stored.LastTerm > shard.PrimaryTerm {
			return fmt.Sprintf("it does not know copy %d of shard %d in term %d", stored.CopyId, stored.ShardId, stored.LastTerm)
		}
	}
	return ""
}
