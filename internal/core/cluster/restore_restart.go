package cluster

import "syncset/internal/core/protocol"

// restartRestore unlists all copies of a restoring shard, so that it is placed again. That loses nothing: a shard has
// served no request while is_restoring is set, and the new copies load the same snapshot.
func (e *editor) restartRestore(shard *protocol.Shard) *protocol.ChangeResult {
	if !shard.IsRestoring {
		return refuseInvalid("shard %d is not being restored", shard.Id)
	}
	shard = e.editShard(shard.ResolveHandoff()) // A reserved term is never used twice.
	shard.InSync, shard.Recovering = nil, nil
	shard.PrimaryCopyId, shard.PrimaryIncarnation, shard.SuccessorCopyId = 0, 0, 0
	shard.MinInSyncCopies = e.FindIndexByShard(shard.Id).Settings.MinInSyncCopies
	return nil
}
