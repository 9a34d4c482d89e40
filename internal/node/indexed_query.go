package node

import (
	"slices"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/query"
)

// A read of secondary indexes is addressed to one shard, and confirmed like any other. It can list more shards of the same
// index. One barrier confirms those of them whose primaries are on this node, and the sender asks again for the others.
const (
	// barrierTimeout ends the wait for the control plane, without which each shard has to confirm a read of its own.
	barrierTimeout = 250 * time.Millisecond
	// The interval between two checks of the barrier grows with the wait.
	minBarrierPollInterval = 200 * time.Microsecond
	barrierPollDivisor     = 4
)

// confirmOtherShards sets the job's Scope, and reports whether it has done so at once. Otherwise it submits the job again.
func (p *workerPool) confirmOtherShards(job *replication.ReadJob) (isConfirmed bool) {
	numbers, ownShard := query.DecodeOtherShards(job.Read.Query.Encoded), p.engine.GetShard(job.Copy)
	index := p.states.GetState().FindIndexByShard(ownShard)
	if job.Scope = (&replication.ReadScope{Copies: []protocol.CopyID{job.Copy}, OmittedShardNumbers: numbers}); len(numbers) == 0 || index == nil {
		return true
	}
	// Numbers cannot reach another index than the one that the sender's grants were checked for.
	var shardIDs []protocol.ShardID
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if id := index.FirstShardId + uint64(number); number < index.Settings.ShardCount && id != ownShard {
			shardIDs = append(shardIDs, id)
		}
	}
	p.tasks.Go(func() {
		readable := p.waitForReadableCopies(shardIDs)
		job.Scope.OmittedShardNumbers = nil
		for _, id := range shardIDs {
			if len(readable) > 0 && readable[0].Shard == id {
				job.Scope.Copies, readable = append(job.Scope.Copies, readable[0].Copy), readable[1:]
			} else {
				job.Scope.OmittedShardNumbers = append(job.Scope.OmittedShardNumbers, uint32(id-index.FirstShardId))
			}
		}
		p.queries.submit(job)
	})
	return false
}

// waitForReadableCopies returns nil after barrierTimeout.
func (p *workerPool) waitForReadableCopies(shardIDs []protocol.ShardID) []replication.ReadableCopy {
	type answer struct {
		barrierID   uint64
		readable    []replication.ReadableCopy
		isConfirmed bool
	}
	var last answer
	for startTime := time.Now(); ; {
		barrierID := last.barrierID
		last = queryPlane(p.inbox, func(plane *dataplane.Plane) (next answer) {
			if next.barrierID = barrierID; barrierID == 0 {
				next.barrierID = plane.Copies.GetNextBarrierID()
			}
			next.readable, next.isConfirmed = plane.Copies.ListReadableCopies(next.barrierID, shardIDs)
			return next
		})
		elapsed := time.Since(startTime)
		if last.isConfirmed || elapsed >= barrierTimeout || !p.tasks.sleepUnlessClosed(max(minBarrierPollInterval, elapsed/barrierPollDivisor)) {
			return last.readable
		}
	}
}

func (p *workerPool) executeIndexedQuery(job *replication.ReadJob) (protocol.ReadResult, error) {
	return p.engine.ExecuteIndexedQuery(&engine.IndexedQuery{
		Read: job.Read, Copies: job.Scope.Copies, OmittedShardNumbers: job.Scope.OmittedShardNumbers, IsBounded: !job.IsScan,
	})
}
