package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestRecoveryIsStalledOnlyWithoutProgress(t *testing.T) {
	f := newHostFixture()
	p := f.findPrimary(1)
	appendEntries := func(count int) {
		for range count {
			p.logEntriesAfter(p.appendEntry(protocol.Entry{Operation: protocol.OperationNoop}).SeqNo - 1)
		}
		p.markDirty()
		f.Flush()
		f.completeSync()
	}
	deliverReply := func(reply protocol.AppendReply) {
		reply.Shard, reply.Copy, reply.Term, reply.Incarnation, reply.Round = 1, 2, 1, 2, f.appends[len(f.appends)-1].Round
		f.HandleAppendReply(&reply)
		f.Flush()
	}
	requireStallAfter := func(delay time.Duration, isExpected bool, event string) {
		t.Helper()
		f.advanceClock(delay)
		if nodes := f.ListCopies()[0].StalledRecoveryNodes; (len(nodes) > 0) != isExpected {
			t.Fatalf("StalledRecoveryNodes=%v at %s after %s", nodes, delay, event)
		}
	}
	appendEntries(10)
	f.advanceClock(time.Hour)
	f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
	requireStallAfter(time.Second, false, "the placement")
	requireStallAfter(recoveryStallTimeout, true, "an unanswered probe")
	deliverReply(protocol.AppendReply{Status: protocol.AppendMismatch, IsEmpty: true})
	f.completeJob() // The log read finds nothing.
	requireStallAfter(time.Hour, false, "the start of a snapshot")
	f.completeJob()
	requireStallAfter(recoveryStallTimeout-time.Second, false, "the end of the snapshot")
	for checkpoint := range uint64(3) {
		deliverReply(protocol.AppendReply{LocalCheckpoint: checkpoint})
		requireStallAfter(recoveryStallTimeout-time.Second, false, "a lower lag")
	}
	appendEntries(2)
	deliverReply(protocol.AppendReply{LocalCheckpoint: 3})
	requireStallAfter(time.Second, true, "a higher lag")
}
