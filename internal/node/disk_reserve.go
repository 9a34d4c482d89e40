package node

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/datadir"
)

const (
	// The startup reserve is a file that a starting node deletes, so that it can open its storage on a full disk.
	// A running node shrinks it for the writes that precede a deletion.
	startupReserveName = "startup-reserve"
	startupReserveSize = 4 << 20
	// reserveGrowthStep keeps small changes of the free space from reallocating the file.
	reserveGrowthStep = 64 << 10
	// reserveReclaimDelay is how long a started node may use the space of its reserve, for a log segment and a flush.
	reserveReclaimDelay = time.Second
)

type startupReserve struct {
	mutex sync.Mutex
	size  int64
	// isReclaimed is set once the reserve has had its whole size, or has been shrunk, since the start.
	isReclaimed bool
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

// reclaimReserve takes back the rest of the space that the start has freed, up to spareSize. Otherwise each start
// could lose half of the reserve to another program.
func (s *storage) reclaimReserve(spareSize int64) (growth int64) {
	s.resizeReserve(func(size int64) int64 {
		if !s.reserve.isReclaimed {
			growth = max(0, min(startupReserveSize-size, spareSize/reserveGrowthStep*reserveGrowthStep))
		}
		return size + growth
	})
	return growth
}

// shrinkReserve frees all but maxSize bytes of the startup reserve.
func (s *storage) shrinkReserve(maxSize int64) {
	s.resizeReserve(func(size int64) int64 {
		s.reserve.isReclaimed = true
		return min(size, maxSize)
	})
}

func (s *storage) resizeReserve(computeSize func(currentSize int64) int64) {
	s.reserve.mutex.Lock()
	defer s.reserve.mutex.Unlock()
	size := computeSize(s.reserve.size)
	if size != s.reserve.size && resizeFile(filepath.Join(s.options.DataDirectory, startupReserveName), s.reserve.size, size) == nil {
		s.reserve.size = size
	}
	s.reserve.isReclaimed = s.reserve.isReclaimed || s.reserve.size == startupReserveSize
}

// resizeFile never frees the bytes that the file keeps. A growth is durable, and a failed one leaves currentSize.
func resizeFile(path string, currentSize, size int64) error {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if size < currentSize {
		return os.Truncate(path, size)
	}
	if err := errors.Join(file.Preallocate(0, size), os.Truncate(path, size), file.Sync(), datadir.Sync(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Truncate(path, currentSize))
	}
	return nil
}

func allocateFile(path string, size int64) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}
