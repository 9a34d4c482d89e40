package cluster

import "syncset/internal/core/protocol"

// ListServingShards returns the shards of index that may act on a state older than s. Any other one is deleted, or
// serves its first request in a later state.
func (s *State) ListServingShards(index *protocol.Index) (ids []protocol.ShardID) {
	for number := range uint64(index.GetSettings().GetShardCount()) {
		if shard := s.GetShard(index.FirstShardId + number); shard.GetPrimaryCopyId() != 0 && !shard.IsRestoring {
			ids = append(ids, shard.Id)
		}
	}
	return ids
}
