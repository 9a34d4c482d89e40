package placement

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// Only a primary sends a copy, and a lost node's shards have their primaries on a few nodes, unevenly. A replica whose node has
// a free recovery slot therefore becomes the primary of a shard that would otherwise wait. See journal/rebuilds.md.

// minDelegatedSize is the least size of a copy whose transfer is worth a handoff.
const minDelegatedSize = 256 << 20

// getSender returns the node whose recovery slots the shard's transfers take.
func (e *shardEntry) getSender() *nodeEntry {
	return cmp.Or(e.nextSender, e.primary)
}

func (e *shardEntry) setNextSender(node *nodeEntry) {
	e.addContribution(-1)
	e.nextSender = node
	e.addContribution(1)
}

// findIdleSender returns the replica's node with the fewest transfers below recoveryLimit, or nil.
func (p *Planner) findIdleSender(shard *protocol.Shard, recoveryLimit int) (best *nodeEntry) {
	entry := p.shards[shard.Id]
	if entry.size < minDelegatedSize || len(entry.receivers) > 0 || !p.canHandOff(shard) {
		return nil
	}
	for _, member := range shard.InSync {
		node := p.nodes[member.NodeId]
		if p.canSucceedPrimary(shard, member) && node.condition.AcceptsPrimaries && !p.isOverloaded(node) && node.outgoingCount < recoveryLimit &&
			(best == nil || node.outgoingCount < best.outgoingCount) {
			best = node
		}
	}
	return best
}

// planSenderHandoff follows the addition of a copy for which findIdleSender chose a node, and reports whether it has planned a step.
func (p *Planner) planSenderHandoff(plan *Plan, shard *protocol.Shard) bool {
	entry := p.shards[shard.Id]
	sender := entry.nextSender
	if sender == nil {
		return false
	}
	entry.setNextSender(nil)
	for _, member := range shard.InSync {
		if p.nodes[member.NodeId] == sender && sender.condition.AcceptsPrimaries && len(entry.receivers) > 0 && p.canHandOff(shard) && p.canSucceedPrimary(shard, member) {
			p.planHandoff(plan, shard, member)
			return true
		}
	}
	return false
}
