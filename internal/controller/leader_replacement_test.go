package controller

import (
	"crypto/rand"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

func TestLeaderThatNoNodeReachesIsReplaced(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	g.proxies[g.waitForLeader()].silentNodeConnectionCount.Store(1 << 30)
	node.putSetting("key", "value")
}

func TestLeaderWhoseLargeFramesReachNoNodeIsReplaced(t *testing.T) {
	const maxSize = 2000
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	g.proxies[g.waitForLeader()].maxNodeReplySize.Store(maxSize)
	value := make([]byte, 2*maxSize)
	rand.Read(value) // A repeated byte would give a small frame.
	node.putSetting("key", hex.EncodeToString(value))
}

func TestLeaderWhoseAppendsAreLostStepsDown(t *testing.T) {
	const maxSize = 2000
	g := startGroup(t, 5)
	node := g.startRegisteredNode()
	g.waitForVoters()
	leaderIndex := g.waitForLeader()
	leader := g.controllers[leaderIndex].getMember()
	term := leader.raft.CurrentTerm()
	g.stopControllers((leaderIndex + 1) % 5)
	g.proxies[(leaderIndex+2)%5].maxReadSize.Store(maxSize)
	g.proxies[(leaderIndex+3)%5].maxReadSize.Store(maxSize)
	leader.raft.ApplyLog(raft.Log{Extensions: []byte(strings.Repeat("x", 10*maxSize))}, 0)
	waitUntil(t, "the leadership has ended", func() bool { return !leader.isLeaderIn(term) })
	for _, p := range g.proxies {
		p.maxReadSize.Store(0)
	}
	node.putSetting("key", "value")
}

func TestElectionsDoNotRestartTheRebuildDelay(t *testing.T) {
	const rebuildDelay, termDuration = 4 * time.Second, 2 * time.Second
	g := startUninitializedGroup(t, 3)
	g.stopControllers(0, 1, 2)
	for index := range g.options {
		g.options[index].Failover.RebuildDelay = rebuildDelay
	}
	g.startControllers(0, 1, 2)
	g.initializePreviousVersion()
	g.startRegisteredNode()
	g.startRegisteredNode()
	startTime, lost := time.Now(), g.startRegisteredNode()
	lost.Close()
	waitUntil(t, "the lost node needs a rebuild", func() bool {
		leader := g.controllers[g.waitForLeader()]
		l, _ := leader.getLeadership()
		if l == nil {
			return false
		}
		if time.Since(l.startTime) > termDuration {
			leader.TransferLeadership()
			return false
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.machine.GetDetector().GetNode(lost.id).Status.NeedsRebuild
	})
	if elapsed := time.Since(startTime); elapsed < rebuildDelay {
		t.Fatalf("the node needs a rebuild after %v, expected at least %v", elapsed, rebuildDelay)
	}
}
