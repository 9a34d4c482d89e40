package engine

import (
	"slices"

	"syncset/internal/engine/storage"
)

// unmeasuredFlushPercent is the assumed size of a copy's first flush with postings, relative to its buffer. A secondary
// index on an array can have a hundred postings per document, and its spill tables exist beside the result.
const unmeasuredFlushPercent = 800

// EstimateFlushSize returns the disk space that a flush of all copies would need, with their postings.
func (e *Engine) EstimateFlushSize() int64 {
	size := e.GetBufferedSize()
	if e.options.GetDefinitions == nil {
		return size
	}
	for _, c := range e.listCopies() {
		c.mutex.RLock()
		bufferedSize, shard := c.getBufferedSize(), c.state.Shard
		c.mutex.RUnlock()
		if bufferedSize == 0 {
			continue
		}
		percent := c.flushPercent.Load()
		if percent == 0 {
			if definitions, _ := e.options.GetDefinitions(shard); len(definitions) > 0 {
				percent = unmeasuredFlushPercent
			}
		}
		size += bufferedSize * max(percent-100, 0) / 100
	}
	return size
}

// recordFlushSize follows the writing of buffers with bufferedSize bytes to table. Without postings it leaves the copy
// unmeasured, for a later secondary index.
func (c *shardCopy) recordFlushSize(table *storage.TableWriter, bufferedSize int64) {
	const minMeasuredSize = 64 << 10 // A smaller flush consists mostly of the tables' footers.
	if documentSize, postingSize := table.GetWrittenSizes(); postingSize == 0 {
		c.flushPercent.Store(0)
	} else if bufferedSize >= minMeasuredSize {
		c.flushPercent.Store(max(100*(documentSize+2*postingSize)/bufferedSize, 1))
	}
}

// listNextBuffers returns the copy's buffers for one commit: the oldest, and with includesExpiry all through the latest
// that expires a document of it. They are written with the last one's state, so expired documents need no space.
func (c *shardCopy) listNextBuffers(includesExpiry bool) []frozenBuffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state.IsDamaged {
		return nil
	}
	includesExpiry = includesExpiry && c.state.ExpiryHorizon > c.durableState.Applied.SeqNo
	if len(c.frozen) == 0 || includesExpiry && c.frozen[len(c.frozen)-1].state.ExpiryHorizon < c.state.ExpiryHorizon {
		c.freezeActive()
	}
	count := min(len(c.frozen), 1)
	if includesExpiry {
		count = 1 + slices.IndexFunc(c.frozen, func(buffer frozenBuffer) bool { return buffer.state.ExpiryHorizon == c.state.ExpiryHorizon })
	}
	buffers := slices.Clone(c.frozen[:count])
	for i := range buffers {
		buffers[i].state.IsDamaged = false // It can have been frozen before RestoreCopy.
	}
	return buffers
}

func sumBufferSizes(buffers []frozenBuffer) (size int64) {
	for _, buffer := range buffers {
		size += buffer.GetSize()
	}
	return size
}
