package cluster

import (
	"cmp"
	"fmt"
	"time"

	"syncset/internal/core/protocol"
)

// Apply executes one Raft entry. It returns the new state, the delta that leads to it, and one
// result per change. If nothing changed, it returns base and a nil delta. The delta is also nil if only the
// recorded stamps changed. base may be nil. Apply is deterministic and modifies neither argument;
// the new state may keep parts of command.
func Apply(base *State, command *protocol.Command) (*State, *protocol.StateDelta, []*protocol.ChangeResult) {
	base = cmp.Or(base, &State{})
	e := newEditor(base)
	e.leadershipID = command.GetLeadershipId()
	results := make([]*protocol.ChangeResult, len(command.GetChanges()))
	for index, change := range command.GetChanges() {
		results[index] = cmp.Or(e.applyChange(change), &protocol.ChangeResult{})
	}
	if e.ClusterID == base.ClusterID && e.ClusterVersion == base.ClusterVersion && e.RequiredVersion == base.RequiredVersion &&
		e.RetentionClock == base.RetentionClock && e.lastIncarnation == base.lastIncarnation && !e.hasRecordChanges() {
		if e.hasNewStamps {
			return e.State, nil, results
		}
		return base, nil, results
	}
	e.Version, e.CommandID = base.Version+1, command.Id
	if !e.isReplayBefore(Version4) && command.LeadershipId != base.findLeadership(base.Version).GetId() {
		e.recordLeaderships(&protocol.Leadership{Id: command.LeadershipId, FirstVersion: e.Version})
	}
	return e.State, e.buildDelta(base.Version), results
}

// applyChange and the methods that it calls return nil for plain success. They check every
// condition before they change anything.
func (e *editor) applyChange(change *protocol.Change) *protocol.ChangeResult {
	if operation, isCreation := change.GetOperation().(*protocol.Change_CreateCluster); isCreation {
		return e.createCluster(operation.CreateCluster)
	}
	if e.ClusterID == "" {
		return refuseNotFound("the cluster has not been created; run `syncset init`")
	}
	switch operation := change.GetOperation().(type) {
	case *protocol.Change_RegisterNode:
		return e.registerNode(operation.RegisterNode)
	case *protocol.Change_SetLiveness:
		return e.setLiveness(operation.SetLiveness)
	case *protocol.Change_SetSlowness:
		return e.setSlowness(operation.SetSlowness)
	case *protocol.Change_DeleteReplacedNode:
		return e.deleteReplacedNode(operation.DeleteReplacedNode)
	case *protocol.Change_ChangeShard:
		return e.changeShard(operation.ChangeShard)
	case *protocol.Change_Promote:
		return e.promoteCopy(operation.Promote)
	case *protocol.Change_Place:
		return e.placeCopies(operation.Place)
	case *protocol.Change_RestoreCopy:
		return e.restoreCopy(operation.RestoreCopy)
	case *protocol.Change_ReportDamage:
		return e.reportDamage(operation.ReportDamage)
	case *protocol.Change_AdvanceDeletion:
		return e.advanceDeletion(operation.AdvanceDeletion)
	case *protocol.Change_StartWitnessEpoch:
		return e.startWitnessEpoch(operation.StartWitnessEpoch)
	case *protocol.Change_ConfirmWitnessEpoch:
		return e.confirmWitnessEpoch(operation.ConfirmWitnessEpoch)
	case *protocol.Change_RaiseVersion:
		return e.raiseVersion(operation.RaiseVersion)
	case *protocol.Change_LeaveVersion1:
		return e.convertToVersion(Version2)
	case *protocol.Change_ConvertToVersion:
		return e.convertToVersion(operation.ConvertToVersion)
	case *protocol.Change_AdvanceRetentionClockNs:
		return e.advanceRetentionClock(time.Duration(operation.AdvanceRetentionClockNs))
	case *protocol.Change_RecordStamps:
		return e.recordStamps(operation.RecordStamps)
	case *protocol.Change_Admin:
		if floor := operation.Admin.GetRaiseSnapshotFloor(); floor != nil {
			return e.raiseSnapshotFloor(floor) // One stored outcome per shard would displace those of the other requests.
		}
		return e.applyAdminOnce(operation.Admin)
	default:
		return refuseInvalid("change has no known operation")
	}
}

func (e *editor) createCluster(clusterID string) *protocol.ChangeResult {
	if clusterID == "" {
		return refuseInvalid("cluster id is empty")
	}
	if e.ClusterID != "" && e.ClusterID != clusterID {
		return refuseExisting("cluster %s already exists", e.ClusterID)
	}
	e.ClusterID = clusterID
	return nil
}

func refuseInvalid(format string, arguments ...any) *protocol.ChangeResult {
	return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_INVALID, ErrorReason: fmt.Sprintf(format, arguments...)}
}

func refuseNotFound(format string, arguments ...any) *protocol.ChangeResult {
	return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_NOT_FOUND, ErrorReason: fmt.Sprintf(format, arguments...)}
}

func refuseExisting(format string, arguments ...any) *protocol.ChangeResult {
	return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS, ErrorReason: fmt.Sprintf(format, arguments...)}
}
