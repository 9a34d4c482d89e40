package replication

import "syncset/internal/core/protocol"

// A copy that the primary's log no longer reaches is replaced by an empty one on the same node, which links its tables. If that
// predecessor could otherwise have caught up from the log, the tables need no check, which a catch-up does not make either.
//
// The proof is that the predecessor has answered its primary in this process, as a listed and undamaged copy. The absence of a
// damage flag would not do, because a crash can lose the flag after the control plane has replaced the copy. A predecessor has
// one replacement, so if that turns out to be damaged, the next one checks all that it links.

// recordReplacement precedes the change to next.
func (c *shardCopy) recordReplacement(next *protocol.Shard) {
	nodeID := c.manager.nodeID
	if !c.isListed || next.IsCopyListed(c.id, nodeID) {
		return
	}
	c.replacementID = 0
	// If the node had two listed copies, the other one may share a table with this one, and may have found it damaged.
	if previousID := findRecoveringCopyID(c.config, nodeID); c.hasAnsweredPrimary && (previousID == 0 || previousID == c.id) {
		c.replacementID = findRecoveringCopyID(next, nodeID)
	}
}

func findRecoveringCopyID(config *protocol.Shard, nodeID protocol.NodeID) protocol.CopyID {
	for _, recovering := range config.GetRecovering() {
		if recovering.NodeId == nodeID {
			return recovering.Id
		}
	}
	return 0
}

// FindIntactPredecessor returns the copy whose tables the empty copy id may use without checking their hashes, or zero.
func (m *CopyManager) FindIntactPredecessor(id protocol.CopyID) protocol.CopyID {
	for _, c := range m.orderedCopies {
		if c.replacementID == id && !c.isListed && !c.isDamaged && (c.verdict == verdictPending || c.verdict == verdictContained) {
			return c.id
		}
	}
	return 0
}
