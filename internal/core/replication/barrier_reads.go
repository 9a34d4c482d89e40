package replication

import (
	"time"

	"syncset/internal/core/protocol"
)

// ReadableCopy is a primary that may answer a read without a round of its own.
type ReadableCopy struct {
	Shard protocol.ShardID
	Copy  protocol.CopyID
}

// ReadScope has the copies that answer a read of several shards, and the numbers of the shards that none answers for.
type ReadScope struct {
	Copies              []protocol.CopyID
	OmittedShardNumbers []uint32
	// Rank is the same on all nodes for one search. An overloaded node executes the lowest first.
	Rank uint64
	// StartTime is when the driver got the read, on its own clock.
	StartTime time.Duration
}

// wholeShardRead depends on every entry.
var wholeShardRead = &protocol.Read{Kind: protocol.ReadSearch}

// ListReadableCopies confirms a read of many shards by one barrier. barrierID is a result of GetNextBarrierID from after the
// read's arrival. Until that is confirmed, it requests a barrier and returns false. It then returns those primaries of
// shardIDs whose engine has every write that was acknowledged before the read.
func (m *CopyManager) ListReadableCopies(barrierID uint64, shardIDs []protocol.ShardID) (readable []ReadableCopy, isConfirmed bool) {
	if m.isStopped() {
		return nil, true
	} else if m.barriers.confirmedID < barrierID {
		m.RequestBarrier()
		return nil, false
	}
	readable = make([]ReadableCopy, 0, len(shardIDs))
	for _, shardID := range shardIDs {
		p := m.findPrimary(shardID)
		if p != nil && !p.isSealed() && !p.config.IsRestoring && !p.touchesInheritedEntries(wholeShardRead) {
			readable = append(readable, ReadableCopy{Shard: shardID, Copy: p.id})
		}
	}
	return readable, true
}
