package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

// VersionTwoRacks has the rack invariant: no change leaves the members of a replicated shard in one rack while another rack has an
// eligible node. A write needs every member, so it is then on disks of two racks. See journal/two-racks.md.
const VersionTwoRacks = Version6

// IsRackRuleApplicable is false for a shard that needs only one copy, and for a restoring one, which acknowledges no write.
func IsRackRuleApplicable(shard *protocol.Shard) bool {
	return shard.MinInSyncCopies > 1 && !shard.IsRestoring
}

// CanJoinWithoutRebuild reports whether node can take a log copy of the shard, or has a member or base copy that can catch up from the log.
func CanJoinWithoutRebuild(shard *protocol.Shard, node protocol.NodeID) bool {
	if index := findIndexByNode(shard.InSync, node); index >= 0 {
		member := shard.InSync[index]
		return !member.IsDamaged && (member.IsLogCopy || findIndexByNode(shard.Recovering, node) < 0)
	}
	index := findIndexByNode(shard.BaseCopies, node)
	return index < 0 || shard.FindCopy(shard.BaseCopies[index].Id) != nil
}

// IsNodeUsable reports whether node, which may be nil, can take new copies. A slow node can.
func IsNodeUsable(node *protocol.Node) bool {
	return node.GetIsAlive() && !node.IsImpaired && !node.IsDraining
}

// isNodeEligible reports whether node can give the shard its rack.
func isNodeEligible(shard *protocol.Shard, node *protocol.Node) bool {
	return IsNodeUsable(node) && CanJoinWithoutRebuild(shard, node.Id)
}

// NeedsMemberOutsideRack reports whether the rack rule applies to the shard, and a rack other than rack has an eligible node.
// Below VersionTwoRacks, impaired nodes count as eligible.
func (s *State) NeedsMemberOutsideRack(shard *protocol.Shard, rack string) bool {
	if !IsRackRuleApplicable(shard) {
		return false
	}
	for _, node := range s.Nodes {
		if node.Rack != rack && isNodeEligible(shard, node) {
			return true
		}
	}
	return false
}

// findSoleRack returns the rack of members if they all share one. It ignores pending log copies.
func (s *State) findSoleRack(members []*protocol.Copy) (rack string, isSole bool) {
	for _, member := range members {
		if member.IsPendingLogCopy() {
			continue
		}
		memberRack := s.Nodes[member.NodeId].GetRack()
		if isSole && memberRack != rack {
			return "", false
		}
		rack, isSole = memberRack, true
	}
	return rack, isSole
}

// IsInOneRack reports whether all members of the shard share a rack, pending log copies aside.
func (s *State) IsInOneRack(shard *protocol.Shard) bool {
	_, isSole := s.findSoleRack(shard.InSync)
	return isSole
}

// lacksSecondRack reports whether members, as the shard's in_sync, would be in one rack while another has an eligible node.
// It is false below VersionTwoRacks.
func (s *State) lacksSecondRack(shard *protocol.Shard, members []*protocol.Copy) bool {
	rack, isSole := s.findSoleRack(members)
	return isSole && s.HasVersion(VersionTwoRacks) && s.NeedsMemberOutsideRack(shard, rack)
}

// violatesRackInvariant reports whether the shard may not change to members. A shard that is already in one rack may, and so keeps writing.
func (s *State) violatesRackInvariant(shard *protocol.Shard, members []*protocol.Copy) bool {
	return s.lacksSecondRack(shard, members) && !s.IsInOneRack(shard)
}

// SelectRetainedMembers returns in_sync after a removal of the members for which isRetained is false. The removal is not allowed if
// fewer than min_in_sync_copies would remain, or if it would violate the rack invariant. A shard that is already in one rack keeps
// its pending log copies in other racks.
func (s *State) SelectRetainedMembers(shard *protocol.Shard, isRetained func(*protocol.Copy) bool) (retained []*protocol.Copy, isAllowed bool) {
	retained = selectCopies(shard.InSync, isRetained)
	if len(retained) < int(shard.MinInSyncCopies) || s.violatesRackInvariant(shard, retained) {
		return shard.InSync, false
	}
	if !s.lacksSecondRack(shard, retained) {
		return retained, true
	}
	return selectCopies(shard.InSync, func(member *protocol.Copy) bool {
		return isRetained(member) || s.isLogCopyInOtherRack(shard, member) && isNodeEligible(shard, s.Nodes[member.NodeId])
	}), true
}

func (s *State) isLogCopyInOtherRack(shard *protocol.Shard, member *protocol.Copy) bool {
	return member.IsLogCopy && s.Nodes[member.NodeId].GetRack() != s.Nodes[shard.GetPrimary().GetNodeId()].GetRack()
}

// needsLogCopies reports whether the complete members are too few, or need a log copy for their second rack.
func (s *State) needsLogCopies(shard *protocol.Shard) bool {
	complete := selectCopies(shard.InSync, func(member *protocol.Copy) bool { return !member.IsLogCopy && !member.IsFailed })
	return len(complete) < int(shard.MinInSyncCopies) || s.lacksSecondRack(shard, complete) &&
		slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return s.isLogCopyInOtherRack(shard, member) })
}

// FindNeedlessLogCopy returns a log copy that the shard can do without, or nil. No member may be failed.
func (s *State) FindNeedlessLogCopy(shard *protocol.Shard) *protocol.Copy {
	for _, member := range shard.InSync {
		if member.IsLogCopy && (!s.needsLogCopies(shard) || len(shard.InSync) > int(shard.MinInSyncCopies) && !s.isLogCopyInOtherRack(shard, member)) {
			return member
		}
	}
	return nil
}

func selectCopies(copies []*protocol.Copy, isSelected func(*protocol.Copy) bool) []*protocol.Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(listed *protocol.Copy) bool { return !isSelected(listed) })
}
