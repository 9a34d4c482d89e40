package cluster

import (
	"errors"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

var errLogCopyCandidate = errors.New("a log copy has no documents")

// IsMemberWorking reports whether a member of in_sync, which may be a log copy, is verified, intact, not failed and on a live node.
func (s *State) IsMemberWorking(member *protocol.Copy) bool {
	return s.IsCopyVerified(member) && s.IsNodeAlive(member.NodeId) && !member.IsFailed && !member.IsDamaged
}

// CountWorkingMembers returns the number of members for which IsMemberWorking is true. A write needs min_in_sync_copies of them.
func (s *State) CountWorkingMembers(shard *protocol.Shard) int {
	return countCopies(shard.GetInSync(), s.IsMemberWorking)
}

func countCopies(copies []*protocol.Copy, isCounted func(*protocol.Copy) bool) (copyCount int) {
	for _, listed := range copies {
		if isCounted(listed) {
			copyCount++
		}
	}
	return copyCount
}

// countCompleteMembers includes the failed ones.
func countCompleteMembers(shard *protocol.Shard) uint32 {
	return uint32(len(shard.InSync) - countCopies(shard.InSync, (*protocol.Copy).GetIsLogCopy))
}

// CanPlaceLogCopy reports whether node has neither a member nor a base copy, which may become a member.
func CanPlaceLogCopy(shard *protocol.Shard, node protocol.NodeID) bool {
	return findIndexByNode(shard.InSync, node) < 0 && findIndexByNode(shard.BaseCopies, node) < 0
}

// addLogCopies adds failed members, which the primary verifies like any other.
//
// Every member holds the primary's proposal for log_start, because it is committed. Later log copies keep that
// value, so the members that have become base copies meanwhile can continue from each of them.
func (e *editor) addLogCopies(shard *protocol.Shard, change *protocol.ShardChange) {
	if e.isReplayBefore(Version5) || len(change.LogStart) == 0 || shard.IsRestoring {
		return
	}
	for _, node := range change.LogCopyNodeIds {
		if !e.IsNodeAlive(node) || !CanPlaceLogCopy(shard, node) {
			continue
		}
		if !shard.UsesLogCopies() {
			shard.LogStart = change.LogStart
		}
		added := e.allocateCopy(node)
		added.IsLogCopy, added.IsFailed = true, true
		shard.InSync = append(shard.InSync, added)
	}
}

// updateBaseCopies follows the replacement of the members previous by shard.InSync. Once the complete members suffice,
// it unlists the log copies and releases the base copies. Until then, each removed complete member becomes a base copy.
func (e *editor) updateBaseCopies(shard *protocol.Shard, previous []*protocol.Copy) {
	if !shard.UsesLogCopies() {
		return
	}
	if !e.needsLogCopies(shard) {
		shard.InSync, shard.LogStart, shard.BaseCopies = slices.DeleteFunc(shard.InSync, (*protocol.Copy).GetIsLogCopy), nil, nil
		return
	}
	for _, member := range previous {
		if !member.IsLogCopy && shard.FindMember(member.Id) == nil {
			shard.BaseCopies = append(shard.BaseCopies, &protocol.Copy{Id: member.Id, NodeId: member.NodeId})
		}
	}
}

// deleteBaseCopy precedes the addition of a complete member on node.
func deleteBaseCopy(shard *protocol.Shard, node protocol.NodeID) {
	shard.BaseCopies = slices.DeleteFunc(shard.BaseCopies, func(base *protocol.Copy) bool { return base.NodeId == node })
}

// admitBaseCopy makes copy id a member if it is a base copy or a recovering candidate. The same change must start its term: the old
// primary does not wait for it, so only the seals that justify this change keep it up to date.
//
// It replaces a log copy on the same node. If that was the last one, the base copies have nothing left to continue from,
// and the candidate may lack the log from before its snapshot, so the next log copy gets a new log_start.
func admitBaseCopy(shard *protocol.Shard, id protocol.CopyID) {
	base := shard.FindSealableCopy(id)
	if base == nil || shard.FindMember(id) != nil {
		return
	}
	deleteBaseCopy(shard, base.NodeId)
	index := findIndexByNode(shard.InSync, base.NodeId)
	if index < 0 {
		shard.InSync = append(shard.InSync, base)
		return
	}
	if shard.InSync[index] = base; !slices.ContainsFunc(shard.InSync, (*protocol.Copy).GetIsLogCopy) {
		shard.LogStart, shard.BaseCopies = nil, nil
	}
}

// HasEnoughWitnesses reports whether a log that reaches position, and the positions of all replies, has every committed
// entry. That takes the replies of two members that were once verified, of which one is not marked, or that of one
// verified log copy. A base copy is no witness, because writes are committed without it.
func (s *State) HasEnoughWitnesses(shard *protocol.Shard, replies []*protocol.SealReply, position protocol.Position) bool {
	witnessCount := 0
	for _, reply := range replies {
		member := shard.FindMember(reply.CopyId)
		if member.GetIsLogCopy() && s.IsCopyVerified(member) {
			return true
		}
		if member != nil && IsWitnessFor(member, position) {
			witnessCount++
		}
	}
	if witnessCount > 0 && s.isReplayBefore(Version2) {
		witnessCount = len(replies) // Version 1 counted every reply beside one witness.
	}
	return witnessCount >= min(2, len(shard.InSync)) && s.hasUnmarkedWitness(shard, replies, position)
}

// FindFetchSource returns the reply of the log copy from which the candidates must fetch entries, or nil. Only the highest
// of enough witnesses qualifies, because a fetch replaces the entries that conflict with the source's.
func (s *State) FindFetchSource(shard *protocol.Shard, replies []*protocol.SealReply) *protocol.SealReply {
	if !shard.UsesLogCopies() || len(replies) == 0 {
		return nil
	}
	highest := slices.MaxFunc(replies, func(a, b *protocol.SealReply) int { return a.GetPosition().Compare(b.GetPosition()) })
	index := slices.IndexFunc(replies, func(reply *protocol.SealReply) bool { // A primary that is cut off can have the same position.
		return shard.FindMember(reply.CopyId).GetIsLogCopy() && reply.GetPosition() == highest.GetPosition()
	})
	if index < 0 || !s.HasEnoughWitnesses(shard, replies, highest.GetPosition()) {
		return nil
	}
	return replies[index]
}

// ReachesLogStart reports whether a complete copy whose log ends at position can fetch the entries of the shard's log copies.
func ReachesLogStart(shard *protocol.Shard, position protocol.Position) bool {
	partial, err := lineage.NewPartialLog(shard.GetLogStart())
	return err == nil && position.Compare(partial.Start.Last) >= 0
}

// FindPromotableCopy returns the copy on node that accept-data-loss continues from unless it names another, or nil if that starts an empty one.
func FindPromotableCopy(shard *protocol.Shard, node protocol.NodeID) *protocol.Copy {
	if index := findIndexByNode(shard.GetBaseCopies(), node); index >= 0 {
		return shard.BaseCopies[index]
	}
	return shard.OmitLogCopies().FindIntactCopy(node)
}
