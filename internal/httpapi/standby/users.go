package standby

import (
	"slices"

	"syncset/internal/auth"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
)

// planUsers returns no changes if either cluster authenticates no clients, or both indices are in one cluster.
func planUsers(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) standby.UserPlan {
	if len(source.Users) == 0 || source.ClusterId == state.ClusterID {
		return standby.UserPlan{HasStamps: state.HasVersion(cluster.VersionUserStamps)}
	}
	return (&standby.UserRequest{Index: index, Source: source, SourceStateVersion: request.SourceStateVersion, IsTail: request.IsTail}).PlanUsers(state)
}

// buildUserChange returns the command with the next records of plan, or nil if it has none.
func buildUserChange(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, plan standby.UserPlan) (*protocol.MetadataReplication, error) {
	change := newReplication(index, source)
	if change.UserChanges, change.HasAllUsers = plan.BuildNextChanges(state); change.UserChanges == nil {
		return nil, nil
	}
	return change, auth.PrepareReplicatedUsers(state, change.UserChanges)
}

// hasLostSourceState reports whether the source's state does not descend from the copied one. A read that a later one has
// overtaken proves nothing.
func hasLostSourceState(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) bool {
	_, hasLostState := standby.FindCommonVersion(standby.FindCopiedMetadata(state, index, source.ClusterId), source, request.SourceStateVersion)
	return hasLostState && (request.IsTail || !state.HasReplicatedMetadataAfter(request.StateVersion))
}

// isCopyRecorded reports whether index, which has the users of plan, needs no command to record that.
func isCopyRecorded(index *protocol.Index, source *protocol.SourceMetadata, request *Metadata, plan standby.UserPlan) bool {
	stored := index.StandbyMetadata
	if !stored.GetHasAllUsers() || stored.SourceClusterId != source.ClusterId {
		return false
	} else if plan.HasStamps && !stored.HasUserStamps {
		return false
	}
	return !slices.ContainsFunc(source.Users, func(user *protocol.User) bool {
		if plan.HasStamps { // A tail must not take a shadowed user, whose creation needs no other command, for an unsent one.
			_, isShadowed := slices.BinarySearch(plan.ShadowedNames, user.Name)
			return isShadowed && min(user.CreationVersion, request.SourceStateVersion) > stored.SourceStateVersion
		}
		return min(user.ChangeVersion, request.SourceStateVersion) > stored.SourceStateVersion
	})
}

// userReport collects the names in all plans of one request, because a plan omits what an earlier command has settled.
type userReport struct {
	shadowedNames, conflictNames []string
	retainedName                 string
}

func (r *userReport) addPlan(plan standby.UserPlan) {
	joinNames := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	r.shadowedNames, r.conflictNames, r.retainedName = joinNames(r.shadowedNames, plan.ShadowedNames), joinNames(r.conflictNames, plan.ConflictNames), plan.RetainedName
}

func (r *userReport) addToResponse(response map[string]any) {
	response["shadowed_users"], response["conflicting_users"] = r.shadowedNames, r.conflictNames
	if r.retainedName != "" {
		response["retained_administrator"] = r.retainedName
	}
}
