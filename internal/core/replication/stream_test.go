package replication

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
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
	f.sent.SeqNo, f.addition.stage = 1500, stagePacing
	if gainedCount := f.updateMinLag(); gainedCount != 0 {
		t.Fatalf("gainedCount=%d for a follower that paces the writes, expected 0", gainedCount)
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

// The shard takes 4 writes per millisecond. A log read returns 100 entries, and waits 500 ms if it is throttled.
func TestOnlyACopyThatFallsBehindWithoutThrottlingPacesItsShard(t *testing.T) {
	for readDuration, expectsPacing := range map[time.Duration]bool{time.Millisecond: false, 50 * time.Millisecond: true} {
		f := newHostFixture()
		p := f.copies[1].primary
		commitEntries := func(entryCount int) {
			for range entryCount {
				p.logEntry(protocol.Entry{Operation: protocol.OperationNoop})
			}
			f.Flush()
			f.completeSync()
		}
		deliverReply := func(reply protocol.AppendReply) {
			reply.Shard, reply.Copy, reply.Term, reply.Incarnation, reply.Round = 1, 2, 1, 2, p.round
			f.HandleAppendReply(&reply)
			f.Flush()
		}
		completeLogRead := func(duration time.Duration) {
			commitEntries(4 * int(duration.Milliseconds()))
			f.advanceClock(duration)
			job := f.jobs[0].(*LogReadJob)
			for index := range uint64(100) {
				job.Entries = append(job.Entries, protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: job.FromSeqNo + index}})
			}
			f.completeJob()
			deliverReply(protocol.AppendReply{Status: protocol.AppendAccepted, LocalCheckpoint: job.FromSeqNo + 99})
		}
		commitEntries(50_000)
		state := buildState(2, &protocol.Copy{Id: 2, NodeId: 2})
		state.ClusterVersion = cluster.VersionSlowNodes
		f.ApplyState(state, 1, nil, true)
		f.Flush()
		deliverReply(protocol.AppendReply{Status: protocol.AppendMismatch, Applied: protocol.Position{Term: 1, SeqNo: 1}})
		for range 3 { // The throttle's burst covers these.
			completeLogRead(time.Millisecond)
		}
		for f.now < 8*time.Second && p.followers[0].addition.stage != stagePacing {
			if f.jobs[0].(*LogReadJob).GainedCount > 0 {
				completeLogRead(500 * time.Millisecond)
			} else {
				completeLogRead(readDuration)
			}
		}
		if stage := p.followers[0].addition.stage; (stage == stagePacing) != expectsPacing {
			t.Errorf("readDuration=%s: stage=%d after %s, expectsPacing=%t", readDuration, stage, f.now, expectsPacing)
		}
	}
}
