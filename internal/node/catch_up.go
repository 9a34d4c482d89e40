package node

import (
	"context"
	"math"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/recovery"
)

// catchUpPinDuration is how long the entries that a follower needs next stay pinned after its snapshot
// or its latest log read.
const catchUpPinDuration = 30 * time.Second

// StartLogRead throttles a copy that catches up from the log.
func (l *eventLoop) StartLogRead(job *replication.LogReadJob) {
	l.load.reportDisruption()
	n := l.node
	var delay time.Duration
	if job.GainedCount > 0 {
		job.MaxSize = min(job.MaxSize, recovery.MaxReplayBatchSize)
		delay = n.recovery.ReserveReplay(l.wallTime, job.GainedCount, job.GainedSize)
	}
	n.log.Load().Pin(job.Target, job.Copy, job.FromSeqNo, delay+catchUpPinDuration)
	if delay == 0 {
		l.workers.logReads.submit(job)
		return
	}
	n.background.Go(func() {
		if n.sleepUnlessClosed(delay) {
			l.workers.logReads.submit(job)
		}
	})
}

// StartSnapshot uses the same path as replication, and keeps the log after the snapshot, which the target
// needs next.
func (l *eventLoop) StartSnapshot(job *replication.SnapshotJob) {
	n := l.node
	route := recovery.Route{Node: job.TargetNode, Relay: l.plane.GetRelay(job.TargetNode)}
	pinLog := func(duration time.Duration) { n.log.Load().Pin(job.Target, job.Source, job.MinSeqNo+1, duration) }
	pinLog(math.MaxInt64)
	n.background.Go(func() {
		if err := n.recovery.SendSnapshot(n.ctx, route, job.Source, job.Target, job.Term); err != nil {
			if job.Error = err.Error(); n.ctx.Err() == nil {
				n.options.Logger.Warn("snapshot transfer failed", "source", job.Source, "target", job.Target, "error", err)
			}
		}
		pinLog(catchUpPinDuration)
		l.postJobs(job)
	})
}

// unpinInSyncCopies ends the pins of the changed shards' in-sync copies, which have every flushed entry.
func (n *Node) unpinInSyncCopies(state *cluster.State, changed []protocol.ShardID) {
	log := n.log.Load()
	if log == nil {
		return
	}
	for _, id := range changed {
		for _, member := range state.GetShard(id).GetInSync() {
			log.Unpin(member.Id)
		}
	}
}

// waitUntilSnapshotObsolete returns when no shard lists target, when its shard has a term above term, or when ctx ends.
func (n *Node) waitUntilSnapshotObsolete(ctx context.Context, target protocol.CopyID, term uint64) {
	published := n.published.Load()
	var shardID protocol.ShardID
	for shard := range published.state.IterateShards {
		if shard.FindCopy(target) != nil {
			shardID = shard.Id
			break
		}
	}
	for ; ; published = n.published.Load() {
		if shard := published.state.GetShard(shardID).ResolveHandoff(); shard.FindCopy(target) == nil || shard.PrimaryTerm > term {
			return
		}
		select {
		case <-published.changed:
		case <-ctx.Done():
			return
		}
	}
}
