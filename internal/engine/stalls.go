package engine

import (
	"slices"
	"time"
)

// recordFlushProgress starts GetFlushStallDuration again.
func (e *Engine) recordFlushProgress() {
	e.flushProgressTime.Store(new(time.Now()))
}

// GetFlushStallDuration returns how long the running flush has made no progress, or zero.
func (e *Engine) GetFlushStallDuration() time.Duration {
	if progressTime := e.flushProgressTime.Load(); progressTime != nil {
		return time.Since(*progressTime)
	}
	return 0
}

// HasUnflushedExpiry reports whether a flush must precede the deletion of expired tables.
func (e *Engine) HasUnflushedExpiry() bool {
	return slices.ContainsFunc(e.listCopies(), (*shardCopy).hasUnflushedExpiry)
}

func (c *shardCopy) hasUnflushedExpiry() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return !c.state.IsDamaged && c.state.ExpiryHorizon > c.durableState.ExpiryHorizon
}
