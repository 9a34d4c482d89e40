package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

func TestLeaderWithSlowDiskHandsOverOnlyToAFasterMajority(t *testing.T) {
	g := startGroup(t, 3)
	setDelay := func(index int, delay time.Duration) {
		g.controllers[index].getMember().syncs.injectedDelay.Store(int64(delay))
	}
	node := g.startRegisteredNode()
	g.waitForVoters()
	follower := (g.waitForLeader() + 1) % 3
	waitForReport := func(index int) {
		waitUntil(t, "the status names the slow disk", func() bool {
			return slices.ContainsFunc(node.getStatus().GetControllers(), func(info *protocol.ControllerInfo) bool {
				return info.Name == g.options[index].Name && strings.HasPrefix(info.Problem, wire.ProblemSlowDisk)
			})
		})
	}
	setDelay(follower, 2*wire.SlowSyncLatency)
	waitForReport(follower)
	leader := g.waitForLeader()
	setDelay(leader, 2*wire.SlowSyncLatency)
	waitForReport(leader)
	time.Sleep(2 * membershipInterval)
	// An election on a busy machine can also replace the leader, so the test checks the attempt.
	if c := g.controllers[leader]; leader != follower && !c.getMember().syncs.getNextTransferTime().IsZero() {
		t.Fatal("the leader has attempted a transfer, although only one of three disks is fast")
	}
	if leader != follower {
		setDelay(follower, 0)
	}
	waitUntil(t, "a controller with a fast disk leads", func() bool { index := g.findLeader(); return index >= 0 && index != leader })
	node.putSetting("key", "value")
}

func TestLeaderWithSlowDiskHandsOverOnlyToAControllerThatTheNodesReach(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	leader := g.waitForLeader()
	followers := []int{(leader + 1) % 3, (leader + 2) % 3}
	for _, index := range followers {
		g.proxies[index].silentNodeConnectionCount.Store(1 << 30)
	}
	waitUntil(t, "the followers have fast disks and no connected node", func() bool {
		return !slices.ContainsFunc(followers, func(index int) bool {
			status := g.controllers[index].buildStatus()
			return status.ConnectedNodeCount > 0 || status.SyncLatencyUs == 0
		})
	})
	syncs := &g.controllers[leader].getMember().syncs
	syncs.injectedDelay.Store(int64(2 * wire.SlowSyncLatency))
	waitUntil(t, "the leader's disk is slow", func() bool { return syncs.getLatency() >= wire.SlowSyncLatency })
	time.Sleep(3 * membershipInterval)
	if !syncs.getNextTransferTime().IsZero() {
		t.Fatal("the leader has attempted a transfer, although the node reaches no follower")
	}
	node.putSetting("key", "value")
}

// A new leader compares the disks before the nodes that ask it for a leader have opened their sessions.
func TestLeaderWithSlowDiskWaitsForTheNodesThatAskOnlyIt(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	leader := g.controllers[g.waitForLeader()]
	leader.queryTimes.Store(&nodeConnection{}, time.Now().Add(time.Hour))
	syncs := &leader.getMember().syncs
	syncs.injectedDelay.Store(int64(2 * wire.SlowSyncLatency))
	waitUntil(t, "the leader's disk is slow", func() bool { return syncs.getLatency() >= wire.SlowSyncLatency })
	time.Sleep(3 * membershipInterval)
	if !syncs.getNextTransferTime().IsZero() {
		t.Fatal("the leader has attempted a transfer, although the node reaches no follower")
	}
}
