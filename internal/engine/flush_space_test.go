package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

func TestExpiryUnblocksAFlushThatDoesNotFit(t *testing.T) {
	for _, hasTombstone := range []bool{false, true} {
		t.Run(fmt.Sprint("hasTombstone=", hasTombstone), func(t *testing.T) {
			t.Parallel()
			disk, m, random := newTestDisk(), newModel(nil), rand.New(rand.NewPCG(1, 0))
			finite := newFiniteDisk(t, disk)
			e := openTestEngine(t, finite, 64<<20)
			e.CreateCopy(testShard, 1)
			finite.setFreeSize(128 << 10)
			getKey := func(number int) protocol.Key { return protocol.NewKey("", fmt.Sprint(number)) }
			if hasTombstone { // The expired document of this key must keep hiding it.
				e.Apply(1, m.appendWrite(getKey(0), []byte("{}")))
				e.Apply(1, m.appendWrite(getKey(0), nil))
				e.flushThrough(t, 1, m.getSeqNo())
			}
			for number := range 200 {
				source := make([]byte, 2<<10)
				for i := range source {
					source[i] = byte(random.Uint32())
				}
				e.Apply(1, m.appendWrite(getKey(number), source))
			}
			e.Apply(1, m.closePartition())
			closeSeqNo := m.getSeqNo()
			waitUntil(t, "the flush lacks space", e.IsFlushBlocked)
			e.Apply(1, m.appendWrite(getKey(1), []byte("{}")))
			e.Apply(1, m.expirePartitions(closeSeqNo))
			e.flushThrough(t, 1, m.getSeqNo())
			waitUntil(t, "all buffer memory is released", func() bool { return e.bufferedSize.Load() == 0 })
			m.checkLookup(t, e, 1, []protocol.Key{getKey(0), getKey(1), getKey(2)})
			m.checkContents(t, e, 1)
			checkRecoveredCopy(t, openTestEngine(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0), 1, m.log, m.getSeqNo())
		})
	}
}

// Each operation of a start, a flush and a second start is refused once. A start that fails is repeated, as by the node.
func TestEveryFileOperationMayLackSpace(t *testing.T) {
	t.Parallel()
	runLifetimes := func(t *testing.T, cause error, failingNumber int64) (operationCount int64) {
		disk, m, random := newTestDisk(), newModel(nil), rand.New(rand.NewPCG(1, 0))
		var count atomic.Int64
		fileSystem := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRefusable := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isSyncOperation(operation) && operation.Kind != errorfs.OpFileClose
			if isRefusable && count.Add(1) == failingNumber {
				return cause
			}
			return nil
		}))
		for range 2 {
			e, err := tryOpenTestEngine(t, fileSystem, 0)
			if storage.IsDiskFull(err) {
				e, err = tryOpenTestEngine(t, fileSystem, 0)
			}
			requireNoError(t, err)
			e.CreateCopy(testShard, 1)
			e.Apply(1, m.appendRandomEntries(random, 20))
			e.flushThrough(t, 1, m.getSeqNo())
			m.checkContents(t, e, 1)
			requireNoError(t, errors.Join(e.getFailure(), e.Close()))
		}
		checkRecoveredCopy(t, openTestEngine(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0), 1, m.log, m.getSeqNo())
		return count.Load()
	}
	for failingNumber := range runLifetimes(t, nil, 0) {
		for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT} {
			t.Run(fmt.Sprint(cause, " at operation ", failingNumber), func(t *testing.T) {
				t.Parallel()
				runLifetimes(t, cause, failingNumber+1)
			})
		}
	}
}
