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

func TestOverloadedNodesExecuteTheSameSearches(t *testing.T) {
	const searchCount, arrivalInterval = 3000, 20 * time.Millisecond
	// Each node executes one read during this many arrivals.
	readDurations, random := []int{17, 19, 20}, rand.New(rand.NewPCG(1, 2))
	queues, nodeCountsByRank, successCount, answeredCount := make([]IndexedReadQueue, len(readDurations)), map[uint64]int{}, 0, 0
	for number := range searchCount {
		scope := &ReadScope{Rank: random.Uint64(), StartTime: time.Duration(number) * arrivalInterval}
		for i := range queues {
			if queues[i].AddRead(&ReadJob{Scope: scope}); number%readDurations[i] == 0 {
				next, refused := queues[i].TakeRead(scope.StartTime)
				answeredCount += 1 + len(refused)
				if nodeCountsByRank[next.Scope.Rank]++; nodeCountsByRank[next.Scope.Rank] == len(queues) {
					successCount++
				}
			}
		}
	}
	if capacity := searchCount / slices.Max(readDurations); successCount < capacity*3/4 {
		t.Errorf("all nodes executed %d searches, expected at least three quarters of capacity=%d", successCount, capacity)
	}
	if unansweredCount := searchCount - answeredCount/len(queues); unansweredCount > int(maxIndexedQueueTime/arrivalInterval)+slices.Max(readDurations) {
		t.Errorf("unansweredCount=%d, expected only the reads of the last %v", unansweredCount, maxIndexedQueueTime)
	}
}

func TestIndexedReadsRunInOrderWithoutOverload(t *testing.T) {
	var queue IndexedReadQueue
	ranks := []uint64{9, 3, 7}
	for _, rank := range ranks {
		queue.AddRead(&ReadJob{Scope: &ReadScope{Rank: rank}})
	}
	for _, rank := range ranks {
		if next, refused := queue.TakeRead(rankedQueueTime - 1); next.Scope.Rank != rank || refused != nil {
			t.Errorf("the next read has Rank=%d, and %d are refused; expected %d and none", next.Scope.Rank, len(refused), rank)
		}
	}
}

func TestReadsOfOneSearchDoNotRefuseEachOther(t *testing.T) {
	const readCount = 10
	var queue IndexedReadQueue
	for range readCount {
		queue.AddRead(&ReadJob{Scope: &ReadScope{Rank: 7}})
	}
	for i := range readCount {
		if next, _ := queue.TakeRead(time.Duration(i) * time.Second); next == nil {
			t.Fatalf("only %d of %d reads were executed", i, readCount)
		}
	}
}

func TestRetryJoinsAnIndexedRead(t *testing.T) {
	f := newHostFixture()
	for _, expectedNumber := range []uint64{2, 4} {
		f.replies = nil
		f.deliverIndexedRead(1)
		f.deliverIndexedRead(1)
		jobCount := len(f.jobs)
		if f.completeAllJobs(); jobCount != 1 || len(f.replies) != 1 || f.replies[0].Number != expectedNumber {
			t.Fatalf("got %d jobs and the replies %v, expected one of each, for attempt %d", jobCount, f.replies, expectedNumber)
		}
	}
}

func TestIndexedBacklogRefusesNoQueryOfARoutingValue(t *testing.T) {
	f := newHostFixture()
	for range 2 {
		f.replies = nil
		for number := range uint64(maxIndexedReadCount + 1) {
			f.deliverIndexedRead(1 + number)
		}
		if f.deliverQueries(1); len(f.jobs) != maxIndexedReadCount+1 || len(f.replies) != 1 || f.replies[0].ReadResult.Outcome != protocol.OutcomeOverloaded {
			t.Fatalf("got %d jobs and the replies %v, expected %d and one OutcomeOverloaded", len(f.jobs), f.replies, maxIndexedReadCount+1)
		}
		f.completeAllJobs()
	}
}
