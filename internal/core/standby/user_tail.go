package standby

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// FindCommonVersion returns the version of the last state that precedes both the copied one and that of source, which has
// sourceVersion. hasLostState means that source does not descend from the copied state, as after a return to disk images.
func FindCommonVersion(copied *protocol.StandbyMetadata, source *protocol.SourceMetadata, sourceVersion uint64) (version uint64, hasLostState bool) {
	version = cluster.FindCommonVersion(copied.GetSourceLeaderships(), copied.GetSourceStateVersion(), source.Leaderships, sourceVersion)
	return version, version < copied.GetSourceStateVersion()
}

// PlanUserTail returns the changes that source, whose state has sourceVersion, has made since the last state that it has in
// common with the copied one. A user that a client has changed or deleted in state since the promotion stays as it is.
// If index was promoted before the first copy of a failback, the plan takes over the users that PlanUsers would have.
//
// So does one that was copied from a state that source has lost, because source may have its revoked password. That user
// loses its owner, so that the source's present state can then count as the copied one.
func PlanUserTail(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, sourceVersion uint64) (plan UserPlan) {
	copied, claims := FindCopiedMetadata(state, index, source.ClusterId), newUserClaims(state, index, source)
	commonVersion, hasLostState := FindCommonVersion(copied, source, sourceVersion)
	isUnsent := func(version uint64) bool { return version > commonVersion || !copied.GetHasAllUsers() }
	isReplicated := func(user *protocol.User) bool {
		return user != nil && (user.SourceClusterId == source.ClusterId || !hasLostState && claims.isClaimedByFailback(user))
	}
	offeredUsers, names := make(map[string]*protocol.User, len(source.Users)), make([]string, 0, len(source.Users))
	for _, offered := range source.Users {
		offeredUsers[offered.Name], names = offered, append(names, offered.Name)
	}
	for name, own := range state.Users {
		if isChangedReplica := own.SourceClusterId == "" && own.SourceStateVersion > 0; offeredUsers[name] == nil && (isReplicated(own) || isChangedReplica) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		switch own, offered := state.Users[name], offeredUsers[name]; {
		case own != nil && offered != nil && haveSameAccess(own, offered):
		case offered != nil && offered.SourceClusterId == state.ClusterID: // The source has not yet copied its change or deletion.
		case hasLostState && isReplicated(own) && own.SourceStateVersion > commonVersion:
			plan.Users, plan.ShadowedNames = append(plan.Users, copyWithOwner(own, "")), append(plan.ShadowedNames, name)
		case offered == nil && isReplicated(own):
			plan.DeletedNames = append(plan.DeletedNames, name)
		case offered == nil: // It may still have the password that source has revoked.
			plan.ShadowedNames = append(plan.ShadowedNames, name)
		case !isUnsent(offered.ChangeVersion):
		case isReplicated(own) || own == nil && isUnsent(offered.CreationVersion) && !state.HasUserTombstone(name):
			plan.Users = append(plan.Users, copyWithOwner(offered, source.ClusterId))
		case own != nil || isUnsent(offered.CreationVersion):
			plan.ShadowedNames = append(plan.ShadowedNames, name)
		}
	}
	return plan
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
