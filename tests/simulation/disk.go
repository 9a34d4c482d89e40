package simulation

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/suffix"
)

// engineState is the contents of one copy's storage engine. Assignment copies it.
type engineState struct {
	applied   protocol.Position
	documents [keyCount]protocol.Document
	summary   partition.Summary
	// log has all applied entries. Only the checker reads it.
	log *logNode
}

func (e *engineState) applyEntry(entry *protocol.Entry) {
	e.applied, e.summary, e.log = entry.Position, e.summary.Clone(), e.log.appendEntry(entry)
	e.summary.ApplyEntry(entry)
	if entry.Operation.HasKey() {
		e.documents[getKeyIndex(entry.Key)] = entry.ToDocument()
	}
	for i := range e.documents {
		if stored := &e.documents[i]; !e.summary.IsVisible(stored.SeqNo, stored.IsLive) {
			*stored = protocol.Document{}
		}
	}
}

// storedCopy is one copy's data. Everything except engine survives a crash.
type storedCopy struct {
	shard protocol.ShardID
	id    protocol.CopyID
	// log holds the fsynced entries that are not trimmed. Its elements are never overwritten, so disk
	// images share them.
	log       []protocol.Entry
	committed uint64
	engine    engineState
	flushed   engineState
	isCorrupt bool
	// isRepairable marks a corruption that ends by itself, as read errors do.
	isRepairable bool
	// isDropped copies are deleted by the next engine flush. A crash before that restores them.
	isDropped bool
	isLogCopy bool
}

// getLogAfter returns the fsynced entries after seqNo, or nil if the next one is trimmed or absent.
func (c *storedCopy) getLogAfter(seqNo uint64) []protocol.Entry {
	if len(c.log) == 0 || seqNo+1 < c.log[0].SeqNo || seqNo >= c.log[len(c.log)-1].SeqNo {
		return nil
	}
	return c.log[seqNo+1-c.log[0].SeqNo:]
}

// getLastDurable returns the last position that survives a crash.
func (c *storedCopy) getLastDurable() protocol.Position {
	if len(c.log) > 0 {
		return c.log[len(c.log)-1].Position
	}
	return c.flushed.applied
}

// holdsDurably reports whether a committed position survives a crash. The checker has verified that
// the engine holds only committed entries.
func (c *storedCopy) holdsDurably(position protocol.Position) bool {
	if position.SeqNo <= c.flushed.applied.SeqNo {
		return true
	}
	entries := c.getLogAfter(position.SeqNo - 1)
	return len(entries) > 0 && entries[0].Position == position
}

// logRecord is one AppendLog call that is not fsynced yet.
type logRecord struct {
	copy      *storedCopy
	entries   []protocol.Entry
	committed uint64
}

// disk is a node's data directory.
type disk struct {
	nodeID protocol.NodeID
	// savedState is nil before the first registration.
	savedState *cluster.State
	// appliedState is the latest that a process on this disk has applied. Only the checker reads it.
	appliedState *cluster.State
	copies       []*storedCopy
	unsynced     []logRecord
	// quarantine is durable. Its elements are never overwritten.
	quarantine []suffix.Suffix
	// syncedCount is the number of records that precede unsynced.
	syncedCount int
	// initialPosition is the log's position before those records. startStamp is that of the first start under some incarnation.
	initialPosition uint64
	startStamp      *protocol.DiskStamp
	peerStamps      *protocol.NodeStamps
}

func (d *disk) findCopy(id protocol.CopyID) *storedCopy {
	for _, stored := range d.copies {
		if stored.id == id && !stored.isDropped {
			return stored
		}
	}
	return nil
}

// syncRecords makes the first count unsynced records durable.
func (d *disk) syncRecords(count int, checker *checker) {
	for _, record := range d.unsynced[:count] {
		stored := record.copy
		stored.committed = max(stored.committed, record.committed)
		first := record.entries[0].SeqNo
		if last := stored.getLastDurable().SeqNo; first > last+1 || first <= stored.engine.applied.SeqNo {
			reportViolation("log", "copy %d appends seq_no=%d with last=%d applied=%s", stored.id, first, last, stored.engine.applied)
		}
		if replaced := stored.getLogAfter(first - 1); len(replaced) > 0 {
			stored.log = slices.Clip(stored.log[:len(stored.log)-len(replaced)])
		}
		stored.log = append(stored.log, record.entries...)
		checker.recordFsync(stored, record.entries)
	}
	d.unsynced, d.syncedCount = d.unsynced[count:], d.syncedCount+count
}

// flushEngine makes the engine durable, and trims each log to retainedCount flushed entries.
func (d *disk) flushEngine(retainedCount int) {
	d.copies = slices.DeleteFunc(d.copies, func(stored *storedCopy) bool { return stored.isDropped })
	for _, stored := range d.copies {
		stored.flushed = stored.engine
		keptCount := retainedCount + len(stored.getLogAfter(stored.flushed.applied.SeqNo))
		stored.log = stored.log[max(0, len(stored.log)-keptCount):]
	}
}

// cloneDurableState returns the disk as a power loss would leave it.
func (d *disk) cloneDurableState() *disk {
	image := &disk{nodeID: d.nodeID, savedState: d.savedState, appliedState: d.appliedState, quarantine: d.quarantine}
	image.initialPosition, image.startStamp, image.peerStamps = d.getStamp().LogPosition, d.startStamp, d.peerStamps
	for _, stored := range d.copies {
		cloned := *stored
		cloned.log, cloned.engine, cloned.isDropped = slices.Clip(stored.log), stored.flushed, false
		cloned.isCorrupt = stored.isCorrupt && !stored.isRepairable
		image.copies = append(image.copies, &cloned)
	}
	return image
}

// listRecoveredCopies returns what a starting node reads. Corruption may stay undetected for a while.
func (d *disk) listRecoveredCopies(detectsCorruption bool) (recovered []replication.RecoveredCopy) {
	for _, stored := range d.copies {
		recovered = append(recovered, replication.RecoveredCopy{
			Shard: stored.shard, Copy: stored.id, Applied: stored.flushed.applied, Committed: stored.committed,
			Entries: stored.getLogAfter(stored.flushed.applied.SeqNo), IsDamaged: stored.isCorrupt && detectsCorruption,
			PartialLog: stored.getPartialLog(),
		})
	}
	return recovered
}
