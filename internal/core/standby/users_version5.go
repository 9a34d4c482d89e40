package standby

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/usermerge"
	"syncset/internal/core/userstamp"
)

// A cluster at version 5 records no revocations, so these rules infer them from owners and state versions. They apply only
// until the first copy between two sites at cluster.VersionUserStamps, and can go once cluster.PreviousVersion exceeds that.

// hasVersion5Changes reports whether either site may have changes of users that the other lacks, and that have no stamps.
func (r *UserRequest) hasVersion5Changes(state *cluster.State) bool {
	copied := FindCopiedMetadata(state, r.Index, r.Source.ClusterId)
	if !r.hasStamps(state) || copied.GetHasUserStamps() {
		return !r.hasStamps(state)
	}
	for _, user := range state.Users {
		if user.Stamp == nil && user.SourceClusterId == r.Source.ClusterId {
			return true
		}
	}
	return copied.GetHasAllUsers() || newUserClaims(state, r.Index, r.Source).former != nil
}

// planVersion5Changes returns the changes that the rules of version 5 make, without what state knows to be revoked.
func (r *UserRequest) planVersion5Changes(state *cluster.State) (plan UserPlan) {
	var inferred version5Plan
	if r.IsTail {
		inferred = planVersion5Tail(state, r.Index, r.Source, r.SourceStateVersion)
		plan.ConflictNames = r.intersectShadowedGrants(state, &inferred)
	} else {
		inferred = planVersion5Copy(state, r.Index, r.Source)
	}
	for _, name := range inferred.DeletedNames {
		inferred.Users = append(inferred.Users, &protocol.User{Name: name})
	}
	plan.ShadowedNames = inferred.ShadowedNames
	for _, user := range inferred.Users {
		own := state.FindUserRecord(user.Name)
		record := buildVersion5Record(own, user, state.ClusterID)
		if !userstamp.HaveSameAccess(record, user) {
			plan.ShadowedNames = append(plan.ShadowedNames, user.Name)
		}
		if userstamp.IsLive(record) {
			record.SourceClusterId, record.SourceStateVersion = user.SourceClusterId, r.SourceStateVersion
		}
		if !isSameRecord(own, record) {
			plan.Records = append(plan.Records, record)
		}
	}
	return plan
}

// intersectShadowedGrants adds to plan the users of a tail that both sites have changed, with the grants that both allow, and returns their names.
func (r *UserRequest) intersectShadowedGrants(state *cluster.State, plan *version5Plan) (names []string) {
	isPlanned := make(map[string]bool, len(plan.Users))
	for _, user := range plan.Users {
		isPlanned[user.Name] = true
	}
	for _, offered := range r.Source.Users {
		_, isShadowed := slices.BinarySearch(plan.ShadowedNames, offered.Name)
		own := state.Users[offered.Name]
		if !isShadowed || isPlanned[offered.Name] || !r.hasStamps(state) || !isSameUser(own, offered) || usermerge.CoversGrants(offered.Grants, own.Grants) {
			continue
		}
		user := copyWithOwner(own, own.SourceClusterId)
		if user.Grants = usermerge.IntersectGrants(own.Grants, offered.Grants); len(user.Grants) == 0 {
			user = &protocol.User{Name: own.Name}
		}
		plan.Users, names = append(plan.Users, user), append(names, own.Name)
	}
	return names
}

// adoptStamps returns the replicas that were copied without the source's stamp, now with it. Their own or derived stamps
// would count as revoked, or as concurrent changes.
func (r *UserRequest) adoptStamps(state *cluster.State) (records []*protocol.User) {
	for _, offered := range r.Source.Users {
		own := state.Users[offered.Name]
		if offered.Stamp == nil && own.GetStamp() == nil || !userstamp.HaveSameAccess(own, offered) || own.Stamp != nil && own.SourceClusterId != r.Source.ClusterId {
			continue
		}
		if userstamp.AreStampsEqual(userstamp.GetStamp(own), userstamp.GetStamp(offered)) {
			continue
		}
		record, _ := usermerge.MergeRecords(omitRevokedGrants(own), offered, usermerge.PreferOffered)
		record.SourceClusterId, record.SourceStateVersion = own.SourceClusterId, own.SourceStateVersion
		if userstamp.HaveSameAccess(own, record) && !isSameRecord(own, record) {
			records = append(records, record)
		}
	}
	return records
}

// selectRevocations returns offered as a tombstone. If own is the same user, planVersion5Changes has merged their grants.
func selectRevocations(own, offered *protocol.User) *protocol.User {
	tombstone := &protocol.User{Name: offered.GetName(), Revocations: offered.GetRevocations()}
	if isSameUser(own, offered) {
		return omitRevokedGrants(tombstone)
	}
	return tombstone
}

// omitRevokedGrants prepares record for a merge with a user whose grants were copied or set at version 5. That user's
// stamp is derived from the list, and can equal that of a first list which record has revoked.
func omitRevokedGrants(record *protocol.User) *protocol.User {
	record = proto.CloneOf(record)
	for _, entry := range record.Revocations {
		entry.Grants = nil
	}
	return record
}

// buildVersion5Record returns the record that replaces own with user. It has a stamp only if own has one, because the
// source derives its own stamps when it is upgraded.
func buildVersion5Record(own, user *protocol.User, clusterID string) *protocol.User {
	record := &protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, OldPasswordHashes: user.OldPasswordHashes, Grants: user.Grants}
	if len(own.GetRevocations()) > 0 {
		accepted, _ := usermerge.MergeRecords(omitRevokedGrants(&protocol.User{Revocations: own.Revocations}), user, usermerge.PreferOffered)
		if !slices.EqualFunc(userstamp.ListHashes(own), userstamp.ListHashes(user), slices.Equal) {
			record.PasswordHash, record.OldPasswordHashes, record.Grants = accepted.PasswordHash, accepted.OldPasswordHashes, accepted.Grants
		}
		record.Revocations = own.Revocations
	}
	if own.GetStamp() != nil {
		return userstamp.StampChange(own, record, clusterID)
	}
	return record
}

func copyWithOwner(user *protocol.User, clusterID string) *protocol.User {
	return &protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, OldPasswordHashes: user.OldPasswordHashes, Grants: user.Grants, SourceClusterId: clusterID}
}

// version5Plan is the result of planVersion5Copy and planVersion5Tail. Each list is ordered by name.
type version5Plan struct {
	DeletedNames []string
	Users        []*protocol.User
	// ShadowedNames are the source's users that stay different, because the standby's cluster has one of its own.
	ShadowedNames []string
}

// planVersion5Copy returns the changes after which the users of state follow those of source, whose grants must be expanded.
//
// A user of the cluster's own is taken over only if it equals the source's, so a wrong target loses none. The exception is
// the first copy after a failover from this cluster: the source may have revoked the users that it had then copied.
// The cluster's own administrators are never taken over, because the replicator and the operators need them.
func planVersion5Copy(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (plan version5Plan) {
	claims, isOffered := newUserClaims(state, index, source), make(map[string]bool, len(source.Users))
	for _, offered := range source.Users {
		isOffered[offered.Name] = true
		switch own := state.Users[offered.Name]; {
		case offered.SourceClusterId == state.ClusterID && own == nil: // The source has not yet copied its deletion.
		case offered.SourceClusterId == state.ClusterID && !slices.Contains(source.TailClusterIds, state.ClusterID):
			// Two clusters that follow each other can take over an equal user at the same time. The lower id keeps it.
			if own.GetSourceClusterId() == source.ClusterId && state.ClusterID < source.ClusterId {
				plan.Users = append(plan.Users, copyWithOwner(own, ""))
			}
		case own.GetSourceClusterId() == source.ClusterId && userstamp.HaveSameAccess(own, offered):
		case own == nil || own.SourceClusterId == source.ClusterId || claims.isClaimedByFailback(own) || claims.isClaimable(own) && userstamp.HaveSameAccess(own, offered):
			plan.Users = append(plan.Users, copyWithOwner(offered, source.ClusterId))
		case !userstamp.HaveSameAccess(own, offered):
			plan.ShadowedNames = append(plan.ShadowedNames, own.Name)
		}
	}
	for name, own := range state.Users {
		if !isOffered[name] && (own.SourceClusterId == source.ClusterId || claims.isClaimedByFailback(own)) {
			plan.DeletedNames = append(plan.DeletedNames, name)
		}
	}
	slices.Sort(plan.DeletedNames)
	return plan
}

// userClaims decides which of a cluster's own users a source may take over.
type userClaims struct {
	followers map[string]string
	// former is the source's record of its last copy from the cluster. It is nil except before the first copy of a failback.
	former *protocol.StandbyMetadata
}

func newUserClaims(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) userClaims {
	claims := userClaims{followers: state.ListFollowingIndices()}
	if former := source.FormerSource; former.GetSourceClusterId() == state.ClusterID && former.GetHasAllUsers() && !former.GetHasUserStamps() && !index.GetStandbyMetadata().GetHasAllUsers() {
		claims.former = former
	}
	return claims
}

func (c userClaims) isClaimable(user *protocol.User) bool {
	return c.followers[user.SourceClusterId] == "" && !access.Grants(user.Grants).IsAdministrator()
}

// isClaimedByFailback reports whether user is claimable, and unchanged since the source copied it.
func (c userClaims) isClaimedByFailback(user *protocol.User) bool {
	return c.former != nil && user.ChangeVersion <= c.former.SourceStateVersion && c.isClaimable(user)
}

// planVersion5Tail returns the changes that source, whose state has sourceVersion, has made since the last state that it has in
// common with the copied one. A user that a client has changed or deleted in state since the promotion stays as it is.
// If index was promoted before the first copy of a failback, the plan takes over the users that planVersion5Copy would have.
//
// So does one that was copied from a state that source has lost, because source may have its revoked password. That user
// loses its owner, so that the source's present state can then count as the copied one.
func planVersion5Tail(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, sourceVersion uint64) (plan version5Plan) {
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
		case own != nil && offered != nil && userstamp.HaveSameAccess(own, offered):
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
