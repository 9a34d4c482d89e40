package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"syncset/internal/core/protocol"
)

// ErrChecksumUnavailable means that the entry is not an OperationChecksum that this process
// applied, or that its state is no longer retained.
var ErrChecksumUnavailable = errors.New("checksum is not available")

const (
	maxConcurrentChecksums = 2
	maxChecksumsPerCopy    = 4
	// checksumIdleTimeout discards unrequested jobs once no checksum has been added or computed for
	// this long.
	checksumIdleTimeout = time.Minute
)

// checksumJob holds the view at one OperationChecksum. Hashing starts with the first
// WaitForChecksum, so an entry that is applied again after a restart reads nothing.
type checksumJob struct {
	seqNo uint64
	view  view
	// cancel is nil until the job is started.
	cancel context.CancelFunc
	// done is closed once the fields below it are set.
	done                chan struct{}
	hash, documentCount uint64
	err                 error
}

type checksumRegistry struct {
	slots         *semaphore.Weighted
	maxPinnedSize int64

	mutex sync.Mutex
	jobs  map[protocol.CopyID][]*checksumJob
	// changed holds, per copy with waiters, a channel that the next change of its jobs closes.
	changed      map[protocol.CopyID]chan struct{}
	pinnedSize   int64
	runningCount int
	idleTimer    *time.Timer
}

func (r *checksumRegistry) initializeRegistry(maxPinnedSize int64) {
	r.slots, r.maxPinnedSize = semaphore.NewWeighted(maxConcurrentChecksums), 2*maxPinnedSize
	r.jobs, r.changed = map[protocol.CopyID][]*checksumJob{}, map[protocol.CopyID]chan struct{}{}
	r.idleTimer = time.AfterFunc(checksumIdleTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.runningCount == 0 {
			r.discardUnstartedJobs()
		}
	})
	r.idleTimer.Stop()
}

// WaitForChecksum returns the hash of the copy's documents and unpurged tombstones, and its number
// of live documents, exactly as of the OperationChecksum at seqNo. It waits for that entry to be
// applied. The computation continues if ctx ends, so a repeated call gets its result.
func (e *Engine) WaitForChecksum(ctx context.Context, copyID protocol.CopyID, seqNo uint64) (hash, documentCount uint64, err error) {
	for {
		c, err := e.lockReadableCopy(copyID)
		if err != nil {
			return 0, 0, err
		}
		isApplied := c.state.Applied.SeqNo >= seqNo
		job, changed := e.checksums.startJob(copyID, seqNo)
		c.mutex.RUnlock()
		if job == nil && isApplied {
			return 0, 0, fmt.Errorf("copyID=%d, seqNo=%d: %w", copyID, seqNo, ErrChecksumUnavailable)
		}
		select {
		case <-changed:
			if job != nil {
				return job.hash, job.documentCount, job.err
			}
		case <-ctx.Done():
			return 0, 0, ctx.Err()
		}
	}
}

// addJob takes ownership of v.
func (r *checksumRegistry) addJob(copyID protocol.CopyID, entry *protocol.Entry, v view) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if v.pinnedSize > 0 && r.pinnedSize+v.pinnedSize > r.maxPinnedSize {
		r.discardUnstartedJobs()
	}
	jobs := r.jobs[copyID]
	if len(jobs) == maxChecksumsPerCopy {
		r.discardJob(jobs[0])
		jobs = slices.Delete(jobs, 0, 1)
	}
	r.jobs[copyID] = append(jobs, &checksumJob{seqNo: entry.SeqNo, view: v, done: make(chan struct{})})
	r.pinnedSize += v.pinnedSize
	r.idleTimer.Reset(checksumIdleTimeout)
	r.closeChanged(copyID)
}

// startJob returns the started job for seqNo and its done channel or, if there is no such job, a
// channel that is closed when there may be one.
func (r *checksumRegistry) startJob(copyID protocol.CopyID, seqNo uint64) (*checksumJob, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, job := range r.jobs[copyID] {
		if job.seqNo != seqNo {
			continue
		}
		if job.cancel == nil {
			var ctx context.Context
			ctx, job.cancel = context.WithCancel(context.Background())
			r.runningCount++
			go r.runJob(ctx, job)
		}
		return job, job.done
	}
	if r.changed[copyID] == nil {
		r.changed[copyID] = make(chan struct{})
	}
	return nil, r.changed[copyID]
}

func (r *checksumRegistry) runJob(ctx context.Context, job *checksumJob) {
	if job.err = r.slots.Acquire(ctx, 1); job.err == nil {
		job.hash, job.documentCount, job.err = job.view.computeChecksum(ctx)
		r.slots.Release(1)
	}
	if errors.Is(job.err, context.Canceled) {
		job.err = fmt.Errorf("seqNo=%d: %w", job.seqNo, ErrChecksumUnavailable)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseView(job)
	r.runningCount--
	r.idleTimer.Reset(checksumIdleTimeout)
	close(job.done)
}

func (r *checksumRegistry) discardCopy(copyID protocol.CopyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, job := range r.jobs[copyID] {
		r.discardJob(job)
	}
	delete(r.jobs, copyID)
	r.closeChanged(copyID)
}

func (r *checksumRegistry) discardUnstartedJobsBefore(copyID protocol.CopyID, seqNo uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.discardUnstartedJobsOfCopy(copyID, seqNo)
}

func (r *checksumRegistry) notifyWaiters(copyID protocol.CopyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeChanged(copyID)
}

// The following methods require r.mutex.

func (r *checksumRegistry) closeChanged(copyID protocol.CopyID) {
	if changed := r.changed[copyID]; changed != nil {
		close(changed)
		delete(r.changed, copyID)
	}
}

func (r *checksumRegistry) discardUnstartedJobs() {
	for copyID := range r.jobs {
		r.discardUnstartedJobsOfCopy(copyID, math.MaxUint64)
	}
}

func (r *checksumRegistry) discardUnstartedJobsOfCopy(copyID protocol.CopyID, beforeSeqNo uint64) {
	if jobs := r.jobs[copyID]; len(jobs) > 0 {
		r.jobs[copyID] = slices.DeleteFunc(jobs, func(job *checksumJob) bool {
			isDiscarded := job.cancel == nil && job.seqNo < beforeSeqNo
			if isDiscarded {
				r.discardJob(job)
			}
			return isDiscarded
		})
	}
}

func (r *checksumRegistry) discardJob(job *checksumJob) {
	if job.cancel != nil {
		job.cancel()
	} else {
		r.releaseView(job)
	}
}

func (r *checksumRegistry) releaseView(job *checksumJob) {
	r.pinnedSize -= job.view.pinnedSize
	job.view.closeView()
	job.view = view{}
}
