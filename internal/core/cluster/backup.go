package cluster

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

func (e *editor) changeRepository(change *protocol.RepositoryChange) *protocol.ChangeResult {
	name := max(change.GetExpected().GetName(), change.GetReplacement().GetName())
	switch {
	case !proto.Equal(e.Repositories[name], change.GetExpected()):
		return refuseConflict("the settings or snapshots of repository [" + name + "]")
	case change.GetReplacement() == nil:
		return deleteNamedRecord(&e.repositories, "repository", name)
	default:
		return putNamedRecord(&e.repositories, "repository", name, change.Replacement)
	}
}

// startRestore is refused after any deletion that the sender has not seen, since that may have been of its snapshot.
func (e *editor) startRestore(start *protocol.RestoreStart) *protocol.ChangeResult {
	if start.GetExpectedDeletionCount() != e.SnapshotDeletionCount {
		return refuseConflict("the snapshots")
	}
	for _, index := range start.GetIndices() {
		if id := index.Restore.GetSnapshotId(); e.IsSnapshotDeleting(id) {
			return refuseConflict("snapshot [" + id + "]")
		}
	}
	return e.createIndices(start.GetIndices()...)
}

// GetLastRestoredShardID returns the FirstShardId of the newest restored index, or zero. A later restore has a higher one.
func (s *State) GetLastRestoredShardID() (id uint64) {
	for _, index := range s.Indices {
		if index.Origin != nil {
			id = max(id, index.FirstShardId)
		}
	}
	return id
}

// reportRestores applies each report that it does not refuse, and returns the first refusal.
func (e *editor) reportRestores(reports ...*protocol.RestoreReport) (firstRefusal *protocol.ChangeResult) {
	var completedIDs []protocol.ShardID
	for _, report := range reports {
		if !e.GetShard(report.GetShardId()).GetIsRestoring() {
			continue
		}
		if report.Failure != "" {
			firstRefusal = cmp.Or(firstRefusal, e.reportRestoreFailure(report))
			continue
		}
		// A completion needs the current config_version, because accept_data_loss may have replaced the members by empty copies.
		shard, refusal := e.checkConfigVersion(report.ShardId, report.ConfigVersion)
		if refusal == nil {
			e.endShardRestore(e.editShard(shard), report)
			completedIDs = append(completedIDs, shard.Id)
		}
		firstRefusal = cmp.Or(firstRefusal, refusal)
	}
	e.endIndexRestores(completedIDs)
	return firstRefusal
}

// endIndexRestores clears Index.restore in each index whose last restoring shard is among completedIDs, and
// otherwise the failure of such a shard.
func (e *editor) endIndexRestores(completedIDs []protocol.ShardID) {
	slices.Sort(completedIDs)
	for _, index := range e.Indices {
		i, _ := slices.BinarySearch(completedIDs, index.FirstShardId)
		if i < len(completedIDs) && completedIDs[i]-index.FirstShardId < uint64(index.Settings.ShardCount) && e.CountRestoringShards(index) == 0 {
			index = proto.CloneOf(index)
			index.Restore = nil
			e.indices.putRecord(index.Name, index)
		} else if _, hasRecovered := slices.BinarySearch(completedIDs, index.Restore.GetFailedShardId()); hasRecovered {
			e.setRestoreFailure(index, 0, "")
		}
	}
}

// CountRestoringShards returns the number of shards of index that still wait for the data of a snapshot.
func (s *State) CountRestoringShards(index *protocol.Index) (shardCount int) {
	for number := range uint64(index.Settings.ShardCount) {
		if s.GetShard(index.FirstShardId + number).GetIsRestoring() {
			shardCount++
		}
	}
	return shardCount
}

// ListLiveNodeIDs returns the nodes that are alive, in id order.
func (s *State) ListLiveNodeIDs() (ids []protocol.NodeID) {
	for _, node := range listRecords(s.Nodes) {
		if node.IsAlive {
			ids = append(ids, node.Id)
		}
	}
	return ids
}
