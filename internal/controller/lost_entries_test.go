package controller

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// saveRunningDisk restarts the lone controller to copy its data directory.
func (g *testGroup) saveRunningDisk() (restoreDisk func()) {
	g.stopControllers(0)
	defer g.startControllers(0)
	return g.saveDisk(0)
}

// startAndOverrideFloor makes the lone controller lead with a log below the floor of n.
func (g *testGroup) startAndOverrideFloor(n *testNode) {
	g.startWithFloor(n, 0)
	g.overrideRecovery()
}

func (n *testNode) putSettings(count int) {
	for index := range count {
		n.putSetting("key", fmt.Sprint(index))
	}
}

func (n *testNode) requireLostChangesFailure() {
	n.t.Helper()
	if failure := n.waitForFailure(); !strings.Contains(failure, "lost committed changes") {
		n.t.Fatalf("failure is %q, expected one about lost committed changes", failure)
	}
}

func TestNodeRefusesControlPlaneThatLostChanges(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	restoreDisk := g.saveRunningDisk()
	node.putSettings(10)
	g.stopControllers(0)
	restoreDisk()
	g.startAndOverrideFloor(node)
	node.requireLostChangesFailure()
}

func TestNodeRefusesControlPlaneThatReusedItsVersion(t *testing.T) {
	g := startGroup(t, 1)
	unblocked := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	options := g.buildNodeOptions()
	options.OnState = func(state *cluster.State, _ uint64, _ []protocol.ShardID, _ bool) {
		if state.Settings["lost"] != "" {
			<-unblocked
		}
	}
	node := startNode(t, options)
	node.waitForRegistration()
	restoreDisk := g.saveRunningDisk()
	g.startRegisteredNode().putSetting("lost", "value")
	waitUntil(t, "the node has the setting", func() bool { return node.getObservation().state.Settings["lost"] != "" })
	g.stopControllers(0)
	restoreDisk()
	g.startAndOverrideFloor(node)
	g.startRegisteredNode().putSettings(10)
	unblock()
	node.requireLostChangesFailure()
}

// buildSuccessorState returns the state after entryCount entries that no controller has.
func buildSuccessorState(state *cluster.State, entryCount int) *cluster.State {
	for range entryCount {
		change := clustertest.BuildAdminChange(buildSettingRequest("lost", "value"))
		state, _, _ = cluster.Apply(state, &protocol.Command{Id: 2, Changes: []*protocol.Change{change}})
	}
	return state
}

func TestNodeRefusesControlPlaneThatLacksPeerState(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	g.stopControllers(0)
	node.InstallPeerState(buildSuccessorState(node.getObservation().state, 10))
	g.startControllers(0)
	node.requireLostChangesFailure()
}

func TestSessionIsIgnoredUntilItReachesPeerState(t *testing.T) {
	g := startGroup(t, 1)
	node, writer := g.startRegisteredNode(), g.startRegisteredNode()
	node.InstallPeerState(buildSuccessorState(node.getObservation().state, 10))
	// The barrier's lower version would confirm a read on the node's diverged state.
	node.Send(&protocol.NodeMessage{BarrierId: 7})
	if response, err := node.ExecuteAdmin(newTimeoutContext(t, 500*time.Millisecond), buildSettingRequest("key", "value")); err == nil {
		t.Fatalf("got response %v, although the node's state lacks the change", response)
	}
	if message := node.getObservation().lastMessage; message.GetBarrierId() != 0 {
		t.Fatalf("got barrier answer %v from a leader that lacks the node's state", message)
	}
	writer.putSettings(10)
	node.requireLostChangesFailure()
}
