package engine

import (
	"fmt"
	"sync"
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/writebuffer"
)

// shardCopy is the in-memory part of a copy. Its contents are active over frozen over the store's
// tables. frozen is cleared only after the store has its records, so a reader that captures all
// three under mutex sees exactly the contents at state.Applied.
type shardCopy struct {
	id protocol.CopyID

	mutex sync.RWMutex
	// state describes the contents with active, frozenState without it, and durableState without
	// either buffer. durableState is zero until the copy's first commit.
	state, frozenState, durableState storage.CopyState
	// active receives applied entries. It is nil until the first one, and activeSince is its time.
	active      *writebuffer.Buffer
	activeSince time.Time
	// frozen is being flushed, or waits for a retry of its flush.
	frozen                            *writebuffer.Buffer
	isDropped, isClosed, isInstalling bool
}

// checkUsable returns the reason why the copy refuses reads, or nil.
func (c *shardCopy) checkUsable() error {
	switch {
	case c.isClosed:
		return ErrClosed
	case c.isDropped:
		return newCopyError(c.id, ErrUnknownCopy)
	case c.state.IsDamaged:
		return newCopyError(c.id, ErrDamagedCopy)
	}
	return nil
}

func newCopyError(copyID protocol.CopyID, cause error) error {
	return fmt.Errorf("copyID=%d: %w", copyID, cause)
}

// getBufferedSize is the copy's share of Engine.bufferedSize. A damaged copy has none, because no flush
// could release it.
func (c *shardCopy) getBufferedSize() int64 {
	if c.state.IsDamaged {
		return 0
	}
	return c.active.GetSize() + c.frozen.GetSize()
}

// Apply applies committed entries, which must continue the copy's log without a gap. It skips
// entries that are already applied, and does nothing for an unknown copy. It never waits
// for the disk and retains no reference to entries, which reads see once it returns.
func (e *Engine) Apply(copyID protocol.CopyID, entries []protocol.Entry) {
	c := e.findCopy(copyID)
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.isDropped {
		return
	}
	previousSize := c.getBufferedSize()
	for i := range entries {
		if i%writebuffer.PrefetchCount == 0 {
			c.active.PrefetchSlots(entries[i:])
		}
		if entries[i].SeqNo > c.state.Applied.SeqNo {
			e.applyEntry(c, &entries[i])
		}
	}
	growth := c.getBufferedSize() - previousSize
	if size := e.bufferedSize.Add(growth); size >= e.limits.flush && size-growth < e.limits.flush {
		e.signalFlusher()
	}
}

func (e *Engine) applyEntry(c *shardCopy, entry *protocol.Entry) {
	if entry.SeqNo != c.state.Applied.SeqNo+1 {
		invariant.ReportViolation("entry %v does not follow applied position %v of copyID=%d",
			entry.Position, c.state.Applied, c.id)
	}
	if c.active == nil {
		c.active, c.activeSince = &writebuffer.Buffer{}, time.Now()
		e.signalFlusher() // It schedules the flush by age.
	}
	c.state.Applied = entry.Position
	switch entry.Operation {
	case protocol.OperationCreate:
		c.state.DocumentCount++
	case protocol.OperationDelete:
		c.state.DocumentCount--
	case protocol.OperationPurge:
		// The limit keeps later tombstones visible, whatever the entry says.
		c.state.PurgeHorizon = max(c.state.PurgeHorizon, min(entry.Version, entry.SeqNo))
	case protocol.OperationChecksum:
		if !c.state.IsDamaged {
			e.checksums.addJob(c.id, entry.SeqNo, e.captureView(c, ""))
		}
	}
	if entry.Operation.HasKey() {
		var header [storage.MaxValueHeaderSize]byte
		c.active.Put(entry.Key, storage.AppendValueHeader(header[:0], entry), entry.Source)
	}
}

// lockReadableCopy returns a usable copy with its mutex locked for reading.
func (e *Engine) lockReadableCopy(copyID protocol.CopyID) (*shardCopy, error) {
	c := e.findCopy(copyID)
	if c == nil {
		return nil, newCopyError(copyID, ErrUnknownCopy)
	}
	c.mutex.RLock()
	if err := c.checkUsable(); err != nil {
		c.mutex.RUnlock()
		return nil, err
	}
	return c, nil
}

// discardMemory releases the buffers and checksum jobs of a dropped copy, whose mutex must be locked.
func (e *Engine) discardMemory(c *shardCopy) {
	e.bufferedSize.Add(-c.getBufferedSize())
	c.active, c.frozen = nil, nil
	e.checksums.discardCopy(c.id)
}
