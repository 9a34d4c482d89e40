package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/testutil"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

func TestHungReadOfAnUnboundedJobStallsTheDisk(t *testing.T) {
	var isHung atomic.Bool
	s := &storage{
		environment: newTestEnvironment(t), engine: &engine.Engine{}, log: &wal.Log{}, recovery: &recovery.Service{},
		savedStates: &stateStore{}, endpoint: &transport.Endpoint{},
	}
	s.options.FailureTimeout, s.workers = time.Millisecond, newWorkerPool(s.environment, nil, nil)
	path, content := filepath.Join(t.TempDir(), "1.sst"), make([]byte, 5*maxMonitoredReadSize/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := monitoredFS{monitor: &s.health.reads, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		for isHung.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))}.Open(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	defer isHung.Store(false)
	isStalled := func() bool { return s.getHealth(false).IsDiskStalled }
	for name, queue := range map[string]*workQueue{"scans": s.workers.scans, "feedLogReads": s.workers.feedLogReads, "largeReads": s.workers.largeReads, "merges": s.workers.merges} {
		startRead, readErrors, data := make(chan struct{}), make(chan error, 1), make([]byte, len(content)+1)
		queue.executeJob = func(replication.Job) bool {
			<-startRead
			size, err := file.ReadAt(data, 0)
			data = data[:size]
			readErrors <- err
			return false
		}
		queue.submit(&replication.ReadJob{})
		testutil.WaitUntil(t, "the job is overdue", func() bool {
			return queue.hasTaskSince(getUptime(time.Now().Add(-hangTimeoutFactor * s.options.FailureTimeout)))
		})
		if isStalled() {
			t.Errorf("%s: a long job without a running read stalls the disk", name)
		}
		isHung.Store(true)
		close(startRead)
		testutil.WaitUntil(t, name+" stalls the disk", isStalled)
		isHung.Store(false)
		if err := <-readErrors; !errors.Is(err, io.EOF) || !bytes.Equal(data, content) || isStalled() {
			t.Errorf("%s: error=%v size=%d isStalled=%t, expected io.EOF after the file's %d bytes", name, err, len(data), isStalled(), len(content))
		}
	}
}

// RWF_NOWAIT does not wait for data, but starts its read, which blocks if the device's queue is full or an extent is not cached.
func TestHungBoundedJobStallsTheDisk(t *testing.T) {
	s := &storage{
		environment: newTestEnvironment(t), engine: &engine.Engine{}, log: &wal.Log{}, recovery: &recovery.Service{},
		savedStates: &stateStore{}, endpoint: &transport.Endpoint{},
	}
	s.options.FailureTimeout, s.workers = time.Millisecond, newWorkerPool(s.environment, nil, nil)
	isStalled := func() bool { return s.getHealth(false).IsDiskStalled }
	for name, queue := range map[string]*workQueue{"points": s.workers.points, "coldLookups": s.workers.coldLookups, "coldReads": s.workers.coldReads, "logReads": s.workers.logReads} {
		jobContext, endJob := context.WithCancel(t.Context())
		queue.executeJob = func(replication.Job) bool {
			<-jobContext.Done()
			return false
		}
		queue.submit(&replication.LookupJob{})
		testutil.WaitUntil(t, name+" stalls the disk", isStalled)
		endJob()
		testutil.WaitUntil(t, name+" has recovered", func() bool { return !isStalled() })
	}
}

func TestHungFlushIsOverdueUntilItEnds(t *testing.T) {
	const memoryBudget = 1 << 20
	var isHung, isSyncBlocked atomic.Bool
	opened, _, err := engine.Open(engine.Options{Directory: "engine", MemoryBudget: memoryBudget, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSync && isHung.Load() {
			isSyncBlocked.Store(true)
			time.Sleep(time.Millisecond)
		}
		return nil
	}))})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	s := &storage{
		environment: environment{options: &Options{}}, engine: opened, log: &wal.Log{}, recovery: &recovery.Service{},
		workers: &workerPool{points: &workQueue{}, coldLookups: &workQueue{}, coldReads: &workQueue{}, logReads: &workQueue{}}, savedStates: &stateStore{}, endpoint: &transport.Endpoint{},
	}
	// isStalledAfter scales FailureTimeout, so that the stall has lasted timeoutCount timeouts.
	isStalledAfter := func(timeoutCount time.Duration) bool {
		s.options.FailureTimeout = max(opened.GetFlushStallDuration()/timeoutCount, time.Millisecond)
		return s.getHealth(false).IsDiskStalled
	}
	isHung.Store(true)
	defer isHung.Store(false)
	opened.CreateCopy(1, 1)
	opened.Apply(1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}}})
	opened.RequestFlush()
	testutil.WaitUntil(t, "the flush is overdue", func() bool { return isSyncBlocked.Load() && isStalledAfter(flushTimeoutFactor) })
	opened.Apply(1, []protocol.Entry{{
		Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationReplace, Key: protocol.NewKey("", "scan"), Source: make([]byte, memoryBudget),
	}})
	testutil.WaitUntil(t, "the flush is overdue sooner under pressure", func() bool { return isStalledAfter(blockingFlushTimeoutFactor) })
	isHung.Store(false)
	testutil.WaitUntil(t, "no flush is running", func() bool { return opened.GetFlushStallDuration() == 0 && !isStalledAfter(flushTimeoutFactor) })
}
