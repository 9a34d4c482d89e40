package node

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The startup reserve is a file that a starting node deletes, so that it can open its storage on a full disk.
	// A running node shrinks it for the writes that precede a deletion.
	startupReserveName = "startup-reserve"
	startupReserveSize = 4 << 20
	// reserveGrowthStep keeps small changes of the free space from reallocating the file.
	reserveGrowthStep = 64 << 10
)

type startupReserve struct {
	mutex sync.Mutex
	size  int64
}

// adjustReserve follows a measurement of the disk. availableSize excludes the watermark, and freeSize does not.
func (s *storage) adjustReserve(availableSize, freeSize, bufferedSize int64, hasUnflushedExpiry bool) {
	switch {
	case availableSize > startupReserveSize:
		s.restoreReserve()
	case !hasUnflushedExpiry:
		s.growReserve(freeSize - bufferedSize)
	case freeSize < startupReserveSize:
		s.shrinkReserve(startupReserveSize / 2)
	}
}

// restoreReserve gives the startup reserve its whole size, if the disk has the space.
func (s *storage) restoreReserve() {
	s.resizeReserve(func(int64) int64 { return startupReserveSize })
}

// growReserve keeps space on a full disk for the next start, before another program takes it. It leaves
// half of the sum of spareSize and the reserve free, for the writes of a deletion.
func (s *storage) growReserve(spareSize int64) {
	s.resizeReserve(func(size int64) int64 {
		return max(size, min(startupReserveSize, (size+spareSize)/2/reserveGrowthStep*reserveGrowthStep))
	})
}

// shrinkReserve frees all but maxSize bytes of the startup reserve.
func (s *storage) shrinkReserve(maxSize int64) {
	s.resizeReserve(func(size int64) int64 { return min(size, maxSize) })
}

func (s *storage) resizeReserve(computeSize func(currentSize int64) int64) {
	s.reserve.mutex.Lock()
	defer s.reserve.mutex.Unlock()
	size := computeSize(s.reserve.size)
	if size != s.reserve.size && allocateFile(filepath.Join(s.options.DataDirectory, startupReserveName), size) != nil {
		size = 0
	}
	s.reserve.size = size
}

func allocateFile(path string, size int64) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}
