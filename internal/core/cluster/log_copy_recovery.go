package cluster

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

func (c reportedCopy) isLogCopy() bool {
	return len(c.LogStart) > 0
}

// appendExtendedCopy handles a log copy that is ahead of all intact complete copies. It appends the copy that the highest
// complete one with the log copy's start would be after a fetch, so that rankCopies can choose that.
func appendExtendedCopy(copies []reportedCopy) []reportedCopy {
	intact := slices.DeleteFunc(slices.Clone(copies), func(stored reportedCopy) bool { return stored.IsDamaged })
	slices.SortStableFunc(intact, func(a, b reportedCopy) int { return b.GetPosition().Compare(a.GetPosition()) })
	firstComplete := slices.IndexFunc(intact, func(stored reportedCopy) bool { return !stored.isLogCopy() })
	for _, source := range intact[:max(0, firstComplete)] {
		partial, err := lineage.NewPartialLog(source.LogStart)
		if err != nil || source.GetPosition() == intact[firstComplete].GetPosition() {
			continue
		}
		start := partial.Start.Last.SeqNo
		for _, base := range intact {
			if base.isLogCopy() || base.node.Id == source.node.Id || base.CopyId == source.CopyId || lineage.CountMissingEntries(partial.Start, start, base.lineage) > 0 ||
				lineage.CountMissingEntries(base.lineage, base.CommittedSeqNo, source.lineage) > 0 {
				continue
			}
			extended := reportedCopy{CopyReport: proto.CloneOf(source.CopyReport), node: base.node, lineage: source.lineage, source: &source}
			extended.CopyId, extended.LogStart = base.CopyId, nil
			laterTerms := source.lineage.Terms[len(source.lineage.TruncateAfter(start).Terms):]
			extended.lineage.Terms = slices.Concat(base.lineage.TruncateAfter(start).Terms, laterTerms)
			return append(copies, extended)
		}
	}
	return copies
}

// attachLogCopy makes source a member beside the primary that an operator's command has chosen, and takes the term from that primary.
// The promotion that follows makes it fetch the entries of source.
func attachLogCopy(shard *protocol.Shard, source *reportedCopy) {
	primary, logCopy := shard.GetPrimary(), &protocol.Copy{Id: source.CopyId, NodeId: source.node.Id, IsLogCopy: true}
	for _, witness := range []*protocol.Copy{primary, logCopy} {
		witness.VerifiedIncarnation = incarnationBeforeRecovery
		restrictWitness(witness, source.GetPosition())
	}
	empty := slices.DeleteFunc(shard.InSync[1:], func(member *protocol.Copy) bool { return member.NodeId == logCopy.NodeId })
	shard.InSync = slices.Concat([]*protocol.Copy{primary, logCopy}, empty)[:max(2, shard.MinInSyncCopies)]
	shard.LogStart, shard.PrimaryIncarnation = source.LogStart, 0
}
