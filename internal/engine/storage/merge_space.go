package storage

import (
	"errors"
	"fmt"
	"math"
)

// ErrLacksSpace reports a merge whose output does not fit on the disk. It frees its inputs only at its end.
var ErrLacksSpace = errors.New("the disk lacks space for a merge")

// diskSpace is in bytes. The node refuses writes while freeSize is below reservedSize.
type diskSpace struct{ freeSize, reservedSize int64 }

// measureDiskSpace reports unlimited space if the file system cannot tell.
func (s *Store) measureDiskSpace() diskSpace {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return diskSpace{freeSize: math.MaxInt64}
	}
	space := diskSpace{freeSize: int64(usage.AvailBytes)}
	if s.options.GetDiskReserve != nil {
		space.reservedSize = int64(s.options.GetDiskReserve(usage.TotalBytes))
	}
	return space
}

// GetTransientSize returns the size of the files that GetSize omits: the outputs of running merges, and obsolete tables.
func (s *Store) GetTransientSize() (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.merges.running {
		size += m.writtenSize.Load()
	}
	for _, c := range s.copies {
		for _, r := range c.obsoleteRuns {
			if !r.isDeletionQueued.Load() {
				size += int64(r.getStoredSize())
			}
		}
	}
	s.deleter.mutex.Lock()
	defer s.deleter.mutex.Unlock()
	for _, queued := range s.deleter.queue {
		size += queued.size
	}
	return size
}

// estimateOutputSize returns the stored size of the merge's result. It requires the store's mutex.
func (m *merge) estimateOutputSize() int64 {
	size := float64(sumStoredSizes(m.inputs))
	if m.kind != mergeCombine {
		size -= m.version.estimateGarbageSize(m.inputs)
	}
	return int64(size * max(m.inputs[0].outputSizeFactor, 1))
}

// reserveSpace admits the merge if its output fits beside those of the running merges. It requires the
// store's mutex.
//
// A merge must not make the node refuse writes, so it leaves the reserve. Once the node refuses them
// anyway, and for an expiry, it may use half of the remaining space, since only merges can free any.
func (m *merge) reserveSpace(space diskSpace) error {
	if m.kind == mergeDelete {
		return nil
	}
	m.outputSize, m.minFreeSize = m.estimateOutputSize(), space.reservedSize
	if space.freeSize < space.reservedSize || m.isExpiry() {
		m.minFreeSize = min(space.reservedSize, space.freeSize/2)
	}
	availableSize := space.freeSize - m.minFreeSize
	for _, other := range m.store.merges.running {
		availableSize -= max(other.outputSize-other.writtenSize.Load(), 0)
	}
	if m.outputSize > availableSize {
		return fmt.Errorf("%w: it writes about %d bytes, and %d bytes are free, of which %d are reserved",
			ErrLacksSpace, m.outputSize, space.freeSize, space.freeSize-availableSize)
	}
	return nil
}

// checkSpace ends a running merge when other files, or an output above its estimate, have taken its space.
func (m *merge) checkSpace() error {
	if space := m.store.measureDiskSpace(); space.freeSize < m.minFreeSize {
		return fmt.Errorf("%w: %d bytes are free, expected at least %d", ErrLacksSpace, space.freeSize, m.minFreeSize)
	}
	return nil
}

// correctEstimate keeps a failed merge whose output exceeded its estimate from failing in the same way again.
// It requires the store's mutex.
func (m *merge) correctEstimate() {
	if first := m.inputs[0]; m.writtenSize.Load() > m.outputSize {
		first.outputSizeFactor = max(first.outputSizeFactor, 1) * 1.25
	}
}
