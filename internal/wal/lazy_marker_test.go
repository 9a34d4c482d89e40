package wal

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRevertedBatchIsDamageOnceItHasAMarker(t *testing.T) {
	for name, test := range map[string]struct {
		isLazy, isFirstBatch, requiresMarker, isClosed bool
		delay                                          time.Duration
	}{
		"after 100 ms":          {isLazy: true, delay: 100 * time.Millisecond},
		"after Close":           {isLazy: true, isClosed: true},
		"first batch":           {isLazy: true, isFirstBatch: true},
		"AppendWithMarker":      {isLazy: true, requiresMarker: true},
		"without a lazy marker": {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := vfs.NewCrashableMem()
				log := openFixture(t, newTestOptions(fileSystem), nil)
				if test.isLazy {
					log.EnableLazyMarker()
				}
				if !test.isFirstBatch {
					log.appendEntries(2, 1, 1, 1)
					log.syncLog()
				}
				path := listFiles(t, fileSystem, segmentSuffix)[0]
				oldContent := slices.Clone(getFileData(t, fileSystem, path))
				if test.requiresMarker {
					log.AppendWithMarker(101, 1, newEntries(1, 1, 1, 1), 0)
				} else {
					log.appendEntries(1, 1, 1, 1)
				}
				log.syncLog()
				time.Sleep(test.delay)
				if test.isClosed {
					log.requireClose()
				}
				crashed := cloneSyncedFiles(fileSystem)
				removeIndexFiles(t, crashed)
				copy(getFileData(t, crashed, path), oldContent)
				openFixture(t, newLazyOptions(crashed), flushedSeqNos{1: 0}).requireRecovered(1, nil, true)
			})
		})
	}
}

func TestBatchWaitsForOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		options := newUntrimmedOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})))
		options.SegmentSize, options.HasLazyMarker = initialSegmentSize, true
		log := openFixture(t, options, nil)
		log.AppendWithMarker(101, 1, newEntries(1, 1, 1, 1), 0) // It must not affect the later batches.
		log.syncLog()
		syncCount.Store(0)
		const batchCount = 10
		for index := range uint64(batchCount) {
			log.appendEntries(1, 1, 2+index, 1)
			log.syncLog()
		}
		if count := syncCount.Load(); count != batchCount {
			t.Errorf("syncCount=%d, expected %d", count, batchCount)
		}
		time.Sleep(time.Minute)
		if count := syncCount.Load(); count != batchCount+1 {
			t.Errorf("syncCount=%d after a minute, expected %d with one marker", count, batchCount+1)
		}
	})
}
