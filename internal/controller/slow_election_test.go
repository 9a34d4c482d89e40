package controller

import (
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hashicorp/raft"
)

// delayCommits adds delay to each transaction of the controller's database.
func delayCommits(t *testing.T, c *Controller, delay time.Duration) {
	database := getDatabase(c)
	transaction, err := database.Begin(true) // It excludes the callers of writeAt.
	requireNoError(t, err)
	field := reflect.ValueOf(database).Elem().FieldByName("ops").FieldByName("writeAt")
	writeAt := (*func([]byte, int64) (int, error))(unsafe.Pointer(field.UnsafeAddr()))
	originalWriteAt := *writeAt
	*writeAt = func(data []byte, offset int64) (int, error) {
		if offset < int64(2*os.Getpagesize()) { // A commit writes one of the two meta pages.
			time.Sleep(delay)
		}
		return originalWriteAt(data, offset)
	}
	requireNoError(t, transaction.Rollback())
}

// Storing a vote takes three commits, which exceed twice the election timeout here.
func TestControllersWithSlowDisksElectALeader(t *testing.T) {
	for _, counts := range []struct{ controllers, slowFollowers int }{{3, 1}, {3, 2}, {5, 4}} {
		t.Run(fmt.Sprintf("%+v", counts), func(t *testing.T) {
			g := startGroup(t, counts.controllers)
			node := g.startRegisteredNode()
			g.waitForVoters()
			leader := g.waitForLeader()
			for offset := range counts.slowFollowers {
				delayCommits(t, g.controllers[(leader+1+offset)%counts.controllers], 220*time.Millisecond)
			}
			node.putSetting("key", "first")
			node.putSetting("key", "second")
			g.stopControllers(leader)
			node.putSetting("key", "third")
		})
	}
}

// Each failed election would raise the term, and occupy the slow disk for three commits.
func TestElectionWithASlowVoterSucceedsWithoutRetries(t *testing.T) {
	const syncLatency = 240 * time.Millisecond // Below wire.SlowSyncLatency, so that no transfer raises the term.
	g := startGroup(t, 3)
	g.waitForVoters()
	slow := g.controllers[(g.waitForLeader()+1)%3]
	// The slow controller only votes, as if its log were behind.
	slow.getMember().elections.backoff.suspendElections(&electionSuspension{Term: math.MaxUint64, Duration: testTimeout})
	slow.getMember().syncs.injectedDelay.Store(int64(syncLatency))
	waitUntil(t, "the controller has measured its disk", func() bool { return slow.getMember().syncs.getLatency() >= syncLatency })
	delayCommits(t, slow, 2*syncLatency)
	leader := g.waitForLeader()
	firstTerm := g.controllers[leader].getMember().raft.CurrentTerm()
	// Only the elections up to the first won one count, because a pause of the process can end that leader's lease.
	var firstWonTerm atomic.Uint64
	for _, c := range g.controllers {
		instance := c.getMember().raft
		instance.RegisterObserver(raft.NewObserver(nil, false, func(observation *raft.Observation) bool {
			if observation.Data == raft.Leader {
				firstWonTerm.CompareAndSwap(0, instance.CurrentTerm())
			}
			return false
		}))
	}
	g.stopControllers(leader)
	g.waitForLeader()
	// An election can overlap the leader's stop.
	if electionCount := int64(firstWonTerm.Load() - firstTerm); electionCount > 2 {
		t.Fatalf("electionCount=%d, expected at most 2", electionCount)
	}
}

func TestControllerWithSlowDiskTakesOverIfTheNodesReachNoOther(t *testing.T) {
	const syncLatency = 250 * time.Millisecond
	g := startGroup(t, 3)
	// Each election restarts unreachableLeaderTimeout, so a pause of the process must not cause one.
	// The slow controller still needs twice this timeout to store its vote.
	g.stopControllers(0, 1, 2)
	for index := range g.options {
		g.options[index].ElectionTimeout = 3 * syncLatency
	}
	g.startControllers(0, 1, 2)
	node := g.startRegisteredNode()
	g.waitForVoters()
	slowIndex := (g.waitForLeader() + 1) % 3
	syncs := &g.controllers[slowIndex].getMember().syncs
	syncs.injectedDelay.Store(int64(syncLatency))
	delayCommits(t, g.controllers[slowIndex], 2*syncLatency)
	waitUntil(t, "the controller has measured its disk", func() bool { return syncs.getLatency() >= syncLatency })
	for offset := 1; offset < 3; offset++ {
		g.proxies[(slowIndex+offset)%3].silentNodeConnectionCount.Store(1 << 30)
	}
	node.putSetting("key", "value")
}

// The takeover test also passes without a suspension, because the successor wins some of the repeated handovers.
func TestLeaderSuspendsTheElectionsOfEveryVoter(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	waitUntil(t, "every voter has the leader's suspension, and sends no pre-vote", func() bool {
		leader := g.findLeader()
		if leader < 0 {
			return false
		}
		l, _ := g.controllers[leader].getLeadership()
		if l == nil || l.suspendElections(time.Second) == 0 {
			return false
		}
		return !slices.ContainsFunc(g.controllers, func(c *Controller) bool {
			backoff := &c.getMember().elections.backoff
			_, err := backoff.getCallTimeout(true)
			backoff.mutex.Lock()
			defer backoff.mutex.Unlock()
			return backoff.suspensionTerm != l.term || !errors.Is(err, errAwaitingCandidate)
		})
	})
}
