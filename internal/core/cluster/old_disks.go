package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

// A member is marked if it was last verified under an incarnation whose writes its node's data directory may lack.
// The marks are ranges of incarnations in the node's record, so a registration edits no shard, and every change that
// verifies a member under the current incarnation also clears its mark.

// maxDisplacedDirectoryCount bounds a node's record. A directory that is not recorded returns with all copies marked.
const maxDisplacedDirectoryCount = 8

// IsCopyMarked reports whether member is on a disk that is known to be old, and has not been verified on it.
func (s *State) IsCopyMarked(member *protocol.Copy) bool {
	if member.VerifiedIncarnation == 0 && member.MinCandidateTerm == 0 {
		return false // The copy is new, and no witness.
	}
	return slices.ContainsFunc(s.Nodes[member.NodeId].GetOldDisk().GetMarkedRanges(), func(marked *protocol.IncarnationRange) bool {
		return isInRange(member.VerifiedIncarnation, marked)
	})
}

func isInRange(incarnation uint64, bounds *protocol.IncarnationRange) bool {
	return incarnation >= bounds.First && incarnation < bounds.End
}

// IsMemberOnOldDisk is IsCopyMarked, and also covers a sole member whose directory was found outdated at cluster version 4.
func (s *State) IsMemberOnOldDisk(shard *protocol.Shard, member *protocol.Copy) bool {
	return s.IsCopyMarked(member) || s.HasOutdatedSoleMember(shard)
}

// hasUnmarkedWitness reports whether any witness for a candidate at position is not marked. The marked ones still count as
// witnesses and as candidates: a shard with two members and one old disk could otherwise never recover.
func (s *State) hasUnmarkedWitness(shard *protocol.Shard, replies []*protocol.SealReply, position protocol.Position) bool {
	return slices.ContainsFunc(replies, func(reply *protocol.SealReply) bool {
		member := shard.FindMember(reply.CopyId)
		return member != nil && IsWitnessFor(member, position) && !s.IsCopyMarked(member)
	})
}

// judgeDirectory completes node, the new record of a registration, before s has it.
func (s *State) judgeDirectory(node *protocol.Node) {
	// A verdict of cluster version 4 continues by its own rule, which can clear it.
	if s.isReplayBefore(Version5) || s.Nodes[node.Id].GetFirstOutdatedIncarnation() != 0 {
		node.LastCurrentIncarnation, node.FirstOutdatedIncarnation = s.findOutdatedIncarnations(node)
	}
	if !s.isReplayBefore(Version5) {
		node.OldDisk = s.findOldDisk(node)
		node.Stamp, node.ExpectedIncarnation = nil, 0
	}
}

// findOldDisk returns the old_disk of node's new record.
func (s *State) findOldDisk(node *protocol.Node) *protocol.OldDisk {
	previous, stamp, recorded := s.Nodes[node.Id].GetOldDisk(), node.Stamp, s.stamps[node.Id]
	if stamp == nil {
		stamp, recorded = &protocol.DiskStamp{Incarnation: node.SavedIncarnation, LogPosition: UnknownLogPosition}, nil
	}
	if stamp.Incarnation == 0 || s.Nodes[node.Id] == nil {
		return previous
	}
	if previous == nil && stamp.Incarnation >= s.Nodes[node.Id].Incarnation && CompareStamps(stamp, recorded) >= 0 {
		return nil // This is the usual restart, which needs no scan of the shards.
	}
	verified, lastSoleVerified := s.listVerifiedIncarnations(node.Id)
	// The directory that ran last has saved the incarnation under which it served any sole member, even if no stamp shows that.
	required := &protocol.DiskStamp{Incarnation: max(lastSoleVerified, previous.GetFirstIncarnation())}
	if CompareStamps(recorded, required) > 0 {
		required = recorded
	}
	if CompareStamps(stamp, required) >= 0 {
		return pruneOldDisk(previous, verified)
	}
	displaced := previous.GetDisplacedDirectories()
	marked := []*protocol.IncarnationRange{{End: node.Incarnation}}
	if returned := findDisplacedDirectory(displaced, stamp); returned != nil {
		marked = append(slices.Clip(returned.MarkedRanges), &protocol.IncarnationRange{First: stamp.Incarnation + 1, End: node.Incarnation})
	}
	if len(displaced) < maxDisplacedDirectoryCount {
		displaced = append(slices.Clip(displaced), &protocol.DisplacedDirectory{Stamp: required, EndIncarnation: node.Incarnation, MarkedRanges: previous.GetMarkedRanges()})
	}
	return pruneOldDisk(&protocol.OldDisk{FirstIncarnation: node.Incarnation, MarkedRanges: marked, DisplacedDirectories: displaced}, verified)
}

// findDisplacedDirectory returns the record of the directory that has stamp, or nil if stamp is that of an image.
func findDisplacedDirectory(displaced []*protocol.DisplacedDirectory, stamp *protocol.DiskStamp) *protocol.DisplacedDirectory {
	if stamp.LogPosition == UnknownLogPosition { // It proves neither that the disk is old, nor that it is current.
		stamp = &protocol.DiskStamp{Incarnation: stamp.Incarnation}
	}
	for _, directory := range displaced {
		if CompareStamps(stamp, directory.Stamp) >= 0 && stamp.Incarnation < directory.EndIncarnation {
			return directory
		}
	}
	return nil
}

// listVerifiedIncarnations returns the distinct verified_incarnation values of node's members, and the highest of a sole member.
func (s *State) listVerifiedIncarnations(node protocol.NodeID) (incarnations []uint64, lastSoleVerified uint64) {
	for shard := range s.IterateShards {
		index := findIndexByNode(shard.InSync, node)
		if index < 0 {
			continue
		}
		verified := shard.InSync[index].VerifiedIncarnation
		if !slices.Contains(incarnations, verified) {
			incarnations = append(incarnations, verified)
		}
		// A recovery verifies a primary under an incarnation that its node has yet to save, and it may since have become the sole member.
		isVerifiedByRecovery := s.GetRecoveryID() != 0 && shard.PrimaryTerm == s.GetRecoveryID()+1 && verified > s.GetRecoveryID()
		if len(shard.InSync) == 1 && !isVerifiedByRecovery {
			lastSoleVerified = max(lastSoleVerified, verified)
		}
	}
	return incarnations, lastSoleVerified
}

// pruneOldDisk returns the parts of record that can affect a member with one of the verified incarnations, or nil if there are none.
func pruneOldDisk(record *protocol.OldDisk, verified []uint64) *protocol.OldDisk {
	isUnused := func(bounds *protocol.IncarnationRange) bool {
		return !slices.ContainsFunc(verified, func(incarnation uint64) bool { return isInRange(incarnation, bounds) })
	}
	pruned := &protocol.OldDisk{
		FirstIncarnation: record.GetFirstIncarnation(),
		MarkedRanges:     slices.DeleteFunc(slices.Clone(record.GetMarkedRanges()), isUnused),
		DisplacedDirectories: slices.DeleteFunc(slices.Clone(record.GetDisplacedDirectories()), func(directory *protocol.DisplacedDirectory) bool {
			return isUnused(&protocol.IncarnationRange{End: directory.EndIncarnation})
		}),
	}
	if len(pruned.MarkedRanges)+len(pruned.DisplacedDirectories) == 0 {
		return nil
	}
	return pruned
}

// getFirstTrustedIncarnation returns an incarnation from which on no verification on node is marked or outdated.
func (s *State) getFirstTrustedIncarnation(node protocol.NodeID) uint64 {
	return max(1, s.Nodes[node].GetFirstOutdatedIncarnation(), s.Nodes[node].GetOldDisk().GetFirstIncarnation())
}

// deferSoleVerification leaves a sole member verified under savedIncarnation, because its node may not have saved the current
// one, and its directory would then count as old after a restart. The promotion that follows proves that it has.
func (s *State) deferSoleVerification(shard *protocol.Shard, savedIncarnation uint64) {
	if primary := shard.GetPrimary(); len(shard.InSync) == 1 && savedIncarnation >= s.getFirstTrustedIncarnation(primary.NodeId) {
		primary.VerifiedIncarnation, shard.PrimaryIncarnation = savedIncarnation, 0
	}
}

// describeOldDiskRisks returns the risks of a cluster recovery in which only marked members of shard have reported an intact copy.
func (s *State) describeOldDiskRisks(shard *protocol.Shard, copies []reportedCopy) (risks []string) {
	for _, stored := range copies {
		member := stored.findMember(shard)
		switch {
		case member == nil:
		case s.IsMemberOnOldDisk(shard, member):
			risks = append(risks, "the in-sync copy on node "+stored.node.Name+" is in an outdated data directory")
		case !stored.IsDamaged && member.VerifiedIncarnation != 0:
			return nil
		}
	}
	return risks
}

// resolveMark keeps the marks of stored's node from applying by accident to listed, its member after a cluster recovery: they
// are ranges of incarnations, and the recovery replaces verified_incarnation. saved is the member before the recovery, or nil,
// and primaryPosition is the end of the recovered log.
func (s *State) resolveMark(listed, saved *protocol.Copy, stored reportedCopy, primaryPosition protocol.Position) {
	switch savedIncarnation := stored.node.SavedIncarnation; {
	case len(s.Nodes[listed.NodeId].GetOldDisk().GetMarkedRanges()) == 0:
	case stored.GetPosition().Compare(primaryPosition) < 0 && (saved == nil || s.IsCopyMarked(saved)):
		restrictWitness(listed, primaryPosition)
	case listed.VerifiedIncarnation != 0 && listed.MinCandidateTerm == 0 && savedIncarnation >= s.getFirstTrustedIncarnation(listed.NodeId):
		listed.VerifiedIncarnation = savedIncarnation // It is neither current nor marked.
	}
}
