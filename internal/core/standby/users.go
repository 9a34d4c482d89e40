package standby

import (
	"bytes"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Users belong to a cluster and not to an index, and the standby's cluster has users of its own. So each replicated user
// names its owner, which alone changes and deletes it for as long as a standby index follows that cluster.

// ListTailClusters returns SourceMetadata.tail_cluster_ids.
func ListTailClusters(state *cluster.State) (ids []string) {
	followers := state.ListFollowingIndices()
	for _, index := range state.Indices {
		if id := index.StandbyMetadata.GetSourceClusterId(); id != "" && followers[id] == "" && cluster.IsTailPending(index) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ExportUsers returns SourceMetadata.users. A long list of grants appears once.
func ExportUsers(state *cluster.State) (exported []*protocol.User) {
	tailClusterIDs := ListTailClusters(state)
	followers, users := state.ListFollowingIndices(), make([]*protocol.User, 0, len(state.Users))
	for _, name := range slices.Sorted(maps.Keys(state.Users)) {
		users = append(users, state.Users[name])
	}
	for stored, sharing := range state.IterateGrantLists(slices.Values(users)) {
		user := copyWithOwner(stored, stored.SourceClusterId)
		user.ChangeVersion, user.CreationVersion = stored.ChangeVersion, stored.CreationVersion
		if followers[user.SourceClusterId] == "" && !slices.Contains(tailClusterIDs, user.SourceClusterId) {
			user.SourceClusterId = ""
		}
		if sharing != nil {
			user.Grants, user.GrantsFrom = nil, sharing.Name
		}
		exported = append(exported, user)
	}
	return exported
}

func copyWithOwner(user *protocol.User, clusterID string) *protocol.User {
	return &protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, OldPasswordHashes: user.OldPasswordHashes, Grants: user.Grants, SourceClusterId: clusterID}
}

// UserPlan is the result of PlanUsers. Each list is ordered by name.
type UserPlan struct {
	DeletedNames []string
	Users        []*protocol.User
	// ShadowedNames are the source's users that stay different, because the standby's cluster has one of its own.
	ShadowedNames []string
}

// PlanUsers returns the changes after which the users of state follow those of source, whose grants must be expanded.
//
// A user of the cluster's own is taken over only if it equals the source's, so a wrong target loses none. The exception is
// the first copy after a failover from this cluster: the source may have revoked the users that it had then copied.
// The cluster's own administrators are never taken over, because the replicator and the operators need them.
func PlanUsers(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (plan UserPlan) {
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
		case own.GetSourceClusterId() == source.ClusterId && haveSameAccess(own, offered):
		case own == nil || own.SourceClusterId == source.ClusterId || claims.isClaimedByFailback(own) || claims.isClaimable(own) && haveSameAccess(own, offered):
			plan.Users = append(plan.Users, copyWithOwner(offered, source.ClusterId))
		case !haveSameAccess(own, offered):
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
	if former := source.FormerSource; former.GetSourceClusterId() == state.ClusterID && former.GetHasAllUsers() && !index.GetStandbyMetadata().GetHasAllUsers() {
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

func haveSameAccess(a, b *protocol.User) bool {
	return bytes.Equal(a.PasswordHash, b.PasswordHash) && slices.EqualFunc(a.OldPasswordHashes, b.OldPasswordHashes, bytes.Equal) &&
		slices.EqualFunc(a.Grants, b.Grants, func(a, b *protocol.Grant) bool { return proto.Equal(a, b) })
}
