package controller

import (
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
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
)

// distributor paces the sending of deltas, and measures how long they take to reach all nodes. Its
// times are relative to leadership.startTime.
type distributor struct {
	// byteLimiter needs no mutex.
	byteLimiter         *rate.Limiter
	notificationLimiter *rate.Limiter
	needsNotification   bool
	// unconfirmedCount is the number of deltas since all nodes last had the current state.
	unconfirmedCount                int
	firstCommitTime, lastCommitTime time.Duration
}

func newDistributor() distributor {
	return distributor{
		byteLimiter:         rate.NewLimiter(maxDeltaRate, maxDeltaBurst),
		notificationLimiter: rate.NewLimiter(maxNotificationRate, maxNotificationBurst),
	}
}

func (d *distributor) recordDelta(now time.Duration) {
	if d.unconfirmedCount == 0 {
		d.firstCommitTime = now
	}
	d.unconfirmedCount++
	d.lastCommitTime, d.needsNotification = now, true
}

// The methods below require l.mutex.

func (l *leadership) distributeDeltas() {
	if d := &l.distributor; d.needsNotification && d.notificationLimiter.AllowN(time.Now(), min(len(l.sessions)+len(l.gateways), maxNotificationBurst)) {
		d.needsNotification = false
		l.notifySessions()
	}
}

// notifyCopyHolders wakes the sessions of the nodes that hold a changed shard before all others, and
// without pacing, because the shard's writes wait for them.
func (l *leadership) notifyCopyHolders(delta *protocol.StateDelta) {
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

func (l *leadership) notifySessions() {
	for _, sessions := range [...]map[protocol.NodeID]*session{l.sessions, l.gateways} {
		for _, s := range sessions {
			channels.SendSignal(s.hasOutput)
		}
	}
}

// logDistribution logs once every connected, live node has reported the current state in a heartbeat.
func (l *leadership) logDistribution() {
	d := &l.distributor
	if d.unconfirmedCount == 0 {
		return
	}
	nodeCount, endTime := 0, d.lastCommitTime
	for id, s := range l.sessions {
		if s.stateVersion >= l.state.Version {
			nodeCount, endTime = nodeCount+1, max(endTime, s.stateTime)
		} else if l.state.IsNodeAlive(id) {
			return
		}
	}
	l.controller.options.Logger.Info("nodes applied the state", "state_version", l.state.Version, "node_count", nodeCount,
		"entry_count", d.unconfirmedCount, "after_first_entry", (endTime - d.firstCommitTime).Round(time.Millisecond),
		"after_last_entry", (endTime - d.lastCommitTime).Round(time.Millisecond))
	d.unconfirmedCount = 0
}
