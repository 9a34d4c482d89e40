package cluster

import (
	"errors"
	"fmt"

	"syncset/internal/core/protocol"
)

// A restored index takes its snapshot for a prefix of every later term of the same history. Undetected old disks could
// break that, so the position of the latest snapshot is a floor for the shard's promotions. It is committed, and therefore
// delays no promotion within the fault model.

// ErrBelowSnapshotFloor is the result of CheckPromotion for a candidate whose witnesses all lack committed entries.
var ErrBelowSnapshotFloor = errors.New("an unverified candidate must reach the position of the last snapshot")

// GetSnapshotFloor returns zero if the shard's current history has no snapshot.
func GetSnapshotFloor(shard *protocol.Shard) protocol.Position {
	return protocol.Position{Term: shard.GetSnapshotTerm(), SeqNo: shard.GetSnapshotSeqNo()}
}

// BuildSnapshotFloorRequest returns the request that must be committed before a snapshot of the shard at position is
// uploaded, or nil if none is needed.
func (s *State) BuildSnapshotFloorRequest(id protocol.ShardID, position protocol.Position) *protocol.AdminRequest {
	if GetSnapshotFloor(s.GetShard(id)) == position {
		return nil
	}
	floor := &protocol.SnapshotFloor{ShardId: id, Term: position.Term, SeqNo: position.SeqNo}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_RaiseSnapshotFloor{RaiseSnapshotFloor: floor}}
}

// raiseSnapshotFloor refuses a position after which the shard may have forked already. It is idempotent.
func (e *editor) raiseSnapshotFloor(request *protocol.SnapshotFloor) *protocol.ChangeResult {
	shard, position := e.GetShard(request.GetShardId()), protocol.Position{Term: request.GetTerm(), SeqNo: request.GetSeqNo()}
	switch {
	case e.isReplayBefore(Version5):
		return refuseInvalid("%s", DescribeMissingVersion(Version5, "recording the position of a snapshot"))
	case shard == nil:
		return refuseNotFound("shard %d does not exist", request.GetShardId())
	case shard.IsRestoring: // It has no entry of its own, and its restore may start again.
	case position.Term < max(shard.UnverifiedTerm, shard.HistoryId) || position.Term > shard.ResolveHandoff().PrimaryTerm:
		return refuseInvalid("position %s may not be in the log of shard %d, which has primary_term=%d", position, shard.Id, shard.PrimaryTerm)
	case position.Compare(GetSnapshotFloor(shard)) > 0:
		shard = e.editShard(shard)
		shard.SnapshotTerm, shard.SnapshotSeqNo = position.Term, position.SeqNo
	}
	return nil
}

// describeSnapshotRisk returns "" unless a cluster recovery would continue shard from intact[0] below its floor.
func describeSnapshotRisk(shard *protocol.Shard, intact []reportedCopy) string {
	if floor := GetSnapshotFloor(shard); len(intact) > 0 && intact[0].GetPosition().Compare(floor) < 0 {
		return fmt.Sprintf("the highest intact copy, on node %s, ends at %s, before a snapshot at %s", intact[0].node.Name, intact[0].GetPosition(), floor)
	}
	return ""
}
