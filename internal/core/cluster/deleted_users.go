package cluster

import (
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// A pending tail can have the creation of a user whose name a client has deleted since the promotion. So a promoted
// index keeps tombstones of users for as long as it keeps those of its documents. They also match
// a user that State.UserTombstones cannot, because this cluster has never seen it.

// maxUserTombstoneCount bounds StandbyMetadata.deleted_user_hashes. A full list matches every name.
const maxUserTombstoneCount = 1024

// HasUserTombstone reports whether a client may have deleted the user with name while a tail has been pending.
func (s *State) HasUserTombstone(name string) bool {
	for _, index := range s.Indices {
		if hashes := index.StandbyMetadata.GetDeletedUserHashes(); len(hashes) == maxUserTombstoneCount || slices.Contains(hashes, xxh3.HashString(name)) {
			return true
		}
	}
	return false
}

// changeUsersForClient is changeUsers, and records the deletions in each index with a pending tail.
func (e *editor) changeUsersForClient(changes *protocol.UserChanges) *protocol.ChangeResult {
	if refusal := e.changeUsers(changes); refusal != nil || len(changes.GetDeletedNames()) == 0 {
		return refusal
	}
	for _, index := range e.selectIndices(IsTailPending) {
		index = cloneWithStandbyMetadata(index)
		hashes := index.StandbyMetadata.DeletedUserHashes
		for _, name := range changes.DeletedNames {
			if hash := xxh3.HashString(name); len(hashes) < maxUserTombstoneCount && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
		index.StandbyMetadata.DeletedUserHashes = hashes
		e.indices.putRecord(index.Name, index)
	}
	return nil
}

// restoresDeletedUser reports whether a client has created and deleted one of the new users of a tail since it was planned.
// From VersionUserStamps on, that is possible only for a change that was planned before, and has no merged_users.
func (s *State) restoresDeletedUser(change *protocol.MetadataReplication) bool {
	if s.HasVersion(VersionUserStamps) {
		return len(change.UserChanges.GetUsers())+len(change.UserChanges.GetDeletedNames()) > 0
	}
	return change.IsTail && slices.ContainsFunc(change.UserChanges.GetUsers(), func(user *protocol.User) bool {
		return s.Users[user.GetName()] == nil && s.HasUserTombstone(user.GetName())
	})
}

func cloneWithStandbyMetadata(index *protocol.Index) *protocol.Index {
	if index = proto.CloneOf(index); index.StandbyMetadata == nil {
		index.StandbyMetadata = &protocol.StandbyMetadata{}
	}
	return index
}
