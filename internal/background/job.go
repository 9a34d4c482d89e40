// Package background paces the work that no client waits for: flushes, merges, transfers, scrubs and deletions.
//
// Each runs as a Job, and reports its progress in small steps. At a step the job
//
//   - sleeps if it is ahead of its rate limit, or of the shared one that follows the latency of writes,
//   - yields its core to the threads that the kernel has queued behind it, and
//   - waits for one of the process's few slots, which go to urgent jobs first.
//
// The shared limit has a minimum, so every job finishes under any load. See journal/background-work.md.
package background

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/timeutil"
)

// A shorter delay than minSleep is left to a later step, which needs fewer timers.
const minSleep = 2 * time.Millisecond

// Priority ranks a job.
type Priority struct {
	// queueDelay is how long jobs of PriorityUrgent may overtake the job.
	queueDelay time.Duration
	// Yields take at most 1/yieldDivisor of the job's time. On a saturated machine each costs a time slice.
	yieldDivisor time.Duration
}

var (
	// PriorityUrgent is for work whose delay makes the node refuse writes.
	PriorityUrgent = Priority{queueDelay: 0, yieldDivisor: 4}
	// PriorityNormal is for work that an operator may wait for.
	PriorityNormal = Priority{queueDelay: 16 * time.Millisecond, yieldDivisor: 2}
	// PriorityLow is for periodic checks.
	PriorityLow = Priority{queueDelay: 64 * time.Millisecond, yieldDivisor: 2}
)

var jobCount atomic.Int32

// CountJobs returns the number of threads that jobs need beside those that serve clients.
func CountJobs() int {
	return int(jobCount.Load())
}

// Job is one goroutine's background work. Only Finish is safe for concurrent use.
type Job struct {
	// Priority may change between steps.
	Priority Priority
	// Guarantee, unless nil, admits the bytes that the latency of writes does not delay. It can be shared, and may change between steps.
	Guarantee *rate.Limiter

	ctx       context.Context
	limiter   *rate.Limiter
	pacer     *pacer
	slot      slotRequest
	isCounted atomic.Bool
	yielder   Yielder
	// The job needs a slot again from quantumEnd on.
	quantumEnd time.Time
}

// StartJob returns a job whose bytes count toward limiter, which can be shared. It is nil for a job that
// mostly computes, which the latency of writes does not slow. Finish must follow.
func StartJob(ctx context.Context, priority Priority, limiter *rate.Limiter) *Job {
	j := &Job{Priority: priority, ctx: ctx, limiter: limiter, pacer: processPacer, slot: slotRequest{slots: processSlots}}
	if priority != PriorityLow { // Such a job sleeps most of the time.
		j.isCounted.Store(true)
		jobCount.Add(1)
	}
	return j
}

// Finish ends the job. It may be repeated.
func (j *Job) Finish() {
	j.slot.releaseSlot()
	if j.isCounted.Swap(false) {
		jobCount.Add(-1)
	}
}

// AddRecord is TakeStep for work that comes in pieces of any size.
func (j *Job) AddRecord(size int) error {
	if stepSize := j.yielder.countBytes(size); stepSize > 0 {
		return j.TakeStep(stepSize)
	}
	return nil
}

// TakeStep accounts for size bytes, and returns when the job may continue. It fails only once the job's context has ended.
func (j *Job) TakeStep(size int) error {
	j.takeSharedTokens(size)
	return j.takeUnpacedStep(size)
}

// TakeLocalStep is TakeStep for a transfer's bytes that need no network. They count toward the shared limit, but not the job's own.
func (j *Job) TakeLocalStep(size int) error {
	j.takeSharedTokens(size)
	return j.takeUnpacedStep(0)
}

func (j *Job) takeSharedTokens(size int) {
	if j.limiter == nil || j.Priority == PriorityUrgent {
		return
	}
	// A job that waited behind all others at the shared limit would leave its Guarantee unused meanwhile.
	if now := time.Now(); j.Guarantee != nil && getDelaySeconds(j.Guarantee, now, size) <= getDelaySeconds(j.pacer.countBytes(now, 0), now, size) {
		j.takeTokens(j.Guarantee, size)
	} else {
		j.takeTokens(j.pacer.countBytes(now, size), size)
	}
}

// getDelaySeconds returns how long a reservation of size tokens at now would wait.
func getDelaySeconds(limiter *rate.Limiter, now time.Time, size int) float64 {
	return max(float64(size)-limiter.TokensAt(now), 0) / float64(limiter.Limit())
}

func (j *Job) takeTokens(limiter *rate.Limiter, size int) {
	for limiter != nil && size > 0 && j.ctx.Err() == nil {
		pieceSize := min(size, limiter.Burst())
		if j.waitForTokens(limiter, pieceSize) {
			size -= pieceSize
		}
	}
}

func (j *Job) takeUnpacedStep(size int) error {
	j.takeTokens(j.limiter, size)
	if err := j.ctx.Err(); err != nil {
		return err
	}
	j.yielder.yieldWithin(j.Priority.yieldDivisor)
	if now := time.Now(); !now.Before(j.quantumEnd) {
		j.quantumEnd = j.slot.acquireSlot(now.Add(j.Priority.queueDelay)).Add(quantum)
	}
	return nil
}

// waitForTokens returns false if the job's context has ended or the limit has risen, which a reservation does not follow.
func (j *Job) waitForTokens(limiter *rate.Limiter, size int) bool {
	const limitCheckInterval = time.Second
	limit, reservation := limiter.Limit(), limiter.ReserveN(time.Now(), size)
	for delay := reservation.Delay(); delay >= minSleep; delay = reservation.Delay() {
		if limiter.Limit() > limit || !j.SleepFor(min(delay, limitCheckInterval)) {
			reservation.Cancel()
			return false
		}
	}
	return true
}

// SleepFor leaves the job's slot to others meanwhile. It returns false if the job's context ends first.
func (j *Job) SleepFor(duration time.Duration) bool {
	j.slot.releaseSlot()
	j.quantumEnd = time.Time{}
	return timeutil.SleepFor(j.ctx, duration)
}
