package node

import (
	"os"
	"path/filepath"
)

const (
	// The flush reserve is a file with the space for a flush of the write buffers. Expired tables are deleted only
	// after such a flush, and another program can fill the disk before it.
	flushReserveName = "flush-reserve"
	// A flush of up to maxUnreservedBufferSize fits in the half of the startup reserve that an expiry frees.
	maxUnreservedBufferSize = startupReserveSize / 4
)

// resizeFlushReserve returns the reserve's new size. It frees the reserve if availableSize is not positive.
func (s *storage) resizeFlushReserve(currentSize, availableSize int64) int64 {
	size := computeFlushReserveSize(currentSize, s.engine.GetBufferedSize(), availableSize)
	path := filepath.Join(s.options.DataDirectory, flushReserveName)
	if size == currentSize || size > 0 && allocateFile(path, size) == nil {
		return size
	}
	if err := os.RemoveAll(path); err != nil {
		return currentSize
	}
	return 0
}

// computeFlushReserveSize keeps currentSize while that is one to two times bufferedSize, so that reallocations are rare.
func computeFlushReserveSize(currentSize, bufferedSize, availableSize int64) int64 {
	if bufferedSize <= maxUnreservedBufferSize || availableSize <= 0 {
		return 0
	}
	targetSize := bufferedSize + bufferedSize/2
	if currentSize >= bufferedSize && currentSize <= 2*bufferedSize || targetSize-currentSize > availableSize/2 {
		return currentSize
	}
	return targetSize
}
