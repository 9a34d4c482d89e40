package replication

import (
	"testing"

	"syncset/internal/core/protocol"
)

func (f *hostFixture) deliverQueries(count int) {
	for range count {
		f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadSearch, Routing: "P1", Query: &protocol.QueryPlan{}}})
	}
}

func TestQueryBacklogRefusesOnlyQueries(t *testing.T) {
	f := newHostFixture()
	for range 2 {
		f.replies = nil
		f.deliverQueries(maxSmallQueryCount + 1)
		f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{}})
		if len(f.jobs) != maxSmallQueryCount+1 || len(f.replies) != 1 {
			t.Fatalf("got %d jobs and %d refusals, expected %d and 1", len(f.jobs), len(f.replies), maxSmallQueryCount+1)
		}
		f.completeAllJobs()
	}
}

func TestLargeQueriesHaveTheirOwnQueue(t *testing.T) {
	f := newHostFixture()
	f.deliverQueries(maxSmallQueryCount)
	f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{}})
	for range len(f.jobs) {
		f.jobs[0].(*ReadJob).NeedsScan = true
		f.completeJob()
	}
	if f.deliverQueries(1); len(f.jobs) != maxRunningQueryCount+2 || len(f.replies) != 0 {
		t.Fatalf("got %d jobs and %d replies, expected %d large queries, one large read, one small query and no reply", len(f.jobs), len(f.replies), maxRunningQueryCount)
	}
}
