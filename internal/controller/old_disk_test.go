package controller

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/rejoin"
)

func (g *testGroup) addVoters(node *testNode, count int) {
	for range count {
		node.requireAdminSuccess(buildAddRequest(g.options[g.addController()].AdvertiseAddress))
	}
	g.waitForVoters()
}

func TestFollowersLearnVoterStatus(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.addVoters(node, 1)
	waitForStatus := func(expected rejoin.VoterStatus) {
		for _, running := range g.controllers[:3] {
			waitUntil(t, "each voter has the status of c3", func() bool {
				m := running.getMember()
				m.mutex.Lock()
				defer m.mutex.Unlock()
				return m.machine.GetVoterStatus(g.controllers[3].self.Id) == expected
			})
		}
	}
	waitForStatus(rejoin.StatusVoter)
	node.executeAdmin(buildRemoveRequest("c3")) // After an election, the repeated request finds no c3.
	waitForStatus(rejoin.StatusNotVoter)
}

func TestOldDiskOfSoleVoterWaitsForNewerVoters(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	restoreDisk := g.saveRunningDisk()
	g.addVoters(node, 2)
	node.putSetting("key", "value")
	report := g.controllers[0].getMember().buildRecoveryReport()
	g.stopControllers(0, 1, 2)
	restoreDisk()
	g.startControllers(0)
	// On a busy machine, the node's own report could arrive after soleVoterDelay.
	g.controllers[0].getMember().recordUnsolicitedReport(report)
	g.waitForProblem(0, "waits for 2 of the controllers")
	g.startControllers(1, 2)
	g.waitForVoters()
	node.requireSetting("key", "value")
}

// A new node cannot know whether the group has grown since the controller's disk was written.
func TestRestartedSoleVoterIgnoresNewNodesWhileAKnownNodeCanReturn(t *testing.T) {
	for name, release := range map[string]func(*testGroup, client.Options){
		"returning node": func(g *testGroup, known client.Options) {
			known.Endpoint = newEndpoint(g.t)
			known.Endpoint.SetClusterID(g.controllers[0].buildStatus().ClusterId)
			startNode(g.t, known)
		},
		"replaced disk": func(g *testGroup, known client.Options) {
			known.Node.Id += 100
			startNode(g.t, known)
		},
		"override": func(g *testGroup, _ client.Options) {
			requireNoError(g.t, OverrideRecovery(g.t.Context(), newEndpoint(g.t), g.listAddresses()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 1)
			known := g.buildNodeOptions()
			node := startNode(t, known)
			node.waitForRegistration()
			node.Close()
			g.stopControllers(0)
			g.startControllers(0)
			added := startNode(t, g.buildNodeOptions())
			waitUntil(t, "the new node has asked for the leader", func() bool { return g.controllers[0].countSearchingNodes() > 0 })
			g.requireNoLeader()
			g.waitForProblem(0, "waits for a node")
			release(g, known)
			added.waitForRegistration()
		})
	}
}

func TestRepeatedRecoveryDoesNotAdviseEmptyingAWorkingControlPlane(t *testing.T) {
	g := startGroup(t, 1)
	g.waitForLeader()
	_, _, err := RecoverCluster(t.Context(), newEndpoint(t), g.listAddresses(), time.Minute, false)
	if err == nil || !strings.Contains(err.Error(), "already has the leader c0") || strings.Contains(err.Error(), "empty") {
		t.Fatalf("err=%v, expected it to name the leader, and not to advise empty directories", err)
	}
}

// The new group has the same cluster id and other controller ids, as after `syncset recover-cluster`.
func TestControllerOfEarlierGroupIsNotAdded(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	clusterID := g.controllers[0].buildStatus().ClusterId
	g.stopControllers(0, 1, 2)
	restoreDisk := g.saveDisk(2)
	var voters []*wire.Member
	for index := range 3 {
		g.wipeDisk(index)
		g.startControllers(index)
		voters = append(voters, g.controllers[index].self)
	}
	for _, running := range g.controllers {
		requireNoError(t, running.initializeCluster(&wire.Initialization{
			TargetId: running.self.Id, ClusterId: clusterID, Voters: voters, IsFounder: true, ClusterVersion: cluster.LatestVersion,
		}))
	}
	g.waitForVoters()
	g.stopControllers(2)
	restoreDisk()
	g.startControllers(2)
	waitUntil(t, "a leader has reconciled the address of c2", func() bool {
		l, _ := g.controllers[g.waitForLeader()].getLeadership()
		if l == nil {
			return false
		}
		probe := l.probeMembers(l.ctx)[2]
		l.membershipMutex.Lock()
		defer l.membershipMutex.Unlock()
		err := l.reconcileMember(probe, 0)
		if l.member.isKnownMember(g.controllers[2].self.Id) {
			t.Fatal("the leader added a controller of another Raft group")
		}
		return probe.Err == nil && err == nil
	})
	var response wire.PeerResponse
	request := &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_GET_REPORT, SenderId: voters[0].Id, TargetId: voters[2].Id}
	if err := g.controllers[2].getMember().handlePeerRequest(nil, request, &response); err == nil || response.Report != nil {
		t.Fatalf("err=%v report=%v, expected an error and no report for another Raft group", err, response.Report)
	}
}

// startIsolatedMember returns a recovered member with a compacted log, whose peers have stopped.
func startIsolatedMember(t *testing.T) *member {
	g := startGroup(t, 3)
	g.writeUntilLogIsCompacted(g.startRegisteredNode(), 1)
	g.stopControllers(1, 2)
	g.waitForProblem(0, "has no leader")
	return g.controllers[0].getMember()
}

func TestCandidateWithUnknownPromotionGetsVote(t *testing.T) {
	m := startIsolatedMember(t)
	term := m.raft.CurrentTerm() + 10
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte("c3/new"), Addr: []byte("127.0.0.1:1/c3/new")}
	request := &raft.RequestVoteRequest{RPCHeader: header, Term: term, LastLogTerm: term - 1, LastLogIndex: m.raft.LastIndex() + 1}
	response, err := m.handleVote(request, &request.RPCHeader, term, request.LastLogTerm, request.LastLogIndex)
	if err != nil || !response.(*raft.RequestVoteResponse).Granted {
		t.Fatalf("response=%+v err=%v, expected a granted vote", response, err)
	}
}

func TestAppendAfterCompactedEntryIsAccepted(t *testing.T) {
	m := startIsolatedMember(t)
	response, err := m.handleAppendEntries(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: m.raft.CurrentTerm() + 10, PrevLogEntry: 1, PrevLogTerm: 1})
	if err != nil || !response.(*raft.AppendEntriesResponse).Success {
		t.Fatalf("response=%+v err=%v, expected success", response, err)
	}
}

func TestOlderReportKeepsNewerAddress(t *testing.T) {
	m := &member{addresses: map[string]reportedAddress{}}
	m.convertReport(1, &wire.RecoveryReport{LastTerm: 1, LastIndex: 9, Voters: []*wire.Member{{Id: "c1/a", Address: "new:1"}}})
	m.convertReport(1, &wire.RecoveryReport{LastTerm: 1, LastIndex: 5, Voters: []*wire.Member{{Id: "c1/a", Address: "old:1"}}})
	if address := m.addresses["c1/a"].address; address != "new:1" {
		t.Fatalf("address=%s, expected new:1", address)
	}
}

func TestLeaderReportsLostSavedState(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	committed := node.getObservation().state
	node.putSettings(3)
	for saved, expected := range map[*cluster.State]bool{committed: false, buildSuccessorState(committed, 1): true, buildSuccessorState(committed, 100): true} {
		var isLost atomic.Bool
		options := g.buildNodeOptions()
		options.SavedState, options.OnLostChanges = saved, func() error {
			isLost.Store(true)
			return nil
		}
		startNode(t, options).waitForRegistration()
		if isLost.Load() != expected {
			t.Errorf("saved version %d: isLost=%t, expected %t", saved.Version, isLost.Load(), expected)
		}
	}
}

func TestUncommittedRemovalIsNotSentToRemovedController(t *testing.T) {
	m := startIsolatedMember(t)
	voters, _ := m.getMembers()
	removal := &raft.Log{Index: m.raft.LastIndex() + 1, Term: 9, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(buildConfiguration(voters[1:]))}
	request := &raft.AppendEntriesRequest{Term: removal.Term, Entries: []*raft.Log{removal}}
	err := m.AppendEntries(raft.ServerID(voters[0].Id), formatRaftAddress(voters[0]), request, &raft.AppendEntriesResponse{})
	if !errors.Is(err, raft.ErrLeadershipLost) {
		t.Fatalf("err=%v, expected ErrLeadershipLost without an attempt to send", err)
	}
}

func TestOriginalOfMovedControllerStops(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.stopControllers(2)
	original := g.options[2]
	original.DataDirectory = t.TempDir()
	requireNoError(t, os.CopyFS(original.DataDirectory, os.DirFS(g.options[2].DataDirectory)))
	g.proxies[2] = startProxy(t)
	g.options[2].AdvertiseAddress = g.proxies[2].getAddress()
	g.startControllers(2)
	node.requireAdminSuccess(buildAddRequest(g.options[2].AdvertiseAddress))
	g.waitForVoters()
	started, err := Start(original)
	requireNoError(t, err)
	defer started.Close()
	if err := started.Wait(newTimeoutContext(t, testTimeout)); err == nil || !strings.Contains(err.Error(), g.options[2].AdvertiseAddress) {
		t.Fatalf("err=%v, expected a failure that names the moved controller's address", err)
	}
}

func TestOldDiskLearnsReplacedPeersFromLeader(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	g.stopControllers(0)
	restoreDisk := g.saveDisk(0)
	g.startControllers(0)
	g.addVoters(node, 2)
	for _, index := range []int{1, 2} {
		waitUntil(t, "the removal is accepted", func() bool { // A late status response makes the leader refuse it.
			return node.executeAdmin(buildRemoveRequest(g.options[index].Name)).ErrorReason == ""
		})
		g.stopControllers(index)
		g.waitForVoters()
	}
	node.Close() // Its leader queries would name the voters too.
	g.stopControllers(0)
	restoreDisk()
	g.startControllers(0)
	g.waitForVoters()
}

func TestRestartedSoleVoterWaitsForNode(t *testing.T) {
	g := startGroup(t, 1)
	g.stopControllers(0)
	g.startControllers(0)
	g.requireNoLeader()
	g.startRegisteredNode()
}

// An uninitialized controller answers no request for a report, so no recovery may depend on it.
func TestUninitializedControllerIsNotAnnounced(t *testing.T) {
	g := startGroup(t, 1)
	l, _ := g.controllers[g.waitForLeader()].getLeadership()
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	added := &wire.Member{Id: "c1/new", Address: startProxy(t).getAddress()}
	requireNoError(t, l.addNonVoter(added))
	probe := memberProbe{StatusResult: wire.StatusResult{Status: &wire.ControllerStatus{Member: added}}, member: added}
	if l.reconcileMember(probe, 0) == nil {
		t.Fatal("the initialization succeeded, although the proxy has no target")
	}
	l.member.mutex.Lock()
	defer l.member.mutex.Unlock()
	if status := l.member.machine.GetVoterStatus(added.Id); status != rejoin.StatusUnrecorded {
		t.Fatalf("status=%d, expected StatusUnrecorded", status)
	}
}

// A delayed heartbeat would end the leadership that has announced a change of voters.
func TestOnlyHeartbeatsPassPendingWriteOfGenerations(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	sender, c := g.controllers[1].self.Id, g.controllers[0]
	g.stopControllers(1, 2)
	g.waitForProblem(0, "has no leader")
	m := c.getMember()
	term := m.raft.CurrentTerm() + 10 // It ends any election in progress, after which no pre-vote can succeed.
	_, err := m.handleAppendEntries(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: term})
	requireNoError(t, err)
	blockDatabase(t, c)
	body, err := encodeBody(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: term})
	requireNoError(t, err)
	startCall := func(call wire.PeerCall) *atomic.Bool {
		request := &wire.PeerRequest{Call: call, SenderId: sender, TargetId: m.self.Id, Generations: rejoin.Generations{sender: 100}, Body: body}
		isAnswered := &atomic.Bool{}
		go func() { isAnswered.Store(m.handlePeerRequest(nil, request, &wire.PeerResponse{}) == nil) }()
		return isAnswered
	}
	isTermAnswered := startCall(wire.PeerCall_PEER_CALL_GET_TERM)
	waitUntil(t, "the heartbeat is answered", startCall(wire.PeerCall_PEER_CALL_APPEND_ENTRIES).Load)
	g.waitForProblem(0, "check its disk")
	if isTermAnswered.Load() {
		t.Fatal("GET_TERM was answered before its generations were persisted")
	}
}

// restartFollowersWithoutLastEntry leaves the leader as the only holder of an entry that is too large for the followers' proxies.
func restartFollowersWithoutLastEntry(t *testing.T, controllerCount int) (g *testGroup, node *testNode, followers []int) {
	const maxSize = 2000
	g = startGroup(t, controllerCount)
	node = g.startRegisteredNode()
	g.waitForVoters()
	node.putSetting("key", "value")
	var leaderIndex int
	for _, p := range g.proxies {
		p.maxReadSize.Store(maxSize)
	}
	waitUntil(t, "the leader has stored the large entry", func() bool {
		leaderIndex = g.waitForLeader()
		leader := g.controllers[leaderIndex].getMember()
		var last raft.Log
		if leader.store.GetLog(leader.raft.LastIndex(), &last) == nil && len(last.Extensions) > maxSize {
			return true
		}
		leader.raft.ApplyLog(raft.Log{Extensions: []byte(strings.Repeat("x", 10*maxSize))}, 0)
		return false
	})
	for offset := 1; offset < controllerCount; offset++ {
		followers = append(followers, (leaderIndex+offset)%controllerCount)
	}
	g.stopControllers(followers...)
	g.startControllers(followers...)
	return g, node, followers
}

func TestRestartedControllersElectALeaderWithoutAnUnavailableEntry(t *testing.T) {
	g, node, followers := restartFollowersWithoutLastEntry(t, 5)
	waitUntil(t, "a restarted controller is the leader", func() bool { return slices.Contains(followers, g.findLeader()) })
	for _, p := range g.proxies {
		p.maxReadSize.Store(0)
	}
	node.requireSetting("key", "value")
}

// Either follower may have acknowledged the entry before it got an old disk.
func TestTwoOfThreeRestartedControllersKeepWaitingForAnUnavailableEntry(t *testing.T) {
	g, _, followers := restartFollowersWithoutLastEntry(t, 3)
	holder := g.controllers[(followers[1]+1)%3].self
	holderName := holder.GetName()
	for _, index := range followers {
		g.waitForProblem(index, "check that ["+holderName+"] run")
		m := g.controllers[index].getMember()
		setCatchUpDuration := func(duration time.Duration) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.catchUpStartTime = time.Now().Add(-duration)
		}
		waitUntil(t, "the holder's reply is accepted in the third period", func() bool {
			setCatchUpDuration(2 * catchUpTimeout)
			return m.requestReport(holder, rejoin.Round{})
		})
		setCatchUpDuration(catchUpTimeout)
		if m.requestReport(holder, rejoin.Round{}) {
			t.Errorf("controller %d accepted the holder's reply after catchUpTimeout", index)
		}
	}
	time.Sleep(3 * DefaultElectionTimeout)
	for _, index := range followers {
		if problem := g.controllers[index].buildStatus().Problem; !strings.Contains(problem, holderName) {
			t.Errorf("controller %d has problem=%q, expected it to wait for %s", index, problem, holderName)
		}
	}
}
