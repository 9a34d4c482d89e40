package replication

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestOnlyLagReductionOfUnneededFollowerIsThrottled(t *testing.T) {
	p := &primary{shardCopy: &shardCopy{config: &protocol.Shard{}}}
	f := &follower{primary: p}
	for _, step := range []struct {
		name                 string
		lastSeqNo, sentSeqNo uint64
		minInSyncCopies      uint32
		member               *protocol.Copy
		expectedCount        int
	}{
		{"first read", 1000, 0, 1, nil, 1},
		{"new writes are exempt", 1030, 100, 1, nil, 70},
		{"lag grows", 2000, 200, 1, nil, 0},
		{"lag returns to its minimum", 2000, 1070, 1, nil, 0},
		{"shard is below its minimum", 2000, 1200, 2, nil, 0},
		{"follower is a member", 2000, 1300, 1, &protocol.Copy{}, 0},
		{"follower is not needed", 2000, 1400, 1, nil, 100},
	} {
		p.log.base.SeqNo, p.config.MinInSyncCopies = step.lastSeqNo, step.minInSyncCopies
		f.sent.SeqNo, f.member = step.sentSeqNo, step.member
		if gainedCount := f.updateMinLag(); gainedCount != step.expectedCount {
			t.Fatalf("%s: gainedCount=%d, expected %d", step.name, gainedCount, step.expectedCount)
		}
	}
}

func TestFailedSnapshotIsReportedAndRepeatedWithBackoff(t *testing.T) {
	f := newHostFixture()
	f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
	f.Flush()
	answerProbe := func(reply protocol.AppendReply) {
		reply.Shard, reply.Copy, reply.Term, reply.Incarnation, reply.Round = 1, 2, 1, 2, f.appends[len(f.appends)-1].Round
		f.HandleAppendReply(&reply)
		f.Flush()
	}
	// runTransfer returns the delay between the end of the transfer and the next probe.
	runTransfer := func(transferError string) time.Duration {
		answerProbe(protocol.AppendReply{Status: protocol.AppendMismatch, IsEmpty: true})
		f.completeJob() // The log read finds nothing.
		f.jobs[0].(*SnapshotJob).Error, f.appends = transferError, nil
		f.completeJob()
		endTime := f.now
		for len(f.appends) == 0 && f.now-endTime < time.Minute {
			f.advanceClock(10 * time.Millisecond)
		}
		return f.now - endTime
	}
	for index, expectedMilliseconds := range []int64{100, 200, 400, 800, 1600, 3200, 6400, 6400} {
		if delay := runTransfer("no space"); delay.Milliseconds() != expectedMilliseconds {
			t.Fatalf("delay=%s after failure %d, expected %d ms", delay, index+1, expectedMilliseconds)
		}
		expected := []SnapshotFailure{{TargetCopy: 2, TargetNode: 2, FailureCount: index + 1, LastError: "no space"}}
		if failures := f.ListCopies()[0].SnapshotFailures; !slices.Equal(failures, expected) {
			t.Fatalf("SnapshotFailures=%v, expected %v", failures, expected)
		}
	}
	if delay, failures := runTransfer(""), f.ListCopies()[0].SnapshotFailures; delay != 0 || failures != nil {
		t.Fatalf("delay=%s and SnapshotFailures=%v after a successful transfer, expected neither", delay, failures)
	}
	runTransfer("the confirmation was lost")
	answerProbe(protocol.AppendReply{LocalCheckpoint: 1})
	if failures := f.ListCopies()[0].SnapshotFailures; failures != nil {
		t.Fatalf("SnapshotFailures=%v for a copy that has data, expected none", failures)
	}
}

func TestResentEntriesAreProbedAfterALostReply(t *testing.T) {
	f := newHostFixture()
	f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
	f.Flush()
	p := f.findPrimary(1)
	deliverReply := func(status protocol.AppendStatus, localCheckpoint uint64) {
		f.HandleAppendReply(&protocol.AppendReply{Shard: 1, Copy: 2, Term: 1, Round: p.round, Incarnation: 2, Status: status, LocalCheckpoint: localCheckpoint})
		f.Flush()
	}
	deliverReply(protocol.AppendAccepted, p.log.getLast().SeqNo)
	deliverReply(protocol.AppendMismatch, 0) // It was delayed, and rewinds the stream below localCheckpoint.
	f.jobs[0].(*LogReadJob).Entries = []protocol.Entry{{Position: p.log.getLast()}}
	f.completeJob()
	f.appends = nil
	f.advanceClock(f.options.RetryInterval)
	f.advanceClock(f.options.RetryInterval)
	if !slices.ContainsFunc(f.appends, func(sent protocol.Append) bool { return sent.NeedsReply }) {
		t.Errorf("inFlightSize=%d and appends=%+v, expected a probe", p.followers[0].inFlightSize, f.appends)
	}
}
