package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func (f *hostFixture) deliverIndexedRead(requestNumber uint64) {
	f.deliverAttempt(requestNumber, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadSearch, Query: &protocol.QueryPlan{}}})
}

// deliverLargeIndexedRead makes the driver give up on the read as a small one.
func (f *hostFixture) deliverLargeIndexedRead(requestNumber, rank uint64) {
	f.deliverIndexedRead(requestNumber)
	job := f.jobs[len(f.jobs)-1].(*ReadJob)
	f.jobs, job.Scope, job.NeedsScan, job.HasFailed = f.jobs[:len(f.jobs)-1], &ReadScope{Rank: rank}, true, true
	f.HandleJobDone(job)
	f.Flush()
}

// completeIndexedRead returns the request number of the running read.
func (f *hostFixture) completeIndexedRead() uint64 {
	job := f.jobs[0].(*ReadJob)
	job.NeedsScan, job.HasFailed, job.Result.Outcome = false, false, protocol.OutcomeOK
	f.completeJob()
	return job.request.Number
}

func (f *hostFixture) countReplies(outcome protocol.Outcome) (replyCount int) {
	for _, reply := range f.replies {
		if reply.Status == protocol.AttemptCompleted && reply.ReadResult.Outcome == outcome {
			replyCount++
		}
	}
	return replyCount
}

func TestOverloadedNodesExecuteTheSameSearches(t *testing.T) {
	const searchCount, arrivalInterval = 3000, 20 * time.Millisecond
	// Each node executes one read during this many arrivals.
	readDurations, random := []uint64{17, 19, 20}, rand.New(rand.NewPCG(1, 2))
	nodes, nodeCounts, successCount := []*hostFixture{newHostFixture(), newHostFixture(), newHostFixture()}, map[uint64]int{}, 0
	for number := uint64(1); number <= searchCount; number++ {
		rank := random.Uint64()
		for i, f := range nodes {
			f.advanceClock(arrivalInterval)
			if f.deliverLargeIndexedRead(number, rank); number%readDurations[i] == 0 {
				completed := f.completeIndexedRead()
				if nodeCounts[completed]++; nodeCounts[completed] == len(nodes) {
					successCount++
				}
			}
		}
	}
	if capacity := searchCount / int(slices.Max(readDurations)); successCount < capacity*3/4 {
		t.Errorf("all nodes executed %d searches, expected at least three quarters of capacity=%d", successCount, capacity)
	}
	f := nodes[0]
	if unansweredCount := searchCount - f.countReplies(protocol.OutcomeOK) - f.countReplies(protocol.OutcomeOverloaded); unansweredCount > int(maxIndexedQueueTime/arrivalInterval)+1 {
		t.Errorf("unansweredCount=%d, expected only the reads of the last %v", unansweredCount, maxIndexedQueueTime)
	}
}

func TestLargeIndexedReadsRunInOrderWithoutOverload(t *testing.T) {
	f := newHostFixture()
	for number := uint64(1); number <= 3; number++ {
		f.deliverLargeIndexedRead(number, 10-number)
	}
	f.deliverIndexedRead(3)
	if len(f.jobs) != 1 {
		t.Fatalf("the driver has %d jobs, expected one running read, and none for the retry of a waiting one", len(f.jobs))
	}
	if numbers := []uint64{f.completeIndexedRead(), f.completeIndexedRead(), f.completeIndexedRead()}; !slices.IsSorted(numbers) || f.replies[2].Number != 4 {
		t.Errorf("the requests %v ran, with the replies %v; expected their order of arrival, and the last reply for attempt 4", numbers, f.replies)
	}
}

func TestReadsOfOneSearchDoNotRefuseEachOther(t *testing.T) {
	const readCount, rank = 10, 7
	f := newHostFixture()
	for number := uint64(1); number <= readCount; number++ {
		f.deliverLargeIndexedRead(number, rank)
	}
	for len(f.jobs) > 0 {
		f.advanceClock(time.Second)
		f.completeIndexedRead()
	}
	if successCount := f.countReplies(protocol.OutcomeOK); successCount != readCount {
		t.Errorf("successCount=%d, expected %d", successCount, readCount)
	}
}

func TestIndexedBacklogRefusesNoQueryOfARoutingValue(t *testing.T) {
	f := newHostFixture()
	for range maxSmallQueryCount + 1 {
		f.deliverIndexedRead(0)
	}
	if f.deliverQueries(1); len(f.jobs) != maxSmallQueryCount+1 || len(f.replies) != 1 {
		t.Errorf("got %d jobs and %d refusals, expected %d and 1", len(f.jobs), len(f.replies), maxSmallQueryCount+1)
	}
}
