package controller

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"go.etcd.io/bbolt"

	"syncset/internal/controller/wire"
)

func getDatabase(c *Controller) *bbolt.DB {
	field := reflect.ValueOf(c.directory.store.database).Elem().FieldByName("conn")
	return *(**bbolt.DB)(unsafe.Pointer(field.UnsafeAddr()))
}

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

// blockDatabase makes every write to the controller's database wait until the test ends, as a hung disk does.
func blockDatabase(t *testing.T, c *Controller) {
	transaction, err := getDatabase(c).Begin(true)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, transaction.Rollback()) })
}

func TestNodesLeaveLeaderWithHungDisk(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	blockDatabase(t, g.controllers[g.waitForLeader()])
	node.putSetting("key", "value")
}

// No successor greets the node here, so only the leader's silence can end the session.
func TestLeaderWithHungDiskSendsNoHeartbeats(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	blockDatabase(t, g.controllers[0])
	go func() { _, _ = node.ExecuteAdmin(t.Context(), buildSettingRequest("key", "value")) }() // It never completes.
	waitUntil(t, "the log write is stalled", g.controllers[0].directory.store.isAppendStalled)
	waitUntil(t, "the node has no leader", func() bool { return node.GetLeaderName() == "" })
}

// A hole is the only kind of page that a test can make readable without having it on the disk, as the pages of a
// failed fsync are.
func TestStartWritesEveryPageOfTheDatabase(t *testing.T) {
	const size = 4 << 20
	g := startUninitializedGroup(t, 1)
	g.stopControllers(0)
	path := filepath.Join(g.options[0].DataDirectory, databaseFileName)
	requireNoError(t, os.Truncate(path, size))
	g.startControllers(0)
	info, err := os.Stat(path)
	requireNoError(t, err)
	if writtenSize := info.Sys().(*syscall.Stat_t).Blocks * 512; writtenSize < size {
		t.Errorf("%s has %d bytes on the disk, expected at least %d", databaseFileName, writtenSize, size)
	}
}

func TestIdleLeaderWithSlowDiskHandsOverAndIsReported(t *testing.T) {
	const electionTimeout = 2 * time.Second // It is also the lease, and nothing here replaces a leader that has lost it.
	g := startGroup(t, 3, func(options *Options) { options.ElectionTimeout = electionTimeout })
	node := g.startRegisteredNode()
	g.waitForVoters()
	time.Sleep(time.Second) // Without a pending entry, Raft steps down and then blocks in storing the new term.
	slow, hasLaterTerm := g.disableRaftElections()
	blockDatabase(t, g.controllers[slow])
	waitUntil(t, "the handover starts an election", hasLaterTerm)
	for _, c := range g.controllers {
		setRaftTimeouts(t, c, electionTimeout) // Otherwise the successor sends no heartbeats, and its lease ends.
	}
	waitUntil(t, "another controller leads", func() bool {
		return !slices.Contains([]string{"", g.options[slow].Name}, node.GetLeaderName())
	})
	waitUntil(t, "the status reports the slow disk", func() bool {
		return strings.HasPrefix(node.getLeaderStatus().Controllers[slow].Problem, wire.ProblemSlow+"its log writes took")
	})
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

// With a pending entry, Raft's goroutine waits for the disk and never learns of the successor.
func TestDeposedLeaderWithHungDiskStopsActingAsLeader(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters()
	index := g.waitForLeader()
	deposed := g.controllers[index]
	blockDatabase(t, deposed)
	node.putSetting("key", "value")
	isHandingOver := deposed.getMember().isHandingOver.Load
	waitUntil(t, "the handover has ended", func() bool { return !isHandingOver() })
	for deadline := time.Now().Add(2 * callTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if isHandingOver() {
			t.Fatal("the deposed controller has made a voter start another election")
		}
	}
	waitUntil(t, "its status has is_leader=false", func() bool { return !deposed.buildStatus().IsLeader })
	request := &wire.ManagementRequest{AdminRequest: buildSettingRequest("key", "other")}
	_, err := g.controllers[(index+1)%3].management.Manage(newTimeoutContext(t, testTimeout), deposed.GetAddress(), request)
	if err == nil || !strings.Contains(err.Error(), "is not the leader") {
		t.Errorf("err=%v, expected that the deposed controller refuses an admin request", err)
	}
}
