package standby

import (
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Users belong to a cluster and not to an index, and the standby's cluster has users of its own. So each replicated user
// names its owner, at which alone clients may change it for as long as a standby index follows that cluster.

// listTailClusters returns SourceMetadata.tail_cluster_ids.
func listTailClusters(state *cluster.State) (ids []string) {
	followers := state.ListFollowingIndices()
	for _, index := range state.Indices {
		if id := index.StandbyMetadata.GetSourceClusterId(); id != "" && followers[id] == "" && cluster.IsTailPending(index) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ExportUsers sets the fields of source that describe the users of state. A long list of grants appears once.
func ExportUsers(state *cluster.State, source *protocol.SourceMetadata) {
	source.TailClusterIds, source.Leaderships, source.HasUserStamps = listTailClusters(state), state.GetLeaderships(), state.HasVersion(cluster.VersionUserStamps)
	for _, name := range slices.Sorted(maps.Keys(state.UserTombstones)) {
		source.UserTombstones = append(source.UserTombstones, state.UserTombstones[name])
	}
	followers, users := state.ListFollowingIndices(), make([]*protocol.User, 0, len(state.Users))
	for _, name := range slices.Sorted(maps.Keys(state.Users)) {
		users = append(users, state.Users[name])
	}
	for stored, sharing := range state.IterateGrantLists(slices.Values(users)) {
		user := copyWithOwner(stored, stored.SourceClusterId)
		user.ChangeVersion, user.CreationVersion, user.Stamp, user.Revocations = stored.ChangeVersion, stored.CreationVersion, stored.Stamp, stored.Revocations
		if followers[user.SourceClusterId] == "" && !slices.Contains(source.TailClusterIds, user.SourceClusterId) {
			user.SourceClusterId = ""
		}
		if sharing != nil {
			user.Grants, user.GrantsFrom = nil, sharing.Name
		}
		source.Users = append(source.Users, user)
	}
}

// FindCommonVersion returns the version of the last state that precedes both the copied one and that of source, which has
// sourceVersion. hasLostState means that source does not descend from the copied state, as after a return to disk images.
func FindCommonVersion(copied *protocol.StandbyMetadata, source *protocol.SourceMetadata, sourceVersion uint64) (version uint64, hasLostState bool) {
	version = cluster.FindCommonVersion(copied.GetSourceLeaderships(), copied.GetSourceStateVersion(), source.Leaderships, sourceVersion)
	return version, version < copied.GetSourceStateVersion()
}

// FindCopiedMetadata returns the record of the last copy of the users of the source of index. Another index has it if index
// was promoted before its own first copy.
func FindCopiedMetadata(state *cluster.State, index *protocol.Index, sourceClusterID string) *protocol.StandbyMetadata {
	for _, other := range state.Indices { // They all have the same source state.
		if copied := other.StandbyMetadata; copied.GetHasAllUsers() && copied.SourceClusterId == sourceClusterID {
			return copied
		}
	}
	return index.StandbyMetadata
}
