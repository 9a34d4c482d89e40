package controller

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

func TestFollowersStartAnElectionWithoutRaftsTimeout(t *testing.T) {
	g := startGroup(t, 5)
	g.startRegisteredNode()
	waitUntil(t, "all controllers know the cluster version", func() bool {
		return !slices.ContainsFunc(g.controllers, func(c *Controller) bool { return !c.stateMachine.getState().HasVersion(cluster.LatestVersion) })
	})
	leader := g.waitForLeader()
	followers := slices.Delete(slices.Clone(g.controllers), leader, leader+1)
	term := g.controllers[leader].getMember().raft.CurrentTerm()
	for _, follower := range followers {
		config := follower.getMember().raft.ReloadableConfig()
		config.HeartbeatTimeout, config.ElectionTimeout = time.Hour, time.Hour
		requireNoError(t, follower.getMember().raft.ReloadConfig(config))
	}
	g.stopControllers(leader)
	waitUntil(t, "a later term starts", func() bool {
		return slices.ContainsFunc(followers, func(c *Controller) bool { return c.getMember().raft.CurrentTerm() > term })
	})
}

func TestDeposedLeaderIsNoEvidence(t *testing.T) {
	g := startGroup(t, 1)
	m, connection := g.controllers[g.waitForLeader()].getMember(), &transport.Conn{}
	body, err := encodeBody(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: m.raft.CurrentTerm() - 1})
	requireNoError(t, err)
	_, err = m.handleRaftRequest(connection, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_APPEND_ENTRIES, Body: body})
	requireNoError(t, err)
	if m.elections.recordClosedConnection(connection); m.elections.isLeaderClosed {
		t.Fatal("the closed connection of an earlier term's leader counts as the current leader's")
	}
}

func TestPreVoteNeedsASilentLeaderAndGoesToOneCandidate(t *testing.T) {
	// With this timeout, a member agrees after 12 hours of silence, and is a candidate after 15. A grant lasts 20.
	m := &member{options: Options{ElectionTimeout: 60 * time.Hour}, self: &wire.Member{Id: "self"}}
	e := &electionMonitor{member: m, startTime: time.Now(), hasEvidence: make(chan struct{}, 1)}
	requireGrant := func(elapsed time.Duration, candidateID string, expected bool) {
		t.Helper()
		e.startTime = e.startTime.Add(-elapsed)
		if actual := e.grantPreVote(candidateID, 0); actual != expected {
			t.Fatalf("grantPreVote(%q)=%t, expected %t", candidateID, actual, expected)
		}
	}
	connection := &transport.Conn{}
	e.recordLeaderContact(connection)
	requireGrant(11*time.Hour, "a", false)
	requireGrant(2*time.Hour, "self", false)
	requireGrant(0, "a", true)
	requireGrant(10*time.Hour, "b", false)
	requireGrant(0, "self", false)
	requireGrant(11*time.Hour, "self", true)
	requireGrant(0, "b", false)
	e.releasePreVote("self")
	requireGrant(0, "b", true)

	e.recordLeaderContact(connection)
	e.recordClosedConnection(&transport.Conn{})
	requireGrant(0, "b", false)
	e.recordClosedConnection(connection)
	requireGrant(0, "b", true)
}

func TestRefusedCandidateReturnsItsGrantsWithoutWaitingForSilentPeers(t *testing.T) {
	m := &member{options: Options{ElectionTimeout: time.Hour}, self: &wire.Member{Id: "granting"}}
	voter := &electionMonitor{member: m, startTime: time.Now(), isLeaderClosed: true}
	peers, hasGranted := []*wire.Member{{Id: "granting"}, {Id: "refusing"}, {Id: "silent"}}, make(chan struct{})
	hasWon := collectGrants(peers, 2, testTimeout, func(peer *wire.Member, isWithdrawal bool) (err error) {
		switch {
		case isWithdrawal:
			_, err = voter.handlePreVote("first", 0, &raft.RequestPreVoteRequest{Term: withdrawalTerm})
		case peer.Id == "granting":
			voter.grantPreVote("first", 0)
			close(hasGranted)
		case peer.Id == "refusing":
			<-hasGranted
			err = errEarlyElectionRefused
		default: // It would complete the majority, but only just before the timeout.
			timeutil.SleepFor(t.Context(), testTimeout*9/10)
		}
		return err
	})
	if hasWon {
		t.Fatal("the candidate has waited for the silent peer")
	}
	waitUntil(t, "the voter grants the next candidate", func() bool { return voter.grantPreVote("second", 0) })
}

func TestProbesAreAnsweredWhileAStateIsApplied(t *testing.T) {
	g := startGroup(t, 1)
	var heartbeatCount atomic.Int64
	release := make(chan struct{})
	defer close(release)
	options := g.buildNodeOptions()
	options.OnState = func(*cluster.State, uint64, []protocol.ShardID, bool) { <-release }
	options.GetHealth = func() *protocol.NodeHealth {
		heartbeatCount.Add(1)
		return nil
	}
	node := startNode(t, options)
	node.waitForRegistration()
	// The heartbeat timer alone would take minutes.
	waitUntil(t, "2,000 heartbeats are sent", func() bool {
		if l, _ := g.controllers[0].getLeadership(); l != nil {
			l.updateMachine(func(time.Duration) {
				for range 100 {
					l.SendToNode(node.id, &protocol.ControllerMessage{IsProbe: true})
				}
			})
		}
		return heartbeatCount.Load() >= 2000
	})
}

func TestLeaderQueryOfAGatewayIsNoEvidence(t *testing.T) {
	for id, expectedCount := range map[protocol.NodeID]int{1: 1, 1 | protocol.GatewayIDFlag: 0} {
		elections, hasQuery := &electionMonitor{hasEvidence: make(chan struct{}, 1)}, make(chan struct{}, 1)
		listener, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0"})
		requireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		listener.Handle(transport.ServiceControl, func(conn *transport.Conn) {
			c := &Controller{member: &member{elections: elections}}
			(&nodeConnection{controller: c, conn: conn, hasQuery: hasQuery, closeConnection: func() {}}).readFrames()
		})
		conn, err := newEndpoint(t).Dial(t.Context(), listener.GetAddress(), transport.ServiceControl)
		requireNoError(t, err)
		requireNoError(t, conn.WriteMessage(&wire.NodeFrame{Process: &protocol.Node{Id: id}}))
		requireNoError(t, conn.WriteMessage(&wire.NodeFrame{IsLeaderQuery: true}))
		waitUntil(t, "the query is read", func() bool { return len(hasQuery) > 0 })
		if signalCount := len(elections.hasEvidence); signalCount != expectedCount {
			t.Errorf("id=%#x: signalCount=%d, expected %d", id, signalCount, expectedCount)
		}
	}
}

func TestGrantCoversSlowDisksAndDelaysOtherElectionsOnlyOnce(t *testing.T) {
	const syncLatency = 800 * time.Millisecond
	m := &member{options: Options{ElectionTimeout: time.Millisecond}, self: &wire.Member{Id: "self"}}
	e := &electionMonitor{member: m, startTime: time.Now(), isLeaderClosed: true}
	e.grantPreVote("a", syncLatency)
	if e.startTime = e.startTime.Add(-2 * voteSyncCount * syncLatency); e.grantPreVote("b", 0) || !e.isAwaitingWinner() {
		t.Fatal("the grant has ended before the votes are stored")
	}
	e.startTime = e.startTime.Add(-2 * computeVoteTimeout(syncLatency))
	if !e.grantPreVote("a", syncLatency) || e.isAwaitingWinner() {
		t.Fatal("a renewed grant is refused, or delays Raft's own election again")
	}
}
