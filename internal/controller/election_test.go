package controller

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/election"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

func setRaftTimeouts(t *testing.T, c *Controller, timeout time.Duration) {
	m := c.getMember()
	m.slowness.mutex.Lock()
	defer m.slowness.mutex.Unlock()
	config := m.raft.ReloadableConfig()
	config.HeartbeatTimeout, config.ElectionTimeout = timeout, timeout
	requireNoError(t, m.raft.ReloadConfig(config))
}

// disableRaftElections leaves only early elections. It returns the leader's index, and a check for a later term.
func (g *testGroup) disableRaftElections() (leader int, hasLaterTerm func() bool) {
	t := g.t
	waitUntil(t, "all controllers know the cluster version", func() bool {
		return !slices.ContainsFunc(g.controllers, func(c *Controller) bool { return !c.stateMachine.getState().HasVersion(cluster.LatestVersion) })
	})
	leader = g.waitForLeader()
	followers := slices.Delete(slices.Clone(g.controllers), leader, leader+1)
	term := g.controllers[leader].getMember().raft.CurrentTerm()
	for _, follower := range followers {
		setRaftTimeouts(t, follower, time.Hour)
	}
	return leader, func() bool {
		return slices.ContainsFunc(followers, func(c *Controller) bool { return c.getMember().raft.CurrentTerm() > term })
	}
}

func TestFollowersStartAnElectionWithoutRaftsTimeout(t *testing.T) {
	g := startGroup(t, 5)
	g.startRegisteredNode()
	leader, hasLaterTerm := g.disableRaftElections()
	for index, c := range g.controllers {
		if e := c.getMember().elections; index != leader {
			// Neither the evidence nor a grant expires on a busy machine, and only a closed connection counts as silence.
			e.updatePreVoter(func(time.Duration) { *e.preVoter = *election.NewPreVoter(c.self.Id, time.Hour) })
		}
	}
	g.stopControllers(leader)
	waitUntil(t, "a later term starts", hasLaterTerm)
}

func TestSilentLeaderIsReplacedEarlyOnlyIfAFailoverWaits(t *testing.T) {
	g := startGroup(t, 3)
	var isSilent atomic.Bool
	options := g.buildNodeOptions()
	options.GetHealth = func() *protocol.NodeHealth {
		if isSilent.Load() {
			<-t.Context().Done()
		}
		return nil
	}
	suspect, observers := startNode(t, options), []*testNode{g.startRegisteredNode(), g.startRegisteredNode()}
	suspect.waitForRegistration()
	leader, hasLaterTerm := g.disableRaftElections()
	setRaftTimeouts(t, g.controllers[leader], time.Hour) // It sends no more heartbeats, so its lease ends.
	waitUntil(t, "the leader has stepped down", func() bool { return g.controllers[leader].getMember().raft.State() != raft.Leader })
	isSilent.Store(true)
	report := &protocol.NodeMessage{Suspicions: []*protocol.Suspicion{{NodeId: suspect.id, SilenceMs: 100}}}
	for deadline := time.Now().Add(2 * DefaultElectionTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		observers[0].Send(report)
	}
	if hasLaterTerm() {
		t.Fatal("the reports of one node caused an election")
	}
	waitUntil(t, "the reports of two nodes cause an election", func() bool {
		observers[0].Send(report)
		observers[1].Send(report)
		return hasLaterTerm()
	})
}

func TestDeposedLeaderIsNoEvidence(t *testing.T) {
	g := startGroup(t, 1)
	m, connection := g.controllers[g.waitForLeader()].getMember(), &transport.Conn{}
	body, err := encodeBody(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: m.raft.CurrentTerm() - 1})
	requireNoError(t, err)
	_, err = m.handleRaftRequest(connection, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_APPEND_ENTRIES, Body: body})
	requireNoError(t, err)
	if m.elections.recordClosedConnection(connection); m.elections.preVoter.HasEvidence(time.Since(m.elections.startTime)) {
		t.Fatal("the closed connection of an earlier term's leader counts as the current leader's")
	}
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
