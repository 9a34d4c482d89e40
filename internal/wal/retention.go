package wal

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
)

const (
	// pinCheckInterval is how often a pinned segment is checked again.
	pinCheckInterval = time.Second
	// flushTimeout is how long after RequestFlush unflushed entries count as stalled.
	flushTimeout = time.Second
)

type retentionState struct {
	lastSequenceNumber uint64
	nextSegmentSize    int64
	// The latest RequestFlush covers the segments through flushGeneration.
	flushRequestTime time.Time
	flushGeneration  uint64
	// damagedFileIDs are the copies that have a file with damagedSuffix.
	damagedFileIDs []protocol.CopyID
}

// PinTarget is the first entry that a pin retains.
type PinTarget struct {
	Copy  protocol.CopyID
	SeqNo uint64
}

type pin struct {
	copyID    protocol.CopyID
	seqNo     uint64
	startTime time.Time
	duration  time.Duration
}

// Pin retains the copy's entries from seqNo on for duration, beyond RetentionSize too, unless the disk
// lacks the space or the copy is dropped. It replaces the previous pin of readerID.
func (l *Log) Pin(readerID uint64, copyID protocol.CopyID, seqNo uint64, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pins[readerID] = pin{copyID, seqNo, time.Now(), duration}
}

// Unpin ends the pin of readerID, if it has one.
func (l *Log) Unpin(readerID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.pins, readerID)
}

// UnpinReaders ends the pins of the copy's entries for whose reader isFinished returns true. isFinished must not call the log.
func (l *Log) UnpinReaders(copyID protocol.CopyID, isFinished func(readerID uint64) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.pins, func(readerID uint64, current pin) bool { return current.copyID == copyID && isFinished(readerID) })
}

// LimitGrowth lets the log grow by size bytes or, if size is negative, makes it trim that much whatever
// the retention and the pins. It returns the size of the closed segments, which trimming could release.
func (l *Log) LimitGrowth(size int64) (trimmableSize int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	trimmableSize = l.getTotalSize()
	if l.maxSize = trimmableSize + size; size < 0 {
		channels.SendSignal(l.maintenanceWakeup)
	}
	if count := len(l.segments); count > 0 && l.segments[count-1].closeTime.IsZero() {
		trimmableSize -= l.segments[count-1].fileSize
	}
	return trimmableSize
}

// HasWritableSegment reports whether the log has an open or a spare segment.
func (l *Log) HasWritableSegment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.spare != nil || len(l.segments) > 0 && l.segments[len(l.segments)-1].closeTime.IsZero()
}

// trimOldestSegment recycles or removes the oldest segment if retention allows that, and returns
// the delay until the next attempt. Segments are trimmed in order, so a record that discards
// entries outlives them.
func (l *Log) trimOldestSegment(pause func() bool) (time.Duration, error) {
	l.mutex.Lock()
	if delay := l.getExpiryDelay(); delay > 0 {
		l.mutex.Unlock()
		return delay, nil
	}
	oldest := l.segments[0]
	if blockingCopies := l.findBlockingCopies(oldest); len(blockingCopies) > 0 {
		l.mutex.Unlock()
		return l.releaseBlockedSegment(oldest, blockingCopies)
	}
	l.segments, l.trimmingSequenceNumber = slices.Delete(l.segments, 0, 1), oldest.getSequenceNumber()
	// The last segment file is never removed: see removeEmptySegments.
	isErased := l.isErased(oldest)
	isRecycled := l.spare == nil && (oldest.fileSize >= l.retention.nextSegmentSize && !isErased || len(l.segments) == 0)
	l.mutex.Unlock()
	if err := l.discardSegment(oldest, isRecycled, isErased, pause); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.trimmingSequenceNumber = 0
	return 0, nil
}

// discardSegment removes the file of the oldest segment, or makes it the spare. pause is that of growFile.
func (l *Log) discardSegment(oldest *segment, isRecycled, isErased bool, pause func() bool) error {
	if err := l.rangeFile.updateRange(func(r *segmentRange) { r.first = oldest.getSequenceNumber() + 1 }); err != nil {
		return err
	}
	if !isRecycled {
		return l.directory.removeSegment(oldest.generation)
	}
	l.mutex.Lock()
	isLastFile := len(l.segments) == 0
	l.mutex.Unlock()
	source, generation := l.directory, l.getNextGeneration()
	if isLastFile {
		source = l.getRetryingDirectory()
	}
	spare, err := source.recycleSegment(oldest, generation, !isErased && l.lazyMarker.isEnabled.Load())
	// No copy needs a lost file, but it may have been the last. Without the space for a reuse, the removal frees some.
	if errors.Is(err, fs.ErrNotExist) || isNoSpaceError(err) {
		l.mutex.Lock()
		l.isSpareNeeded = true
		l.mutex.Unlock()
		return errors.Join(l.directory.removeSegment(oldest.generation), l.directory.removeSegment(generation))
	} else if err != nil {
		return err
	} else if spare.capacity > 0 {
		l.publishSpare(spare)
		return nil
	}
	return l.refillSpare(spare, int(oldest.fileSize), isLastFile, pause)
}

// refillSpare overwrites a recycled segment with filler, and publishes it. Without space for that, which a copy-on-write
// file system needs, it removes the file to free some. It keeps the log's last file, and waits.
func (l *Log) refillSpare(spare *segmentWriter, capacity int, isLastFile bool, pause func() bool) error {
	file := spare.file
	if isLastFile {
		spare.file = l.wrapWithRetries(file)
	}
	err := spare.growFile(capacity, pause)
	if spare.file = file; err == nil {
		l.publishSpare(spare)
		return nil
	} else if isNoSpaceError(err) && !isLastFile {
		return errors.Join(file.Close(), l.directory.removeSegment(spare.segment.generation))
	}
	return errors.Join(err, file.Close())
}

// getExpiryDelay returns how long the oldest segment is still retained. It requires l.mutex.
func (l *Log) getExpiryDelay() time.Duration {
	if len(l.segments) == 0 || l.segments[0].closeTime.IsZero() {
		return l.options.RetentionAge
	}
	oldest, totalSize := l.segments[0], l.getTotalSize()
	if l.isErased(oldest) && len(l.segments) == 1 && !l.lacksSpace() {
		return pinCheckInterval // The last segment would be recycled.
	}
	if l.lacksSpace() || totalSize > l.maxSize || !l.hasLiveCopy(oldest) {
		return 0
	}
	maps.DeleteFunc(l.pins, func(_ uint64, current pin) bool { return time.Since(current.startTime) >= current.duration })
	for _, current := range l.pins {
		if pinned := oldest.extents[current.copyID]; pinned != nil && pinned.lastSeqNo >= current.seqNo && l.copies[current.copyID] != nil {
			return pinCheckInterval
		}
	}
	if totalSize > l.options.RetentionSize || l.isErased(oldest) {
		return 0
	}
	return l.options.RetentionAge - time.Since(oldest.closeTime)
}

// hasLiveCopy reports whether the segment has records of a copy that is not dropped. It requires l.mutex.
func (l *Log) hasLiveCopy(source *segment) bool {
	for copyID := range source.extents {
		if l.copies[copyID] != nil {
			return true
		}
	}
	return false
}

// getTotalSize requires l.mutex.
func (l *Log) getTotalSize() (size int64) {
	for _, current := range l.segments {
		size += current.fileSize
	}
	return size
}

// findBlockingCopies returns the copies that still need the segment. It requires l.mutex.
func (l *Log) findBlockingCopies(source *segment) (copyIDs []protocol.CopyID) {
	for copyID, current := range source.extents {
		state := l.copies[copyID]
		if state == nil || (current.retainedRecordNumber != 0 && current.retainedRecordNumber <= l.syncedRecordCount) {
			continue
		}
		if current.lastSeqNo > state.flushedSeqNo || (state.damagedSeqNo != 0 && current.lastKind == kindDamage) {
			copyIDs = append(copyIDs, copyID)
		}
	}
	return copyIDs
}

// releaseBlockedSegment requests a flush, and appends again what that flush does not cover in time.
func (l *Log) releaseBlockedSegment(oldest *segment, copyIDs []protocol.CopyID) (time.Duration, error) {
	if oldest.generation > l.retention.flushGeneration {
		l.requestFlush()
	}
	if delay := flushTimeout - time.Since(l.retention.flushRequestTime); delay > 0 {
		return delay, nil
	}
	// An erasure repeats each entry only once. A damaged copy is never flushed, and can hold most of the log.
	l.mutex.Lock()
	isErased := l.isErased(oldest)
	l.mutex.Unlock()
	isComplete := isErased || l.isMostlyFlushed()
	for index := 0; isComplete && index < len(copyIDs); index++ {
		// An entry that cannot be read cannot be repeated, so its segment stays until a later attempt
		// succeeds or the engine has flushed it.
		isComplete, _ = l.retainExtent(oldest, copyIDs[index])
	}
	if !isComplete {
		if l.canFlushRelease(copyIDs) {
			l.requestFlush()
		}
		return flushTimeout, nil
	}
	l.mutex.Lock()
	l.isAwaitingSync = true
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
	return flushTimeout, nil
}

func (l *Log) requestFlush() {
	l.mutex.Lock()
	// The newest segment can still receive entries that this flush does not cover.
	l.retention.flushGeneration = l.segments[max(len(l.segments)-2, 0)].generation
	l.mutex.Unlock()
	l.retention.flushRequestTime = time.Now()
	l.options.RequestFlush()
}

// isMostlyFlushed reports whether appending the unflushed entries again would halve the log.
func (l *Log) isMostlyFlushed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var unflushedSize uint64
	for _, current := range l.segments {
		for _, copyID := range l.findBlockingCopies(current) {
			unflushedSize += current.extents[copyID].size
		}
	}
	return int64(unflushedSize) <= l.getTotalSize()/2
}

// retainExtent appends the copy's unflushed entries in the oldest segment again. It gives up if a
// truncation that the index does not show may have discarded them.
func (l *Log) retainExtent(oldest *segment, copyID protocol.CopyID) (isRetained bool, err error) {
	source := oldest.extents[copyID]
	l.mutex.Lock()
	state, indexedRecordCount := l.copies[copyID], l.syncedRecordCount
	if state == nil || source.retainedRecordNumber != 0 {
		l.mutex.Unlock()
		return true, nil
	}
	fromSeqNo := state.flushedSeqNo + 1
	views := collectExtents(l.segments, copyID, fromSeqNo)
	l.mutex.Unlock()

	var runs [][]protocol.Entry
	if len(views) > 0 && views[len(views)-1].generation == oldest.generation {
		if runs, err = l.directory.readRuns(&views[len(views)-1], fromSeqNo); err != nil {
			return false, err
		}
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.copies[copyID] != state || state.truncationRecordNumber > indexedRecordCount {
		return false, nil
	}
	committed := max(source.committed, state.committedSeqNo) // A later segment with the commit record may be trimmed before these entries.
	for _, entries := range runs {
		l.bufferEntries(recordHeader{kind: kindRetain, shard: source.shard, copyID: copyID, committed: committed}, entries)
	}
	if state.damagedSeqNo != 0 {
		l.bufferRecord(recordHeader{kind: kindDamage, shard: source.shard, copyID: copyID, firstSeqNo: state.damagedSeqNo}, nil)
	}
	source.retainedRecordNumber = l.appendedRecordCount
	return true, nil
}

// readRuns returns all of an extent's entries from fromSeqNo on, as runs of consecutive entries.
func (d directory) readRuns(view *extentView, fromSeqNo uint64) (runs [][]protocol.Entry, err error) {
	spans, err := d.readSpans(view)
	for index := 0; err == nil && index < len(spans); index++ {
		if spans[index].lastSeqNo < fromSeqNo {
			continue
		}
		fromSeqNo = max(fromSeqNo, spans[index].firstSeqNo)
		var entries []protocol.Entry
		entries, err = d.appendSpanEntries(nil, view.generation, selectSpans(spans[index:], fromSeqNo, math.MaxInt), fromSeqNo)
		runs, fromSeqNo = append(runs, entries), fromSeqNo+uint64(len(entries))
	}
	return runs, err
}
