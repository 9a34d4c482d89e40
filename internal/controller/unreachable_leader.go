package controller

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/timeutil"
)

const (
	// recentFrameWindow is how long a heartbeat or a leader query counts. A node repeats the query twice in that time.
	recentFrameWindow = 5 * wire.LeaderHeartbeatInterval
	// unreachableLeaderTimeout is how long a leader that hears few nodes waits for a further one. It exceeds
	// recentFrameWindow, so that the queries that preceded an election do not count against its winner.
	unreachableLeaderTimeout = 3 * time.Second
	// electionSyncCount is twice the number of syncs with which a candidate stores its term and its vote.
	electionSyncCount = 12
)

// reachabilityHistory belongs to the goroutine of runMembership.
type reachabilityHistory struct {
	// sessionCount is from the last check.
	sessionCount int
	// progressTime is when no voter was better connected than the leader, or sessionCount last rose.
	progressTime time.Duration
}

// transferIfUnreachable hands the leadership to the voter that most nodes reach, if they are more than
// the nodes that this leader hears. Raft alone keeps a leader for as long as the other controllers hear it.
func (l *leadership) transferIfUnreachable(probes []memberProbe, history *reachabilityHistory) {
	sessionCount, nodeCount := l.countActiveSessions()
	candidates := slices.DeleteFunc(slices.Clone(probes), func(probe memberProbe) bool { return !l.canLead(probe) })
	ownQueryCount := l.controller.countSearchingNodes()
	successor, highestCount, syncLatency := chooseMostQueriedVoter(candidates, sessionCount, ownQueryCount, nodeCount)
	l.updateMachine(func(now time.Duration) {
		l.machine.SetSearchingNodeCount(now, countCutOffNodes(candidates, ownQueryCount))
		l.machine.SetTransferPending(now, successor != nil)
	})
	now := time.Since(l.startTime)
	if successor == nil || sessionCount > history.sessionCount || highestCount <= ownQueryCount {
		history.progressTime = now
	}
	history.sessionCount = sessionCount
	if now-history.progressTime < unreachableLeaderTimeout {
		return
	}
	history.progressTime = now
	suspensionDuration := l.suspendElections(electionSyncCount * syncLatency)
	err := waitForFuture(l.ctx, l.member.raft.LeadershipTransferToServer(raft.ServerID(successor.Id), formatRaftAddress(successor)))
	l.controller.options.Logger.Warn("transferring the leadership, because more nodes reach another controller; check this host's network and firewall",
		"successor", successor.GetName(), "session_count", sessionCount, "successor_node_count", highestCount, "error", err)
	// The transfer stays pending, since an entry that declares the nodes down would make the successor's log outdated.
	timeutil.SleepFor(l.ctx, suspensionDuration)
}

// chooseMostQueriedVoter returns a nil successor unless more than sessionCount nodes reach a candidate.
// Among equal candidates it prefers the fastest disk, since a slow one needs suspendElections.
func chooseMostQueriedVoter(candidates []memberProbe, sessionCount, ownQueryCount, nodeCount int) (successor *wire.Member, highestCount int, syncLatency time.Duration) {
	highestCount = sessionCount
	for _, probe := range candidates {
		reachingCount, latency := countReachingNodes(probe.Status, sessionCount, ownQueryCount, nodeCount), probe.Status.GetSyncLatency()
		// A latency of zero is unknown, for example while the disk hangs.
		isFaster := successor != nil && cmp.Or(latency, wire.SlowSyncLatency) < cmp.Or(syncLatency, wire.SlowSyncLatency)
		if reachingCount > highestCount || reachingCount == highestCount && isFaster {
			successor, highestCount, syncLatency = probe.member, reachingCount, latency
		}
	}
	return successor, highestCount, syncLatency
}

// countReachingNodes returns a lower bound of the nodes that a candidate with status would hear as the leader. The nodes with a session
// ask nobody for a leader, but stay connected to every controller. They count only beside a node that asks the candidate and not this leader.
func countReachingNodes(status *wire.ControllerStatus, sessionCount, ownQueryCount, nodeCount int) int {
	// Refused nodes are connected and ask for a leader too.
	searchingCount := min(int(status.SearchingNodeCount), nodeCount-sessionCount)
	cutOffCount := min(int(status.SearchingNodeCount)-ownQueryCount, searchingCount)
	if cutOffCount <= 0 {
		return searchingCount
	}
	return max(searchingCount, min(int(status.ConnectedNodeCount)-ownQueryCount, sessionCount+cutOffCount))
}

// countCutOffNodes returns by how many the nodes that ask a candidate for a leader exceed the ownQueryCount nodes that
// ask this leader. In an election, every node asks every controller.
func countCutOffNodes(candidates []memberProbe, ownQueryCount int) (nodeCount int) {
	for _, probe := range candidates {
		nodeCount = max(nodeCount, int(probe.Status.SearchingNodeCount)-ownQueryCount)
	}
	return nodeCount
}

// canLead reports whether probe shows another voter without a problem.
func (l *leadership) canLead(probe memberProbe) bool {
	return probe.isVoter && probe.isPresent() && probe.Status.Problem == "" && probe.member.Id != l.member.self.Id
}

// suspendElections returns how long the voters start no election, or zero if electionDuration is short. A voter
// with a fast disk would otherwise win while the successor stores its vote. A failed call can only make the transfer fail.
func (l *leadership) suspendElections(electionDuration time.Duration) time.Duration {
	m := l.member
	if electionDuration <= m.options.ElectionTimeout {
		return 0
	}
	suspension := &electionSuspension{Term: l.term, Duration: min(electionDuration+m.options.ElectionTimeout, maxElectionTimeout)}
	m.elections.backoff.suspendElections(suspension)
	voters, _ := m.getMembers()
	var calls sync.WaitGroup
	for _, voter := range voters {
		if voter.Id != m.self.Id {
			calls.Go(func() {
				request := &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_SUSPEND_ELECTIONS}
				_ = m.callRaft(formatRaftAddress(voter), request, l.term, m.options.ElectionTimeout, suspension, &struct{}{})
			})
		}
	}
	calls.Wait()
	return suspension.Duration
}

// countActiveSessions also returns the number of nodes in the state.
func (l *leadership) countActiveSessions() (sessionCount, nodeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sessions {
		if time.Since(l.startTime)-s.frameTime < recentFrameWindow {
			sessionCount++
		}
	}
	return sessionCount, len(l.state.Nodes)
}

// countSearchingNodes returns the number of nodes that have recently asked for the leader.
func (c *Controller) countSearchingNodes() int {
	return countRecentTimes(&c.queryTimes, recentFrameWindow)
}

// countRecentTimes returns the number of time.Time values in times that are younger than window.
func countRecentTimes(times *sync.Map, window time.Duration) (count int) {
	for _, value := range times.Range {
		if time.Since(value.(time.Time)) < window {
			count++
		}
	}
	return count
}
