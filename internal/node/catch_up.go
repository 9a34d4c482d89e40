package node

import (
	"context"
	"math"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/recovery"
)

// catchUpPinDuration is how long the entries that a follower needs next stay pinned after its snapshot
// or its latest log read.
const catchUpPinDuration = 30 * time.Second

// StartLogRead throttles a copy that catches up from the log.
func (l *eventLoop) StartLogRead(job *replication.LogReadJob) {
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
	ctx, cancel := context.WithCancel(n.ctx)
	n.background.Go(func() {
		defer cancel() // An obsolete transfer would keep its slots on both nodes.
		n.waitUntilUnlisted(ctx, job.Shard, job.Target)
	})
	n.background.Go(func() {
		defer cancel()
		if err := n.recovery.SendSnapshot(ctx, route, job.Source, job.Target, job.Term); err != nil {
			if job.Error = err.Error(); ctx.Err() == nil {
				n.options.Logger.Warn("snapshot transfer failed", "source", job.Source, "target", job.Target, "error", err)
			}
		}
		pinLog(catchUpPinDuration)
		l.postJobs(job)
	})
}

// waitUntilUnlisted returns when the shard no longer lists the copy, or when ctx ends.
func (n *Node) waitUntilUnlisted(ctx context.Context, shard protocol.ShardID, copyID protocol.CopyID) {
	for published := n.published.Load(); published.state.GetShard(shard).FindCopy(copyID) != nil; published = n.published.Load() {
		select {
		case <-published.changed:
		case <-ctx.Done():
			return
		}
	}
}
