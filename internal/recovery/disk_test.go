package recovery

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func (n *testNode) waitForDisk(operation errorfs.Op) error {
	if strings.HasSuffix(operation.Path, ".sst") && (operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileWrite) {
		n.diskMutex.RLock()
		defer n.diskMutex.RUnlock()
	}
	return nil
}

// hangDisk moves the source copy to a table, and blocks all access to tables until resumeDisk is called.
func (n *testNode) hangDisk(t *testing.T) (resumeDisk func()) {
	n.engine.RequestFlush()
	<-n.flushed
	n.diskMutex.Lock()
	resumeDisk = sync.OnceFunc(n.diskMutex.Unlock)
	t.Cleanup(resumeDisk)
	return resumeDisk
}

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("err=%v, expected one that contains %q", err, expected)
	}
}

func TestHungDiskEndsTheTransfer(t *testing.T) {
	for _, side := range []string{"sender", "receiver"} {
		t.Run(side, func(t *testing.T) {
			t.Parallel()
			options := Options{PeerTimeout: 5 * time.Second}
			sender, receiver := startNode(t, options), startNode(t, options)
			hung := map[string]*testNode{"sender": sender, "receiver": receiver}[side]
			resumeDisk := hung.hangDisk(t)
			requireErrorContains(t, <-sender.startSending(t.Context(), receiver, 2), ErrDiskStalled.Error())
			if !hung.IsDiskStalled() {
				t.Fatal("IsDiskStalled is false while the disk hangs")
			}
			if side == "sender" {
				receiver.requireEnd(t, protocol.Position{})
			}
			resumeDisk()
			testutil.WaitUntil(t, "the stall is no longer reported", func() bool { return !hung.IsDiskStalled() })
		})
	}
}

// The released sender has no timeout for its disk, so the receiver must end the installation by itself.
func TestNewerTermEndsTheInstallation(t *testing.T) {
	sender := startNode(t, Options{PeerTimeout: time.Hour})
	receiver := startNode(t, Options{PeerTimeout: time.Hour, WaitUntilObsolete: func(context.Context, protocol.CopyID, uint64) {}})
	sender.hangDisk(t)
	result := sender.startSending(t.Context(), receiver, 2)
	receiver.requireEnd(t, protocol.Position{})
	if <-result == nil {
		t.Fatal("the transfer succeeded")
	}
}

func TestObsoleteTransferIsCanceled(t *testing.T) {
	offered := make(chan struct{})
	sender := startNode(t, Options{WaitUntilObsolete: func(context.Context, protocol.CopyID, uint64) { <-offered }})
	receiver := startNode(t, Options{BeginInstall: func(protocol.CopyID, uint64) bool {
		close(offered)
		<-t.Context().Done()
		return false
	}})
	if err := <-sender.startSending(context.Background(), receiver, 2); !errors.Is(err, errObsolete) {
		t.Fatalf("err=%v, expected %v", err, errObsolete)
	}
}

func TestCopyThatDoesNotFitIsRefusedBeforeItsTransfer(t *testing.T) {
	sender, receiver := startNode(t, Options{}), startNode(t, Options{Space: newAllocator(func() int64 { return sourceSize / 2 })})
	requireErrorContains(t, <-sender.startSending(t.Context(), receiver, 2), "but the disk has room for 524288")
	receiver.requireEnd(t, protocol.Position{})
	if _, bytesSent := sender.GetStats(); bytesSent != 0 {
		t.Fatalf("bytesSent=%d, expected 0", bytesSent)
	}
}

func TestInstallationEndsBeforeOtherWritesFillTheDisk(t *testing.T) {
	var availableSize atomic.Int64
	availableSize.Store(2 * sourceSize)
	sender := startNode(t, Options{})
	receiver := startNode(t, Options{Space: newAllocator(func() int64 { return availableSize.Add(-4 * maxChunkSize) })})
	requireErrorContains(t, <-sender.startSending(t.Context(), receiver, 2), "no room for the rest of copy 2")
	receiver.requireEnd(t, protocol.Position{})
}
