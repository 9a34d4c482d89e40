package cluster

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// A shard whose members are all cut off from the control plane keeps serving after its deletion. It is
// fenced once one member has applied the deletion, because its primary needs every member for a write
// or a read confirmation. The index keeps its name until all of its shards are fenced.

// deleteIndex deletes the index's shards. Repeating it changes nothing.
func (e *editor) deleteIndex(uuid string, waitsForFencing bool) *protocol.ChangeResult {
	index := e.FindIndexByUUID(uuid)
	if index == nil {
		return refuseNotFound("no index has uuid [%s]", uuid)
	}
	if index.Deletion != nil {
		return nil
	}
	if err := e.CheckDeletion(index); err != nil {
		return refuseInvalid("%v", err)
	}
	if len(index.Aliases) > 0 && e.HasVersion(VersionDeletionChangesAliases) {
		e.aliasChangeCount++
	}
	deletion := &protocol.IndexDeletion{StateVersion: e.Version + 1}
	for number := range uint64(index.Settings.ShardCount) {
		unfenced := &protocol.UnfencedShard{Id: index.FirstShardId + number}
		for _, member := range e.GetShard(unfenced.Id).GetInSync() {
			if !member.IsPendingLogCopy() {
				unfenced.MemberNodeIds = append(unfenced.MemberNodeIds, member.NodeId)
			}
		}
		if waitsForFencing && len(unfenced.MemberNodeIds) > 0 {
			deletion.UnfencedShards = append(deletion.UnfencedShards, unfenced)
		}
		e.setShard(unfenced.Id, nil)
	}
	e.setDeletion(index, deletion)
	return nil
}

func (e *editor) advanceDeletion(progress *protocol.DeletionProgress) *protocol.ChangeResult {
	index := e.FindIndexByUUID(progress.GetIndexUuid())
	if index.GetDeletion() == nil {
		return refuseNotFound("no index with uuid [%s] is being deleted", progress.GetIndexUuid())
	}
	remaining := slices.DeleteFunc(slices.Clone(index.Deletion.UnfencedShards), func(shard *protocol.UnfencedShard) bool {
		_, isFenced := slices.BinarySearch(progress.FencedShardIds, shard.Id)
		return isFenced
	})
	e.setDeletion(index, &protocol.IndexDeletion{StateVersion: index.Deletion.StateVersion, UnfencedShards: remaining})
	return nil
}

// setDeletion removes the index if deletion has no unfenced shard.
func (e *editor) setDeletion(index *protocol.Index, deletion *protocol.IndexDeletion) {
	if len(deletion.UnfencedShards) == 0 {
		e.indices.deleteRecords(index.Name)
		return
	}
	index = proto.CloneOf(index)
	index.Deletion = deletion
	e.indices.putRecord(index.Name, index)
}

// FindUnfencedShard returns the shard with this id if the deletion of index waits for it, or nil.
func FindUnfencedShard(index *protocol.Index, id protocol.ShardID) *protocol.UnfencedShard {
	shards := index.GetDeletion().GetUnfencedShards()
	position, isFound := slices.BinarySearchFunc(shards, id, func(shard *protocol.UnfencedShard, id protocol.ShardID) int { return cmp.Compare(shard.Id, id) })
	if !isFound {
		return nil
	}
	return shards[position]
}
