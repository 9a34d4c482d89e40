package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// reportedCopy is a CopyReport with its sender.
type reportedCopy struct {
	*protocol.CopyReport
	node    *protocol.Node
	lineage lineage.Lineage
	// source is set on the result of appendExtendedCopy. It is the log copy that has the later entries.
	source *reportedCopy
}

func newReportedCopy(report *protocol.CopyReport, node *protocol.Node) reportedCopy {
	reported := lineage.Lineage{Last: report.GetPosition()}
	for _, start := range report.TermStarts {
		reported.Terms = append(reported.Terms, protocol.LineageElement{Position: protocol.Position{Term: start.Term, SeqNo: start.SeqNo}, ID: protocol.NewTermID(start.Id)})
	}
	if !reported.IsValid() {
		reported.Terms = nil
	}
	return reportedCopy{CopyReport: report, node: node, lineage: reported}
}

// findMember returns the copy's record in the in_sync of shard, or nil.
func (c reportedCopy) findMember(shard *protocol.Shard) *protocol.Copy {
	return shard.FindMemberOnNode(c.CopyId, c.node.Id)
}

// getCommittedWriteSeqNo returns the end of the entries whose loss would lose a write. The later ones include
// those that a restore discards when it starts again.
func (c reportedCopy) getCommittedWriteSeqNo() uint64 {
	if c.CommittedWriteSeqNo == nil {
		return c.CommittedSeqNo
	}
	return *c.CommittedWriteSeqNo
}

// countLostEntries returns how many entries through the copy's last committed write the shard loses if it continues
// from primary. It returns zero for a copy from before the shard's last accepted data loss.
func (c reportedCopy) countLostEntries(shard *protocol.Shard, primary reportedCopy) uint64 {
	if c.LastTerm < shard.HistoryId {
		return 0
	}
	return lineage.CountMissingEntries(c.lineage, c.getCommittedWriteSeqNo(), primary.lineage)
}

// rankCopies returns the intact complete copies by descending position, except that the first is the one to continue from.
//
// That is the highest one unless the copies have diverged, because a log that ends in a higher term, or later in the same term,
// extends the log of a primary that had every committed entry. Of diverged copies it is the one that loses the fewest entries.
func rankCopies(shard *protocol.Shard, copies []reportedCopy) []reportedCopy {
	intact := slices.DeleteFunc(slices.Clone(copies), func(stored reportedCopy) bool { return stored.IsDamaged || stored.isLogCopy() })
	// Among equal positions, the last-known primary comes first, and then the other members.
	getPriority := func(stored reportedCopy) int {
		member := stored.findMember(shard)
		return slices.Index([]bool{member != nil && member.Id == shard.PrimaryCopyId, member != nil, true}, true)
	}
	slices.SortStableFunc(intact, func(a, b reportedCopy) int {
		return cmp.Or(b.GetPosition().Compare(a.GetPosition()), cmp.Compare(getPriority(a), getPriority(b)))
	})
	if len(intact) == 0 {
		return nil
	}
	lostCounts := make([]uint64, len(intact))
	for index, candidate := range intact {
		for _, stored := range intact {
			lostCounts[index] = max(lostCounts[index], stored.countLostEntries(shard, candidate))
		}
	}
	best := slices.Index(lostCounts, slices.Min(lostCounts))
	return slices.Concat(intact[best:best+1], intact[:best], intact[best+1:])
}

// describeRisk returns why the copy may hold acknowledged writes that intact[0] lacks, or "". intact may be empty.
func (c reportedCopy) describeRisk(shard *protocol.Shard, intact []reportedCopy) string {
	var primary reportedCopy
	if len(intact) > 0 {
		primary = intact[0]
	}
	switch position := primary.GetPosition(); {
	case c.IsPositionUnknown:
		return "the copy on node " + c.node.Name + " is damaged, and its position is unknown"
	case c.IsDamaged && c.GetPosition().Compare(position) > 0:
		return fmt.Sprintf("the copy on node %s is damaged, and ends at %s, after the highest intact copy at %s", c.node.Name, c.GetPosition(), position)
	case c.isLogCopy() && c.GetPosition().Compare(position) > 0:
		return fmt.Sprintf("the log copy on node %s ends at %s, after the highest complete copy at %s", c.node.Name, c.GetPosition(), position)
	case len(intact) > 0 && c.countLostEntries(shard, primary) > 0:
		lastSeqNo := c.getCommittedWriteSeqNo()
		return fmt.Sprintf("the copy on node %s has diverged: the copy on node %s, which ends at %s, lacks its committed entries from seq_no %d through %d",
			c.node.Name, primary.node.Name, position, lastSeqNo+1-c.countLostEntries(shard, primary), lastSeqNo)
	}
	return ""
}

// canCatchUpFrom reports whether the copy may stay listed beside primary. A copy in the last term of primary has a prefix of its log.
// A verified member may also end in an earlier term, provided that no copy is missing. Others are rebuilt.
func (c reportedCopy) canCatchUpFrom(primary reportedCopy, shard *protocol.Shard, hasAllCopies bool) bool {
	if c.LastTerm == primary.LastTerm {
		return lineage.CountMissingEntries(c.lineage, c.LastSeqNo, primary.lineage) == 0
	}
	return c.LastTerm < primary.LastTerm && hasAllCopies && !shard.IsRestoring && c.findMember(shard).GetVerifiedIncarnation() != 0 &&
		lineage.CountMissingEntries(c.lineage, c.CommittedSeqNo, primary.lineage) == 0
}
