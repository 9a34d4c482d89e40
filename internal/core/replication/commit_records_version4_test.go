package replication

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// newFixtureWithCommittedWrite returns a primary whose member, copy 3, has fsynced a write at seq_no 2, but no commit record.
func newFixtureWithCommittedWrite() *hostFixture {
	f := newHostFixture()
	f.ApplyState(buildStateOfThreeNodes(1, func(*protocol.StateDelta) {}), 1, nil, true)
	f.deliverAttempt(1, protocol.Attempt{Writes: []protocol.Write{{Key: protocol.NewKey("", "id")}}})
	f.completeJob()
	f.completeSync()
	f.deliverMemberReply(0)
	return f
}

func (f *hostFixture) deliverMemberReply(recordedSeqNo uint64) {
	f.HandleAppendReply(&protocol.AppendReply{
		Shard: 1, Copy: 3, Term: 1, Round: f.appends[len(f.appends)-1].Round, Incarnation: 3, LocalCheckpoint: 2, RecordedSeqNo: recordedSeqNo,
	})
	f.Flush()
}

func TestAcknowledgementWaitsForEachCommitRecord(t *testing.T) {
	for _, isPrimaryFirst := range []bool{false, true} {
		f := newFixtureWithCommittedWrite()
		if last := f.appends[len(f.appends)-1]; !last.NeedsCommitRecord || last.GlobalCheckpoint != 2 || len(last.Entries) > 0 {
			t.Fatalf("the last message is %+v, expected only the request for a commit record of seq_no 2", last)
		}
		steps := []func(){func() { f.deliverMemberReply(2) }, f.completeSync}
		if isPrimaryFirst {
			slices.Reverse(steps)
		}
		for recordCount, step := range steps {
			if len(f.replies) > 0 {
				t.Fatalf("isPrimaryFirst=%t: the write is acknowledged with %d commit records, expected 2", isPrimaryFirst, recordCount)
			}
			step()
		}
		if len(f.replies) != 1 || f.replies[0].WriteResults[0].SeqNo != 2 {
			t.Errorf("isPrimaryFirst=%t: replies=%+v, expected one for seq_no 2", isPrimaryFirst, f.replies)
		}
	}
}

func TestShardWithoutReplicasAcknowledgesAfterOneRound(t *testing.T) {
	for targetCopyCount, expectedReplyCount := range map[uint32]int{1: 1, 2: 0} {
		f, state := newHostFixture(), buildState(2)
		state.GetShard(1).TargetCopyCount = targetCopyCount
		f.ApplyState(state, 1, nil, true)
		f.deliverAttempt(1, protocol.Attempt{Writes: []protocol.Write{{Key: protocol.NewKey("", "id")}}})
		f.completeJob()
		if f.completeSync(); len(f.replies) != expectedReplyCount {
			t.Errorf("targetCopyCount=%d: %d replies after one sync, expected %d", targetCopyCount, len(f.replies), expectedReplyCount)
		}
	}
}

func TestMemberFailsWithoutACommitRecordAlthoughItAnswers(t *testing.T) {
	for _, hasPrimaryRecord := range []bool{false, true} {
		f := newFixtureWithCommittedWrite()
		if f.deliverMemberReply(1); hasPrimaryRecord {
			f.completeSync()
		}
		for range 10 {
			f.advanceClock(f.options.FailureTimeout / 10)
			f.deliverMemberReply(1)
		}
		if member := f.findPrimary(1).findFollower(3); member.hasFailed != hasPrimaryRecord || len(f.replies) > 0 {
			t.Errorf("hasPrimaryRecord=%t: hasFailed=%t with %d replies, expected %[1]t and none", hasPrimaryRecord, member.hasFailed, len(f.replies))
		}
	}
}

func TestConflictWaitsForTheCommitRecordOfAWriteFromBeforeTheFirstReplica(t *testing.T) {
	f := newHostFixture()
	for _, targetCopyCount := range []uint32{1, 2} {
		state := buildState(1 + uint64(targetCopyCount))
		state.GetShard(1).TargetCopyCount = targetCopyCount
		f.ApplyState(state, 1, nil, true)
		f.deliverAttempt(uint64(targetCopyCount), protocol.Attempt{Writes: []protocol.Write{{Action: protocol.ActionCreate, Key: protocol.NewKey("", "id")}}})
		if f.completeAllJobs(); len(f.replies) != int(targetCopyCount)-1 {
			t.Fatalf("targetCopyCount=%d: replies=%+v, expected none for this request before a sync", targetCopyCount, f.replies)
		}
		f.completeSync()
	}
	if len(f.replies) != 2 || f.replies[1].WriteResults[0].Outcome != protocol.OutcomeConflict {
		t.Errorf("replies=%+v, expected a conflict as the second", f.replies)
	}
}

// The need for the record also ends when an addition is abandoned.
func TestFollowerThatFailedForLackOfACommitRecordIsProbedOnceNoneIsNeeded(t *testing.T) {
	f := newFixtureWithCommittedWrite()
	f.completeSync()
	f.HandlePeerDown(3)
	f.Flush()
	f.deliverMemberReply(0)
	f.ApplyState(buildStateOfThreeNodes(1, func(d *protocol.StateDelta) { d.ClusterVersion = cluster.VersionOneRound }), 1, nil, true)
	f.advanceClock(time.Millisecond)
	if f.appends = nil; !f.findPrimary(1).findFollower(3).hasFailed {
		t.Fatal("the member has recovered without a commit record")
	}
	if f.advanceClock(f.options.RetryInterval); len(f.appends) == 0 || !f.appends[0].NeedsReply {
		t.Fatalf("appends=%+v, expected a probe", f.appends)
	}
	if f.deliverMemberReply(0); f.findPrimary(1).findFollower(3).hasFailed {
		t.Error("the member still counts as failed")
	}
}
