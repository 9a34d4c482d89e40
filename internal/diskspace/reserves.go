package diskspace

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/datadir"
)

const (
	// StartupReserveName is a file that a starting node deletes, so that it can open its storage on a full disk.
	// A running node shrinks it for the writes that precede a deletion.
	StartupReserveName = "startup-reserve"
	// StartupReserveSize is its whole size.
	StartupReserveSize = 4 << 20
	// flushReserveName is a file with the space for a flush of the write buffers. Expired tables are deleted only
	// after such a flush, and another program can fill the disk before it.
	flushReserveName = "flush-reserve"
	// A flush of up to maxUnreservedBufferSize fits in the half of the startup reserve that an expiry frees.
	maxUnreservedBufferSize = StartupReserveSize / 4
	// growthStep keeps small changes of the free space from reallocating the startup reserve.
	growthStep = 64 << 10
	blockSize  = 4 << 10
)

// Demand describes what the engine and the log have yet to write.
type Demand struct {
	// BufferedSize is what a flush would write. IsFlushBlocked means that the last one lacked space.
	BufferedSize   int64
	IsFlushBlocked bool
	// HasUnflushedExpiry means that a flush would let the engine delete files.
	HasUnflushedExpiry bool
	// IsStarting means that the start may still need the space that it has freed, for a log segment and a first flush.
	IsStarting bool
}

// Reserves holds the space that other programs must not take, as files. It is safe for concurrent use.
type Reserves struct {
	directory string
	// resizeFile is the function of that name, except in tests.
	resizeFile func(path string, currentSize, size int64, isDurable bool) error

	mutex                  sync.Mutex
	startupSize, flushSize int64
	// isReclaimed is set once the startup reserve has had its whole size, or has been lent, since the start.
	isReclaimed  bool
	hasAllInodes bool
	// lacksFlushReserve is the result of LacksFlushReserve.
	lacksFlushReserve atomic.Bool
}

// OpenReserves frees the reserves of an earlier process in directory.
func OpenReserves(directory string) (*Reserves, error) {
	var err error
	for _, name := range []string{StartupReserveName, flushReserveName, probeName} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	r := &Reserves{directory: directory, resizeFile: resizeFile}
	r.lendInodes()
	return r, err
}

// AdjustSizes follows a measurement of the disk.
func (r *Reserves) AdjustSizes(usage Usage, demand Demand) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Only a flush can release some of the trimmable segments, so they are no space for one.
	availableSize := min(usage.GetSpareSize()+usage.TrimmableSize, usage.FreeSize)
	r.resizeStartupReserve(r.computeStartupSize(availableSize, usage.FreeSize, demand))
	if usage.IsFull() {
		availableSize = 0
	} else if !demand.IsStarting {
		r.reserveInodes()
	}
	err := r.resizeFlushReserve(computeFlushSize(r.flushSize, demand.BufferedSize, availableSize))
	r.lacksFlushReserve.Store(datadir.IsDiskFull(err) || r.lacksFlushReserve.Load() && demand.BufferedSize > maxUnreservedBufferSize)
}

// LacksFlushReserve reports whether the buffers have outgrown the space that could be reserved for them, and are still
// unflushed. At a quota, that is the last time at which their flush fits: into the previous reserve, which is now free.
func (r *Reserves) LacksFlushReserve() bool {
	return r.lacksFlushReserve.Load()
}

// LendStartupReserve frees it for a write that may precede a deletion. AdjustSizes takes back half of what that leaves.
func (r *Reserves) LendStartupReserve() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resizeStartupReserve(0)
	r.lendInodes()
	r.isReclaimed = true
}

// ReleaseFlushReserve precedes the last flush of a process.
func (r *Reserves) ReleaseFlushReserve() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.resizeFlushReserve(0) // Only a growth returns an error.
}

// computeStartupSize takes availableSize without the watermark, and freeSize with it.
func (r *Reserves) computeStartupSize(availableSize, freeSize int64, demand Demand) int64 {
	// A flush that has failed with this space has no claim to it. Another program would get it instead.
	spareSize := freeSize
	if !demand.IsFlushBlocked {
		spareSize -= demand.BufferedSize
	}
	maxSize := int64(StartupReserveSize)
	if demand.HasUnflushedExpiry && freeSize+r.startupSize < 2*StartupReserveSize {
		maxSize /= 2
	}
	// Half of the space stays free for the writes of a deletion, except that each start would then lose half of the reserve.
	size := (r.startupSize + spareSize) / 2 / growthStep * growthStep
	switch {
	case availableSize > StartupReserveSize:
		return StartupReserveSize
	case demand.HasUnflushedExpiry && !demand.IsFlushBlocked:
		size = 0
	case !r.isReclaimed && !demand.IsStarting:
		size = r.startupSize + spareSize/blockSize*blockSize
	}
	return min(max(size, r.startupSize), maxSize)
}

// computeFlushSize keeps currentSize while that is one to two times bufferedSize, so that reallocations are rare.
func computeFlushSize(currentSize, bufferedSize, availableSize int64) int64 {
	if bufferedSize <= maxUnreservedBufferSize || availableSize <= 0 {
		return 0
	}
	targetSize := bufferedSize + bufferedSize/2
	if currentSize >= bufferedSize && currentSize <= 2*bufferedSize || targetSize-currentSize > availableSize/2 {
		return currentSize
	}
	return targetSize
}

// resizeStartupReserve makes a growth durable, because the next start depends on it.
func (r *Reserves) resizeStartupReserve(size int64) {
	isShrinking := size < r.startupSize
	if size != r.startupSize && r.resizeFile(filepath.Join(r.directory, StartupReserveName), r.startupSize, size, true) == nil {
		r.startupSize = size
	}
	r.isReclaimed = r.isReclaimed || isShrinking || r.startupSize == StartupReserveSize
}

// resizeFlushReserve frees the whole reserve if it cannot have size, and returns the cause.
func (r *Reserves) resizeFlushReserve(size int64) (err error) {
	path := filepath.Join(r.directory, flushReserveName)
	if size == r.flushSize {
		return nil
	} else if size > 0 {
		if err = r.resizeFile(path, r.flushSize, size, false); err == nil {
			r.flushSize = size
			return nil
		}
	}
	if os.RemoveAll(path) == nil {
		r.flushSize = 0
	}
	return err
}

// resizeFile never frees the bytes that the file keeps. A failed growth leaves currentSize.
func resizeFile(path string, currentSize, size int64, isDurable bool) error {
	if size < currentSize {
		return os.Truncate(path, size)
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = errors.Join(file.Preallocate(0, size), os.Truncate(path, size)); err == nil && isDurable {
		err = errors.Join(file.Sync(), datadir.Sync(filepath.Dir(path)))
	}
	if err != nil {
		return errors.Join(err, os.Truncate(path, currentSize))
	}
	return nil
}
