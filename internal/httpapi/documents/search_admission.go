package documents

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"syncset/internal/httpapi/rest"
)

// A search in secondary indexes works on every node, so one that some node refuses has wasted the work of the others.
// The surplus therefore waits, or is refused, before any read is sent.
const (
	maxRunningSearchCount = 4
	maxAdmissionWait      = 2 * time.Second
	// A search gives up its slot after searchLease. It then probably waits for an unavailable shard, which others may not need.
	searchLease = time.Second
)

// searchAdmission starts searches in the order of their arrival.
type searchAdmission struct {
	slots *semaphore.Weighted
}

func newSearchAdmission() *searchAdmission {
	return &searchAdmission{slots: semaphore.NewWeighted(maxRunningSearchCount)}
}

// admitSearch leaves the search at least half of the time until deadline. release may be repeated.
func (a *searchAdmission) admitSearch(deadline time.Time) (release func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), min(maxAdmissionWait, time.Until(deadline)/2))
	defer cancel()
	if !a.slots.TryAcquire(1) && a.slots.Acquire(ctx, 1) != nil {
		return nil, rest.NewOverloadedError("too many searches in secondary indexes are waiting; the request was not executed")
	}
	releaseSlot := sync.OnceFunc(func() { a.slots.Release(1) })
	lease := time.AfterFunc(searchLease, releaseSlot)
	return func() {
		lease.Stop()
		releaseSlot()
	}, nil
}
