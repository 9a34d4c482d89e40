package replication

import (
	"strings"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// startPrimaries returns a node with shardCount primaries that share budgetSize, and the function that sends one an attempt.
func startPrimaries(shardCount uint64, budgetSize int) (*hostFixture, func(protocol.ShardID, []protocol.Write)) {
	f, options := &hostFixture{documents: map[protocol.Key]protocol.Document{}}, NewDefaultOptions()
	options.MaxPendingSize = budgetSize
	f.CopyManager = NewCopyManager(1, options, f, nil)
	delta := &protocol.StateDelta{Version: 1, LastShardId: shardCount, Nodes: []*protocol.Node{{Id: 1, Incarnation: 1, IsAlive: true}}}
	for id := uint64(1); id <= shardCount; id++ {
		delta.Shards = append(delta.Shards, &protocol.Shard{
			Id: id, ConfigVersion: 1, PrimaryTerm: 1, PrimaryCopyId: id, PrimaryIncarnation: 1, MinInSyncCopies: 1,
			InSync: []*protocol.Copy{{Id: id, NodeId: 1, VerifiedIncarnation: 1}},
		})
	}
	f.ApplyState(cluster.BuildState(delta), 1, nil, true)
	f.Flush()
	f.completeSync()
	return f, func(shard protocol.ShardID, writes []protocol.Write) {
		f.lastAttempt++
		f.HandleAttempt(2, &protocol.Attempt{
			Request: protocol.RequestID{Origin: 2, Number: f.lastAttempt}, Number: f.lastAttempt, Shard: shard, Term: 1, PrimaryIncarnation: 1, Writes: writes,
		})
		f.handleAllInputs()
	}
}

func TestUncommittedUpdatesOfAllShardsShareTheBudget(t *testing.T) {
	const shardCount, budgetSize = 24, 4 * largeSourceSize
	f, sendWrites := startPrimaries(shardCount, budgetSize)
	smallWrites := []protocol.Write{{Action: protocol.ActionIndex, Key: protocol.NewKey("", "small"), Source: []byte("{}")}}

	// The second pass shows that the commits have released the budget.
	for range 2 {
		f.replies = nil
		for shard := uint64(1); shard <= shardCount; shard++ {
			sendWrites(shard, smallWrites)
			sendWrites(shard, f.buildLargeUpdates()[:1])
			sendWrites(shard, smallWrites)
		}
		f.Flush()
		f.completeAllJobs()
		uncommittedSize := 0
		for _, c := range f.copies {
			uncommittedSize += c.log.size
		}
		if uncommittedSize > budgetSize+2*largeSourceSize {
			t.Fatalf("uncommittedSize=%d, expected at most %d", uncommittedSize, budgetSize+2*largeSourceSize)
		}
		f.completeSync()
		completedUpdateCount := 0
		for _, reply := range f.replies {
			switch isUpdate := reply.Number%3 == 2; {
			case isUpdate && reply.Status == protocol.AttemptCompleted:
				completedUpdateCount++
			case reply.Status != protocol.AttemptCompleted && (!isUpdate || reply.Status != protocol.AttemptOverloaded):
				t.Fatalf("attempt %d has status=%d, expected only updates to be refused, as overloaded", reply.Number, reply.Status)
			}
		}
		if len(f.replies) != 3*shardCount || completedUpdateCount != budgetSize/largeSourceSize {
			t.Fatalf("got %d replies and %d completed updates, expected %d and %d", len(f.replies), completedUpdateCount, 3*shardCount, budgetSize/largeSourceSize)
		}
	}
}

func TestStalledShardsDoNotEachHoldALargeWrite(t *testing.T) {
	const shardCount, budgetSize = 48, 4 * largeSourceSize
	f, sendWrites := startPrimaries(shardCount, budgetSize)
	for shard := uint64(1); shard < shardCount; shard++ {
		sendWrites(shard, []protocol.Write{{Action: protocol.ActionIndex, Key: protocol.NewKey("", "large"), Source: make([]byte, largeSourceSize)}})
	}
	refusedCount := len(f.replies)
	if admittedSize := (shardCount - 1 - refusedCount) * largeSourceSize; admittedSize < budgetSize || admittedSize > retryLimitFactor*budgetSize+largeSourceSize {
		t.Errorf("admittedSize=%d, expected from budgetSize=%d to %d times that and one write", admittedSize, budgetSize, retryLimitFactor)
	}
	sendWrites(shardCount, []protocol.Write{{Action: protocol.ActionIndex, Key: protocol.NewKey("", "small"), Source: []byte("{}")}})
	if len(f.replies) != refusedCount {
		t.Errorf("a small write got %+v, expected it to be admitted", f.replies[refusedCount])
	}
}

func TestRetryOfRefusedUpdateLoadsNoDocument(t *testing.T) {
	f, sendWrites := startPrimaries(2, largeSourceSize)
	update := f.buildLargeUpdates()[:1]
	for shard := uint64(1); shard <= 2; shard++ {
		sendWrites(shard, update)
		f.Flush()
		f.completeAllJobs()
	}
	sendWrites(2, update)
	f.Flush()
	if len(f.jobs) != 0 || len(f.replies) != 2 || f.replies[1].Status != protocol.AttemptOverloaded {
		t.Fatalf("got %d jobs and %d replies, expected no job and 2 refusals", len(f.jobs), len(f.replies))
	}
	f.completeSync()
	sendWrites(2, update)
	f.Flush()
	f.completeAllJobs()
	f.completeSync()
	if len(f.replies) != 4 || f.replies[3].Status != protocol.AttemptCompleted {
		t.Fatalf("got %d replies, expected a fourth that completes the update after the first has committed", len(f.replies))
	}
}

func TestSmallMergeDoesNotBlockAnUpdateThatExceedsTheBudget(t *testing.T) {
	f, sendWrites := startPrimaries(2, largeSourceSize/2)
	source := []byte(`{"a":"` + strings.Repeat("x", largeSourceSize/5) + `"}`)
	sendWrites(1, []protocol.Write{{Action: protocol.ActionUpdate, Key: protocol.NewKey("", "small"), Source: source, Upsert: []byte("{}")}})
	f.Flush()
	f.completeAllJobs()
	sendWrites(2, f.buildLargeUpdates()[:1])
	f.Flush()
	f.completeAllJobs()
	f.completeSync()
	if len(f.replies) != 2 || f.replies[0].Status != protocol.AttemptCompleted || f.replies[1].Status != protocol.AttemptCompleted {
		t.Fatalf("got %d replies, expected 2 that are both completed", len(f.replies))
	}
}

func TestUncommittedEntriesOfReplicasCountTowardTheMergeBudget(t *testing.T) {
	const shardCount, budgetSize = 8, 4 * largeSourceSize
	f, sendWrites := startPrimaries(shardCount, budgetSize)
	f.addCopy(shardCount+1, shardCount+1).log.appendEntries([]protocol.Entry{{
		Position: protocol.Position{Term: 1, SeqNo: 1}, Key: protocol.NewKey("", "replicated"), Source: make([]byte, budgetSize),
	}})
	for shard := uint64(1); shard <= shardCount; shard++ {
		sendWrites(shard, f.buildLargeUpdates()[:1])
	}
	f.Flush()
	f.completeAllJobs()
	if refusedCount := len(f.replies); refusedCount != shardCount-1 {
		t.Errorf("refusedCount=%d, expected %d, because one merge may always run", refusedCount, shardCount-1)
	}
}

func TestRefusedMergeFencesOnlyARetryThatWasNeverLogged(t *testing.T) {
	for _, wasLogged := range []bool{false, true} {
		f, sendWrites := startPrimaries(2, largeSourceSize)
		update := f.buildLargeUpdates()[:1]
		request := protocol.RequestID{Origin: 2, Number: 1}
		if wasLogged {
			sendWrites(2, update)
			f.Flush()
			f.completeAllJobs()
			f.completeSync()
		}
		f.lastAttempt = request.Number
		sendWrites(1, update)
		f.Flush()
		f.completeAllJobs()
		// The first retry is refused after its lookup, and the second before it.
		for retryCount := range 2 {
			f.replies = nil
			f.lastAttempt++
			f.HandleAttempt(2, &protocol.Attempt{Request: request, Number: f.lastAttempt, Shard: 2, Term: 1, PrimaryIncarnation: 1, InDoubtSince: 1, Writes: update})
			f.Flush()
			f.completeAllJobs()
			if len(f.replies) != 1 || f.replies[0].Status != protocol.AttemptOverloaded || f.replies[0].IsFenced == wasLogged {
				t.Fatalf("wasLogged=%t, retryCount=%d: replies=%+v, expected one refusal with IsFenced=%t", wasLogged, retryCount, f.replies, !wasLogged)
			}
		}
	}
}

func TestUpdatesThatWaitBehindLargeMergesAreRefused(t *testing.T) {
	const updateCount = 12
	for delay, expectsRefusals := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		f, sendWrites := startPrimaries(1, 64*largeSourceSize)
		for range updateCount {
			sendWrites(1, f.buildLargeUpdates()[:1])
		}
		sendWrites(1, []protocol.Write{{Action: protocol.ActionIndex, Key: protocol.NewKey("", "small"), Source: []byte("{}")}})
		f.Flush()
		f.completeAllJobs()
		f.advanceClock(delay)
		for range updateCount {
			f.completeSync()
			f.completeAllJobs()
		}
		refusedCount := 0
		for _, reply := range f.replies {
			if reply.Status == protocol.AttemptOverloaded && reply.Number <= updateCount {
				refusedCount++
			} else if reply.Status != protocol.AttemptCompleted {
				t.Errorf("delay=%v: attempt %d has status=%d, expected AttemptCompleted", delay, reply.Number, reply.Status)
			}
		}
		if len(f.replies) != updateCount+1 || refusedCount > 0 != expectsRefusals {
			t.Errorf("delay=%v: replyCount=%d and refusedCount=%d, expected %d and expectsRefusals=%t", delay, len(f.replies), refusedCount, updateCount+1, expectsRefusals)
		}
	}
}
