package controller

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// Sending a delta costs one packet per session. Above maxNotificationRate, in sessions per second,
// consecutive deltas share that packet. With up to 200 nodes the pacing of Raft entries stays below it.
const (
	maxNotificationRate  = 10_000
	maxNotificationBurst = 4000
)

// Deltas use at most maxDeltaRate bytes per second, so that Raft is not queued behind them on a link of
// 1 Gbit/s.
const (
	maxDeltaRate  = 48 << 20
	maxDeltaBurst = 4 << 20
	// The whole states of starting gateways leave reservedDeltaBurst to all other sessions, and check for more every
	// spareBytesInterval.
	reservedDeltaBurst = maxDeltaBurst * 3 / 4
	spareBytesInterval = 2 * time.Millisecond
)

// distributor paces the sending of deltas. Its times are relative to leadership.startTime.
type distributor struct {
	// byteLimiter needs no mutex.
	byteLimiter *rate.Limiter
	// spareBytesSemaphore makes the starting gateways take turns.
	spareBytesSemaphore *semaphore.Weighted

	notificationLimiter *rate.Limiter
	needsNotification   bool

	nodeProgress, gatewayProgress distributionProgress
}

// distributionProgress measures how long deltas take to reach a set of sessions.
type distributionProgress struct {
	// unconfirmedCount is the number of deltas since all of them last had the current state.
	unconfirmedCount                int
	firstCommitTime, lastCommitTime time.Duration
}

func newDistributor() *distributor {
	return &distributor{
		byteLimiter:         rate.NewLimiter(maxDeltaRate, maxDeltaBurst),
		spareBytesSemaphore: semaphore.NewWeighted(1),
		notificationLimiter: rate.NewLimiter(maxNotificationRate, maxNotificationBurst),
	}
}

// waitForBytes returns once size bytes may be sent. A starting gateway gets only what no other session needs, since
// no request waits for it yet. See journal/leader-faults.md.
func (d *distributor) waitForBytes(ctx context.Context, size int, isStartingGateway bool) error {
	if isStartingGateway {
		if err := d.spareBytesSemaphore.Acquire(ctx, 1); err != nil {
			return err
		}
		defer d.spareBytesSemaphore.Release(1)
		for d.byteLimiter.Tokens() < reservedDeltaBurst && timeutil.SleepFor(ctx, spareBytesInterval) {
		}
	}
	return d.byteLimiter.WaitN(ctx, size)
}

func (p *distributionProgress) recordDelta(now time.Duration) {
	if p.unconfirmedCount == 0 {
		p.firstCommitTime = now
	}
	p.unconfirmedCount++
	p.lastCommitTime = now
}

// The methods below require l.mutex.

// announceDelta wakes the sessions of the nodes that hold a changed shard before all others, and without pacing, because
// the shard's writes wait for them.
func (l *leadership) announceDelta(now time.Duration, delta *protocol.StateDelta) {
	d := l.distributor
	d.nodeProgress.recordDelta(now)
	d.gatewayProgress.recordDelta(now)
	d.needsNotification = true
	holders := map[protocol.NodeID]bool{}
	for _, shard := range delta.Shards {
		for _, member := range shard.InSync {
			if s := l.sessions[member.NodeId]; s != nil && !holders[member.NodeId] {
				holders[member.NodeId] = true
				channels.SendSignal(s.hasOutput)
			}
		}
	}
}

// distributeDeltas wakes the remaining sessions.
func (l *leadership) distributeDeltas() {
	if d := l.distributor; d.needsNotification && d.notificationLimiter.AllowN(time.Now(), min(len(l.sessions)+len(l.gateways), maxNotificationBurst)) {
		d.needsNotification = false
		l.notifySessions()
	}
}

func (l *leadership) notifySessions() {
	for _, sessions := range [...]map[protocol.NodeID]*session{l.gateways, l.sessions} {
		for _, s := range sessions {
			channels.SendSignal(s.hasOutput)
		}
	}
}

// logDistribution logs once the gateways, and once the live nodes, have reported the current state in their heartbeats.
func (l *leadership) logDistribution(now time.Duration) {
	l.logProgress(&l.distributor.nodeProgress, "node", l.sessions, func(s *session) bool { return l.state.IsNodeAlive(s.nodeID) })
	l.logProgress(&l.distributor.gatewayProgress, "gateway", l.gateways, func(s *session) bool { return now-s.frameTime < gatewayListingTimeout })
}

func (l *leadership) logProgress(p *distributionProgress, role string, sessions map[protocol.NodeID]*session, isAwaited func(*session) bool) {
	if p.unconfirmedCount == 0 {
		return
	}
	confirmedCount, endTime := 0, p.lastCommitTime
	for _, s := range sessions {
		if s.stateVersion >= l.state.Version {
			confirmedCount, endTime = confirmedCount+1, max(endTime, s.stateTime)
		} else if isAwaited(s) {
			return
		}
	}
	if confirmedCount > 0 {
		l.controller.options.Logger.Info(role+"s applied the state", "state_version", l.state.Version, role+"_count", confirmedCount,
			"entry_count", p.unconfirmedCount, "after_first_entry", (endTime - p.firstCommitTime).Round(time.Millisecond),
			"after_last_entry", (endTime - p.lastCommitTime).Round(time.Millisecond))
	}
	p.unconfirmedCount = 0
}
