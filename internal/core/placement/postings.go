package placement

import (
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

// A search on a secondary index needs the postings of every shard's primary, so one primary without them fails all such searches.

// SetUnindexedCopies records which copies of a node that exists in the state lack postings. It reports whether that has changed.
func (p *Planner) SetUnindexedCopies(id protocol.NodeID, copyIDs []protocol.CopyID) (hasChanged bool) {
	node, unindexedCopies := p.nodes[id], make(map[protocol.CopyID]bool, len(copyIDs))
	for _, copyID := range copyIDs {
		unindexedCopies[copyID] = true
	}
	if hasChanged = node.unindexedCopies == nil || !maps.Equal(node.unindexedCopies, unindexedCopies); hasChanged {
		node.unindexedCopies = unindexedCopies
		p.requestPasses()
	}
	return hasChanged
}

// mayLackPostings is also true until the first report since the member's node has returned, if the shard has secondary indexes.
func (p *Planner) mayLackPostings(id protocol.ShardID, member *protocol.Copy) bool {
	unindexedCopies := p.nodes[member.NodeId].unindexedCopies
	return unindexedCopies[member.Id] || unindexedCopies == nil && p.shards[id].index.hasSecondaryIndexes
}

// ComparePostings returns a negative number if only copy b of the shard may lack postings.
func (p *Planner) ComparePostings(id protocol.ShardID, a, b *protocol.Copy) int {
	return compareBools(p.mayLackPostings(id, a), p.mayLackPostings(id, b))
}

// AwaitsPostings reports whether a voluntary handoff to member must wait for its build. It need not if the primary lacks postings
// too, as after the addition of a secondary index, or if the primary's full disk makes the shard refuse writes.
func (p *Planner) AwaitsPostings(shard *protocol.Shard, member *protocol.Copy) bool {
	primary := shard.GetPrimary()
	source := p.nodes[primary.GetNodeId()]
	return source != nil && member.Id != primary.Id && p.mayLackPostings(shard.Id, member) &&
		!source.unindexedCopies[primary.Id] && !source.condition.IsDiskFull
}

// HasMemberAwaitingPostings reports whether AwaitsPostings holds for any member of the shard.
func (p *Planner) HasMemberAwaitingPostings(shard *protocol.Shard) bool {
	return slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return p.AwaitsPostings(shard, member) })
}
