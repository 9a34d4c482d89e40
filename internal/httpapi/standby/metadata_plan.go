package standby

import (
	"cmp"
	"net/http"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/rest"
)

// metadataPlan is the next step of a PUT of metadata.
type metadataPlan struct {
	// change is nil once nothing is left to store.
	change     *protocol.MetadataReplication
	users      standby.UserPlan
	aliasError error
}

// getUnconfirmedClock returns Metadata.RetentionClockNs.
func getUnconfirmedClock(state *cluster.State, index *protocol.Index) int64 {
	elapsed := state.RetentionClock - time.Duration(index.StandbyMetadata.GetRetentionClockNs())
	if !cluster.AcceptsPages(index) || index.GetRetention() == 0 || elapsed < index.GetRetention()/cluster.RetentionTickCount {
		return 0
	}
	return int64(state.RetentionClock)
}

// planReplication stores the users first, so that no refusal of a setting delays a revocation.
func planReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) (plan metadataPlan, err error) {
	plan.users = planUsers(state, index, source, request)
	if plan.change, err = buildUserChange(state, index, source, plan.users); plan.change != nil {
		return plan, err
	}
	var aliases *protocol.AliasChange
	aliases, plan.aliasError = planAliases(state, index, source)
	if plan.change, err = buildReplication(state, index, source, aliases); plan.change == nil && err == nil {
		plan.change = buildConfirmation(state, index, source, request, plan.users)
	}
	return plan, err
}

// planTail merges the source's users, and then records its state as the copied one.
func planTail(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata) (plan metadataPlan, err error) {
	if len(source.Users) == 0 || cmp.Or(index.StandbyMetadata.GetSourceClusterId(), source.ClusterId) != source.ClusterId || source.ClusterId == state.ClusterID {
		return plan, nil
	}
	plan.users = planUsers(state, index, source, request)
	if plan.change, err = buildUserChange(state, index, source, plan.users); plan.change == nil {
		plan.change = buildConfirmation(state, index, source, request, plan.users)
	}
	return plan, err
}

// buildConfirmation returns the command that records how recent the metadata of index is, or nil if that is known. index
// must already follow source.
func buildConfirmation(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, request *Metadata, users standby.UserPlan) *protocol.MetadataReplication {
	change := newReplication(index, source)
	if !request.IsTail {
		change.RetentionClockNs = min(request.RetentionClockNs, int64(state.RetentionClock))
	}
	if isCopyRecorded(index, source, request, users) && !hasLostSourceState(state, index, source, request) && change.RetentionClockNs <= index.StandbyMetadata.RetentionClockNs {
		return nil
	}
	return change
}

func checkTailPending(index *protocol.Index) error {
	if !cluster.IsTailPending(index) {
		return rest.NewError(http.StatusConflict, "tail_not_pending_exception", "index [%s] has no pending tail", index.Name)
	}
	return nil
}
