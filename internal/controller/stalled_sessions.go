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
	// A transfer has failed if no other controller leads minSuccessorDuration later. A successor needs longer to detect a stall.
	minSuccessorDuration = 3 * time.Second
	// attemptsPerCandidate bounds the consecutive transfers that cause an election and fail.
	attemptsPerCandidate = 2
)

// stalledTransfer is an attempt of transferIfSessionsStall. A stored value is immutable.
type stalledTransfer struct {
	successor *wire.Member
	startTime time.Time
	// retryCount is the number of failed attempts that directly precede this one.
	retryCount int
	// isAborted is true if the transfer returned an error, and the member was still the leader.
	isAborted bool
}

// planNextTransfer returns the attempt that follows t, or nil if none is due. t may be nil. contactTime is that of the
// last request from another leader or a candidate. After a failure, the cycle continues behind the failed successor.
func (t *stalledTransfer) planNextTransfer(now, contactTime time.Time, candidates []memberProbe, leaderID string, sessionCount int) *stalledTransfer {
	next, previousID := &stalledTransfer{startTime: now}, leaderID
	if t != nil {
		elapsed, hasFailed := now.Sub(t.startTime), contactTime.Sub(t.startTime) < minSuccessorDuration
		if elapsed < stalledTransferInterval {
			next.retryCount = t.retryCount + 1
			canRetry := t.isAborted || hasFailed && next.retryCount < attemptsPerCandidate*len(candidates)
			if !canRetry || elapsed < stalledRetryInterval {
				return nil
			}
		}
		if hasFailed {
			previousID = t.successor.Id
		}
	}
	next.successor = chooseNextVoter(candidates, previousID, sessionCount)
	return next
}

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
	l.hasStalledSessions.Store(isStalled)
	if !isStalled {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(probes), func(probe memberProbe) bool { return !l.canLead(probe) })
	if len(candidates) == 0 {
		return
	}
	sessionCount, _ := l.countActiveSessions()
	transfer := l.member.lastStalledTransfer.Load().planNextTransfer(time.Now(), l.member.elections.getContactTime(), candidates, l.member.self.Id, sessionCount)
	if transfer == nil {
		return
	}
	successor := transfer.successor
	err := waitForFuture(l.ctx, l.member.raft.LeadershipTransferToServer(raft.ServerID(successor.Id), formatRaftAddress(successor)))
	transfer.isAborted = err != nil && l.member.raft.State() == raft.Leader
	l.member.lastStalledTransfer.Store(transfer)
	l.controller.options.Logger.Warn("transferring the leadership, because most nodes keep reconnecting; check this host's network and MTU",
		"successor", successor.GetName(), "error", err)
}
