// Package wal is a node's write-ahead log: one group-committed sequence of records for all copies,
// stored in preallocated, recycled segments.
//
// Callers encode records into a buffer. The writer goroutine writes that buffer with one fdatasync, and indexes it.
// The sync marker records that with another, usually later (see lazy_marker.go). The maintenance goroutine prepares the next
// segment, saves the indexes of closed segments and enforces retention. No goroutine holds Log.mutex during I/O.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
)

// Defaults for the zero values of Options.
const (
	DefaultSegmentSize   = 16 << 20
	DefaultRetentionSize = 2 << 30
	DefaultRetentionAge  = 12 * time.Hour
)

const (
	minSegmentSize = 16 << 10
	maxSegmentSize = 1 << 30
	// maxRecordEntrySize is the size at which an append is split into several records.
	maxRecordEntrySize = 128 << 10
)

// ErrTrimmed reports that the log does not hold a readable entry at the requested seq_no.
var ErrTrimmed = errors.New("log entry is not retained")

// Options configures a Log. The callbacks are required, and run on the log's goroutines.
type Options struct {
	// FS defaults to the operating system's file system.
	FS        vfs.FS
	Directory string
	// SegmentSize is the size that segments grow to. The first ones are smaller.
	SegmentSize int64
	// RetentionSize and RetentionAge bound the flushed entries that are kept for catch-up.
	RetentionSize int64
	RetentionAge  time.Duration
	// ExpectsSegmentRange and ExpectsSyncMarker mean that every release that can have written the log
	// records these, so that their absence is a loss.
	ExpectsSegmentRange, ExpectsSyncMarker bool
	// HasLazyMarker means that an earlier process can have called EnableLazyMarker, and that no release before 0.5.0 has
	// written the log since. Open then finds the reported batches by their filler, and calls EnableLazyMarker.
	HasLazyMarker bool
	// IsFlushedSeqNoUnknown has the copies whose engine position is unreadable. Entries that seem to be missing
	// may be flushed, so Open records no damage for them, and the log keeps the later ones.
	IsFlushedSeqNoUnknown map[protocol.CopyID]bool
	// AssignedCopies has the shards of copies that the engine may not have stored yet. A gap damages them too.
	AssignedCopies map[protocol.CopyID]protocol.ShardID
	// InitialPins has the pins by reader id that Open sets, without a time limit, before it trims anything.
	InitialPins map[uint64]PinTarget
	// SavePosition, which may be nil, gets the end of the log during Open. isKnown is false if synced records are lost. See position.go.
	SavePosition func(position uint64, isKnown bool) error
	// SaveTornEntries, unless nil, must make its argument durable. Open calls it before it cuts readable records from
	// a torn batch. If it fails, Open fails and leaves those records in the log.
	SaveTornEntries func([]TornEntries) error
	// PrepareReport, unless nil, runs between a batch's sync and OnSynced, and counts as a part of that sync. An error stops the log.
	PrepareReport func() error
	// OnSynced reports that all appends before Sync(batch) are durable and readable.
	OnSynced func(batch uint64)
	// OnFailure reports the first failed write or fsync. The log writes nothing afterwards.
	OnFailure func(error)
	// RequestFlush asks the engine to flush, because unflushed entries prevent trimming.
	RequestFlush func()
}

func (o *Options) applyDefaults() error {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.SegmentSize = cmp.Or(o.SegmentSize, DefaultSegmentSize)
	o.RetentionSize = cmp.Or(o.RetentionSize, DefaultRetentionSize)
	o.RetentionAge = cmp.Or(o.RetentionAge, DefaultRetentionAge)
	if o.SegmentSize < minSegmentSize || o.SegmentSize > maxSegmentSize {
		return fmt.Errorf("log segment size %d is outside [%d, %d]", o.SegmentSize, minSegmentSize, maxSegmentSize)
	}
	if o.RetentionSize < 0 || o.RetentionAge < 0 {
		return fmt.Errorf("log retention size %d and age %s must not be negative", o.RetentionSize, o.RetentionAge)
	}
	return nil
}

// copyState describes a copy including its records that are not synced yet.
type copyState struct {
	shard        protocol.ShardID
	flushedSeqNo uint64
	lastSeqNo    uint64
	// committedSeqNo is the highest that a record marks as committed.
	committedSeqNo uint64
	// damagedSeqNo is the first lost entry of a damaged copy, or zero.
	damagedSeqNo uint64
	// unreadableSeqNo is the highest seq_no that Read failed to return although later ones exist.
	unreadableSeqNo uint64
	// truncationRecordNumber is the number of the latest record that may have discarded entries.
	truncationRecordNumber uint64
	isLogCopy              bool
}

// Log is safe for concurrent use.
type Log struct {
	options    Options
	directory  directory
	rangeFile  rangeFile
	lazyMarker lazyMarker
	// isRunning is false during Open.
	isRunning bool

	writerWakeup, maintenanceWakeup chan struct{}
	writerDone, maintenanceDone     chan struct{}
	// active belongs to the writer goroutine. It is nil between segments.
	active *segmentWriter
	// alignedBuffer passes segmentWriter.buffer from one active segment to the next.
	alignedBuffer []byte
	// retention belongs to the maintenance goroutine.
	retention retentionState
	// syncedPosition is the result of GetSyncedPosition.
	syncedPosition atomic.Uint64

	mutex   sync.Mutex
	copies  map[protocol.CopyID]*copyState
	pins    map[uint64]pin // by reader id
	commits commitState
	// segments is ordered by generation and excludes the spare.
	segments []*segment
	// pending holds the encoded records that the writer has not taken yet.
	pending []byte
	// fullBuffers precede pending, and have fullSize bytes. Growing a large buffer would copy it.
	fullBuffers [][]byte
	fullSize    int
	// Records are numbered consecutively within a process.
	appendedRecordCount, syncedRecordCount uint64
	requestedBatch                         uint64
	// markedRecordNumber is that of the latest record whose batch must wait for the sync marker.
	markedRecordNumber uint64
	// requestTime and writingRequestTime are the times of the oldest Sync call that the writer has
	// not taken, and of the oldest that it is serving. They are zero if there is none.
	requestTime, writingRequestTime time.Time
	// recentBatchSizes are those of the writer's latest batches, the running one included.
	recentBatchSizes [3]int
	// spare is the next segment. spareChanged signals the conditions that takeSpare waits for.
	spare         *segmentWriter
	spareChanged  sync.Cond
	isSpareNeeded bool
	// isSpareUrgent means that the active segment is missing or half full.
	isSpareUrgent bool
	// lacksSpareSpace means that the creation of a spare has lacked space. spaceWaiterCount counts the waits of repeatUntilSpace.
	lacksSpareSpace  bool
	spaceWaiterCount int
	// maxSize is the total size of segments that the disk has room for.
	maxSize int64
	// isAwaitingSync makes the writer wake the maintenance goroutine after the next batch.
	isAwaitingSync bool
	// Segments through erasedSequenceNumber are deleted as soon as possible, and never recycled.
	erasedSequenceNumber uint64
	isErasureRequested   bool
	// trimmingSequenceNumber is that of a segment that has left segments, while its file still exists. Otherwise it is zero.
	trimmingSequenceNumber uint64
	isClosing              bool
	failure                error
}

// Append replaces the copy's entries from entries[0].SeqNo on with entries, which must be
// consecutive and not empty, and records that the copy's log is committed through seq_no committed.
// It copies its input and never blocks.
func (l *Log) Append(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendLocked(shard, copyID, entries, committed)
}

// appendLocked requires l.mutex.
func (l *Log) appendLocked(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	state := l.copies[copyID]
	if state == nil {
		state = &copyState{truncationRecordNumber: l.appendedRecordCount + 1}
		l.copies[copyID] = state
	}
	if entries[0].SeqNo <= state.lastSeqNo {
		state.truncationRecordNumber = l.appendedRecordCount + 1
	}
	state.lastSeqNo, state.damagedSeqNo = entries[len(entries)-1].SeqNo, 0
	state.shard, state.committedSeqNo = shard, max(state.committedSeqNo, committed)
	if len(l.pending) >= fullBufferSize {
		l.fullBuffers, l.fullSize, l.pending = append(l.fullBuffers, l.pending), l.fullSize+len(l.pending), nil
	}
	l.bufferEntries(recordHeader{kind: kindReplace, shard: shard, copyID: copyID, committed: committed}, entries)
}

// bufferEntries splits entries into records of bounded size, which hold whole atomic groups. It requires l.mutex.
func (l *Log) bufferEntries(header recordHeader, entries []protocol.Entry) {
	committed := header.committed
	for len(entries) > 0 {
		count := len(protocol.SelectEntryPrefix(entries, maxRecordEntrySize))
		header.firstSeqNo, header.entryCount = entries[0].SeqNo, uint64(count)
		// A crash can keep this record and lose the next, so it marks no later entry as committed.
		header.committed = min(committed, header.getLastSeqNo())
		l.growPending(entries[:count])
		l.bufferRecord(header, entries[:count])
		entries = entries[count:]
	}
}

// growPending doubles a full buffer up to fullBufferSize. Growth by append would copy a large batch four times. It requires l.mutex.
func (l *Log) growPending(entries []protocol.Entry) {
	requiredSize := len(l.pending)
	for i := range entries {
		requiredSize += entries[i].GetSize()
	}
	if requiredSize <= cap(l.pending) || requiredSize > fullBufferSize {
		return
	}
	// A power of two does not skip maxIdleBufferSize, above which the writer discards the buffer. slices.Grow would round it up.
	capacity := 1 << bits.Len(uint(requiredSize-1))
	if capacity == fullBufferSize {
		capacity += maxRecordEntrySize // The last record ends beyond fullBufferSize.
	}
	grown := make([]byte, capacity)
	copy(grown, l.pending)
	l.pending = grown[:len(l.pending)]
}

// bufferRecord requires l.mutex.
func (l *Log) bufferRecord(header recordHeader, entries []protocol.Entry) {
	l.pending = appendRecord(l.pending, header, entries)
	l.appendedRecordCount++
}

// Sync requests a call of OnSynced with at least batch, once all earlier appends are durable.
// Batches are positive and increase. It never blocks.
func (l *Log) Sync(batch uint64) {
	l.mutex.Lock()
	l.requestedBatch = batch
	if l.requestTime.IsZero() {
		l.requestTime = time.Now()
	}
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
}

// MarkFlushed records that the engine durably holds each copy through the given seq_no.
func (l *Log) MarkFlushed(flushed map[protocol.CopyID]uint64) {
	l.mutex.Lock()
	for copyID, seqNo := range flushed {
		if state := l.copies[copyID]; state != nil {
			state.flushedSeqNo = max(state.flushedSeqNo, seqNo)
		}
	}
	l.mutex.Unlock()
	channels.SendSignal(l.maintenanceWakeup)
}

// DropCopy discards the copy's entries. It never blocks, and the drop soon becomes durable.
func (l *Log) DropCopy(copyID protocol.CopyID) {
	l.mutex.Lock()
	if l.copies[copyID] != nil {
		delete(l.copies, copyID)
		l.bufferRecord(recordHeader{kind: kindDrop, copyID: copyID}, nil)
	}
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
	channels.SendSignal(l.maintenanceWakeup)
}

// discountPendingSyncs subtracts duration from GetPendingSyncDuration.
func (l *Log) discountPendingSyncs(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, requestTime := range []*time.Time{&l.requestTime, &l.writingRequestTime} {
		if !requestTime.IsZero() {
			*requestTime = requestTime.Add(min(duration, time.Since(*requestTime)))
		}
	}
}

// GetPendingSyncDuration returns the age of the oldest unanswered Sync call, or zero. It counts only one of
// a batch's fsyncs, so that the marker's does not make a slow disk look hung.
func (l *Log) GetPendingSyncDuration() time.Duration {
	l.mutex.Lock()
	oldest := cmp.Or(l.writingRequestTime, l.requestTime)
	l.mutex.Unlock()
	if oldest.IsZero() {
		return 0
	}
	return time.Since(oldest)
}

// GetPendingSize returns the bytes of the appended records that wait for the writer.
func (l *Log) GetPendingSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.fullSize + len(l.pending)
}

// GetRecentBatchSize returns the bytes that a pending or just answered Sync call can have waited for.
func (l *Log) GetRecentBatchSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recentBatchSizes[0] + l.recentBatchSizes[1] + l.recentBatchSizes[2]
}

// Close makes all appends durable, without calling OnSynced, and stops the log.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.isClosing = true
	l.spareChanged.Broadcast()
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
	<-l.maintenanceDone
	<-l.writerDone
	<-l.lazyMarker.done
	return l.closeFiles()
}

// closeFiles returns the log's failure, if any. It requires that no goroutine of the log runs.
func (l *Log) closeFiles() error {
	err := l.failure
	for _, writer := range []*segmentWriter{l.active, l.spare} {
		if writer != nil {
			err = errors.Join(err, writer.file.Close())
		}
	}
	l.active, l.spare = nil, nil
	l.rangeFile.mutex.Lock()
	defer l.rangeFile.mutex.Unlock()
	return errors.Join(err, l.rangeFile.closeFile(), l.rangeFile.marker.closeFile())
}

// reportFailure stops the log. A failed fsync is never retried, because the kernel may have
// discarded the dirty pages.
func (l *Log) reportFailure(err error) {
	err = fmt.Errorf("log in %s failed: %w", l.options.Directory, err)
	l.mutex.Lock()
	isReported := l.failure == nil && !l.isClosing
	l.failure = cmp.Or(l.failure, err)
	l.spareChanged.Broadcast()
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
	if isReported {
		l.options.OnFailure(err)
	}
}
