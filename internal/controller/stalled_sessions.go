package controller

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/core/protocol"
)

const (
	// A node is stalled once it has opened stalledSessionCount sessions, each within maxReconnectInterval of the
	// previous one. It replaces a silent session after about 1.5 s.
	stalledSessionCount  = 4
	maxReconnectInterval = 3 * time.Second
	// stalledTransferInterval bounds the elections if the fault is not this controller's. stalledRetryInterval follows a failed transfer.
	stalledTransferInterval, stalledRetryInterval = 2 * time.Minute, 10 * time.Second
)

// reconnectHistory has the latest series of sessions of each node.
type reconnectHistory map[protocol.NodeID]sessionSeries

type sessionSeries struct {
	incarnation  uint64
	sessionCount int
	openTime     time.Duration
}

func (h reconnectHistory) recordSession(now time.Duration, node protocol.NodeID, incarnation uint64) {
	series := h[node]
	if series.incarnation != incarnation || now-series.openTime > maxReconnectInterval {
		series.sessionCount = 0
	}
	h[node] = sessionSeries{incarnation, series.sessionCount + 1, now}
}

// areMostNodesStalled compares the stalled nodes with connectedCount, which may include them. It drops the series that have ended.
func (h reconnectHistory) areMostNodesStalled(now time.Duration, connectedCount int) bool {
	maps.DeleteFunc(h, func(_ protocol.NodeID, series sessionSeries) bool { return now-series.openTime > maxReconnectInterval })
	stalledCount := 0
	for _, series := range h {
		if series.sessionCount >= stalledSessionCount {
			stalledCount++
		}
	}
	return 2*stalledCount > connectedCount
}

// transferIfSessionsStall hands the leadership to another voter if most nodes keep replacing their sessions, as on a
// path that drops large packets. Their registrations and heartbeats arrive, so no other check notices that.
func (l *leadership) transferIfSessionsStall(probes []memberProbe) {
	l.mutex.Lock()
	isStalled := l.reconnects.areMostNodesStalled(time.Since(l.startTime), len(l.sessions))
	l.mutex.Unlock()
	if nextTime := l.member.nextStalledTransferTime.Load(); !isStalled || nextTime != nil && time.Now().Before(*nextTime) {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(probes), func(probe memberProbe) bool {
		return !probe.isVoter || !probe.isPresent() || probe.Status.Problem != "" || probe.member.Id == l.member.self.Id
	})
	if len(candidates) == 0 {
		return
	}
	successor := candidates[rand.IntN(len(candidates))].member
	l.member.nextStalledTransferTime.Store(new(time.Now().Add(stalledTransferInterval)))
	err := waitForFuture(l.ctx, l.member.raft.LeadershipTransferToServer(raft.ServerID(successor.Id), formatRaftAddress(successor)))
	if err != nil && l.member.raft.State() == raft.Leader {
		l.member.nextStalledTransferTime.Store(new(time.Now().Add(stalledRetryInterval)))
	}
	l.controller.options.Logger.Warn("transferring the leadership, because most nodes keep reconnecting; check this host's network and MTU",
		"successor", successor.GetName(), "error", err)
}
