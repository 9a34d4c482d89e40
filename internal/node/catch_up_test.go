package node

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/testutil"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

// newTestEnvironment returns an environment whose event loop never runs.
func newTestEnvironment(t testing.TB) environment {
	options := newMinimalOptions()
	options.Logger = slog.New(slog.DiscardHandler)
	return newEnvironment(t.Context(), &options)
}

// newTestStorage returns a storage that has only log.
func newTestStorage(t testing.TB, log *wal.Log) *storage {
	env := newTestEnvironment(t)
	return &storage{environment: env, log: log, workers: newWorkerPool(env, nil, log)}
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
		s := newTestStorage(t, log)
		log.Pin(2, 1, 1, catchUpPinDuration) // As after a snapshot.
		for seqNo := uint64(1); seqNo <= entryCount; seqNo++ {
			log.Append(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Source: make([]byte, entrySize)}}, 0)
		}
		log.Sync(1)
		log.MarkFlushed(map[protocol.CopyID]uint64{1: entryCount})
		for seqNo := uint64(1); seqNo <= 10; seqNo++ {
			time.Sleep(catchUpPinDuration / 2)
			job := &replication.LogReadJob{Copy: 1, Target: 2, FromSeqNo: seqNo}
			s.StartLogRead(job)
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

// The transfer waits for the event loop, which never runs.
func TestWaitingSnapshotDoesNotPinTheLog(t *testing.T) {
	const entryCount, entrySize = 48, 4 << 10
	log := openTestLog(t, entryCount*entrySize/2)
	s := newTestStorage(t, log)
	endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: s.options.Logger})
	requireNoError(t, err)
	defer endpoint.Close()
	s.recovery = recovery.NewService(recovery.Options{Endpoint: endpoint, ResolveAddress: func(protocol.NodeID) string { return "" }})
	s.recovery.Close()
	log.Pin(2, 1, 1, time.Hour) // As after the log read that found no entries.
	s.StartSnapshot(&replication.SnapshotJob{Source: 1, Target: 2})
	for seqNo := uint64(1); seqNo <= entryCount; seqNo++ {
		log.Append(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Source: make([]byte, entrySize)}}, 0)
	}
	log.Sync(1)
	testutil.WaitUntil(t, "the log is synced", func() bool {
		_, err := log.Read(1, entryCount, 1)
		return err == nil
	})
	log.MarkFlushed(map[protocol.CopyID]uint64{1: entryCount})
	testutil.WaitUntil(t, "the log is trimmed", func() bool {
		_, err := log.Read(1, 1, 1)
		return errors.Is(err, wal.ErrTrimmed)
	})
}

func TestSnapshotIsObsoleteOnceItsTargetIsUnlistedOrItsTermIsOver(t *testing.T) {
	buildShard := func(term uint64, target protocol.CopyID) *protocol.Shard {
		return &protocol.Shard{Id: 1, PrimaryTerm: term, Recovering: []*protocol.Copy{{Id: target, NodeId: 2}}}
	}
	for name, obsolete := range map[string]*protocol.Shard{"unlisted": buildShard(3, 9), "higher term": buildShard(4, 2)} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestStorage(t, nil)
			publishShard := func(shard *protocol.Shard) {
				s.states.publishState(cluster.BuildState(&protocol.StateDelta{Shards: []*protocol.Shard{shard}}))
			}
			publishShard(buildShard(3, 2))
			var hasReturned atomic.Bool
			go func() {
				s.waitUntilSnapshotObsolete(t.Context(), 2, 3)
				hasReturned.Store(true)
			}()
			for _, shard := range []*protocol.Shard{buildShard(3, 2), obsolete} {
				synctest.Wait()
				publishShard(shard)
				if synctest.Wait(); hasReturned.Load() != (shard == obsolete) {
					t.Fatalf("%s: hasReturned=%t after shard %v", name, hasReturned.Load(), shard)
				}
			}
		})
	}
}

func TestLogErasureWaitsOnlyUntilTheFollowerIsInSync(t *testing.T) {
	requireErasureOnlyAfter(t, &protocol.Shard{Id: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}}})
}

// A returning copy that the log cannot bring up to date is replaced under a new id.
func TestLogErasureWaitsOnlyUntilTheFollowerIsReplaced(t *testing.T) {
	requireErasureOnlyAfter(t, &protocol.Shard{Id: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}}, Recovering: []*protocol.Copy{{Id: 3, NodeId: 2}}})
}

// requireErasureOnlyAfter requires that the pin of the recovering copy 2 delays an erasure until the shard changes to next.
func requireErasureOnlyAfter(t *testing.T, next *protocol.Shard) {
	synctest.Test(t, func(t *testing.T) {
		log := openTestLog(t, 1<<20)
		s := newTestStorage(t, log)
		var err error
		s.engine, _, err = engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 20})
		requireNoError(t, err)
		defer s.engine.Close()
		log.Pin(2, 1, 1, catchUpPinDuration)
		log.Append(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}}}, 0)
		log.Sync(1)
		log.MarkFlushed(map[protocol.CopyID]uint64{1: 1})
		synctest.Wait()
		for _, shard := range []*protocol.Shard{{Id: 1, InSync: next.InSync[:1], Recovering: []*protocol.Copy{{Id: 2, NodeId: 2}}}, next} {
			s.handleAppliedState(cluster.BuildState(&protocol.StateDelta{Shards: []*protocol.Shard{shard}}), []protocol.ShardID{1, 9})
			ctx, cancel := context.WithTimeout(t.Context(), catchUpPinDuration/3)
			_, err = s.answerStorageQuery(ctx, nodeQuery{ErasesLog: true})
			cancel()
			if isErased := err == nil; isErased != (shard == next) {
				t.Errorf("isErased=%t with shard %v", isErased, shard)
			}
		}
	})
}

func TestRebuildIsARepairUnlessItMovesACopy(t *testing.T) {
	for targetCopyCount, expected := range map[uint32]bool{2: false, 3: true} {
		s := newTestStorage(t, nil)
		s.states.publishState(cluster.BuildState(&protocol.StateDelta{
			Nodes: []*protocol.Node{{Id: 1, Incarnation: 1, IsAlive: true}, {Id: 2, Incarnation: 1, IsAlive: true}},
			Shards: []*protocol.Shard{{Id: 1, TargetCopyCount: targetCopyCount, Recovering: []*protocol.Copy{{Id: 3, NodeId: 3}},
				InSync: []*protocol.Copy{{Id: 1, NodeId: 1, VerifiedIncarnation: 1}, {Id: 2, NodeId: 2, VerifiedIncarnation: 1}}}},
		}))
		if isRepair := s.isRebuildRepair(3); isRepair != expected {
			t.Errorf("targetCopyCount=%d gave isRepair=%t, expected %t", targetCopyCount, isRepair, expected)
		}
	}
}

func TestRebuildIsUrgentOnlyWhileItsShardRefusesWrites(t *testing.T) {
	const target = 3
	for name, test := range map[string]struct {
		second   *protocol.Copy
		copyID   protocol.CopyID
		expected bool
	}{
		"two started members":   {&protocol.Copy{Id: 2, NodeId: 2, VerifiedIncarnation: 1}, target, false},
		"failed member":         {&protocol.Copy{Id: 2, NodeId: 2, VerifiedIncarnation: 1, IsFailed: true}, target, true},
		"member on a dead node": {&protocol.Copy{Id: 2, NodeId: 4, VerifiedIncarnation: 1}, target, true},
		"unlisted target":       {&protocol.Copy{Id: 2, NodeId: 4, VerifiedIncarnation: 1}, 9, false},
	} {
		s := newTestStorage(t, nil)
		s.states.publishState(cluster.BuildState(&protocol.StateDelta{
			Nodes: []*protocol.Node{{Id: 1, Incarnation: 1, IsAlive: true}, {Id: 2, Incarnation: 1, IsAlive: true}, {Id: 4, Incarnation: 1}},
			Shards: []*protocol.Shard{{Id: 1, MinInSyncCopies: 2, InSync: []*protocol.Copy{{Id: 1, NodeId: 1, VerifiedIncarnation: 1}, test.second},
				Recovering: []*protocol.Copy{{Id: target, NodeId: 3}}}},
		}))
		if isUrgent := s.isRebuildUrgent(test.copyID); isUrgent != test.expected {
			t.Errorf("%s: isUrgent=%t, expected %t", name, isUrgent, test.expected)
		}
	}
}
