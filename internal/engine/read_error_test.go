package engine

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// injectReadErrors fails the reads of path with EIO while isFailing is set.
func injectReadErrors(disk vfs.FS, path string, isFailing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
			return syscall.EIO
		}
		return nil
	}))
}

func TestReadErrorDoesNotDamageCopy(t *testing.T) {
	disk, m := createClosedStore(t)
	var isFailing atomic.Bool
	e := openTestEngine(t, injectReadErrors(disk, listTablePaths(t, disk)[0], &isFailing), 0)
	isFailing.Store(true)
	_, err := e.Read(1, exportAll)
	requireErrorIs(t, err, syscall.EIO)
	m.checkContents(t, e, 2)
	e.Apply(1, m.appendRandomEntries(rand.New(rand.NewPCG(9, 0)), 20))
	e.RequestFlush()
	isFailing.Store(false)
	m.checkContents(t, e, 1)
	e.flushThrough(t, 1, m.getSeqNo())
	requireNoError(t, errors.Join(e.Close(), e.getFailure()))
	requireEqual(t, "damaged copies", len(e.getDamaged()), 0)
	checkRecoveredCopy(t, openTestEngine(t, disk, 0), 1, m.log, m.getSeqNo())
}

func findEngineFile(t *testing.T, disk vfs.FS, prefix string) (path string) {
	names, err := disk.List(testDirectory)
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			path = max(path, disk.PathJoin(testDirectory, name))
		}
	}
	return path
}

// The disk becomes full at each of Open's writes in turn.
func TestOpenOnFullDiskReturnsAndDamagesNoCopy(t *testing.T) {
	original, m := createClosedStore(t)
	for allowedCount, hasFailed := int64(0), true; hasFailed; allowedCount++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		var writeCount atomic.Int64
		e, err := tryOpenTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) && writeCount.Add(1) > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		})), 0)
		if hasFailed = err != nil; !hasFailed {
			_ = e.Close() // The disk may be full by now.
		} else if !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Fatalf("allowedCount=%d: Open returned %v, expected it to name the full disk", allowedCount, err)
		}
		e = openTestEngine(t, disk, 0)
		m.checkRead(t, e, 1, exportAll)
		requireNoError(t, e.Close())
	}
}

// Each of Open's file system calls fails in turn.
func TestFailedOpenDamagesNoCopy(t *testing.T) {
	original, m := createClosedStore(t)
	for failingNumber, isInjected := int64(1), true; isInjected; failingNumber++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		var callCount atomic.Int64
		e, err := tryOpenTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if callCount.Add(1) == failingNumber {
				return syscall.EIO
			}
			return nil
		})), 0)
		isInjected = callCount.Swap(failingNumber) >= failingNumber
		if err == nil {
			requireNoError(t, e.Close())
		}
		e = openTestEngine(t, disk, 0)
		m.checkRead(t, e, 1, exportAll)
		m.checkRead(t, e, 2, exportAll)
		requireNoError(t, e.Close())
	}
}
