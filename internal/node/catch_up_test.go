package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/recovery"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

// newTestLoop returns the event loop of a node without storage. The test drives it.
func newTestLoop(t testing.TB) *eventLoop {
	n := &Node{ctx: t.Context(), options: newMinimalOptions()}
	n.options.Logger, n.loop = slog.New(slog.DiscardHandler), newEventLoop(n)
	n.loop.plane = dataplane.NewPlane(1, n.options.getPlaneOptions(), n.loop, nil, nil, nil)
	return n.loop
}

func waitForInputs(t *testing.T, loop *eventLoop) (taken inputs) {
	t.Helper()
	select {
	case <-loop.wakeup:
	case <-time.After(30 * time.Second):
		t.Fatal("the event loop received no input")
	}
	loop.swapInputs(&taken)
	return taken
}

func openTestLog(t *testing.T, retentionSize int64) *wal.Log {
	log, _, err := wal.Open(wal.Options{
		FS: vfs.NewMem(), Directory: "log", SegmentSize: 16 << 10, RetentionSize: retentionSize,
		OnSynced: func(uint64) {}, OnFailure: func(err error) { t.Error(err) }, RequestFlush: func() {},
	}, nil)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, log.Close()) })
	return log
}

// A throttled follower can need much longer than catchUpPinDuration for the log after its snapshot.
func TestLogStaysPinnedWhileFollowerReadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entrySize = 48, 4 << 10
		log := openTestLog(t, entryCount*entrySize/2)
		loop := newTestLoop(t)
		loop.node.log.Store(log)
		log.Pin(2, 1, 1, catchUpPinDuration) // As after a snapshot.
		for seqNo := uint64(1); seqNo <= entryCount; seqNo++ {
			log.Append(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Source: make([]byte, entrySize)}}, 0)
		}
		log.Sync(1)
		log.MarkFlushed(map[protocol.CopyID]uint64{1: entryCount})
		for seqNo := uint64(1); seqNo <= 10; seqNo++ {
			time.Sleep(catchUpPinDuration / 2)
			job := &replication.LogReadJob{Copy: 1, Target: 2, FromSeqNo: seqNo}
			loop.StartLogRead(job)
			if synctest.Wait(); len(job.Entries) == 0 {
				t.Fatalf("seq_no=%d was trimmed before the follower read it", seqNo)
			}
		}
		time.Sleep(2 * catchUpPinDuration)
		if _, err := log.Read(1, 10, 1); !errors.Is(err, wal.ErrTrimmed) {
			t.Fatalf("err=%v after the follower stopped reading, expected %v", err, wal.ErrTrimmed)
		}
	})
}

func TestSnapshotToUnlistedCopyIsCanceled(t *testing.T) {
	loop := newTestLoop(t)
	n := loop.node
	endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: n.options.Logger})
	requireNoError(t, err)
	defer endpoint.Close()
	// The service is also the target, and never answers the offer.
	offered := make(chan struct{})
	n.recovery = recovery.NewService(recovery.Options{Endpoint: endpoint, ResolveAddress: n.resolveAddress, BeginInstall: func(protocol.CopyID, uint64) bool {
		close(offered)
		<-t.Context().Done()
		return false
	}})
	t.Cleanup(n.recovery.Close)
	n.log.Store(openTestLog(t, 1<<20))
	published := &publishedState{changed: make(chan struct{}), state: cluster.BuildState(&protocol.StateDelta{
		Nodes:  []*protocol.Node{{Id: 2, TransportAddress: endpoint.GetAddress()}},
		Shards: []*protocol.Shard{{Id: 1, Recovering: []*protocol.Copy{{Id: 2, NodeId: 2}}}},
	})}
	n.published.Store(published)

	job := &replication.SnapshotJob{Shard: 1, Source: 1, Target: 2, TargetNode: 2}
	loop.StartSnapshot(job)
	<-offered
	n.published.Store(&publishedState{state: cluster.BuildState(&protocol.StateDelta{})})
	close(published.changed)
	if jobs := waitForInputs(t, loop).Jobs; len(jobs) != 1 || !strings.Contains(job.Error, context.Canceled.Error()) {
		t.Fatalf("%d jobs finished with Error=%q, expected one canceled job", len(jobs), job.Error)
	}
}
