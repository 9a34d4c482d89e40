package node

import (
	"math"
	"time"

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

// StartSnapshot keeps the log after the snapshot, which the target needs next.
func (l *eventLoop) StartSnapshot(job *replication.SnapshotJob) {
	n := l.node
	pinLog := func(duration time.Duration) { n.log.Load().Pin(job.Target, job.Source, job.MinSeqNo+1, duration) }
	pinLog(math.MaxInt64)
	route := recovery.Route{Node: job.TargetNode, Relay: l.router.GetRelay(job.TargetNode)}
	n.background.Go(func() {
		if err := n.recovery.SendSnapshot(n.ctx, route, job.Source, job.Target, job.Term); err != nil {
			n.options.Logger.Warn("snapshot transfer failed", "source", job.Source, "target", job.Target, "error", err)
			job.Error = err.Error()
		}
		pinLog(catchUpPinDuration)
		l.postJobs(job)
	})
}
