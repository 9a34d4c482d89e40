package controller

import (
	"strings"
	"testing"

	"github.com/hashicorp/raft"
)

func TestLeaderThatNoNodeReachesIsReplaced(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	g.proxies[g.waitForLeader()].silentNodeConnectionCount.Store(1 << 30)
	node.putSetting("key", "value")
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
