package controller

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestLeaderCrashKeepsIncarnationAndResumesDeltas(t *testing.T) {
	g := startGroup(t, 5)
	node := g.startRegisteredNode()
	incarnation := node.getObservation().incarnation
	for round := range 2 {
		node.putSetting("round", fmt.Sprint(round))
		g.stopControllers(g.waitForLeader())
		node.requireSetting("round", fmt.Sprint(round))
	}
	if observed := node.getObservation(); observed.incarnation != incarnation || observed.fullStateCount != 1 {
		t.Fatalf("incarnation=%d fullStateCount=%d, expected %d and 1", observed.incarnation, observed.fullStateCount, incarnation)
	}
}

func TestNodeLeavesSilentLeader(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	incarnation := node.getObservation().incarnation
	leader := g.waitForLeader()
	g.proxies[leader].isSilent.Store(true)
	g.stopControllers(leader)
	node.putSetting("key", "value")
	if observed := node.getObservation(); observed.incarnation != incarnation {
		t.Fatalf("incarnation=%d, expected %d", observed.incarnation, incarnation)
	}
}

func TestLeaderChangesNeedNoNewConnection(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	// Four leaderships among three controllers include a second session on one connection.
	for round := range 3 {
		leader := g.waitForLeader()
		waitUntil(t, "the node has another leader", func() bool {
			g.controllers[leader].TransferLeadership()
			name := node.GetLeaderName()
			return name != "" && name != g.options[leader].Name
		})
		node.putSetting("round", fmt.Sprint(round))
	}
	for index, p := range g.proxies {
		if count := p.nodeConnectionCount.Load(); count != 1 {
			t.Errorf("the node connected to controller %d %d times, expected once", index, count)
		}
	}
}

func TestNodeReplacesBrokenIdleConnections(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	incarnation := node.getObservation().incarnation
	g.waitForVoters()
	for _, p := range g.proxies {
		waitUntil(t, "the node is connected", func() bool { return p.nodeConnectionCount.Load() > 0 })
		p.silentNodeConnectionCount.Store(p.nodeConnectionCount.Load())
	}
	g.stopControllers(g.waitForLeader())
	node.putSetting("key", "value")
	if observed := node.getObservation(); observed.incarnation != incarnation {
		t.Fatalf("incarnation=%d, expected %d", observed.incarnation, incarnation)
	}
}

func TestNodeReplacesStalledConnectionToSameLeader(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	g.proxies[0].isSilent.Store(true)
	waitUntil(t, "the leader declares the node down", func() bool { return !g.controllers[0].stateMachine.getState().IsNodeAlive(node.id) })
	g.proxies[0].isSilent.Store(false)
	node.putSetting("key", "value")
	waitUntil(t, "the node is alive again", func() bool { return node.getObservation().state.IsNodeAlive(node.id) })
}

// After a partition, the leader's retransmission can arrive long before that of the node.
func TestNodeReplacesConnectionThatRecoversInOneDirection(t *testing.T) {
	const partitionDuration = 4 * time.Second
	g := startGroup(t, 1)
	node, p := g.startRegisteredNode(), g.proxies[0]
	isAlive := func() bool { return g.controllers[0].stateMachine.getState().IsNodeAlive(node.id) }
	target := p.target.Swap("")
	p.losesRequests.Store(true)
	p.replyMutex.Lock()
	waitUntil(t, "the leader declares the node down", func() bool { return !isAlive() })
	time.Sleep(partitionDuration)
	p.replyMutex.Unlock()
	waitUntil(t, "the node hears the leader again", func() bool { return !node.getObservation().state.IsNodeAlive(node.id) })
	p.losesRequests.Store(false)
	p.target.Store(target)
	waitUntil(t, "the node is alive again", isAlive)
}

func TestNodeResumesFromPeerState(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	g.proxies[0].silentNodeConnectionCount.Store(1)
	peer := g.startRegisteredNode()
	peer.putSetting("first", "value")
	node.InstallPeerState(peer.getObservation().state)
	node.putSetting("second", "value")
	if observed := node.getObservation(); len(observed.state.Settings) != 2 || observed.fullStateCount != 2 {
		t.Fatalf("settings=%v fullStateCount=%d, expected both settings, and full states from the registration and the peer",
			observed.state.Settings, observed.fullStateCount)
	}
}

func TestNodeExpectsStatesOnlyAtStartOfLeaderSearch(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	node.putSetting("key", "value")
	stopTime := time.Now()
	g.stopControllers(0)
	waitUntil(t, "the node expects no states", func() bool { return !node.ExpectsStates() })
	if elapsed := time.Since(stopTime); elapsed < DefaultElectionTimeout {
		t.Fatalf("the node would fetch a peer's state after %s, expected at least %s", elapsed, DefaultElectionTimeout)
	}
	g.startControllers(0)
	waitUntil(t, "the node expects states", node.ExpectsStates)
}

func TestNodeFindsLeaderThroughOneFollower(t *testing.T) {
	g := startGroup(t, 3)
	options := g.buildNodeOptions()
	options.Addresses = []string{options.Addresses[(g.waitForLeader()+1)%3]}
	startNode(t, options).waitForRegistration()
}

func TestClosedSessionMarksNodeDown(t *testing.T) {
	g := startGroup(t, 1)
	survivor, crashed := g.startRegisteredNode(), g.startRegisteredNode()
	survivor.requireSetting("key", "")
	crashed.Close()
	waitUntil(t, "the node is down", func() bool { return !survivor.getObservation().state.IsNodeAlive(crashed.id) })
}

func TestBarrierNeedsQuorum(t *testing.T) {
	g := startGroup(t, 3)
	writer, reader := g.startRegisteredNode(), g.startRegisteredNode()
	version := writer.executeAdmin(buildSettingRequest("key", "value")).StateVersion
	waitUntil(t, "the barrier is answered", func() bool {
		reader.Send(&protocol.NodeMessage{BarrierId: 7})
		return reader.getObservation().lastMessage.GetBarrierId() == 7
	})
	observed := reader.getObservation()
	if answered := observed.lastMessage.BarrierStateVersion; answered < version || observed.state.Version < answered {
		t.Fatalf("barrier version=%d, write version=%d, node version=%d", answered, version, observed.state.Version)
	}

	leader := g.waitForLeader()
	g.stopControllers((leader+1)%3, (leader+2)%3)
	reader.Send(&protocol.NodeMessage{BarrierId: 8})
	waitUntil(t, "the leader steps down", func() bool { return reader.GetLeaderName() == "" })
	if reader.getObservation().lastMessage.BarrierId == 8 {
		t.Fatal("a leader without a quorum answered a barrier")
	}
}

func TestBlockedNodeDelaysNoOtherAndCatchesUp(t *testing.T) {
	g := startGroup(t, 1)
	unblocked := make(chan struct{})
	options := g.buildNodeOptions()
	options.OnState = func(*cluster.State, uint64, []protocol.ShardID, bool) { <-unblocked }
	blocked := startNode(t, options)
	defer close(unblocked)
	blocked.waitForRegistration()

	// More than the socket buffers and the history hold.
	node := g.startRegisteredNode()
	var value string
	incompressible := make([]byte, 1<<20)
	for range 30 {
		rand.Read(incompressible)
		value = base64.StdEncoding.EncodeToString(incompressible)
		node.putSetting("key", value)
	}
	waitUntil(t, "the blocked node has the last value", func() bool {
		select {
		case unblocked <- struct{}{}:
		default:
		}
		return blocked.getObservation().state.Settings["key"] == value
	})
}

func TestNodeRegistersAgainAfterHigherIncarnation(t *testing.T) {
	g := startGroup(t, 1)
	options := g.buildNodeOptions()
	node := startNode(t, options)
	node.waitForRegistration()

	// A late registration of an earlier process.
	late := &protocol.Node{Id: node.id, Name: options.Node.Name, RegistrationId: 2, MaxClusterVersion: cluster.LatestVersion}
	leadership, _ := g.controllers[0].getLeadership()
	outcome, err := leadership.submitChange(t.Context(), &protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: late}})
	requireNoError(t, err)
	waitUntil(t, "the node has a newer incarnation", func() bool {
		observed := node.getObservation()
		return observed.incarnation > outcome.result.Incarnation && observed.state.Nodes[node.id].Incarnation == observed.incarnation
	})
}

func TestRefusedNodesFail(t *testing.T) {
	g := startGroup(t, 1)
	owner := g.startRegisteredNode()

	foreign := g.buildNodeOptions()
	foreign.ClusterID = "other"
	duplicate := g.buildNodeOptions()
	duplicate.Node.Name = "n1"
	removedOptions := g.buildNodeOptions()
	removed := startNode(t, removedOptions)
	removed.waitForRegistration()
	owner.requireAdminSuccess(&protocol.AdminRequest{Operation: &protocol.AdminRequest_DrainNode{DrainNode: &protocol.NodeDrain{NodeId: removed.id, IsDraining: true}}})
	owner.requireAdminSuccess(&protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveNode{RemoveNode: removed.id}})

	for expected, node := range map[string]*testNode{"belongs to cluster other": startNode(t, foreign), "is in use": startNode(t, duplicate), "was removed": removed,
		"was removed from the cluster; start it": startNode(t, removedOptions)} {
		if failure := node.waitForFailure(); !strings.Contains(failure, expected) {
			t.Errorf("failure is %q, expected it to contain %q", failure, expected)
		}
		if isRemoval := errors.As(node.getObservation().failure, &client.RemovalError{}); isRemoval != strings.HasPrefix(expected, "was removed") {
			t.Errorf("the failure with %q has isRemoval=%t", expected, isRemoval)
		}
	}
}

func TestUnencodableAdminRequestsAreRefused(t *testing.T) {
	node := startGroup(t, 1).startRegisteredNode()
	for _, value := range []string{"\xff", strings.Repeat("x", wire.MaxAdminRequestSize)} {
		if response := node.executeAdmin(buildSettingRequest("key", value)); response.Error != protocol.AdminError_ADMIN_ERROR_INVALID {
			t.Errorf("a value of %d bytes gave %v", len(value), response.Error)
		}
	}
}

func TestBurstOfAdminRequestsGetsNoUnknownOutcome(t *testing.T) {
	const nodeCount, requestsPerNode = 2, 1000 // Together they exceed the stored outcomes.
	g := startGroup(t, 1)
	var nodes []*testNode
	for range nodeCount {
		nodes = append(nodes, g.startRegisteredNode())
	}
	ctx := newTimeoutContext(t, testTimeout)
	var requests errgroup.Group
	for number := range nodeCount * requestsPerNode {
		requests.Go(func() error {
			_, err := nodes[number%nodeCount].ExecuteAdmin(ctx, buildSettingRequest("key", fmt.Sprint(number)))
			return err
		})
	}
	requireNoError(t, requests.Wait())
}

func TestExecuteAdminOnceFindsLeader(t *testing.T) {
	g := startGroup(t, 3)
	g.stopControllers(g.waitForLeader())
	response, err := client.ExecuteAdminOnce(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), buildSettingRequest("key", "value"))
	if err != nil || response.StateVersion == 0 {
		t.Fatalf("response=%v err=%v", response, err)
	}
	g.startRegisteredNode().requireSetting("key", "value")
}

func TestStatusListsNodeWithFullDisk(t *testing.T) {
	g := startGroup(t, 1)
	options := g.buildNodeOptions()
	options.GetHealth = func() *protocol.NodeHealth { return &protocol.NodeHealth{IsDiskFull: true} }
	full, healthy := startNode(t, options), g.startRegisteredNode()
	waitUntil(t, "the status lists only the full node", func() bool {
		unhealthy := healthy.getStatus().UnhealthyNodes
		return len(unhealthy) == 1 && unhealthy[full.id].GetIsDiskFull()
	})
}

func TestLeaderWithStalledLogWriteIsReplaced(t *testing.T) {
	g := startGroup(t, 3)
	g.startRegisteredNode()
	stalled := g.waitForLeader()
	waitUntil(t, "another controller leads", func() bool {
		g.controllers[stalled].directory.store.appendStart.Store(new(time.Now().Add(-time.Minute)))
		leader := g.findLeader()
		return leader >= 0 && leader != stalled
	})
}

func TestStatusWithoutLeaderAsksEachController(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	status := node.getStatus()
	if len(status.Controllers) != 3 || status.Controllers[0].CpuSeconds <= 0 {
		t.Fatalf("status is %v", status)
	}

	g.stopControllers(1, 2)
	problems := map[string]string{}
	waitUntil(t, "the survivor reports that it has no leader", func() bool {
		for _, info := range node.getStatus().Controllers {
			problems[info.Name] = info.Problem
		}
		return strings.Contains(problems["c0"], "an election needs 2 of 3")
	})
	if !strings.Contains(problems["c1"], "unreachable") || !strings.Contains(problems["c2"], "unreachable") {
		t.Fatalf("problems are %v", problems)
	}
	if _, err := node.ExecuteAdmin(newTimeoutContext(t, 200*time.Millisecond), buildSettingRequest("key", "value")); err == nil {
		t.Fatal("a change succeeded without a majority")
	}
}
