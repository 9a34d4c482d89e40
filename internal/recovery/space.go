package recovery

import (
	"errors"
	"fmt"
	"sync"

	"syncset/internal/core/protocol"
)

var errNoSpace = errors.New("the disk has no room")

// spaceReservations keeps incoming snapshots from filling the disk, which would stop the node's other shards.
type spaceReservations struct {
	getAvailableSize func() int64

	mutex  sync.Mutex
	byCopy map[protocol.CopyID]*reservation
}

type reservation struct {
	size, remainingSize int64
}

// getUnreservedSize requires r.mutex.
func (r *spaceReservations) getUnreservedSize(availableSize int64) int64 {
	for _, reserved := range r.byCopy {
		availableSize -= reserved.remainingSize
	}
	return availableSize
}

// reserveSpace returns the check of each received chunk, since size is an estimate and other writes continue.
func (r *spaceReservations) reserveSpace(copyID protocol.CopyID, size, stagedSize int64) (checkChunk func(size int) error, err error) {
	availableSize := r.getAvailableSize()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reserved := &reservation{size: size, remainingSize: max(size-stagedSize, 0)}
	if unreservedSize := r.getUnreservedSize(availableSize); reserved.remainingSize > unreservedSize {
		return nil, fmt.Errorf("%w: the copy needs %d bytes, but the disk has room for %d", errNoSpace, reserved.remainingSize, max(unreservedSize, 0))
	}
	r.byCopy[copyID] = reserved
	return func(chunkSize int) error {
		if r.getAvailableSize() < int64(chunkSize) {
			return fmt.Errorf("%w for the rest of copy %d", errNoSpace, copyID)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		reserved.remainingSize = max(0, reserved.remainingSize-int64(chunkSize))
		return nil
	}, nil
}

func (r *spaceReservations) releaseSpace(copyID protocol.CopyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byCopy, copyID)
}

// ReserveSpace accounts for a copy of about size bytes that is installed from elsewhere, until release.
func (s *Service) ReserveSpace(copyID protocol.CopyID, size int64) (checkChunk func(size int) error, release func(), err error) {
	checkChunk, err = s.space.reserveSpace(copyID, size, 0)
	return checkChunk, func() { s.space.releaseSpace(copyID) }, err
}

// ListReservations returns the expected size of each copy that is being installed, and the bytes that will
// then remain available.
func (s *Service) ListReservations() (sizes map[protocol.CopyID]int64, unreservedSize int64) {
	r := &s.space
	availableSize := r.getAvailableSize()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sizes = map[protocol.CopyID]int64{}
	for copyID, reserved := range r.byCopy {
		sizes[copyID] = reserved.size
	}
	return sizes, r.getUnreservedSize(availableSize)
}
