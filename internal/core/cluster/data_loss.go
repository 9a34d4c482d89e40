package cluster

import (
	"cmp"
	"slices"

	"syncset/internal/core/protocol"
)

// DataLossCandidate is a complete copy on a live node, from which accept-data-loss can continue.
type DataLossCandidate struct {
	Copy *protocol.Copy
	// LogCopyID is the log copy whose entries Copy fetches before it serves, or zero.
	LogCopyID protocol.CopyID
	// OwnPosition is the end of its log before that fetch, and ReachedPosition afterwards.
	OwnPosition, ReachedPosition protocol.Position
}

// ListLiveCopies returns the members, recovering copies and base copies on live nodes that are not listed as damaged.
func (s *State) ListLiveCopies(shard *protocol.Shard) (copies []*protocol.Copy) {
	for _, listed := range slices.Concat(shard.GetInSync(), shard.GetBaseCopies(), shard.GetRecovering()) {
		if s.IsNodeAlive(listed.NodeId) && !listed.IsDamaged && !slices.ContainsFunc(copies, func(other *protocol.Copy) bool { return other.Id == listed.Id }) {
			copies = append(copies, listed)
		}
	}
	return copies
}

// RankDataLossCandidates returns the complete copies by descending ReachedPosition. getPosition describes each of ListLiveCopies.
func (s *State) RankDataLossCandidates(shard *protocol.Shard, getPosition func(*protocol.Copy) (position protocol.Position, isDamaged bool)) (candidates []DataLossCandidate) {
	var logCopyID protocol.CopyID
	var logEnd protocol.Position
	for _, listed := range s.ListLiveCopies(shard) {
		switch position, isDamaged := getPosition(listed); {
		case isDamaged:
		case listed.IsLogCopy:
			if position.Compare(logEnd) > 0 {
				logCopyID, logEnd = listed.Id, position
			}
		case shard.UsesLogCopies() || FindPromotableCopy(shard, listed.NodeId).GetId() == listed.Id:
			candidates = append(candidates, DataLossCandidate{Copy: listed, OwnPosition: position, ReachedPosition: position})
		}
	}
	for index, candidate := range candidates {
		if logEnd.Compare(candidate.OwnPosition) > 0 && ReachesLogStart(shard, candidate.OwnPosition) {
			candidates[index].LogCopyID, candidates[index].ReachedPosition = logCopyID, logEnd
		}
	}
	slices.SortStableFunc(candidates, func(a, b DataLossCandidate) int {
		return cmp.Or(b.ReachedPosition.Compare(a.ReachedPosition), b.OwnPosition.Compare(a.OwnPosition))
	})
	return candidates
}

// FindDataLossCandidate returns the first of candidates on node, or the zero value.
func FindDataLossCandidate(candidates []DataLossCandidate, node protocol.NodeID) DataLossCandidate {
	if index := slices.IndexFunc(candidates, func(candidate DataLossCandidate) bool { return candidate.Copy.NodeId == node }); index >= 0 {
		return candidates[index]
	}
	return DataLossCandidate{}
}

// CheckDataLossTarget returns why no acceptance of data loss can give the shard to the node, or nil.
func (s *State) CheckDataLossTarget(shardID protocol.ShardID, nodeID protocol.NodeID) *protocol.ChangeResult {
	shard, node := s.GetShard(shardID).ResolveHandoff(), s.Nodes[nodeID]
	switch {
	case shard == nil || node == nil:
		return refuseNotFound("shard %d or node %d does not exist", shardID, nodeID)
	case !node.IsAlive:
		return refuseInvalid("node %s is not alive", node.Name)
	case shard.PrimaryCopyId == 0:
		return refuseInvalid("shard %d has never been placed; it needs %d nodes", shard.Id, shard.MinInSyncCopies)
	case s.IsPrimaryAvailable(shard):
		return refuseInvalid("shard %d has an available primary on node %s", shard.Id, s.FindPrimaryNode(shard).Name)
	}
	return nil
}

// BuildDataLossRequest returns the request that continues the shard from the first of candidates on node. It is refused if a
// copy or a node has returned, left or restarted since s, because the candidates' ranking may then be wrong.
func (s *State) BuildDataLossRequest(id protocol.ShardID, candidates []DataLossCandidate, node protocol.NodeID) *protocol.AdminRequest {
	acceptance := &protocol.DataLossAcceptance{ShardId: id, NodeId: node}
	if s.GetShard(id).UsesLogCopies() { // Only then can a node have several candidates.
		candidate := FindDataLossCandidate(candidates, node)
		acceptance.CopyId, acceptance.LogCopyId = candidate.Copy.GetId(), candidate.LogCopyID
	}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_AcceptDataLoss{AcceptDataLoss: acceptance}}
	s.ExpectShard(request, id)
	s.ExpectNode(request, node)
	return request
}

// findAcceptedCopies returns the copies that request names. primary is nil if the shard starts empty.
func (s *State) findAcceptedCopies(shard *protocol.Shard, request *protocol.DataLossAcceptance) (primary, logCopy *protocol.Copy, isCurrent bool) {
	if request.CopyId == 0 {
		primary = FindPromotableCopy(shard, request.NodeId)
	}
	for _, listed := range s.ListLiveCopies(shard) {
		if listed.IsLogCopy && listed.Id == request.LogCopyId {
			logCopy = listed
		} else if !listed.IsLogCopy && listed.Id == request.CopyId && listed.NodeId == request.NodeId {
			primary = listed
		}
	}
	return primary, logCopy, logCopy.GetId() == request.LogCopyId && (primary != nil || request.CopyId == 0 && logCopy == nil)
}
