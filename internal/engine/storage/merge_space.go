package storage

import (
	"errors"
	"fmt"
	"math"

	"syncset/internal/diskspace"
)

// ErrLacksSpace reports a merge whose output does not fit on the disk. It frees its inputs only at its end.
var ErrLacksSpace = errors.New("the disk lacks space for a merge")

// measureDiskUsage is for a store without Options.Space. It reports unlimited space if the file system cannot tell.
func (s *Store) measureDiskUsage() diskspace.Usage {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return diskspace.Usage{FreeSize: math.MaxInt64}
	}
	return diskspace.Usage{FreeSize: int64(usage.AvailBytes)}
}

// GetTransientSize returns the size of the files that GetSize omits: the outputs of running merges, and obsolete tables.
func (s *Store) GetTransientSize() (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.merges.running {
		if m.allocation != nil {
			size += m.allocation.GetWrittenSize()
		}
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

// allocateSpace admits the merge. It requires the store's mutex.
func (m *merge) allocateSpace(usage diskspace.Usage) (err error) {
	if m.kind == mergeDelete {
		return nil
	}
	request := diskspace.Request{Priority: diskspace.PriorityMerge, Copy: m.copyID, Size: m.estimateOutputSize()}
	if m.isExpiry() {
		request.Priority = diskspace.PriorityExpiry
	}
	if m.allocation, err = m.store.options.Space.Allocate(usage, request); err != nil {
		return fmt.Errorf("%w: %w", ErrLacksSpace, err)
	}
	return nil
}

// recordWrittenSize fails once allocation has lost its space.
func recordWrittenSize(allocation *diskspace.Allocation, writtenSize int64) error {
	if err := allocation.RecordWrite(int(writtenSize - allocation.GetWrittenSize())); err != nil {
		return fmt.Errorf("%w: %w", ErrLacksSpace, err)
	}
	return nil
}

// correctEstimate keeps a failed merge whose output exceeded its estimate from failing in the same way again.
// It requires the store's mutex.
func (m *merge) correctEstimate() {
	if first := m.inputs[0]; m.allocation != nil && m.allocation.GetWrittenSize() > m.allocation.Size {
		first.outputSizeFactor = max(first.outputSizeFactor, 1) * 1.25
	}
}
