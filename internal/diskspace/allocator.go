// Package diskspace divides a node's free disk space among its users. From the last bytes upward, it belongs to:
//
//  1. the next start, and the writes that precede a deletion, for which Reserves keeps a file;
//  2. the log and the flushes of accepted writes, for which the node refuses further writes below the watermark;
//  3. expiry, incoming copies, merges and builds of secondary indexes, which each need an Allocation, in this order of priority;
//  4. the retained log, which is trimmed as those proceed.
//
// See journal/disk-space.md.
package diskspace

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"syncset/internal/core/protocol"
)

// ErrNoSpace means that an allocation was refused or has been revoked.
var ErrNoSpace = errors.New("the disk has no room")

// Priority orders allocations. One can take the space of those with a lower priority, which are then revoked.
type Priority uint8

const (
	// PriorityBuild is for the postings of a new secondary index. Its space is not returned, so it has the floor of PriorityCopy.
	PriorityBuild Priority = iota
	// PriorityMerge leaves the watermark. Below it, it is like PriorityExpiry, since only merges can free any space.
	PriorityMerge
	// PriorityCopy is for a rebuild or a restore. Its space is not returned, so it leaves half a watermark more.
	PriorityCopy
	// PriorityExpiry may use half of the free space, also below the watermark.
	PriorityExpiry
)

func (p Priority) isLasting() bool {
	return p == PriorityBuild || p == PriorityCopy
}

// Usage is one measurement of a disk, in bytes.
type Usage struct {
	FreeSize, Watermark int64
	LacksInodes         bool
	// HasRefusedWrite means that the log, a flush or its reserve lacks space, whatever FreeSize says.
	HasRefusedWrite bool
	// TrimmableSize is the part of the log that is kept only for its retention, or that a flush can release.
	TrimmableSize int64
}

// IsFull reports whether the node must refuse writes.
func (u Usage) IsFull() bool {
	return u.FreeSize < u.Watermark || u.LacksInodes || u.HasRefusedWrite
}

// GetSpareSize returns the free bytes that lasting files may take. It can be negative.
func (u Usage) GetSpareSize() int64 {
	return u.FreeSize - u.getFloor(PriorityCopy)
}

// getFloor returns the free bytes that a new allocation must leave.
func (u Usage) getFloor(priority Priority) int64 {
	switch {
	case priority.isLasting():
		return u.Watermark + u.Watermark/2
	case priority == PriorityExpiry || u.FreeSize < u.Watermark:
		return min(u.Watermark, u.FreeSize/2)
	default:
		return u.Watermark
	}
}

// Request describes files that are about to be written.
type Request struct {
	Priority Priority
	Copy     protocol.CopyID
	// Size estimates their final size, of which ExistingSize is on the disk already.
	Size, ExistingSize int64
}

// Allocator is safe for concurrent use. It holds no lock while it measures the disk.
type Allocator struct {
	// MeasureUsage reads the file system.
	MeasureUsage func() Usage
	// GetTransientSize, unless it is nil, returns the bytes of the running merges and of the tables that await their deletion.
	GetTransientSize func() int64

	mutex       sync.Mutex
	allocations map[*Allocation]bool
}

// Allocation is safe for concurrent use.
type Allocation struct {
	Request
	allocator   *Allocator
	floor       int64
	writtenSize atomic.Int64
}

func (a *Allocation) getRemainingSize() int64 {
	return max(a.Size-a.ExistingSize-a.writtenSize.Load(), 0)
}

// getAvailableSize returns the bytes above floor that the unfinished allocations from minPriority on leave
// to one of priority. It requires a.mutex.
func (a *Allocator) getAvailableSize(usage Usage, priority, minPriority Priority, floor int64) int64 {
	size := usage.FreeSize - floor
	var copySize int64
	for other := range a.allocations {
		if other.Priority == PriorityCopy && minPriority <= PriorityCopy {
			copySize += other.getRemainingSize()
		} else if other.Priority >= minPriority {
			size -= other.getRemainingSize()
		}
	}
	if priority.isLasting() {
		return size + usage.TrimmableSize - copySize
	}
	// Merges keep the half watermark that copies leave. Without any merge for the hours of a rebuild, writes would stall.
	return size - min(copySize, max(usage.GetSpareSize(), 0))
}

// getShare is getAvailableSize for allocation, as if the merges and builds had not written yet: they return their space when
// they are revoked. For a copy, that space is at least transientSize. It requires a.mutex.
func (a *Allocator) getShare(usage Usage, allocation *Allocation, minPriority Priority, transientSize int64) int64 {
	priority := allocation.Priority
	var returnableSize, peerSize int64
	if (priority == PriorityMerge || priority == PriorityCopy) && usage.FreeSize >= usage.Watermark {
		for other := range a.allocations {
			if other.Priority <= PriorityMerge {
				returnableSize += other.writtenSize.Load()
			}
			if other.Priority == PriorityMerge && priority == PriorityMerge {
				peerSize += other.writtenSize.Load()
			}
		}
		usage.FreeSize += max(returnableSize, transientSize)
	}
	return a.getAvailableSize(usage, priority, minPriority, allocation.floor) - peerSize
}

// Allocate does not access the disk. usage must be a recent result of MeasureUsage. Release must follow a success.
func (a *Allocator) Allocate(usage Usage, request Request) (*Allocation, error) {
	allocation := &Allocation{Request: request, allocator: a, floor: usage.getFloor(request.Priority)}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	availableSize := a.getShare(usage, allocation, request.Priority, 0)
	if size := allocation.getRemainingSize(); size > availableSize {
		return nil, fmt.Errorf("%w: copy %d needs %d bytes, but the disk has room for %d of its %d free bytes",
			ErrNoSpace, request.Copy, size, max(availableSize, 0), usage.FreeSize)
	}
	if a.allocations == nil {
		a.allocations = map[*Allocation]bool{}
	}
	a.allocations[allocation] = true
	return allocation, nil
}

// RecordWrite accounts for size more bytes, and measures the disk. It fails once the allocation is revoked, because
// allocations of a higher priority, other files, or a size above the estimate have taken its space.
func (a *Allocation) RecordWrite(size int) error {
	allocator := a.allocator
	a.writtenSize.Add(int64(size))
	// A merge that has just ended returns its space only once its files are deleted. If that happens during the
	// measurement, only a size from before it has them.
	var transientSize int64
	if a.Priority == PriorityCopy && allocator.GetTransientSize != nil {
		transientSize = allocator.GetTransientSize()
	}
	usage := allocator.MeasureUsage()
	allocator.mutex.Lock()
	defer allocator.mutex.Unlock()
	availableSize := allocator.getShare(usage, a, a.Priority+1, transientSize)
	if availableSize < 0 {
		return fmt.Errorf("%w for the rest of copy %d: %d bytes are free, expected %d more", ErrNoSpace, a.Copy, usage.FreeSize, -availableSize)
	}
	return nil
}

// GetWrittenSize returns the sum of the sizes of RecordWrite.
func (a *Allocation) GetWrittenSize() int64 {
	return a.writtenSize.Load()
}

// Release ends the allocation. It may be repeated, and does nothing on a nil Allocation.
func (a *Allocation) Release() {
	if a != nil {
		a.allocator.mutex.Lock()
		defer a.allocator.mutex.Unlock()
		delete(a.allocator.allocations, a)
	}
}

// AllocateCopy measures the disk, and allocates the space of a copy of about size bytes, of which stagedSize have arrived.
func (a *Allocator) AllocateCopy(copyID protocol.CopyID, size, stagedSize int64) (*Allocation, error) {
	return a.Allocate(a.MeasureUsage(), Request{Priority: PriorityCopy, Copy: copyID, Size: size, ExistingSize: stagedSize})
}

// ListIncomingCopies returns the expected size of each copy that is being installed, and the bytes that will then
// remain for further copies. Those can be negative.
func (a *Allocator) ListIncomingCopies() (sizes map[protocol.CopyID]int64, availableSize int64) {
	usage := a.MeasureUsage()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sizes = map[protocol.CopyID]int64{}
	for allocation := range a.allocations {
		if allocation.Priority == PriorityCopy {
			sizes[allocation.Copy] = allocation.Size
		}
	}
	return sizes, a.getAvailableSize(usage, PriorityCopy, PriorityCopy, usage.getFloor(PriorityCopy))
}
