package wal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

// crashImage is the disk after a power loss, with what recovery may return.
type crashImage struct {
	fileSystem *vfs.MemFS
	flushed    flushedSeqNos
	// versions has, per copy, its whole log at the last confirmed sync and after each later append.
	versions      map[protocol.CopyID][][]protocol.Entry
	hasLazyMarker bool
}

func (i *crashImage) newOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.HasLazyMarker = i.hasLazyMarker
	return options
}

func (i *crashImage) isWritingReusedSegment() bool {
	logDirectory := directory{i.fileSystem, "/log"}
	generations, _ := logDirectory.listGenerations(previousSuffix) // The first images have no directory.
	return slices.ContainsFunc(generations, func(generation uint64) bool {
		_, records, err := logDirectory.scanFile(generation, segmentSuffix)
		return err == nil && len(records) > 0 && !hasEndRecord(records)
	})
}

// crashRecorder takes a crash image before every operation that modifies the file system.
type crashRecorder struct {
	mutex   sync.Mutex
	random  *rand.Rand
	current crashImage
	images  []crashImage
}

func (r *crashRecorder) recordImage(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 50, 100}[r.random.IntN(4)], RNG: r.random}
		r.images = append(r.images, crashImage{r.current.fileSystem.CrashClone(config), maps.Clone(r.current.flushed), maps.Clone(r.current.versions), r.current.hasLazyMarker})
	}
	return nil
}

func (r *crashRecorder) updateModel(update func(*crashImage)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.current)
}

func (r *crashRecorder) openRecordedLog(t *testing.T) *fixture {
	return openFixture(t, r.current.newOptions(errorfs.Wrap(r.current.fileSystem, errorfs.InjectorFunc(r.recordImage))), maps.Clone(r.current.flushed))
}

// runRandomBatch appends to and truncates the given copies, and flushes all but copy 1.
func (r *crashRecorder) runRandomBatch(log *fixture, random *rand.Rand, copyIDs []protocol.CopyID) {
	for range 1 + random.IntN(5) {
		r.updateModel(func(model *crashImage) {
			copyID := copyIDs[random.IntN(len(copyIDs))]
			versions := model.versions[copyID]
			entries := versions[len(versions)-1]
			keptCount := len(entries)
			if flushedCount := int(model.flushed[copyID]); random.IntN(4) == 0 {
				keptCount = flushedCount + random.IntN(keptCount-flushedCount+1)
			}
			// A new term for each append makes every version distinguishable.
			added := log.appendEntries(copyID, random.Uint64N(1<<20), uint64(keptCount)+1, 1+random.IntN(12))
			model.versions[copyID] = append(slices.Clip(versions), slices.Concat(entries[:keptCount], added))
		})
	}
	log.syncLog()
	r.updateModel(func(model *crashImage) {
		for copyID, versions := range model.versions {
			model.versions[copyID] = versions[len(versions)-1:]
			if entryCount := uint64(len(versions[len(versions)-1])); copyID != 1 && random.IntN(2) == 0 {
				model.flushed[copyID] += random.Uint64N(entryCount - model.flushed[copyID] + 1)
			}
		}
		log.MarkFlushed(model.flushed)
	})
}

// checkRecovery opens the image twice, with a power loss in between: the first result is durable.
func (i *crashImage) checkRecovery(t *testing.T) {
	log := openFixture(t, i.newOptions(i.fileSystem), i.flushed)
	reopened := openFixture(t, i.newOptions(cloneSyncedFiles(i.fileSystem)), i.flushed)
	for copyID, versions := range i.versions {
		var actual []protocol.Entry
		if recovered := log.recovered[copyID]; recovered != nil {
			if actual = recovered.Entries; recovered.IsDamaged {
				t.Fatalf("copy %d is damaged by a power loss", copyID)
			}
		}
		if !slices.ContainsFunc(versions, func(version []protocol.Entry) bool {
			return len(version)-int(i.flushed[copyID]) == len(actual) && isPrefix(actual, version[i.flushed[copyID]:])
		}) {
			t.Fatalf("copy %d recovered %v, expected %v or a later version", copyID, formatPositions(actual),
				formatPositions(versions[0][i.flushed[copyID]:]))
		}
		if len(actual) > 0 {
			reopened.requireRecovered(copyID, actual, false)
			log.requireRead(copyID, actual)
			log.waitForIndexFiles()
			log.requireRead(copyID, actual) // overwriteOldBytes has run, and must have kept every entry.
		}
	}
	log.requireClose()
	reopened.requireClose()
}

// Copy 1 is never flushed, so its entries survive only by being appended again as the log wraps.
func TestCrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			recorder := &crashRecorder{random: rand.New(rand.NewPCG(seed, 1)), current: crashImage{
				vfs.NewCrashableMem(), flushedSeqNos{}, map[protocol.CopyID][][]protocol.Entry{1: {nil}, 2: {nil}, 3: {nil}}, seed >= 3,
			}}
			for range 3 {
				log := recorder.openRecordedLog(t)
				for range 2 {
					recorder.runRandomBatch(log, random, []protocol.CopyID{1, 1, 2})
				}
				for range 35 {
					recorder.runRandomBatch(log, random, []protocol.CopyID{2, 3})
				}
				// Entries are appended again only while they are at most half of the log.
				recorder.updateModel(func(model *crashImage) {
					model.flushed[2], model.flushed[3] = uint64(len(model.versions[2][0])), uint64(len(model.versions[3][0]))
					log.MarkFlushed(model.flushed)
				})
				waitUntil(t, "the log has wrapped", func() bool { return log.getLogSize() <= testRetentionSize })
				log.requireClose()
			}
			t.Logf("checking %d crash images", len(recorder.images))
			if recorder.current.hasLazyMarker && !slices.ContainsFunc(recorder.images, func(image crashImage) bool { return image.isWritingReusedSegment() }) {
				t.Error("no crash image has an open segment that was reused without a refill")
			}
			for index := range recorder.images {
				recorder.images[index].checkRecovery(t)
			}
			// Recovery itself can be interrupted too.
			for range 20 {
				image := recorder.current
				interrupted := &crashRecorder{random: rand.New(rand.NewPCG(seed, random.Uint64())), current: image}
				interrupted.current.fileSystem = cloneSyncedFiles(image.fileSystem)
				interrupted.current.versions, interrupted.current.flushed = maps.Clone(image.versions), maps.Clone(image.flushed)
				log := interrupted.openRecordedLog(t)
				interrupted.runRandomBatch(log, random, []protocol.CopyID{1, 2, 3})
				log.requireClose()
				repeated := &crashRecorder{random: rand.New(rand.NewPCG(seed, random.Uint64())), current: interrupted.images[random.IntN(len(interrupted.images))]}
				repeated.openRecordedLog(t).requireClose()
				for index := range repeated.images {
					repeated.images[index].checkRecovery(t)
				}
			}
		})
	}
}

func TestTruncationPreventsRepeatingDiscardedEntries(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	options := newTestOptions(fileSystem)
	options.RetentionSize = 1 << 30
	log := openFixture(t, options, nil)
	old := log.appendEntries(1, 1, 1, 10)
	nextSeqNo := log.appendFlushedSegments(2, 1, 2)
	oldest := log.waitForOldestSegment()
	expected := slices.Concat(old[:4], log.appendEntries(1, 2, 5, 1))
	if isRetained, err := log.retainExtent(oldest, 1); isRetained || err != nil {
		t.Fatalf("retainExtent=%t, %v with an unsynced truncation, expected false", isRetained, err)
	}
	log.syncLog()
	if isRetained, err := log.retainExtent(oldest, 1); !isRetained || err != nil {
		t.Fatalf("retainExtent=%t, %v, expected true", isRetained, err)
	}
	log.syncLog()
	openFixture(t, newTestOptions(cloneSyncedFiles(fileSystem)), flushedSeqNos{2: nextSeqNo - 1}).requireRecovered(1, expected, false)
}
