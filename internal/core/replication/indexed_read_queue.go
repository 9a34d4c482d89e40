package replication

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// maxIndexedReadCount bounds a node's unfinished reads of secondary indexes.
	maxIndexedReadCount = maxReadJobCount / 4
	// rankedQueueTime is the wait of its first read from which an IndexedReadQueue counts as overloaded.
	rankedQueueTime = 2 * time.Second
	// maxIndexedQueueTime ends a read's wait with OutcomeOverloaded, which its sender does not repeat.
	maxIndexedQueueTime = 4 * time.Second
)

func (job *ReadJob) isIndexed() bool {
	return job.Read.Query != nil && job.Read.Routing == ""
}

// startIndexedRead lets a retry keep the place of the first attempt in the driver's queues.
func (job *ReadJob) startIndexedRead() {
	m := job.manager
	if m.joinScan(job) {
		return
	} else if m.reads.indexedCount++; m.reads.indexedCount <= maxIndexedReadCount {
		m.effects.StartRead(job)
		return
	}
	job.Result.Outcome = protocol.OutcomeOverloaded
	job.finishIndexedRead()
}

func (job *ReadJob) finishIndexedRead() {
	job.manager.reads.indexedCount--
	delete(job.manager.reads.scans, job.request)
	job.sendReply()
}

// IndexedReadQueue orders the reads of secondary indexes that wait for a driver's workers. A search succeeds only if every
// node executes its read. Overloaded nodes that chose independently would each execute other searches, and none would
// succeed. They therefore agree, by ReadScope.Rank. The zero value is an empty queue.
type IndexedReadQueue struct {
	waiting []*ReadJob
	// lastRank is that of the latest read that TakeRead has selected.
	lastRank uint64
}

// AddRead requires job.Scope. It returns the number of waiting reads.
func (q *IndexedReadQueue) AddRead(job *ReadJob) (readCount int) {
	q.waiting = append(q.waiting, job)
	return len(q.waiting)
}

// TakeRead removes the read to execute next, if there is one, and those that have waited too long, which get their result.
// now is on the clock of ReadScope.StartTime.
func (q *IndexedReadQueue) TakeRead(now time.Duration) (next *ReadJob, refused []Job) {
	q.waiting = slices.DeleteFunc(q.waiting, func(job *ReadJob) bool {
		// A search of many indices has a read for each, and these wait for one another.
		isRefused := now-job.Scope.StartTime >= maxIndexedQueueTime && job.Scope.Rank != q.lastRank
		if isRefused {
			job.Result, refused = protocol.ReadResult{Outcome: protocol.OutcomeOverloaded}, append(refused, job)
		}
		return isRefused
	})
	if len(q.waiting) == 0 {
		return nil, refused
	}
	if next = q.waiting[0]; now-next.Scope.StartTime >= rankedQueueTime {
		next = slices.MinFunc(q.waiting, func(left, right *ReadJob) int { return cmp.Compare(left.Scope.Rank, right.Scope.Rank) })
	}
	q.waiting, q.lastRank = slices.DeleteFunc(q.waiting, func(job *ReadJob) bool { return job == next }), next.Scope.Rank
	return next, refused
}
