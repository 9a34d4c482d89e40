package engine

import "syncset/internal/engine/storage"

// Filters always have filterMemoryPercent of Options.MemoryBudget. Routing filters can take as much again from the
// write buffers, because each one that is not in memory adds a disk read to every lookup in its copy.
const filterMemoryPercent = 30

// DescriptorsPerOpenTable is the inverse of the tables' share of the descriptor limit.
const DescriptorsPerOpenTable = storage.DescriptorsPerOpenTable

// TableStats describes the tables of all usable copies.
type TableStats = storage.TableStats

// GetTableStats does not access the disk.
func (e *Engine) GetTableStats() TableStats {
	return e.store.GetTableStats()
}

func (e *Engine) getLimits() *bufferLimits {
	return e.limits.Load()
}

// setBorrowedSize lowers the most that the write buffers can take, which is half of their budget, by size bytes.
func (e *Engine) setBorrowedSize(size int64) {
	limits := computeBufferLimits(e.options.MemoryBudget - 2*size)
	if previous := e.limits.Swap(&limits); previous != nil && limits.flush < previous.flush {
		e.signalFlusher()
	}
}
