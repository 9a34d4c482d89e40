package cluster

import (
	"fmt"

	"syncset/internal/core/protocol"
)

// CheckDirectory returns an error if the registration request comes from a superseded data directory, and would
// displace the current one at another address. At the same address the current process has ended, and its disk is presumed lost.
func (s *State) CheckDirectory(request *protocol.Node) error {
	if request.GetSavedIncarnation() == 0 || s.IsNodeRemoved(request.Id) {
		return nil
	}
	// A node saves each incarnation before it acts under it, so this directory lacks what a later one acknowledged.
	// Earlier releases, which register no mesh_session_id, can stop before they have saved it.
	record := s.Nodes[request.Id]
	if record.GetMeshSessionId() != 0 && record.Incarnation > request.SavedIncarnation && record.TransportAddress != request.TransportAddress &&
		(record.IsAlive || s.hasMemberVerifiedAfter(record.Id, request.SavedIncarnation) && !s.isIdleSinceRecovery(record, request.SavedIncarnation)) {
		return fmt.Errorf("node %s has since run at %s with the same node id, so this data directory is a copy of its directory, and outdated; "+
			"start the current directory, or a new node with an empty one", record.Name, record.TransportAddress)
	}
	// A replaced node regains its name only if shards still depend on it, and none on its replacement.
	owner := s.FindNodeByName(request.Name)
	if owner != nil && owner.Id != request.Id && owner.TransportAddress != request.TransportAddress &&
		(s.hasMemberVerifiedAfter(owner.Id, 0) || !s.hasMemberVerifiedAfter(request.Id, 0)) {
		return fmt.Errorf("node name %s is in use by the node at %s, which has replaced this one; start this node with another --name", owner.Name, owner.TransportAddress)
	}
	return nil
}

// findOutdatedIncarnations returns last_current_incarnation and first_outdated_incarnation for the new record of a node, before s has
// it. An outdated directory saves its new incarnation, so its later registrations inherit the values. The current directory's does not.
// It is the rule of cluster version 4, which findOldDisk replaces.
func (s *State) findOutdatedIncarnations(node *protocol.Node) (lastCurrent, firstOutdated uint64) {
	previous, saved := s.Nodes[node.Id], node.SavedIncarnation
	lastCurrent, firstOutdated = previous.GetLastCurrentIncarnation(), previous.GetFirstOutdatedIncarnation()
	if saved == 0 || previous.GetMeshSessionId() == 0 || saved >= previous.Incarnation {
		return lastCurrent, firstOutdated
	}
	// The directory that the previous one has displaced has every sole member that the previous one lacks.
	isDisplaced := saved < firstOutdated && (lastCurrent == saved || lastCurrent == 0 && !s.hasSoleMemberVerifiedBetween(node.Id, saved, firstOutdated))
	switch lacksMember := s.hasSoleMemberVerifiedBetween(node.Id, saved, node.Incarnation); {
	case isDisplaced && lacksMember:
		return saved, node.Incarnation
	case isDisplaced:
		return 0, 0
	case lacksMember || saved < firstOutdated:
		return 0, node.Incarnation
	default:
		return lastCurrent, firstOutdated
	}
}

// hasSoleMemberVerifiedBetween excludes both bounds.
func (s *State) hasSoleMemberVerifiedBetween(node protocol.NodeID, lower, upper uint64) bool {
	for shard := range s.IterateShards {
		if len(shard.InSync) == 1 && shard.InSync[0].NodeId == node && shard.InSync[0].VerifiedIncarnation > lower && shard.InSync[0].VerifiedIncarnation < upper {
			return true
		}
	}
	return false
}

// HasOutdatedSoleMember reports whether the node of the shard's only member runs on a directory that may lack the
// shard's acknowledged writes. No other member could show that in a promotion.
func (s *State) HasOutdatedSoleMember(shard *protocol.Shard) bool {
	if len(shard.InSync) != 1 {
		return false
	}
	node, verified := s.Nodes[shard.InSync[0].NodeId], shard.InSync[0].VerifiedIncarnation
	return s.IsCopyMarked(shard.InSync[0]) || verified > node.GetLastCurrentIncarnation() && verified < node.GetFirstOutdatedIncarnation()
}

// isIdleSinceRecovery reports whether the node has verified no member of the shards that a recovery assigned to it. It may
// then never have saved its incarnation. Those shards need a second member for a promotion, so an old disk loses nothing.
func (s *State) isIdleSinceRecovery(record *protocol.Node, savedIncarnation uint64) (isIdle bool) {
	for shard := range s.IterateShards {
		index := findIndexByNode(shard.InSync, record.Id)
		if index < 0 || shard.InSync[index].VerifiedIncarnation <= incarnationBeforeRecovery {
			continue
		}
		if len(shard.InSync) == 1 && shard.InSync[0].VerifiedIncarnation > savedIncarnation {
			return false // A sole member acknowledges writes without verifying another.
		}
		for _, member := range shard.InSync {
			if member.NodeId != record.Id && member.VerifiedIncarnation > incarnationBeforeRecovery {
				return false
			}
			isIdle = isIdle || member.VerifiedIncarnation == incarnationBeforeRecovery || shard.InSync[index].IsLogCopy && member.MinCandidateTerm != 0
		}
	}
	return isIdle && s.GetRecoveryID() != 0
}

// hasMemberVerifiedAfter reports whether an in-sync copy on node was verified under a later incarnation.
func (s *State) hasMemberVerifiedAfter(node protocol.NodeID, incarnation uint64) bool {
	for shard := range s.IterateShards {
		if index := findIndexByNode(shard.InSync, node); index >= 0 && shard.InSync[index].VerifiedIncarnation > incarnation {
			return true
		}
	}
	return false
}
