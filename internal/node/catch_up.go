package node

import (
	"context"
	"math"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/recovery"
	"syncset/internal/wal"
)

// catchUpPinDuration is how long the entries that a follower needs next stay pinned after its snapshot
// or its latest log read.
const catchUpPinDuration = 30 * time.Second

// StartLogRead throttles a copy that catches up from the log.
func (s *storage) StartLogRead(job *replication.LogReadJob) {
	var delay time.Duration
	if job.GainedCount > 0 {
		job.MaxSize = min(job.MaxSize, recovery.MaxReplayBatchSize)
		delay = s.recovery.ReserveReplay(s.iterationTime, job.GainedCount, job.GainedSize)
	}
	s.log.Pin(job.Target, job.Copy, job.FromSeqNo, delay+catchUpPinDuration)
	if delay == 0 {
		s.workers.logReads.submit(job)
		return
	}
	s.tasks.Go(func() {
		if s.tasks.sleepUnlessClosed(delay) {
			s.workers.logReads.submit(job)
		}
	})
}

// StartSnapshot uses the same path as replication, and keeps the log after the snapshot, which the target
// needs next. A transfer that waits for its turn pins nothing, or the log would grow until the node's last one has ended.
func (s *storage) StartSnapshot(job *replication.SnapshotJob) {
	s.log.Unpin(job.Target)
	s.tasks.Go(func() {
		var firstSeqNo uint64
		pinLog := func() {
			firstSeqNo = s.engine.GetSummary(job.Source).Applied.SeqNo + 1
			s.log.Pin(job.Target, job.Source, firstSeqNo, math.MaxInt64)
		}
		relay := queryPlane(s.inbox, func(plane *dataplane.Plane) protocol.NodeID { return plane.GetRelay(job.TargetNode) })
		route := recovery.Route{Node: job.TargetNode, Relay: relay}
		if err := s.recovery.SendSnapshot(s.tasks.ctx, route, job.Source, job.Target, job.Term, pinLog); err != nil {
			job.Error = err.Error()
			if s.tasks.ctx.Err() == nil {
				s.options.Logger.Warn("snapshot transfer failed", "source", job.Source, "target", job.Target, "error", err)
				s.inbox.postFunction(func(plane *dataplane.Plane) { plane.PingPeer(job.TargetNode) })
			}
		}
		if firstSeqNo != 0 {
			s.log.Pin(job.Target, job.Source, firstSeqNo, catchUpPinDuration)
		}
		s.inbox.postJobs(job)
	})
}

// handleAppliedState ends the pins of the changed shards' in-sync copies, which have every flushed entry,
// and those of their unlisted copies, which receive nothing more.
func (s *storage) handleAppliedState(state *cluster.State, changed []protocol.ShardID) {
	for _, id := range changed {
		shard := state.GetShard(id)
		isUnlisted := func(readerID uint64) bool {
			return readerID != getLogStartReaderID(id) && shard.FindCopy(readerID) == nil
		}
		for _, member := range shard.GetInSync() {
			s.log.Unpin(member.Id)
			s.log.UnpinReaders(member.Id, isUnlisted)
		}
		s.pinLogStart(id, shard)
	}
}

// pinLogStart keeps the entries that the replacement of a failed log copy needs, while this node has a complete member of the shard.
func (s *storage) pinLogStart(id protocol.ShardID, shard *protocol.Shard) {
	if target, isPinned := s.findLogStartPin(shard); isPinned {
		s.log.Pin(getLogStartReaderID(id), target.Copy, target.SeqNo, math.MaxInt64)
	} else {
		s.log.Unpin(getLogStartReaderID(id))
	}
}

// listSavedLogStartPins returns the pins that must hold from the start of the process until its first state.
func (s *storage) listSavedLogStartPins() map[uint64]wal.PinTarget {
	pins := map[uint64]wal.PinTarget{}
	if saved := s.savedStates.saved.Load(); saved != nil {
		for shard := range saved.IterateShards {
			if target, isPinned := s.findLogStartPin(shard); isPinned {
				pins[getLogStartReaderID(shard.Id)] = target
			}
		}
	}
	return pins
}

// getLogStartReaderID differs from the other readers, which are copies and have small ids.
func getLogStartReaderID(id protocol.ShardID) uint64 {
	return ^id
}

// findLogStartPin accepts a nil shard.
func (s *storage) findLogStartPin(shard *protocol.Shard) (target wal.PinTarget, isPinned bool) {
	for _, member := range shard.GetInSync() {
		if !shard.UsesLogCopies() || member.IsLogCopy || member.NodeId != s.directory.identity.NodeID {
			continue
		}
		if partial, err := lineage.NewPartialLog(shard.LogStart); err == nil {
			return wal.PinTarget{Copy: member.Id, SeqNo: partial.Start.Last.SeqNo + 1}, true
		}
	}
	return target, false
}

// waitUntilSnapshotObsolete returns when no shard lists target, when its shard has a term above term, or when ctx ends.
func (s *storage) waitUntilSnapshotObsolete(ctx context.Context, target protocol.CopyID, term uint64) {
	shardID := findShardOfCopy(s.states.GetState(), target).GetId()
	s.states.waitForState(ctx, func(state *cluster.State) bool {
		shard := state.GetShard(shardID).ResolveHandoff()
		return shard.FindCopy(target) == nil || shard.PrimaryTerm > term
	})
}

// isRebuildUrgent reports whether the shard of target has too few started copies to accept writes without a log copy.
func (s *storage) isRebuildUrgent(target protocol.CopyID) bool {
	state := s.states.GetState()
	shard := findShardOfCopy(state, target)
	return shard != nil && state.CountStartedCopies(shard) < int(shard.MinInSyncCopies)
}

// isRebuildRepair reports whether the shard of target has fewer started copies than its index requires.
func (s *storage) isRebuildRepair(target protocol.CopyID) bool {
	state := s.states.GetState()
	shard := findShardOfCopy(state, target)
	return shard != nil && state.CountStartedCopies(shard) < int(shard.TargetCopyCount)
}

// findShardOfCopy returns nil if no shard lists copyID.
func findShardOfCopy(state *cluster.State, copyID protocol.CopyID) *protocol.Shard {
	for shard := range state.IterateShards {
		if shard.FindCopy(copyID) != nil {
			return shard
		}
	}
	return nil
}
