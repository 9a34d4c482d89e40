package controller

import (
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"unsafe"

	"go.etcd.io/bbolt"
)

func getDatabase(c *Controller) *bbolt.DB {
	field := reflect.ValueOf(c.directory.store.database).Elem().FieldByName("conn")
	return *(**bbolt.DB)(unsafe.Pointer(field.UnsafeAddr()))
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
	deposed := g.waitForLeader()
	blockDatabase(t, g.controllers[deposed])
	node.putSetting("key", "value")
	waitUntil(t, "the deposed controller has is_leader=false", func() bool { return !g.controllers[deposed].buildStatus().IsLeader })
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
