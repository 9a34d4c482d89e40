package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

var errMissingLog = errors.New("the log is missing, but the engine has copies whose latest writes may have been only there; " +
	"restore the log or, if the shards have other copies, empty the node's data directory to rebuild it")

// RecoveredCopy is the part of a copy's log that the engine has not flushed.
type RecoveredCopy struct {
	// Shard is zero for a damaged copy that has no readable record.
	Shard protocol.ShardID
	// Entries are consecutive and start right after the flushed seq_no.
	Entries []protocol.Entry
	// Committed is at least the flushed seq_no and at most that of the last entry.
	Committed uint64
	// IsDamaged means that synced entries may be lost. Entries is then what precedes the loss. The
	// flag survives restarts until the copy is dropped or receives entries.
	IsDamaged bool
	// PartialLog is nil unless this is a log copy. Its last committed entry then stands for the flushed one.
	PartialLog *lineage.PartialLog
}

// Open opens or creates the log. flushed gives the seq_no through which the engine durably holds
// each copy. The result has each copy that has records or is damaged, and all of it is durable.
func Open(options Options, flushed map[protocol.CopyID]uint64) (*Log, map[protocol.CopyID]*RecoveredCopy, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, nil, err
	}
	log := &Log{
		options:           options,
		writerWakeup:      make(chan struct{}, 1),
		maintenanceWakeup: make(chan struct{}, 1),
		writerDone:        make(chan struct{}),
		maintenanceDone:   make(chan struct{}),
		lazyMarker:        lazyMarker{wakeup: make(chan struct{}, 1), done: make(chan struct{})},
		retention:         retentionState{nextSegmentSize: min(initialSegmentSize, options.SegmentSize)},
		copies:            map[protocol.CopyID]*copyState{},
		pins:              map[uint64]pin{},
		commits:           commitState{unloggedSeqNos: map[protocol.CopyID]uint64{}},
		isSpareNeeded:     true,
		maxSize:           math.MaxInt64,
		// Record number 1 stands for all records of earlier processes.
		appendedRecordCount: 1,
		syncedRecordCount:   1,
	}
	log.directory = directory{retryingFS{FS: options.FS, log: log}, options.Directory}
	log.spareChanged.L, log.rangeFile.directory, log.rangeFile.marker.directory = &log.mutex, log.directory, log.getRetryingDirectory()
	log.rangeFile.marker.wrapFile = log.wrapWithRetries
	for readerID, target := range options.InitialPins {
		log.Pin(readerID, target.Copy, target.SeqNo, math.MaxInt64)
	}
	recovered, err := log.recoverCopies(flushed)
	if err != nil {
		_ = log.closeFiles()
		return nil, nil, fmt.Errorf("open log in %s: %w", options.Directory, err)
	}
	log.isRunning = true
	log.lazyMarker.isEnabled.Store(options.HasLazyMarker)
	go log.runWriter()
	go log.runMarkerWriter()
	go log.runMaintenance()
	return log, recovered, nil
}

func (l *Log) recoverCopies(flushed map[protocol.CopyID]uint64) (map[protocol.CopyID]*RecoveredCopy, error) {
	generations, err := l.directory.listGenerations(segmentSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(generations) == 0 && len(flushed) > 0 {
		return nil, errMissingLog
	}
	if err := l.directory.createDirectory(); err != nil {
		return nil, err
	}
	bounds, err := l.loadBounds(generations)
	if err := errors.Join(err, l.directory.removeTemporaryFile()); err != nil {
		return nil, err
	}
	loaded, err := l.directory.loadLog(flushed, bounds, l.options.SaveTornEntries)
	if err != nil {
		return nil, err
	}
	l.segments, l.retention.lastSequenceNumber, l.rangeFile.current = loaded.segments, bounds.last, bounds.syncMarker
	if len(l.segments) > 0 {
		l.retention.lastSequenceNumber = l.segments[len(l.segments)-1].getSequenceNumber()
	}
	if err := l.saveRecoveredPosition(loaded, bounds); err != nil {
		return nil, err
	}
	if loaded.hasGap {
		maps.Copy(loaded.shards, l.options.AssignedCopies)
		for copyID := range flushed {
			if _, isKnown := loaded.shards[copyID]; !isKnown {
				loaded.shards[copyID] = 0
			}
		}
	}
	recovered := map[protocol.CopyID]*RecoveredCopy{}
	for copyID := range loaded.shards {
		result, err := l.recoverCopy(loaded, copyID, flushed[copyID])
		if err != nil {
			return nil, err
		}
		if result != nil {
			recovered[copyID] = result
		}
	}
	// The damage must be durable before the files that prove it are removed.
	if len(l.pending) > 0 {
		if err := l.directory.saveDamagedRecords(recovered, flushed); err != nil {
			return nil, err
		}
		if err := l.writePendingWithoutGoroutines(); err != nil {
			return nil, err
		}
	}
	if l.retention.damagedFileIDs, err = l.directory.removeObsoleteDamagedFiles(recovered); err != nil {
		return nil, err
	}
	if err := l.saveBounds(); err != nil || len(l.segments) > 0 {
		return recovered, err
	}
	// A new log has a segment before the engine has a copy.
	if err := l.createSpareIfNeeded(nil); err != nil && !isNoSpaceError(err) {
		return nil, err
	}
	return recovered, nil
}

// copyHistory summarizes a copy's records since it was last dropped.
type copyHistory struct {
	lastKind, committed, truncationSeqNo uint64
}

func summarizeHistory(segments []*segment, copyID protocol.CopyID) copyHistory {
	history := copyHistory{truncationSeqNo: noTruncation}
	for index := len(segments) - 1; index >= 0 && history.truncationSeqNo > 0; index-- {
		if found := segments[index].extents[copyID]; found != nil {
			history.lastKind = cmp.Or(history.lastKind, found.lastKind)
			history.committed = max(history.committed, found.committed)
			history.truncationSeqNo = min(history.truncationSeqNo, found.truncationSeqNo)
		}
	}
	return history
}

// recoverCopy returns nil for a dropped copy. It buffers the records that persist new damage.
func (l *Log) recoverCopy(loaded *loadedLog, copyID protocol.CopyID, flushedSeqNo uint64) (*RecoveredCopy, error) {
	segments, history := loaded.segments, summarizeHistory(loaded.segments, copyID)
	if history.lastKind == kindDrop {
		return nil, nil
	}
	state := &copyState{shard: loaded.shards[copyID], flushedSeqNo: flushedSeqNo}
	var partial *lineage.PartialLog
	if flushedSeqNo == 0 {
		var err error
		if partial, err = l.loadPartialLog(loaded, copyID, history); err != nil {
			return nil, err
		} else if partial != nil {
			flushedSeqNo, state.isLogCopy = partial.Lineage.Last.SeqNo, true
		}
	}
	// A gap is harmless if later records replace everything that is not flushed.
	dependsOnGap := loaded.hasGap && history.truncationSeqNo > flushedSeqNo+1
	if dependsOnGap {
		segments = loaded.segmentsBeforeGap
	}
	views := collectExtents(segments, copyID, flushedSeqNo+1)
	entries, err := l.directory.readEntries(views, flushedSeqNo+1, math.MaxInt)
	if err != nil {
		return nil, err
	}
	state.lastSeqNo = flushedSeqNo + uint64(len(entries))
	l.copies[copyID] = state
	result := &RecoveredCopy{Shard: loaded.shards[copyID], Entries: entries, Committed: flushedSeqNo, PartialLog: partial}

	hasNewDamage := dependsOnGap
	for index := range views {
		hasNewDamage = hasNewDamage || views[index].lastSeqNo > state.lastSeqNo
	}
	if result.IsDamaged = hasNewDamage || history.lastKind == kindDamage; !result.IsDamaged {
		result.Committed = min(max(history.committed, flushedSeqNo), state.lastSeqNo)
		state.committedSeqNo = result.Committed
		return result, nil
	}
	if l.options.IsFlushedSeqNoUnknown[copyID] && !dependsOnGap && history.lastKind != kindDamage {
		return result, nil
	}
	state.damagedSeqNo = state.lastSeqNo + 1
	header := recordHeader{kind: kindDamage, shard: result.Shard, copyID: copyID, firstSeqNo: state.damagedSeqNo}
	if dependsOnGap {
		// The damage record comes first, so that no prefix of these records looks undamaged.
		header.firstSeqNo = flushedSeqNo + 1
		l.bufferRecord(header, nil)
		header.kind = kindRetain
		l.bufferEntries(header, entries)
	} else if hasNewDamage {
		l.bufferRecord(header, nil)
	}
	return result, nil
}

// writePendingWithoutGoroutines writes the buffered records to one new segment during Open.
func (l *Log) writePendingWithoutGoroutines() error {
	spare, err := l.directory.createSegment(l.getNextGeneration(), max(len(l.pending)+reservedSize, int(l.retention.nextSegmentSize)), nil)
	if err != nil {
		return err
	}
	l.publishSpare(spare)
	records := l.pending
	l.pending = nil
	return l.writeBatch(records, l.appendedRecordCount)
}
