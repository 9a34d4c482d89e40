package replication

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// A search in secondary indexes succeeds only if every node executes its read. Overloaded nodes that chose independently
// would each execute other searches, and none would succeed. They therefore agree, by ReadScope.Rank.
const (
	// rankedQueueTime is the wait of the oldest large read from which the queue counts as overloaded.
	rankedQueueTime = 2 * time.Second
	// maxIndexedQueueTime ends a large read's wait with OutcomeOverloaded, which its sender does not repeat.
	maxIndexedQueueTime = 4 * time.Second
)

func (job *ReadJob) isIndexed() bool {
	return job.Read.Query != nil && job.Read.Routing == ""
}

// startIndexedScan refuses the reads that have waited too long, and starts the next one unless one is running.
func (m *CopyManager) startIndexedScan(queue *scanQueue) {
	queue.waiting = slices.DeleteFunc(queue.waiting, func(job *ReadJob) bool {
		// A search of many indices has a read for each, and these wait for one another.
		isRefused := m.now-job.queueTime >= maxIndexedQueueTime && job.Scope.Rank != m.reads.lastRank
		if isRefused {
			delete(m.reads.scans, job.request)
			job.HasFailed, job.Result = false, protocol.ReadResult{Outcome: protocol.OutcomeOverloaded}
			job.sendReply()
		}
		return isRefused
	})
	if len(queue.waiting) == 0 || queue.runningCount > 0 {
		return
	}
	next := queue.waiting[0]
	if m.now-next.queueTime >= rankedQueueTime {
		next = slices.MinFunc(queue.waiting, func(left, right *ReadJob) int { return cmp.Compare(left.Scope.Rank, right.Scope.Rank) })
	}
	queue.waiting = slices.DeleteFunc(queue.waiting, func(job *ReadJob) bool { return job == next })
	queue.runningCount, m.reads.lastRank = 1, next.Scope.Rank
	m.effects.StartRead(next)
}
