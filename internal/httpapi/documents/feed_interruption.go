package documents

import (
	"errors"
	"sync"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/service/feedwatch"
)

// minInterruptionDelay bounds the rate of abandoned reads, each of which stays in the data plane for about 2 s.
const minInterruptionDelay = 250 * time.Millisecond

var errReadInterrupted = errors.New("an available shard changed during the read of the unavailable ones")

// detachableBudget implements protocol.ResultBudget for reads that can outlast their client's request.
type detachableBudget struct {
	mutex sync.Mutex
	// page is nil once the reads are abandoned.
	page *pageBudget
}

// ReserveResult implements protocol.ResultBudget.
func (b *detachableBudget) ReserveResult(size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.page != nil && b.page.ReserveResult(size)
}

// IsDisconnected implements protocol.ResultBudget.
func (b *detachableBudget) IsDisconnected() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.page == nil || b.page.IsDisconnected()
}

func (b *detachableBudget) detachPage() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.page.releaseResults()
	b.page = nil
}

// executeInterruptibleReads is executePageReads for the unavailable shards of an empty page. If an available shard
// changes, it returns errReadInterrupted, and the caller must not use requests again.
func (f *feedReader) executeInterruptibleReads(requests []protocol.Request, deadline time.Time) error {
	budget, done, resolver := &detachableBudget{page: &f.budget}, make(chan error, 1), f.catalog
	for i := range requests {
		requests[i].ResultBudget = budget
	}
	f.budget.err = nil
	go func() { done <- resolver.ExecuteRequests(requests, deadline, false) }()
	delay := time.After(min(minInterruptionDelay, time.Until(deadline)/2))
	for changed := (<-chan struct{})(nil); ; {
		select {
		case err := <-done:
			return err
		case <-delay:
			changed = f.watch.GetChanged()
		case <-changed:
		}
		if f.hasAvailableShardChanged() {
			budget.detachPage()
			return errReadInterrupted
		}
	}
}

func (f *feedReader) hasAvailableShardChanged() (hasChanged bool) {
	f.watch.LoadStatuses(func(index int, status *feedwatch.Status) {
		hasChanged = hasChanged || !status.IsWatched && f.isAvailable(&f.shards[index])
	})
	return hasChanged
}
