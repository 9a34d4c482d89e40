package replication

import (
	"time"

	"syncset/internal/core/protocol"
)

// CopyStatus describes one copy.
type CopyStatus struct {
	Shard protocol.ShardID
	Copy  protocol.CopyID
	// Term is the highest term that the copy knows.
	Term             uint64
	Last, Applied    protocol.Position
	GlobalCheckpoint uint64
	IsPrimary        bool
	IsDamaged        bool
	IsInstalling     bool
	IsLogCopy        bool
	// HasDiverged means that the copy has committed entries that its primary lacks.
	HasDiverged bool
	// PendingRemovalAge is how long the primary has been waiting for a removal, or zero.
	PendingRemovalAge time.Duration
	// ResyncDuration is how long a promoted primary took to bring all members up to its log, or zero.
	ResyncDuration time.Duration
	// SnapshotFailures lists the copies to which the primary cannot transfer a snapshot.
	SnapshotFailures []SnapshotFailure
	// StalledRecoveryNodes have a recovering copy whose lag has not decreased for recoveryStallTimeout.
	StalledRecoveryNodes []protocol.NodeID
}

// ListCopies returns the status of every copy.
func (m *CopyManager) ListCopies() []CopyStatus {
	statuses := make([]CopyStatus, len(m.orderedCopies))
	for i, c := range m.orderedCopies {
		statuses[i] = CopyStatus{
			Shard: c.shardID, Copy: c.id, Term: c.term, Last: c.log.getLast(), Applied: c.applied,
			GlobalCheckpoint: c.committed, IsPrimary: c.primary != nil, IsDamaged: c.isDamaged,
			IsInstalling: c.isInstalling, HasDiverged: c.hasDiverged(), IsLogCopy: c.partialLog != nil,
		}
		if c.primary != nil {
			statuses[i].PendingRemovalAge = c.primary.getPendingRemovalAge()
			statuses[i].SnapshotFailures = c.primary.listSnapshotFailures()
			statuses[i].StalledRecoveryNodes = c.primary.listStalledRecoveryNodes()
		}
		if c.primary != nil && c.term > 1 {
			statuses[i].ResyncDuration = c.primary.resyncDuration
		}
	}
	return statuses
}

// ListPeerNodes returns the node of each other copy of this node's shards, with repetitions.
func (m *CopyManager) ListPeerNodes() (nodes []protocol.NodeID) {
	for _, c := range m.orderedCopies {
		for listed := range c.config.IterateCopies {
			if c.isListed && listed.NodeId != m.nodeID {
				nodes = append(nodes, listed.NodeId)
			}
		}
	}
	return nodes
}
