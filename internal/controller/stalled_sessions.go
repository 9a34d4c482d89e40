package controller

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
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

// chooseNextVoter returns the candidate that follows leaderID in the cyclic order of ids, so that successive transfers
// visit every voter. It prefers those to which more than half of sessionCount nodes are connected. It reorders candidates.
func chooseNextVoter(candidates []memberProbe, leaderID string, sessionCount int) *wire.Member {
	slices.SortFunc(candidates, func(a, b memberProbe) int { return strings.Compare(a.member.Id, b.member.Id) })
	nextIndex := max(0, slices.IndexFunc(candidates, func(probe memberProbe) bool { return probe.member.Id > leaderID }))
	candidates = slices.Concat(candidates[nextIndex:], candidates[:nextIndex])
	// An earlier release reports no ConnectedNodeCount.
	return candidates[max(0, slices.IndexFunc(candidates, func(probe memberProbe) bool { return 2*int(probe.Status.ConnectedNodeCount) > sessionCount }))].member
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
	candidates := slices.DeleteFunc(slices.Clone(probes), func(probe memberProbe) bool { return !l.canLead(probe) })
	if len(candidates) == 0 {
		return
	}
	sessionCount, _ := l.countActiveSessions()
	successor := chooseNextVoter(candidates, l.member.self.Id, sessionCount)
	l.member.nextStalledTransferTime.Store(new(time.Now().Add(stalledTransferInterval)))
	err := waitForFuture(l.ctx, l.member.raft.LeadershipTransferToServer(raft.ServerID(successor.Id), formatRaftAddress(successor)))
	if err != nil && l.member.raft.State() == raft.Leader {
		l.member.nextStalledTransferTime.Store(new(time.Now().Add(stalledRetryInterval)))
	}
	l.controller.options.Logger.Warn("transferring the leadership, because most nodes keep reconnecting; check this host's network and MTU",
		"successor", successor.GetName(), "error", err)
}
