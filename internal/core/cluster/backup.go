package cluster

import (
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

// reportRestore needs the current config_version for a completion, because accept_data_loss may have replaced
// the members by empty copies.
func (e *editor) reportRestore(report *protocol.RestoreReport) *protocol.ChangeResult {
	if !e.GetShard(report.GetShardId()).GetIsRestoring() {
		return nil
	}
	index := proto.CloneOf(e.FindIndexByShard(report.ShardId))
	if report.Failure != "" {
		index.Restore.Failure = report.Failure
		return putNamedRecord(&e.indices, "index", index.Name, index)
	}
	shard, refusal := e.checkConfigVersion(report.ShardId, report.ConfigVersion)
	if refusal != nil {
		return refusal
	}
	e.editShard(shard).IsRestoring = false
	if e.CountRestoringShards(index) == 0 {
		index.Restore = nil
		e.indices.putRecord(index.Name, index)
	}
	return nil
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
