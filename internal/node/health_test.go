package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/testutil"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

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
		workers: &workerPool{points: &workQueue{}, logReads: &workQueue{}}, savedStates: &stateStore{}, endpoint: &transport.Endpoint{},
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
