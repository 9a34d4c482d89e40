package wal

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/testutil"
)

const deletedText = "<deleted document>"

// openLogWithDeletedText returns a log whose active segment has one batch, and deletedText in the old bytes after it.
func openLogWithDeletedText(t *testing.T) (log *recyclingLog, activePath string) {
	log = openRecyclingLog(t, func() []byte { return append(newRandomSource(), deletedText...) })
	for range 6 {
		log.appendSource(newRandomSource())
		log.waitForMaintenance()
	}
	activePath = log.directory.getPath(log.active.segment.generation, segmentSuffix)
	if !hasDeletedText(t, log.fileSystem, activePath) || log.active.size != blockSize {
		t.Fatalf("%s has %d new bytes, expected one block and deletedText", activePath, log.active.size)
	}
	return log, activePath
}

func hasDeletedText(t *testing.T, fileSystem *vfs.MemFS, path string) bool {
	return bytes.Contains(getFileData(t, cloneSyncedFiles(fileSystem), path), []byte(deletedText))
}

// appendLargeSource closes the active segment, and leaves two blocks of the next one unused.
func (l *recyclingLog) appendLargeSource() {
	l.appendSource(bytes.Repeat([]byte("y"), testSegmentSize-3*blockSize-3*sectorSize))
}

// closeSegmentEarly appends a record that fills a whole segment.
func (l *recyclingLog) closeSegmentEarly() {
	l.appendSource(bytes.Repeat([]byte("y"), testSegmentSize-reservedSize-sectorSize))
}

func TestLargeRecordsLeaveNoOldBytesInReusedSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := openLogWithDeletedText(t)
		for range 20 {
			log.appendLargeSource()
			log.waitForMaintenance()
		}
		for _, path := range listFiles(t, log.fileSystem, segmentSuffix) {
			if hasDeletedText(t, log.fileSystem, path) {
				t.Errorf("%s has deletedText", path)
			}
		}
	})
}

func TestIndexFileDescribesTheOverwrittenEndOfItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, path := openLogWithDeletedText(t)
		generation := log.active.segment.generation
		log.closeSegmentEarly()
		log.waitForMaintenance()
		stored, err := log.directory.readFingerprints(generation, indexSuffix)
		testutil.RequireNoError(t, err)
		if expected := (fingerprints{}).appendBlocks(getFileData(t, cloneSyncedFiles(log.fileSystem), path)); !bytes.Equal(stored.appendEncoded(nil), expected.appendEncoded(nil)) {
			t.Errorf("the fingerprints of %s differ from its durable content", path)
		}
	})
}

func TestOldBytesAreOverwrittenAfterAPowerLossAtAnyOperation(t *testing.T) {
	for name, closeSegment := range map[string]func(*recyclingLog){"a large record": (*recyclingLog).closeSegmentEarly, "a stop": (*recyclingLog).requireClose} {
		synctest.Test(t, func(t *testing.T) {
			log, path := openLogWithDeletedText(t)
			flushed, images := flushedSeqNos{1: 1000 + log.lastSeqNo}, make(chan *vfs.MemFS, 1000)
			log.setInjector(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					images <- cloneSyncedFiles(log.fileSystem)
				}
				return nil
			})
			closeSegment(log)
			log.waitForMaintenance()
			log.requireClose()
			images <- cloneSyncedFiles(log.fileSystem)
			close(images)
			for image := range images {
				options := newLazyOptions(image)
				options.RetentionSize = 1 << 30
				restarted := openFixture(t, options, flushed)
				log.waitForMaintenance()
				if restarted.recovered[1].IsDamaged || hasDeletedText(t, image, path) {
					t.Errorf("%s, %d images before the last: IsDamaged=%t, or %s has deletedText", name, len(images), restarted.recovered[1].IsDamaged, path)
				}
				restarted.requireClose()
			}
		})
	}
}

func TestOverwriteOfOldBytesBlocksNoBatchAndIsRepeatedAfterALackOfSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, path := openLogWithDeletedText(t)
		var hasSpace atomic.Bool
		log.setInjector(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && operation.Path == path && operation.Offset > blockSize && !hasSpace.Load() {
				time.Sleep(time.Minute)
				return syscall.ENOSPC
			}
			return nil
		})
		startTime := time.Now()
		if log.closeSegmentEarly(); time.Since(startTime) > 0 {
			t.Errorf("the batch took %s, expected no wait for the closed segment", time.Since(startTime))
		}
		time.Sleep(10 * time.Minute)
		hasSpace.Store(true)
		time.Sleep(10 * time.Minute)
		if hasDeletedText(t, log.fileSystem, path) {
			t.Errorf("%s has deletedText", path)
		}
	})
}

func TestOverwriteOfOldBytesRecreatesNoLostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, path := openLogWithDeletedText(t)
		testutil.RequireNoError(t, log.fileSystem.Remove(path))
		log.closeSegmentEarly()
		log.waitForMaintenance()
		log.requireClose()
		if paths := strings.Join(listFiles(t, log.fileSystem, segmentSuffix), " "); strings.Contains(paths, path) {
			t.Errorf("%s exists again, which hides its loss", path)
		}
	})
}
