package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func (f *hostFixture) deliverScan(requestNumber uint64) {
	f.deliverAttempt(requestNumber, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadSearch, Limit: 10}})
}

func TestRetryJoinsRunningScan(t *testing.T) {
	f := newHostFixture()
	f.deliverScan(1)
	f.deliverScan(1)
	f.deliverScan(2)
	f.completeAllJobs()
	if len(f.replies) != 2 || f.replies[0].Number != 2 || f.replies[1].Number != 3 {
		t.Fatalf("replies=%v, expected one each for attempts 2 and 3", f.replies)
	}
	// A sender of an earlier version does not number its reads.
	f.deliverScan(0)
	f.deliverScan(0)
	if f.deliverScan(1); len(f.jobs) != 3 {
		t.Fatalf("%d jobs are running, expected 3", len(f.jobs))
	}
}

func TestScanBacklogExpires(t *testing.T) {
	const scanCount = 100
	f := newHostFixture()
	for number := range uint64(scanCount) {
		f.deliverScan(1 + number)
	}
	f.advanceClock(time.Minute)
	f.deliverScan(1 + scanCount)
	f.completeAllJobs()
	counts := map[protocol.AttemptStatus]int{}
	for _, reply := range f.replies {
		counts[reply.Status]++
	}
	if counts[protocol.AttemptCompleted] != maxRunningScanCount+1 || counts[protocol.AttemptUnavailable] != scanCount-maxRunningScanCount {
		t.Fatalf("reply counts by status are %v, expected only the first %d scans and the last to complete", counts, maxRunningScanCount)
	}
}

func TestReadJobCountIsBounded(t *testing.T) {
	f := newHostFixture()
	for range 2 {
		f.replies = nil
		for range maxReadJobCount + 1 {
			f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{}})
		}
		if len(f.jobs) != maxReadJobCount || len(f.replies) != 1 {
			t.Fatalf("got %d jobs and %d refusals, expected %d and 1", len(f.jobs), len(f.replies), maxReadJobCount)
		}
		f.completeAllJobs()
	}
}

func TestLargeReadDoesNotWaitForShardScans(t *testing.T) {
	f := newHostFixture()
	for number := range uint64(2 * maxRunningScanCount) {
		f.deliverScan(1 + number)
	}
	f.jobs = nil // The scans never end.
	for range 2 * f.options.MaxLargeReadCount {
		f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadKeys}})
	}
	for range len(f.jobs) {
		f.jobs[0].(*ReadJob).NeedsScan = true
		f.completeJob()
	}
	if len(f.jobs) != f.options.MaxLargeReadCount {
		t.Fatalf("%d large reads are running, expected %d", len(f.jobs), f.options.MaxLargeReadCount)
	}
	f.completeAllJobs()
	if len(f.replies) != 2*f.options.MaxLargeReadCount {
		t.Fatalf("got %d replies, expected %d", len(f.replies), 2*f.options.MaxLargeReadCount)
	}
}
