package background

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// quantum is how long a job computes before it queues for its slot again.
	quantum = time.Millisecond
	// A job loses its slot after leaseDuration without a step. It then waits for a disk or a peer, possibly forever.
	leaseDuration = 2 * quantum
)

// processSlots reads GOMAXPROCS before the node adapts it to the load.
var processSlots = &slotSet{slotCount: max(1, runtime.GOMAXPROCS(0)/2)}

// slotSet bounds the jobs that compute at once.
type slotSet struct {
	slotCount int

	mutex sync.Mutex
	// waiters are ordered by dueTime, so every one of them becomes the first.
	holders, waiters []*slotRequest
}

// slotRequest is one job's state in a slotSet, whose mutex guards it.
type slotRequest struct {
	slots              *slotSet
	dueTime, grantTime time.Time
	// granted is nil unless the job waits.
	granted chan struct{}
}

// acquireSlot gives up any slot that the job holds, waits for one, and returns the time of the grant.
func (r *slotRequest) acquireSlot(dueTime time.Time) time.Time {
	s := r.slots
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeHolder(r)
	r.dueTime, r.grantTime = dueTime, time.Time{}
	index := slices.IndexFunc(s.waiters, func(other *slotRequest) bool { return other.dueTime.After(dueTime) })
	if index < 0 {
		index = len(s.waiters)
	}
	s.waiters = slices.Insert(s.waiters, index, r)
	for s.grantSlots(); r.grantTime.IsZero(); s.grantSlots() {
		granted := make(chan struct{})
		r.granted = granted
		s.mutex.Unlock()
		select {
		case <-granted:
		case <-time.After(leaseDuration):
		}
		s.mutex.Lock()
	}
	return r.grantTime
}

func (r *slotRequest) releaseSlot() {
	r.slots.mutex.Lock()
	defer r.slots.mutex.Unlock()
	r.slots.removeHolder(r)
	r.slots.grantSlots()
}

func (s *slotSet) removeHolder(r *slotRequest) {
	s.holders = slices.DeleteFunc(s.holders, func(holder *slotRequest) bool { return holder == r })
}

func (s *slotSet) grantSlots() {
	now := time.Now()
	s.holders = slices.DeleteFunc(s.holders, func(holder *slotRequest) bool { return now.Sub(holder.grantTime) >= leaseDuration })
	for len(s.waiters) > 0 && len(s.holders) < s.slotCount {
		next := s.waiters[0]
		s.holders, s.waiters, next.grantTime = append(s.holders, next), slices.Delete(s.waiters, 0, 1), now
		if next.granted != nil {
			close(next.granted)
			next.granted = nil
		}
	}
}
