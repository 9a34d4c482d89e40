package flowcontrol

import (
	"cmp"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// An attempt costs its size in bytes, plus 1/operationsPerWindow of Options.WindowSize (2 KiB) per operation.
	operationsPerWindow = 4096
	// An attempt is large from 1/largeAttemptsPerWindow of Options.WindowSize (64 KiB).
	largeAttemptsPerWindow = 128
	// An upload is split so that largeAttemptsPerLimit of its attempts fit into the limit.
	largeAttemptsPerLimit = 16
	// An unanswered attempt keeps its credit for minHoldTimeout, or for holdLatencyFactor mean latencies.
	minHoldTimeout    = 200 * time.Millisecond
	holdLatencyFactor = 4
	// A stalled shard with over maxStalledQueueCount times Options.MaxQueueLength single requests counts as hot again.
	maxStalledQueueCount = 4
	// The limit is at least the cost of Options.MaxQueueLength/minLimitDivisor operations.
	minLimitDivisor = 16
)

// Effects is a Scheduler's access to its owner. Both methods may call the Scheduler.
type Effects interface {
	// GrantCredit reports that a queued credit is now held.
	GrantCredit(credit *Credit)
	// RefuseCredit reports that a queued credit is now free, because of overload.
	RefuseCredit(credit *Credit)
}

type classState struct {
	queue              creditList
	heldCost, heldSize int
	// servesNewest reverses the order until the credits from before overflowTime have left the queue. New requests then
	// have a low latency both during and right after an overload, and no work goes to clients that are about to time out.
	servesNewest bool
	overflowTime time.Duration
	// hasAbandonedOldest means that the oldest credit's client has disconnected in this period, and servesNewestInPeriod
	// that one did in the previous period. The order is then reversed only for this one, because a saturated queue never empties.
	hasAbandonedOldest, servesNewestInPeriod bool
	// nextPart is queued, and belongs to the request that was served last. A request is useful only as a whole.
	nextPart *Credit
}

// shardLoad exists for each shard that had a credit in the current or the previous period.
type shardLoad struct {
	// creditCount counts the credits that are not free, and singleCount those of ClassWrite and ClassRead.
	creditCount, singleCount int
	// A shard is stalled from the expiry of a credit that later ones have overtaken, until one completes before its expiry.
	isStalled [pathCount]bool
	isUsed    bool
}

// Scheduler makes attempts wait at the sending process, where their order can be chosen, and not in the primaries'
// connections, event loops and logs, where every request would wait behind them.
//
// One limit bounds the cost of all attempts in flight. It applies only while they have a standing queue, and whatever
// their class. Each class may always hold an equal share of it, and the rest goes to the class that holds the least.
// See journal/fair-scheduler.md.
//
// Its owner calls SetTime, then Acquire, Complete and Release, then Flush. It calls Tick every few milliseconds
// while any credit is not free.
type Scheduler struct {
	options         Options
	now, sharedTime time.Duration

	classes [classCount]classState
	// held is in order of the grants.
	held     creditList
	heldCost int
	// completedGrantTime is the latest grant of a completed attempt, and completionTime the latest completion.
	completedGrantTime, completionTime [pathCount]time.Duration

	shards map[protocol.ShardID]*shardLoad
	// singleCount is the sum over shards.
	singleCount int
	// Unless areMostShardsStalled holds, the latency of stalled shards has no influence on the limit.
	areMostShardsStalled bool

	updateTime time.Duration
	limiter    limiter
	hotLimiter hotLimiter
	losses     lossDetector
}

// NewScheduler returns a Scheduler without a limit.
func NewScheduler(options Options) *Scheduler {
	s := &Scheduler{options: options, shards: map[protocol.ShardID]*shardLoad{}}
	s.limiter = limiter{configuredLatency: options.TargetLatency, minLimit: max(1, options.MaxQueueLength/minLimitDivisor) * s.getOperationCost()}
	s.hotLimiter.minLimit = minHotOperationCount * s.getOperationCost()
	return s
}

func (s *Scheduler) getOperationCost() int {
	return max(1, s.options.WindowSize/operationsPerWindow)
}

// SetTime begins an iteration at the monotonic time now.
func (s *Scheduler) SetTime(now time.Duration) {
	s.now = now
}

// SetSharedTime sets a clock on which all processes roughly agree. It may jump.
func (s *Scheduler) SetSharedTime(sharedTime time.Duration) {
	s.sharedTime = sharedTime
}

// IsLimited reports whether the limit on the cost in flight is turned on.
func (s *Scheduler) IsLimited() bool {
	return s.limiter.limit != 0
}

// GetUploadBatchSize returns the size at which a call of ClassUpload is split. Each batch costs a log sync on
// every copy, whatever its size.
func (s *Scheduler) GetUploadBatchSize() int {
	if s.limiter.limit == 0 {
		return s.options.WindowSize / 2
	}
	return max(1, min(s.limiter.limit/largeAttemptsPerLimit, s.options.WindowSize/2))
}

// Acquire reports whether an attempt of size bytes and operationCount operations may be sent. Otherwise credit
// is queued, and Flush or Tick ends that wait.
func (s *Scheduler) Acquire(credit *Credit, size, operationCount int) bool {
	if credit.state != creditFree {
		return !credit.IsQueued()
	}
	if credit.shard = s.shards[credit.Shard]; credit.shard == nil {
		credit.shard = &shardLoad{}
		s.shards[credit.Shard] = credit.shard
	}
	s.countCredit(credit, 1)
	credit.size, credit.cost = size, size+operationCount*s.getOperationCost()
	credit.isSample = credit.Class != ClassQuery && size < s.options.WindowSize/largeAttemptsPerWindow
	credit.queueClass, credit.stateTime = s.selectClass(credit), s.now
	if s.classes[credit.queueClass].queue.length == 0 && s.hasCapacity(credit.queueClass) {
		s.holdCredit(credit)
		return true
	}
	s.enqueueCredit(credit)
	return false
}

func (s *Scheduler) countCredit(credit *Credit, delta int) {
	credit.shard.creditCount, credit.shard.isUsed = credit.shard.creditCount+delta, true
	if credit.Class <= ClassRead {
		credit.shard.singleCount, s.singleCount = credit.shard.singleCount+delta, s.singleCount+delta
	}
}

func (s *Scheduler) selectClass(credit *Credit) Class {
	switch {
	case credit.IsInDoubt:
		return classInDoubt
	case !credit.isSample && credit.Class <= ClassBatch:
		return classLarge
	case credit.isSample && credit.shard.isStalled[credit.getPath()] && credit.shard.singleCount <= maxStalledQueueCount*s.options.MaxQueueLength:
		return classStalled
	case credit.Class <= ClassRead && s.isHot(credit.shard):
		return classHot
	case credit.Class <= ClassRead && s.classes[credit.Class].queue.length > 0 && s.isLight(credit.shard):
		return classLight
	}
	return credit.Class
}

func (s *Scheduler) enqueueCredit(credit *Credit) {
	queue := &s.classes[credit.queueClass].queue
	if credit.state = creditQueued; credit.IsContinuation {
		queue.insertBefore(credit, queue.first)
	} else {
		queue.insertBefore(credit, nil)
	}
}

// hasCapacity reports whether class may hold one more credit, of any cost.
func (s *Scheduler) hasCapacity(class Class) bool {
	state := &s.classes[class]
	if state.heldSize >= s.options.WindowSize || class == classHot && s.hotLimiter.checkLimit(state.heldCost, s.heldCost-state.heldCost) {
		return false
	}
	if !s.limiter.checkLimit(s.heldCost) {
		return true
	}
	activeCount := 0
	for i := range s.classes {
		if s.classes[i].heldCost > 0 {
			activeCount++
		}
	}
	return state.heldCost*activeCount < s.limiter.limit
}

func (s *Scheduler) holdCredit(credit *Credit) {
	credit.totalWait += s.now - credit.stateTime
	credit.state, credit.stateTime = creditHeld, s.now
	s.held.insertBefore(credit, nil)
	s.chargeCredit(credit, 1)
}

func (s *Scheduler) chargeCredit(credit *Credit, sign int) {
	state := &s.classes[credit.queueClass]
	state.heldCost, state.heldSize, s.heldCost = state.heldCost+sign*credit.cost, state.heldSize+sign*credit.size, s.heldCost+sign*credit.cost
}

// unlinkCredit removes credit from its queue, or from the held credits.
func (s *Scheduler) unlinkCredit(credit *Credit) {
	if state := &s.classes[credit.queueClass]; credit.state == creditQueued {
		if state.nextPart == credit {
			state.nextPart = nil
		}
		if state.queue.removeCredit(credit); state.queue.length == 0 {
			state.servesNewest, state.servesNewestInPeriod, state.hasAbandonedOldest, state.overflowTime = false, false, false, 0
		}
	} else if credit.state == creditHeld {
		s.held.removeCredit(credit)
		s.chargeCredit(credit, -1)
	}
}

// Release frees the credit, whatever its state.
func (s *Scheduler) Release(credit *Credit) {
	if credit.state != creditFree {
		s.unlinkCredit(credit)
		s.countCredit(credit, -1)
		credit.state, credit.shard = creditFree, nil
	}
}

// Complete frees the credit of an attempt that its primary has executed.
func (s *Scheduler) Complete(credit *Credit) {
	if credit.state == creditFree {
		return
	}
	path := credit.getPath()
	s.completedGrantTime[path] = max(s.completedGrantTime[path], credit.stateTime)
	s.completionTime[path], s.losses.completedCost = s.now, s.losses.completedCost+credit.cost
	isStalled := &credit.shard.isStalled[path]
	if *isStalled = *isStalled && credit.state == creditExpired; !*isStalled || s.areMostShardsStalled {
		s.limiter.completeAttempt(credit, s.now-credit.stateTime)
	}
	if credit.queueClass == classHot {
		s.hotLimiter.observeLatency(s.now - credit.stateTime)
	}
	s.Release(credit)
}

// Flush grants the queued credits for which there is capacity, and refuses those that exceed the queues' length.
func (s *Scheduler) Flush(effects Effects) {
	for state := s.findNextClass(); state != nil && !s.limiter.checkPace(s.now); state = s.findNextClass() {
		if credit := state.selectNext(); !s.refuseIfAbandoned(credit, effects) {
			s.unlinkCredit(credit)
			s.holdCredit(credit)
			s.limiter.pacedCost -= credit.cost
			effects.GrantCredit(credit)
		}
	}
	s.refuseOverflow(effects)
}

// selectNext returns a credit of a queue that is not empty. The caller must remove it.
func (c *classState) selectNext() *Credit {
	if !c.servesNewest && !c.servesNewestInPeriod {
		return c.queue.first
	}
	credit := cmp.Or(c.nextPart, c.queue.last)
	if c.nextPart = nil; credit.previous != nil && credit.Client != nil && credit.previous.Client == credit.Client {
		c.nextPart = credit.previous
	}
	return credit
}

// findNextClass returns the class that holds the least, among those with queued credits and capacity, or nil.
func (s *Scheduler) findNextClass() (next *classState) {
	for class := range classCount {
		if state := &s.classes[class]; state.queue.length > 0 && (next == nil || state.heldCost < next.heldCost) && s.hasCapacity(class) {
			next = state
		}
	}
	return next
}

// Tick expires credits, adapts the limits, and refuses the credits that have waited too long.
func (s *Scheduler) Tick(effects Effects) {
	hasNewStall := s.expireCredits()
	elapsed := s.now - s.updateTime
	if elapsed >= updateInterval {
		s.updateTime = s.now
		s.updateLossDetector(elapsed)
		s.limiter.updateLimit(s.now, s.heldCost)
		s.hotLimiter.updateLimit(s.now)
		s.reviewShards()
	}
	s.limiter.advanceProbe(s.now, s.sharedTime, s.heldCost, s.held.first)
	if hasNewStall || elapsed >= updateInterval {
		s.reviewQueues(effects)
	}
	if elapsed >= updateInterval {
		for i := range s.classes {
			s.classes[i].updateOrder()
		}
	}
}

func (s *Scheduler) reviewShards() {
	stalledCount := 0
	for id, shard := range s.shards {
		if !shard.isUsed && shard.creditCount == 0 {
			delete(s.shards, id)
		} else if shard.isUsed = false; shard.isStalled != [pathCount]bool{} {
			stalledCount++
		}
	}
	s.areMostShardsStalled = 2*stalledCount > len(s.shards)
}

// expireCredits keeps the shards that wait for a failover from blocking the others.
func (s *Scheduler) expireCredits() (hasNewStall bool) {
	holdTimeout := max(minHoldTimeout, holdLatencyFactor*s.limiter.meanLatency)
	for next := s.held.first; next != nil && s.now-next.stateTime >= holdTimeout; {
		credit, path := next, next.getPath()
		next = credit.next
		isOvertaken := credit.stateTime < s.completedGrantTime[path]
		if !isOvertaken && s.now-s.completionTime[path] < holdTimeout {
			continue // It waits behind earlier attempts, which are completing.
		}
		s.unlinkCredit(credit)
		if credit.state = creditExpired; credit.isSample && !credit.shard.isStalled[path] && isOvertaken {
			credit.shard.isStalled[path], hasNewStall = true, true
		}
	}
	return hasNewStall
}

// reviewQueues moves the credits of shards that have become hot or stalled, and refuses those that have waited too long.
func (s *Scheduler) reviewQueues(effects Effects) {
	for _, class := range [...]Class{ClassWrite, ClassRead, ClassBatch, ClassUpload, classLight, classHot} {
		for state := &s.classes[class]; state.queue.length > 0 && s.refuseIfAbandoned(state.queue.first, effects); {
		}
		for next := s.classes[class].queue.first; next != nil; {
			credit := next
			next = credit.next
			if newClass := s.selectClass(credit); newClass > class {
				s.unlinkCredit(credit)
				credit.queueClass = newClass
				s.enqueueCredit(credit)
			} else if s.hasWaitExpired(credit) {
				s.refuseCredit(credit, effects)
			}
		}
	}
}
