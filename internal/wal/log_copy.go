package wal

import (
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// A log copy has no engine. Its first entry is a protocol.OperationLogStart, and none of its entries is ever flushed,
// so trimming and erasure append them again, like those of any copy that cannot flush.

// logCopyReadSize bounds the memory that Open needs for the committed entries of a log copy.
const logCopyReadSize = 4 << 20

// CreateLogCopy starts a copy whose entries follow start.Last. It never blocks.
func (l *Log) CreateLogCopy(shard protocol.ShardID, copyID protocol.CopyID, start lineage.Lineage) {
	l.Append(shard, copyID, []protocol.Entry{{Position: start.Last, Operation: protocol.OperationLogStart, Source: start.EncodeLogStart()}}, 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.copies[copyID].isLogCopy = true
}

// ParseLogStart returns the empty log that entry starts, or nil if entry is not the first of a log copy.
func ParseLogStart(entry *protocol.Entry) *lineage.PartialLog {
	if entry.Operation != protocol.OperationLogStart {
		return nil
	}
	partial, _ := lineage.NewPartialLog(entry.Source) // Without a start, the following entries count as damaged.
	return partial
}

// loadPartialLog reads a log copy through its last committed entry, or up to the first unreadable one. It returns nil for
// any other copy, and for a log copy that may have had records in a gap.
func (l *Log) loadPartialLog(loaded *loadedLog, copyID protocol.CopyID, history copyHistory) (*lineage.PartialLog, error) {
	views, firstSeqNo := collectExtents(loaded.segments, copyID, 1), uint64(math.MaxUint64)
	for index := range views {
		firstSeqNo = min(firstSeqNo, views[index].firstSeqNo)
	}
	entries, err := l.directory.readEntries(views, firstSeqNo, 1)
	if err != nil || len(entries) == 0 || loaded.hasGap && history.truncationSeqNo > firstSeqNo {
		return nil, err
	}
	partial := ParseLogStart(&entries[0])
	for partial != nil && partial.Lineage.Last.SeqNo < history.committed {
		lastSeqNo := partial.Lineage.Last.SeqNo
		if entries, err = l.directory.readEntries(views, lastSeqNo+1, logCopyReadSize); err != nil || len(entries) == 0 {
			break
		}
		partial.AppendCommitted(entries[:min(uint64(len(entries)), history.committed-lastSeqNo)])
	}
	return partial, err
}

// canFlushRelease reports whether any of the copies has an engine.
func (l *Log) canFlushRelease(copyIDs []protocol.CopyID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, copyID := range copyIDs {
		if state := l.copies[copyID]; state != nil && !state.isLogCopy {
			return true
		}
	}
	return false
}

// ListLogCopies returns the shard's log copies whose first entry is readable, and changes no file.
func ListLogCopies(fileSystem vfs.FS, path string, shard protocol.ShardID) []protocol.CopyID {
	isLogCopy := map[protocol.CopyID]bool{}
	for _, suffix := range []string{segmentSuffix, damagedSuffix} {
		// SalvageEntries names the unreadable files.
		_ = directory{fileSystem, path}.visitValidRecords(suffix, func(header *recordHeader, record []byte) {
			if header.kind == kindDrop {
				delete(isLogCopy, header.copyID)
			} else if header.shard == shard && header.entryCount > 0 {
				entries, _ := protocol.DecodeEntries(nil, record[header.headerSize:]) // The checksum is valid.
				if len(entries) > 0 && ParseLogStart(&entries[0]) != nil {
					isLogCopy[header.copyID] = true
				}
			}
		})
	}
	return slices.Sorted(maps.Keys(isLogCopy))
}
