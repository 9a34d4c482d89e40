package standby

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/rest"
)

// metadataPlan is the next step of a PUT of metadata.
type metadataPlan struct {
	// change is nil once nothing is left to store.
	change        *protocol.MetadataReplication
	shadowedNames []string
	aliasError    error
}

// getUnconfirmedClock returns Metadata.RetentionClockNs.
func getUnconfirmedClock(state *cluster.State, index *protocol.Index) int64 {
	elapsed := state.RetentionClock - time.Duration(index.StandbyMetadata.GetRetentionClockNs())
	if !cluster.AcceptsPages(index) || index.GetRetention() == 0 || elapsed < index.GetRetention()/cluster.RetentionTickCount {
		return 0
	}
	return int64(state.RetentionClock)
}

func planReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) (plan metadataPlan, err error) {
	var users standby.UserPlan
	if len(source.Users) > 0 && source.ClusterId != state.ClusterID {
		users = standby.PlanUsers(state, index, source)
	}
	aliases, aliasError := planAliases(state, index, source)
	plan.shadowedNames, plan.aliasError = users.ShadowedNames, aliasError
	if plan.change, err = buildReplication(state, index, source, users, aliases); plan.change == nil && err == nil {
		plan.change = buildConfirmation(index, source, request.SourceStateVersion, min(request.RetentionClockNs, int64(state.RetentionClock)))
	}
	return plan, err
}

// planTail merges the source's unsent changes of users, and then records its state as the copied one.
func planTail(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) (plan metadataPlan, err error) {
	if len(source.Users) == 0 || cmp.Or(index.StandbyMetadata.GetSourceClusterId(), source.ClusterId) != source.ClusterId || source.ClusterId == state.ClusterID {
		return plan, nil
	}
	users := standby.PlanUserTail(state, index, source, request.SourceStateVersion)
	if plan.shadowedNames = users.ShadowedNames; len(users.DeletedNames)+len(users.Users) > 0 {
		plan.change, err = buildReplication(state, index, source, users, nil)
	} else {
		plan.change = buildConfirmation(index, source, request.SourceStateVersion, 0)
	}
	if plan.change != nil {
		_, plan.change.HasLostSourceState = standby.FindCommonVersion(standby.FindCopiedMetadata(state, index, source.ClusterId), source, request.SourceStateVersion)
	}
	return plan, err
}

// buildConfirmation returns the command that records how recent the metadata of index is, or nil if that is known. index
// must already follow source.
func buildConfirmation(index *protocol.Index, source *protocol.SourceMetadata, sourceStateVersion uint64, retentionClockNs int64) *protocol.MetadataReplication {
	stored := index.StandbyMetadata
	hasLaterUser := slices.ContainsFunc(source.Users, func(user *protocol.User) bool {
		return min(user.ChangeVersion, sourceStateVersion) > stored.GetSourceStateVersion()
	})
	_, hasLostState := standby.FindCommonVersion(stored, source, sourceStateVersion)
	if !hasLaterUser && !hasLostState && stored.GetHasAllUsers() && retentionClockNs <= stored.RetentionClockNs {
		return nil
	}
	return &protocol.MetadataReplication{
		IndexUuid: index.Uuid, SourceClusterId: source.ClusterId, ExpectedSettings: index.Settings, Settings: index.Settings, HasAllUsers: true, RetentionClockNs: retentionClockNs,
	}
}

func checkTailPending(index *protocol.Index) error {
	if !cluster.IsTailPending(index) {
		return rest.NewError(http.StatusConflict, "tail_not_pending_exception", "index [%s] has no pending tail", index.Name)
	}
	return nil
}
