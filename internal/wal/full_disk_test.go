package wal

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func isSyncKind(kind errorfs.OpKind) bool {
	return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData
}

// runLogLifetimes opens, wraps and reopens a log, and checks that it keeps every entry. It repeats an Open that lacks space, as the node does.
func runLogLifetimes(t *testing.T, inject func(errorfs.Op) error) {
	memory := vfs.NewCrashableMem()
	options, flushed := newLazyOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(inject))), flushedSeqNos{}
	options.HasLazyMarker, options.ExpectsSyncMarker, options.ExpectsSegmentRange, options.RetentionSize = false, false, false, 2*testSegmentSize
	var unflushed []protocol.Entry
	for range 2 {
		log, err := tryOpenFixture(t, options, flushed)
		for isNoSpaceError(err) {
			log, err = tryOpenFixture(t, options, flushed)
		}
		testutil.RequireNoError(t, err)
		for err = log.RecordSegmentRange(); isNoSpaceError(err); {
			err = log.RecordSegmentRange()
		}
		testutil.RequireNoError(t, err)
		log.EnableLazyMarker()
		if options.HasLazyMarker {
			log.requireRecovered(1, unflushed, false)
		}
		flushed[1] = log.appendFlushedSegments(1, flushed[1]+uint64(len(unflushed))+1, 4) - 1
		waitUntil(t, "the log is trimmed", func() bool { return log.isTrimmed(1, flushed[1]-200) && !log.LacksSpace() })
		unflushed = log.appendEntries(1, 1, flushed[1]+1, 3)
		log.syncLog()
		options.HasLazyMarker = true
		if err := log.closeLog(); !errors.Is(err, errClosedWithoutSpace) {
			testutil.RequireNoError(t, err)
		}
	}
	openFixture(t, newLazyOptions(cloneSyncedFiles(memory)), flushed).requireRecovered(1, unflushed, false)
}

func TestEveryFileOperationMayLackSpace(t *testing.T) {
	t.Parallel()
	var operationCount atomic.Int64
	isRefusable := func(operation errorfs.Op) bool {
		return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isSyncKind(operation.Kind) && operation.Kind != errorfs.OpFileClose
	}
	runLogLifetimes(t, func(operation errorfs.Op) error {
		if isRefusable(operation) {
			operationCount.Add(1)
		}
		return nil
	})
	// The runs wait for retries most of the time, so they are not limited by -parallel.
	var runs sync.WaitGroup
	slots := make(chan struct{}, 32)
	for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		for failingNumber := range operationCount.Load() {
			slots <- struct{}{}
			runs.Go(func() {
				defer func() { <-slots }()
				t.Run(fmt.Sprint(cause, " at operation ", failingNumber), func(t *testing.T) {
					var count atomic.Int64
					runLogLifetimes(t, func(operation errorfs.Op) error {
						if !isRefusable(operation) {
							return nil
						} else if distance := count.Add(1) - 1 - failingNumber; distance == 0 || distance == 1 && cause == syscall.EDQUOT {
							return cause
						}
						return nil
					})
				})
			})
		}
	}
	runs.Wait()
}

func refuseReplacement(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, temporaryName) {
		return syscall.ENOSPC
	}
	return nil
}

// Each image of a power loss is recovered without the space for a copy, and that recovery is interrupted at each operation too.
func TestNewestSegmentIsClosedInPlaceOnAFullDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			recorder := &crashRecorder{random: rand.New(rand.NewPCG(seed, 1)), current: crashImage{
				vfs.NewCrashableMem(), flushedSeqNos{}, map[protocol.CopyID][][]protocol.Entry{2: {nil}, 3: {nil}}, seed > 0,
			}}
			log := recorder.openRecordedLog(t)
			for range 30 {
				recorder.runRandomBatch(log, random, []protocol.CopyID{2, 3})
			}
			log.requireClose()
			for _, image := range recorder.images {
				repeated := &crashRecorder{random: rand.New(rand.NewPCG(seed, random.Uint64())), current: image}
				fileSystem := errorfs.Wrap(image.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if strings.HasSuffix(operation.Path, segmentSuffix) && isSyncKind(operation.Kind) {
						return repeated.recordImage(operation)
					}
					return refuseReplacement(operation)
				}))
				openFixture(t, image.newOptions(fileSystem), maps.Clone(image.flushed)).requireClose()
				for _, interrupted := range append(repeated.images[:min(len(repeated.images), 2)], image) {
					interrupted.checkRecovery(t)
				}
			}
		})
	}
}

func TestSyncThatLacksSpaceStopsTheLog(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		var isFailing atomic.Bool
		log := openLazyFixture(t, errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && isSyncKind(operation.Kind) {
				return cause
			}
			return nil
		})))
		log.appendEntries(1, 1, 1, 1)
		log.syncLog()
		isFailing.Store(true)
		log.appendEntries(1, 1, 2, 1)
		log.requestSync()
		select {
		case err := <-log.failures:
			if !strings.Contains(err.Error(), cause.Error()) {
				t.Errorf("failure=%v, expected %v", err, cause)
			}
		case <-log.synced:
			t.Errorf("a batch was reported after its fsync failed with %v", cause)
		}
	}
}
