package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/protocol"
)

func (e *editor) setSlowness(request *protocol.SlownessChange) *protocol.ChangeResult {
	node := e.Nodes[request.GetNodeId()]
	if node == nil || node.Incarnation != request.Incarnation {
		return refuseInvalid("incarnation %d of node %d is not current", request.GetIncarnation(), request.GetNodeId())
	}
	e.editNode(node.Id).Slowness = request.Slowness
	return nil
}

// IsCopyExcluded reports whether the shard's copy on node belongs outside in_sync, because the node is slow.
// That is never so if the shard would lack more than one copy, or fall below min_in_sync_copies.
// The leader removes such a member, and the primary does not add such a copy.
func (s *State) IsCopyExcluded(shard *protocol.Shard, node protocol.NodeID) bool {
	slowness := s.Nodes[node].GetSlowness()
	if _, isRetained := slices.BinarySearch(slowness.GetRetainedShardIds(), shard.Id); isRetained || !slowness.GetExcludesCopies() || shard.IsRestoring {
		return false
	}
	return HasSpareCopy(shard, func(member *protocol.Copy) bool { return member.NodeId != node && s.IsCopyStarted(member) })
}

// IsCopySubstituted reports whether a log copy should replace the shard's complete copy on node, which is slow.
// The primary then asks for one with the next write, and does not add that copy while the log copy works.
func (s *State) IsCopySubstituted(shard *protocol.Shard, node protocol.NodeID) bool {
	_, isListed := slices.BinarySearch(s.Nodes[node].GetSlowness().GetSubstitutedShardIds(), shard.Id)
	return isListed
}

// HasSpareCopy reports whether the members for which isRemaining holds are at least min_in_sync_copies, and
// at most one fewer than the shard's target.
func HasSpareCopy(shard *protocol.Shard, isRemaining func(*protocol.Copy) bool) bool {
	remainingCount := uint32(0)
	for _, member := range shard.InSync {
		if isRemaining(member) {
			remainingCount++
		}
	}
	return remainingCount >= shard.MinInSyncCopies && remainingCount+1 >= shard.TargetCopyCount
}

// NeedsRackOfNode reports whether the members for which isRemaining holds are all in one rack, and node is in another.
// A shard with min_in_sync_copies 1 needs no second rack.
func (s *State) NeedsRackOfNode(shard *protocol.Shard, node protocol.NodeID, isRemaining func(*protocol.Copy) bool) bool {
	var racks []string
	for _, member := range shard.InSync {
		if isRemaining(member) {
			racks = append(racks, s.Nodes[member.NodeId].GetRack())
		}
	}
	racks = slices.Compact(racks)
	return shard.MinInSyncCopies > 1 && len(racks) == 1 && racks[0] != s.Nodes[node].GetRack()
}

// DescribeSlowness returns the evidence against a slow node, as a clause.
func DescribeSlowness(slowness *protocol.Slowness) string {
	formatLatency := func(microseconds uint32) string {
		return fmt.Sprintf("%.1f ms", float64(microseconds)/float64(time.Millisecond/time.Microsecond))
	}
	var clauses []string
	if slowness.PeerCount == 1 {
		clauses = append(clauses, "replication with 1 peer took "+formatLatency(slowness.ReplicationLatencyUs))
	} else if slowness.PeerCount > 1 {
		clauses = append(clauses, fmt.Sprintf("replication with %d peers took %s", slowness.PeerCount, formatLatency(slowness.ReplicationLatencyUs)))
	}
	if slowness.SyncLatencyUs > 0 {
		clauses = append(clauses, "its log syncs took "+formatLatency(slowness.SyncLatencyUs))
	}
	return fmt.Sprintf("%s, against %s for replication between other nodes", strings.Join(clauses, " and "), formatLatency(slowness.BaselineLatencyUs))
}
