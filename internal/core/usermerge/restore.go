package usermerge

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
)

// RestoreRecord returns the record that a snapshot's user or tombstone gives a name that has no user in state, or nil if
// that changes nothing. What state has revoked returns only if isRequested, and then counts as a client's new user.
func RestoreRecord(state *cluster.State, saved *protocol.User, isRequested bool) *protocol.User {
	if !state.HasVersion(cluster.VersionUserStamps) {
		return &protocol.User{
			Name: saved.Name, PasswordHash: saved.PasswordHash, OldPasswordHashes: saved.OldPasswordHashes, Grants: saved.Grants,
			ChangeVersion: state.Version + 1, CreationVersion: state.Version + 1,
		}
	}
	tombstone := state.UserTombstones[saved.Name]
	record, _ := MergeRecords(tombstone, saved, PreferOwn)
	if isRequested && !userstamp.HaveSameAccess(record, saved) {
		return userstamp.StampChange(&protocol.User{Revocations: record.Revocations}, saved, state.ClusterID)
	}
	if !userstamp.IsLive(record) && userstamp.HaveSameRevocations(record, tombstone) {
		return nil
	}
	return record
}
