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
// complete one with the log copy's start would be after a fetch, so that rankCopies can choose that. It prefers one on another
// node, so that two disks have the entries.
func (s *State) appendExtendedCopy(copies []reportedCopy) []reportedCopy {
	intact := slices.DeleteFunc(slices.Clone(copies), func(stored reportedCopy) bool { return stored.IsDamaged })
	slices.SortStableFunc(intact, func(a, b reportedCopy) int { return b.GetPosition().Compare(a.GetPosition()) })
	firstComplete := slices.IndexFunc(intact, func(stored reportedCopy) bool { return !stored.isLogCopy() })
	for _, source := range intact[:max(0, firstComplete)] {
		partial, err := lineage.NewPartialLog(source.LogStart)
		if err != nil || source.GetPosition() == intact[firstComplete].GetPosition() {
			continue
		}
		start := partial.Start.Last.SeqNo
		isRemote := func(stored reportedCopy) bool { return stored.node.Id != source.node.Id }
		bases := slices.DeleteFunc(slices.Clone(intact), func(stored reportedCopy) bool { return !isRemote(stored) })
		if len(s.Nodes) > 1 { // attachLogCopy needs a second node.
			bases = append(bases, slices.DeleteFunc(slices.Clone(intact), isRemote)...)
		}
		for _, base := range bases {
			if base.isLogCopy() || base.CopyId == source.CopyId || lineage.CountMissingEntries(partial.Start, start, base.lineage) > 0 ||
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

// listPrefixCopies returns the copies whose entries are all in the log of intact[0].
func listPrefixCopies(intact []reportedCopy) (copies []*protocol.Copy) {
	for _, stored := range intact[1:] {
		if lineage.CountMissingEntries(stored.lineage, stored.LastSeqNo, intact[0].lineage) == 0 {
			copies = append(copies, &protocol.Copy{Id: stored.CopyId, NodeId: stored.node.Id})
		}
	}
	return copies
}

// AwaitsAttachedLogCopy reports whether no promotion has followed attachLogCopy yet.
func AwaitsAttachedLogCopy(shard *protocol.Shard) bool {
	return shard.UsesLogCopies() && shard.GetPrimary().GetVerifiedIncarnation() == 0
}

// attachLogCopy follows an operator's command that has given the term to a complete copy which lacks entries of source. The command's
// trust passes to source, which becomes the only verified member, and the term loses its owner. The ordinary promotion therefore makes
// the complete copy fetch those entries first. The other members are witnesses for a candidate that reaches sourceEnd, unless that is zero.
//
// A node has only one member. So a complete copy on the node of source waits as a recovering candidate, and an empty member holds the term.
// The complete copies in alternatives are recovering candidates too, in case the chosen one is lost before its fetch.
func (e *editor) attachLogCopy(shard *protocol.Shard, source *protocol.Copy, logStart []byte, sourceEnd protocol.Position, alternatives []*protocol.Copy) {
	if chosen := shard.GetPrimary(); chosen.NodeId == source.NodeId {
		shard.Recovering = []*protocol.Copy{{Id: chosen.Id, NodeId: chosen.NodeId}}
	}
	others := slices.DeleteFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == source.NodeId })
	for _, node := range listRecords(e.Nodes) {
		if len(others) == 0 && node.Id != source.NodeId {
			others = append(others, e.allocateCopy(node.Id))
		}
	}
	for _, member := range others {
		member.VerifiedIncarnation = 0
		restrictWitness(member, sourceEnd)
	}
	logCopy := &protocol.Copy{Id: source.Id, NodeId: source.NodeId, IsLogCopy: true, VerifiedIncarnation: e.Nodes[source.NodeId].Incarnation}
	shard.InSync = slices.Insert(others, 1, logCopy)[:max(2, shard.MinInSyncCopies)]
	shard.InSync[0].IsFailed = false
	shard.LogStart, shard.PrimaryCopyId, shard.PrimaryIncarnation = logStart, shard.InSync[0].Id, 0
	for _, listed := range alternatives {
		if !listed.IsLogCopy && !listed.IsDamaged && shard.FindCopy(listed.Id) == nil &&
			findIndexByNode(slices.Concat(shard.OmitLogCopies().InSync, shard.Recovering), listed.NodeId) < 0 {
			shard.Recovering = append(shard.Recovering, &protocol.Copy{Id: listed.Id, NodeId: listed.NodeId})
		}
	}
}
