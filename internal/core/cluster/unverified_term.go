package cluster

import (
	"fmt"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// maxTermRangeCount bounds Shard.earlier_term_ranges.
const maxTermRangeCount = 4

// isPromotionVerified reports whether the candidate has every acknowledged write, however many disks are old. A verified member
// has them all, and CheckPromotion requires any other candidate to reach every reply. The log copy of attachLogCopy
// is verified only by an operator's command, and proves nothing.
func (s *State) isPromotionVerified(shard *protocol.Shard, replies []*protocol.SealReply) bool {
	return !AwaitsAttachedLogCopy(shard) && slices.ContainsFunc(replies, func(reply *protocol.SealReply) bool {
		return s.IsCopyVerified(shard.FindMember(reply.CopyId))
	})
}

// recordUnverifiedTerm follows the start of a term whose primary was chosen on the evidence of restarted disks. Before
// Version5 every copy marks a write as committed before it is acknowledged, so no unmarked entry is in doubt.
// previousTerm is the last one that the control plane is known to have issued before.
func (e *editor) recordUnverifiedTerm(shard *protocol.Shard, previousTerm uint64) {
	if !e.isReplayBefore(Version5) {
		ranges := append(shard.EarlierTermRanges, &protocol.TermRange{FirstTerm: shard.UnverifiedTerm, LastTerm: previousTerm})
		shard.UnverifiedTerm, shard.EarlierTermRanges = shard.PrimaryTerm, ranges[max(0, len(ranges)-maxTermRangeCount):]
	}
}

// isProvenUncommitted reports whether shard shows that no primary has committed an entry of entryTerm that stored has and primary lacks.
//
// The primary of a range's last term had every entry that was committed in that range. If the log of primary continues from
// that term, it has all such entries of the terms before it. A primary that does not end in a later term than stored proves
// nothing: rankCopies prefers such a log if the copies have diverged.
func isProvenUncommitted(shard *protocol.Shard, entryTerm uint64, stored, primary reportedCopy) bool {
	unverifiedTerm := shard.UnverifiedTerm
	for _, earlier := range slices.Backward(shard.EarlierTermRanges) {
		if unverifiedTerm <= entryTerm {
			break
		}
		if earlier.LastTerm <= stored.LastTerm || findTermBefore(primary.lineage, unverifiedTerm) != earlier.LastTerm {
			return false
		}
		unverifiedTerm = earlier.FirstTerm
	}
	return unverifiedTerm <= entryTerm && stored.LastTerm < primary.LastTerm && primary.LastTerm <= shard.ResolveHandoff().PrimaryTerm
}

// findTermBefore returns the highest term of history below term, or zero.
func findTermBefore(history lineage.Lineage, term uint64) uint64 {
	for _, element := range slices.Backward(history.Terms) {
		if element.Term < term {
			return element.Term
		}
	}
	return 0
}

// describeUnmarkedWrites returns why stored may hold acknowledged writes that it has not marked as committed and that intact[0]
// lacks, or "".
func (s *State) describeUnmarkedWrites(shard *protocol.Shard, stored reportedCopy, intact []reportedCopy) string {
	if len(intact) == 0 || stored.LastTerm < shard.HistoryId {
		return ""
	}
	primary, lastSeqNo := intact[0], stored.UnmarkedWriteSeqNo
	firstSeqNo := lastSeqNo + 1 - lineage.CountMissingEntries(stored.lineage, lastSeqNo, primary.lineage)
	if firstSeqNo > lastSeqNo || isProvenUncommitted(shard, stored.lineage.FindTerm(firstSeqNo).Term, stored, primary) {
		return ""
	}
	return fmt.Sprintf("the copy on node %s has writes from seq_no %d through %d that the copy on node %s, which ends at %s, lacks; "+
		"they were acknowledged only if two disks of the shard were old", stored.node.Name, firstSeqNo, lastSeqNo, primary.node.Name, primary.GetPosition())
}
