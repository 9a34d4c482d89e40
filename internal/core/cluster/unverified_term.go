package cluster

import (
	"fmt"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// VersionOneRound is the cluster version from which a primary acknowledges at the global checkpoint, and a promotion
// records Shard.unverified_term.
const VersionOneRound = Version5

// isPromotionVerified reports whether the candidate has every acknowledged write, however many disks are old. A verified member
// has them all, and CheckPromotion requires any other candidate to reach every reply. The log copy of attachLogCopy
// is verified only by an operator's command, and proves nothing.
func (s *State) isPromotionVerified(shard *protocol.Shard, replies []*protocol.SealReply) bool {
	return !AwaitsAttachedLogCopy(shard) && slices.ContainsFunc(replies, func(reply *protocol.SealReply) bool {
		return s.IsCopyVerified(shard.FindMember(reply.CopyId))
	})
}

// recordUnverifiedTerm follows the start of a term whose primary was chosen on the evidence of restarted disks. Before
// VersionOneRound every copy marks a write as committed before it is acknowledged, so no unmarked entry is in doubt.
func (e *editor) recordUnverifiedTerm(shard *protocol.Shard) {
	if e.HasVersion(VersionOneRound) {
		shard.UnverifiedTerm = shard.PrimaryTerm
	}
}

// describeUnmarkedWrites returns why stored may hold acknowledged writes that it has not marked as committed and that intact[0]
// lacks, or "". A deposed primary's writes are no risk if shard shows that every promotion since was verified.
func (s *State) describeUnmarkedWrites(shard *protocol.Shard, stored reportedCopy, intact []reportedCopy) string {
	if !s.HasVersion(VersionOneRound) || len(intact) == 0 || stored.LastTerm < shard.HistoryId {
		return ""
	}
	primary, lastSeqNo := intact[0], stored.UnmarkedWriteSeqNo
	firstSeqNo := lastSeqNo + 1 - lineage.CountMissingEntries(stored.lineage, lastSeqNo, primary.lineage)
	isProvenUnacknowledged := shard.UnverifiedTerm <= stored.lineage.FindTerm(firstSeqNo).Term && primary.LastTerm <= shard.ResolveHandoff().PrimaryTerm
	if firstSeqNo > lastSeqNo || isProvenUnacknowledged {
		return ""
	}
	return fmt.Sprintf("the copy on node %s has writes from seq_no %d through %d that the copy on node %s, which ends at %s, lacks; "+
		"they were acknowledged only if two disks of the shard were old", stored.node.Name, firstSeqNo, lastSeqNo, primary.node.Name, primary.GetPosition())
}
