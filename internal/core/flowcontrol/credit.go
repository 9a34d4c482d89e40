package flowcontrol

import (
	"time"

	"syncset/internal/core/protocol"
)

// Class is a kind of request. Each has its own queue and an equal share of the limit.
type Class uint8

const (
	// ClassWrite has a few writes on one shard.
	ClassWrite Class = iota
	// ClassRead has a few keys, or one routing value, on one shard.
	ClassRead
	// ClassBatch has up to a few hundred operations on any shards.
	ClassBatch
	// ClassUpload has more writes than that.
	ClassUpload
	// ClassQuery has the other reads. Their latency depends on the data, so it is no evidence of overload.
	ClassQuery

	// The Scheduler moves credits to the remaining classes, so that they do not delay those of their own.

	// classLight has the single requests for shards with far fewer of them than the others, while those have a queue.
	classLight
	// classLarge has the large attempts of the first three classes.
	classLarge
	// classHot has the single requests for shards with far more of them than the others.
	classHot
	// classStalled has the small attempts for shards that do not answer.
	classStalled
	// classInDoubt has the retries that a primary can recognize only for a limited time.
	classInDoubt
	classCount
)

type creditState uint8

const (
	creditFree creditState = iota
	creditQueued
	creditHeld
	// creditExpired is an unanswered attempt that no longer counts toward the limit.
	creditExpired
)

// Credit is one call's permission to send an attempt. Its owner sets the exported fields before Acquire.
type Credit struct {
	// Owner is for the caller's use.
	Owner any
	// Client, unless nil, tells whether anybody still waits for the result.
	Client   protocol.ResultBudget
	Deadline time.Duration
	Shard    protocol.ShardID
	Class    Class
	// IsInDoubt means that an earlier attempt may have been executed. Such a credit is never refused.
	IsInDoubt bool
	// IsContinuation means that the call has completed a batch. It precedes the newer calls of its class.
	IsContinuation bool

	state creditState
	// queueClass is the class in which the credit is queued or held.
	queueClass Class
	// isSample means that the attempt's latency depends on the load, and not on its own size.
	isSample   bool
	size, cost int
	// stateTime is when the credit was queued, and later when it was granted.
	stateTime time.Duration
	// totalWait is the sum of its waits in a queue.
	totalWait      time.Duration
	shard          *shardLoad
	previous, next *Credit
}

// Single reads need no log sync, so they overtake other attempts although nothing is stalled. They are a path of their own.
const pathCount = 2

func (c *Credit) getPath() int {
	if c.Class == ClassRead {
		return 1
	}
	return 0
}

// IsQueued reports whether the credit waits for Scheduler.Flush.
func (c *Credit) IsQueued() bool {
	return c.state == creditQueued
}

// GetTotalWait returns how long the credit has waited for all of its grants.
func (c *Credit) GetTotalWait() time.Duration {
	return c.totalWait
}

// creditList is an intrusive doubly linked list, since container/list would allocate for every attempt.
type creditList struct {
	first, last *Credit
	length      int
}

// insertBefore appends credit if next is nil.
func (l *creditList) insertBefore(credit, next *Credit) {
	if credit.next = next; next == nil {
		credit.previous, l.last = l.last, credit
	} else {
		credit.previous, next.previous = next.previous, credit
	}
	if credit.previous == nil {
		l.first = credit
	} else {
		credit.previous.next = credit
	}
	l.length++
}

func (l *creditList) removeCredit(credit *Credit) {
	if credit.previous == nil {
		l.first = credit.next
	} else {
		credit.previous.next = credit.next
	}
	if credit.next == nil {
		l.last = credit.previous
	} else {
		credit.next.previous = credit.previous
	}
	credit.previous, credit.next = nil, nil
	l.length--
}
