package wal

import (
	"sync/atomic"
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
)

// lazyMarkerDelay separates a batch's fdatasync from the start of its marker's write, which should end within 100 ms.
const lazyMarkerDelay = 80 * time.Millisecond

// lazyMarker connects the writer with the goroutine that writes the sync marker after a batch was reported. Until
// then the batch proves itself (see filler.go), unless the disk reverts a synced write.
type lazyMarker struct {
	isEnabled atomic.Bool
	// syncedPosition has the active segment's sequence number in its high half, and its synced size in the low half.
	syncedPosition atomic.Uint64
	wakeup, done   chan struct{}
	// isSuspended belongs to the writer goroutine. It means that the running batch has a record of AppendWithMarker.
	isSuspended bool
}

// EnableLazyMarker lets a batch be reported before its sync marker is durable. Every later Open, also after a
// power loss, must have Options.HasLazyMarker.
func (l *Log) EnableLazyMarker() {
	l.lazyMarker.isEnabled.Store(true)
}

// AppendWithMarker is an Append whose batch waits for its sync marker. It is for entries that no other log has.
// It never blocks.
func (l *Log) AppendWithMarker(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markedRecordNumber = l.appendedRecordCount + 1
	l.appendLocked(shard, copyID, entries, committed)
}

// appendBatch makes sealed records durable, and then writes or schedules the marker that proves it.
func (l *Log) appendBatch(records []byte) error {
	f, writer := &l.rangeFile, l.active
	// The first batch adds its segment to the range.
	isFirstBatch := writer.size == 0
	if l.lazyMarker.isEnabled.Load() && !l.lazyMarker.isSuspended && !isFirstBatch {
		isAmbiguous, err := writer.appendDurably(records)
		if err != nil {
			return err
		}
		l.lazyMarker.syncedPosition.Store(writer.segment.getSequenceNumber()<<32 | uint64(writer.size))
		if isAmbiguous {
			return l.writeLazyMarker()
		}
		channels.SendSignal(l.lazyMarker.wakeup)
		return nil
	}
	// Recovery without HasLazyMarker requires that no trim writes a marker while the batch can be torn.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	startTime := time.Now()
	if _, err := writer.appendDurably(records); err != nil {
		return err
	}
	if header, _ := parseHeader(records); header.kind == kindEnd && !isFirstBatch {
		return nil // Recovery replaces a lost end record.
	}
	l.discountPendingSyncs(time.Since(startTime))
	f.current.last, f.current.generation, f.current.syncedSize = writer.segment.getSequenceNumber(), writer.segment.generation, uint64(writer.size)
	return f.writeFiles(isFirstBatch)
}

// runMarkerWriter writes a last marker when the writer has ended.
func (l *Log) runMarkerWriter() {
	defer close(l.lazyMarker.done)
	for isLast := false; !isLast; {
		select {
		case <-l.lazyMarker.wakeup:
		case <-l.writerDone:
		}
		select {
		case <-time.After(lazyMarkerDelay):
		case <-l.writerDone:
			isLast = true
		}
		if err := l.writeLazyMarker(); err != nil {
			l.reportFailure(err)
			return
		}
	}
}

func (l *Log) writeLazyMarker() error {
	l.mutex.Lock()
	failure := l.failure
	l.mutex.Unlock()
	f := &l.rangeFile
	f.mutex.Lock()
	defer f.mutex.Unlock()
	position := l.lazyMarker.syncedPosition.Load()
	sequenceNumber, syncedSize := position>>32, uint64(uint32(position))
	if failure != nil || sequenceNumber != f.current.generation>>32 || syncedSize <= f.current.syncedSize {
		return failure
	}
	f.current.syncedSize = syncedSize
	return f.writeFiles(false)
}
