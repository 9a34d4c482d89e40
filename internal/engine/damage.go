package engine

import (
	"context"
	"errors"
	"fmt"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// ErrUnreadable reports a failed system call on a copy's files. The same read may succeed later.
var ErrUnreadable = storage.ErrUnreadable

// handleReadError calls reportReadError, and returns the error for the reader.
func (e *Engine) handleReadError(copyID protocol.CopyID, err error) error {
	e.reportReadError(copyID, err)
	if errors.Is(err, storage.ErrCorrupted) {
		return newCopyError(copyID, fmt.Errorf("%w: %w", ErrDamagedCopy, err))
	}
	return err
}

// reportReadError marks the copy damaged only if bytes were read and are invalid.
func (e *Engine) reportReadError(copyID protocol.CopyID, err error) {
	if errors.Is(err, storage.ErrCorrupted) {
		e.MarkDamaged(copyID, err)
	} else if errors.Is(err, ErrUnreadable) && e.options.OnUnreadable != nil {
		e.options.OnUnreadable(copyID, err)
	}
}

// MarkDamaged stops a copy's reads and flushes, and calls OnDamaged unless the copy was damaged already.
func (e *Engine) MarkDamaged(copyID protocol.CopyID, cause error) {
	e.copiesMutex.RLock() // The store can report a copy before Open, which holds this lock, has set e.store.
	store := e.store
	e.copiesMutex.RUnlock()
	store.DistrustTables(copyID)
	if e.setDamaged(copyID, true) {
		e.options.Logger.Error("copy is damaged", "copy", copyID, "error", cause)
		if e.options.OnDamaged != nil && e.lifetime.Err() == nil {
			e.options.OnDamaged(copyID)
		}
	}
}

// RestoreCopy makes a damaged copy usable again, with all entries that were applied to it. The caller
// has just validated it. The result is false if the copy is not damaged, or has lost whole tables.
func (e *Engine) RestoreCopy(copyID protocol.CopyID) bool {
	return e.store.HasAllTables(copyID) && e.setDamaged(copyID, false)
}

func (e *Engine) setDamaged(copyID protocol.CopyID, isDamaged bool) (hasChanged bool) {
	c := e.findCopy(copyID)
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDropped || c.state.IsDamaged == isDamaged {
		return false
	}
	previousSize := c.getBufferedSize()
	c.state.IsDamaged = isDamaged
	e.bufferedSize.Add(c.getBufferedSize() - previousSize)
	e.checksums.discardCopy(c.id)
	e.signalFlusher()
	return true
}

// ValidateCopy reads every file of a copy, damaged or not, and verifies its checksums. A mismatch makes
// the copy damaged. throttle precedes each read with its size in bytes, and may fail only once ctx has
// ended. The call must return before Close.
func (e *Engine) ValidateCopy(ctx context.Context, copyID protocol.CopyID, throttle func(size int) error) error {
	err := e.store.ValidateTables(ctx, copyID, throttle)
	if errors.Is(err, storage.ErrCorrupted) {
		return e.handleReadError(copyID, err)
	}
	return err
}

// ListCopies returns the ids of all copies, each with whether it is damaged.
func (e *Engine) ListCopies() map[protocol.CopyID]bool {
	isDamaged := map[protocol.CopyID]bool{}
	for _, c := range e.listCopies() {
		c.mutex.RLock()
		isDamaged[c.id] = c.state.IsDamaged
		c.mutex.RUnlock()
	}
	return isDamaged
}
