package wal

import (
	"cmp"
	"time"

	"syncset/internal/channels"
)

const (
	// spareThresholdSize is the amount written to a segment at which the next one is prepared.
	spareThresholdSize = 128 << 10
	// maxIdleBufferSize bounds the capacity of a buffer that is kept for the next batch.
	maxIdleBufferSize = 4 << 20
	// fullBufferSize ends a buffer. Each has its own sync, which is short beside its write.
	fullBufferSize = 8 << 20
)

func (l *Log) runWriter() {
	defer close(l.writerDone)
	var records []byte
	var reportedBatch uint64
	for range l.writerWakeup {
		l.mutex.Lock()
		fullBuffers, batchSize := l.fullBuffers, l.fullSize+len(l.pending)
		records, l.pending, l.fullBuffers, l.fullSize = l.pending, records[:0], nil, 0
		l.writingRequestTime, l.requestTime = l.requestTime, time.Time{}
		l.lazyMarker.isSuspended = l.markedRecordNumber > l.syncedRecordCount
		if batchSize > 0 {
			l.recentBatchSizes = [...]int{batchSize, l.recentBatchSizes[0], l.recentBatchSizes[1]}
		}
		batch, recordCount, isClosing, hasFailed := l.requestedBatch, l.appendedRecordCount, l.isClosing, l.failure != nil
		l.mutex.Unlock()
		if hasFailed {
			return
		}
		err := l.writeFullBuffers(fullBuffers)
		if err == nil {
			err = l.writeBatch(records, recordCount)
		}
		if cap(records) > maxIdleBufferSize {
			records = nil
		}
		if err == nil && isClosing && l.active != nil {
			err = l.closeActiveSegment()
		}
		if err != nil {
			l.reportFailure(err)
		}
		if err != nil || isClosing {
			return
		}
		if batch != reportedBatch {
			reportedBatch = batch
			l.options.OnSynced(batch)
		}
		if err := l.skipErasedSegment(); err != nil {
			l.reportFailure(err)
			return
		}
	}
}

// writeFullBuffers releases each buffer once it is durable.
func (l *Log) writeFullBuffers(buffers [][]byte) error {
	for i := range buffers {
		if err := l.writeBuffer(buffers[i]); err != nil {
			return err
		}
		buffers[i] = nil
	}
	return nil
}

// writeBuffer makes records durable and readable.
func (l *Log) writeBuffer(records []byte) error {
	for len(records) > 0 {
		if l.active == nil {
			header, _ := parseHeader(records)
			if err := l.activateSpare(header.getRecordSize() + reservedSize); err != nil {
				return err
			}
		}
		writtenSize, err := l.writeRecords(records, l.active.capacity-reservedSize)
		if records = records[writtenSize:]; err == nil && len(records) > 0 {
			err = l.closeActiveSegment()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeBatch writes the last buffer of a batch. recordCount is the number of its last record.
func (l *Log) writeBatch(records []byte, recordCount uint64) error {
	if err := l.writeBuffer(records); err != nil {
		return err
	}
	if l.options.PrepareReport != nil {
		if err := l.options.PrepareReport(); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncedRecordCount, l.writingRequestTime = recordCount, time.Time{}
	if l.isAwaitingSync {
		l.isAwaitingSync = false
		channels.SendSignal(l.maintenanceWakeup)
	}
	l.isSpareUrgent = l.active == nil || l.active.size > l.active.capacity/2
	if l.active != nil && l.spare == nil && !l.isSpareNeeded && l.active.size > min(spareThresholdSize, l.active.capacity/2) {
		l.isSpareNeeded = true
		channels.SendSignal(l.maintenanceWakeup)
	}
	return nil
}

// writeRecords writes, syncs and indexes the records that end at or before endOffset of the active
// segment, and returns their size.
func (l *Log) writeRecords(records []byte, endOffset int) (int, error) {
	target, startOffset, size := l.active.segment, l.active.size, 0
	for size < len(records) {
		header, _ := parseHeader(records[size:])
		if startOffset+size+header.getRecordSize() > endOffset {
			break
		}
		sealRecord(records[size:], &header, target.generation, startOffset+batchHeaderSize+size, startOffset)
		size += header.getRecordSize()
	}
	if size == 0 {
		return 0, nil
	}
	if err := l.appendBatch(records[:size]); err != nil {
		return 0, err
	}
	l.recordSyncedBatch(records)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for offset := 0; offset < size; {
		header, _ := parseHeader(records[offset:])
		target.addRecord(&header, startOffset+batchHeaderSize+offset)
		offset += header.getRecordSize()
	}
	return size, nil
}

// closeActiveSegment writes the end record in a batch of its own, which proves to recovery that
// all other records were durable.
func (l *Log) closeActiveSegment() error {
	if _, err := l.writeRecords(appendRecord(nil, recordHeader{kind: kindEnd}, nil), l.active.capacity); err != nil {
		return err
	}
	closed := l.active
	l.active, l.alignedBuffer = nil, closed.buffer
	l.mutex.Lock()
	closed.segment.closeTime = time.Now()
	if l.lazyMarker.isEnabled.Load() {
		closed.segment.fingerprints = closed.fingerprints
	}
	if closed.hasOldBytes {
		closed.segment.oldBytesOffset = closed.size
	}
	l.mutex.Unlock()
	channels.SendSignal(l.maintenanceWakeup)
	return closed.file.Close()
}

// activateSpare waits for the spare segment, and grows it if it is smaller than minCapacity.
func (l *Log) activateSpare(minCapacity int) error {
	if err := l.takeSpare(); err != nil || l.active.capacity >= minCapacity {
		return err
	}
	err := l.active.growFile(minCapacity, nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active.segment.fileSize = int64(l.active.capacity)
	return err
}

func (l *Log) takeSpare() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.spare == nil {
		if l.failure != nil || (l.isClosing && l.lacksSpace()) {
			return cmp.Or(l.failure, errClosedWithoutSpace)
		}
		if l.isSpareUrgent = true; !l.isSpareNeeded {
			l.isSpareNeeded = true
			channels.SendSignal(l.maintenanceWakeup)
		}
		l.spareChanged.Wait()
	}
	l.active, l.spare = l.spare, nil
	l.active.file, l.active.buffer = l.wrapWithRetries(l.active.file), l.alignedBuffer
	l.active.segment.fileSize = int64(l.active.capacity)
	l.segments = append(l.segments, l.active.segment)
	channels.SendSignal(l.maintenanceWakeup)
	return nil
}
