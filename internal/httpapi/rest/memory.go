package rest

import (
	"math/bits"
	"slices"
	"sync"
)

// A pooled Call keeps only buffers below minSharedBufferSize, because its next request holds them without a charge to
// the memory budget. Larger ones are shared by size, and a call takes one when it needs that size.
const (
	minSharedBufferSize = firstReadSize
	maxSharedSizeClass  = 21
	maxSharedBufferSize = 1 << maxSharedSizeClass
)

// bufferPools[i] holds buffers with a capacity of at least 1<<i bytes, and less than twice that.
var bufferPools [maxSharedSizeClass + 1]sync.Pool

// growBuffer is slices.Grow, except that the caller must not use the old buffer again.
func growBuffer(buffer []byte, addedSize int) []byte {
	size := len(buffer) + addedSize
	if size <= max(cap(buffer), minSharedBufferSize/2) || size > maxSharedBufferSize {
		return slices.Grow(buffer, addedSize)
	}
	defer releaseBuffer(buffer)
	sizeClass := bits.Len(uint(size - 1))
	if shared, isPooled := bufferPools[sizeClass].Get().(*[]byte); isPooled {
		return append(*shared, buffer...)
	}
	return append(make([]byte, 0, 1<<sizeClass), buffer...)
}

// releaseBuffer returns the emptied buffer if a Call may keep it, and otherwise nil.
func releaseBuffer(buffer []byte) []byte {
	if cap(buffer) < minSharedBufferSize {
		return buffer[:0]
	}
	if cap(buffer) <= maxSharedBufferSize {
		bufferPools[bits.Len(uint(cap(buffer)))-1].Put(new(buffer[:0]))
	}
	return nil
}

// GrowOutput makes space for size more bytes in Output. Earlier slices of Output become invalid.
func (c *Call) GrowOutput(size int) {
	c.Output = growBuffer(c.Output, size)
}

// GetAvailableMemory returns how many more bytes the call could reserve on an otherwise idle server.
func (c *Call) GetAvailableMemory() int {
	return int(c.budget.GetLimit(c.budget.TotalSize) - c.reservedSize)
}
