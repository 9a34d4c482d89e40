package engine

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"sync"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/table"
)

const (
	// These bound what is stored besides keys and sources: for each record its header and its share of a chunk's, and
	// for each table its properties and its entry in a manifest.
	recordOverheadSize = 60
	fileOverheadSize   = 1 << 10
	// maxSpaceAmplification allows for a third of garbage, and for the error of its estimate.
	maxSpaceAmplification = 2
	// maxWriteAmplification allows for a flush, the tiers, the sealing and the cleaning of each byte.
	maxWriteAmplification = 6
)

// writeAllowance describes the work since the disk had initialCounters.
type writeAllowance struct {
	initialCounters   diskCounters
	initialFlushCount int64
	// appliedSize is that of the entries, and rewrittenSize that of the data that may be written once more.
	appliedSize, rewrittenSize int64
	// hasFaults is set if work may have been repeated, as often as the faults lasted.
	hasFaults bool
}

func (a *writeAllowance) addEntries(entries []protocol.Entry) {
	for i := range entries {
		a.appliedSize += int64(len(entries[i].Key) + len(entries[i].Source) + recordOverheadSize)
	}
}

func (r *replay) getStoredSize() (size int64) {
	for _, copyID := range r.copyIDs {
		size += int64(r.e.store.GetSize(copyID))
	}
	return size
}

// resetWrites allows two rewrites of the existing data, whose tier merge and cleaning can be almost due.
func (r *replay) resetWrites() {
	r.writes = writeAllowance{initialCounters: r.disk.getCounters(), initialFlushCount: r.e.flushCount.Load(), rewrittenSize: 2 * r.getStoredSize()}
}

func (r *replay) checkWrites() {
	allowance, counters := r.writes, r.disk.getCounters()
	writtenSize := counters.writtenSize - allowance.initialCounters.writtenSize
	// Runs of up to four times MinRunSize are in one tier with the tiny ones.
	flushSize := 4 * int64(r.tuning.MinRunSize) / int64(r.tuning.MergeRunCount-1)
	maxSize := maxWriteAmplification*allowance.appliedSize + allowance.rewrittenSize + flushSize*(r.e.flushCount.Load()-allowance.initialFlushCount) +
		fileOverheadSize*(counters.tableCount-allowance.initialCounters.tableCount)
	if !allowance.hasFaults && writtenSize > maxSize {
		r.t.Fatalf("writtenSize=%d, expected at most %d for %+v", writtenSize, maxSize, allowance)
	}
}

// waitUntilIdle ends the faults, and bounds the commits after which no merge or deletion is due.
func (r *replay) waitUntilIdle() {
	r.flushCopies()
	r.discardChecksumJobs()
	runCount, initialCount := 0, r.disk.getCounters().renameCount
	for _, copyID := range r.copyIDs {
		runCount += len(r.e.getRuns(r.t, copyID))
	}
	// A merge either lowers the number of runs, or seals or cleans a run.
	maxCount := int64(3*runCount + 2*r.tuning.MaxMergeCount)
	waitUntil(r.t, "no merge or deletion is due", func() bool {
		if count := r.disk.getCounters().renameCount - initialCount; count > maxCount {
			r.t.Fatalf("%d merges of %d runs, expected at most %d", count, runCount, maxCount)
		}
		return r.e.store.IsIdle()
	})
	requireNoError(r.t, r.e.getFailure())
	requireEqual(r.t, "damaged copies", r.e.getDamaged(), nil)
}

// checkSpace requires that the garbage is bounded, and that nothing but the listed files takes space.
func (r *replay) checkSpace() {
	r.waitUntilIdle()
	r.checkWrites()
	if r.writes.hasFaults {
		r.resetWrites()
	}
	for index, copyID := range r.copyIDs {
		runs, maxSize := r.e.getRuns(r.t, copyID), int64(0)
		for _, document := range r.models[index].documents {
			maxSize += int64(len(document.Key) + len(document.Source) + recordOverheadSize)
		}
		for _, run := range runs {
			maxSize += int64(len(run.Tables) * fileOverheadSize)
			if len(run.Tables) > 1 {
				r.eventCounts[eventRollover]++
			}
		}
		if size := int64(r.e.store.GetSize(copyID)); size > maxSpaceAmplification*maxSize {
			r.t.Fatalf("copyID=%d has size=%d, expected at most %d times %d: %+v", copyID, size, maxSpaceAmplification, maxSize, runs)
		}
	}
	// A dropped copy and a released view reach the deleter a moment later.
	defer func() {
		if r.t.Failed() {
			r.t.Log("files:", r.disk.formatFiles())
		}
	}()
	waitUntil(r.t, "only the listed files take space", func() bool {
		expectedSize := r.getStoredSize()
		names := []string{"catalog-0", "catalog-1"}
		for _, copyID := range r.copyIDs {
			names = append(names, fmt.Sprint("copy", copyID, ".manifest"))
		}
		for _, name := range names {
			info, err := r.memoryDisk.Stat(r.disk.PathJoin(testDirectory, name))
			requireNoError(r.t, err)
			expectedSize += info.Size()
		}
		return r.disk.getCounters().usedSize == expectedSize
	})
}

// checkErasure requires that no file of the copy, listed or not, has a document that the model lacks.
func (r *replay) checkErasure(index int) {
	r.eventCounts[eventErasure]++
	for _, path := range listTablePaths(r.t, r.memoryDisk) {
		if !strings.HasPrefix(r.disk.PathBase(path), fmt.Sprint("copy", r.copyIDs[index], "-")) {
			continue
		}
		// The errors are those of files that a later merge writes or deletes meanwhile.
		_ = table.SalvageRecords(r.memoryDisk, path, func(key protocol.Key, value []byte) error {
			stored, _ := storage.DecodeValue(key, value)
			// An expired document can stay without its source, to hide the tombstone of an earlier partition.
			isPlaceholder := stored.Source == nil && stored.SeqNo <= r.models[index].summary.ExpiryHorizon
			if stored.IsLive && !isPlaceholder && r.models[index].documents[key].SeqNo != stored.SeqNo {
				r.t.Fatalf("%s has the document %q of seq_no %d after a force merge", path, key, stored.SeqNo)
			}
			return nil
		})
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// checkMemory bounds what an engine retains with full caches, and with scans that pause at a large document
// whose source they omit. It closes the engine.
func (r *replay) checkMemory() {
	const scanCount = 32
	r.waitUntilIdle()
	maxSize := r.memoryBudget/2 + 256<<10 // The other half is for write buffers.
	var started, ended sync.WaitGroup
	resume := make(chan struct{})
	for i := range scanCount {
		copyID, afterKey := r.copyIDs[i%len(r.copyIDs)], generateKey(r.faultRandom)
		for _, run := range r.e.getRuns(r.t, copyID) {
			// A cursor keeps one chunk that is not large, and the small records of a large one.
			maxSize += int64(min(r.tuning.LargeChunkSize, r.maxSourceSize) + 4*r.maxChunkSize + (4+len(run.Tables))*fileOverheadSize)
		}
		started.Add(1)
		ended.Go(func() {
			pause := sync.OnceFunc(func() { started.Done(); <-resume })
			defer pause()
			visit := func(document *protocol.Document) bool {
				isLarge := document.IsLive && r.isLargeKey(document.Key)
				if isLarge {
					pause()
				}
				return !isLarge
			}
			if _, err := r.e.scanChanges(copyID, 0, math.MaxUint64, afterKey, true, visit); err != nil {
				r.t.Error(err)
			}
		})
	}
	started.Wait()
	size := measureLiveHeap()
	close(resume)
	ended.Wait()
	requireNoError(r.t, r.e.Close())
	r.e.store, r.e.copies = nil, nil
	size -= measureLiveHeap()
	if size > maxSize {
		r.t.Errorf("the engine retains %d bytes, expected at most %d for maxSourceSize=%d and %+v", size, maxSize, r.maxSourceSize, r.tuning.Limits)
	}
}
