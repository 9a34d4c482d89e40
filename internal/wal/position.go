package wal

import (
	"math"

	"syncset/internal/channels"
)

// A position orders the durable states of one log. It has a segment's sequence number in its high 32 bits, and an offset in the low ones.

// GetSyncedPosition returns the end of the last synced batch. After any crash or power loss, Options.SavePosition gets
// at least that. It never blocks.
func (l *Log) GetSyncedPosition() uint64 {
	return l.syncedPosition.Load()
}

// AdvancePosition soon raises the synced position, for data that the node has stored outside the log. It never blocks.
func (l *Log) AdvancePosition() {
	l.mutex.Lock()
	l.bufferRecord(recordHeader{kind: kindDrop, copyID: paddingCopyID}, nil)
	l.mutex.Unlock()
	channels.SendSignal(l.writerWakeup)
}

func buildPosition(sequenceNumber, offset uint64) uint64 {
	return sequenceNumber<<32 | min(offset, math.MaxUint32)
}

// recordSyncedBatch follows the sync of records in the active segment. It ignores an end record, which recovery may replace.
func (l *Log) recordSyncedBatch(records []byte) {
	if header, _ := parseHeader(records); header.kind != kindEnd {
		l.syncedPosition.Store(buildPosition(l.active.segment.getSequenceNumber(), uint64(l.active.size)))
	}
}

// saveRecoveredPosition precedes the repair of any damage, after which the next Open could not tell that records were lost.
func (l *Log) saveRecoveredPosition(loaded *loadedLog, bounds *logBounds) error {
	if l.options.SavePosition == nil {
		return nil
	}
	offset := uint64(math.MaxUint32) // A trimmed or indexed segment was closed, so no state of the log ends later in it.
	if count := len(loaded.segments); count > 0 && !loaded.segments[count-1].hasIndexFile {
		offset = bounds.syncedSize &^ (blockSize - 1) // The end record follows the last batch, in a block of its own.
	}
	return l.options.SavePosition(buildPosition(l.retention.lastSequenceNumber, offset), !loaded.hasGap)
}
