package forwarding

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const testWindow = 8

type bulkFixture struct {
	*Forwarder
	attempts  []protocol.Attempt
	completed []*Call
}

func (f *bulkFixture) SendAttempt(_ protocol.NodeID, attempt *protocol.Attempt) {
	f.attempts = append(f.attempts, *attempt)
}
func (f *bulkFixture) SendToController(*protocol.NodeMessage) {}

func (*bulkFixture) CompareStates([]protocol.NodeID) {}
func (f *bulkFixture) CompleteCall(call *Call)       { f.completed = append(f.completed, call) }

func newBulkFixture() *bulkFixture {
	f := &bulkFixture{}
	f.Forwarder = NewForwarder(NewDefaultOptions(), f)
	f.options.MinBulkBatchLength = 1
	f.SetBulkWindow(testWindow)
	f.ApplyState(cluster.BuildState(&protocol.StateDelta{
		Nodes:  []*protocol.Node{{Id: 1, IsAlive: true, Incarnation: 1}},
		Shards: []*protocol.Shard{{Id: 1, ConfigVersion: 1, PrimaryTerm: 1, PrimaryCopyId: 1, PrimaryIncarnation: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}}}},
	}), 1)
	return f
}

func (f *bulkFixture) submitWrites(writeCount int, timeout time.Duration) *Call {
	call := &Call{Request: &protocol.Request{Shard: 1, Writes: make([]protocol.Write, writeCount)}, Deadline: f.now + timeout, IsBulk: writeCount > 1}
	f.Submit(call)
	return call
}

func (f *bulkFixture) answerFirstAttempt() {
	attempt := f.attempts[0]
	f.attempts = f.attempts[1:]
	f.HandleAttemptReply(&protocol.AttemptReply{
		Origin: attempt.Request.Origin, Number: attempt.Number, Status: protocol.AttemptCompleted,
		WriteResults: slices.Repeat([]protocol.WriteResult{{Outcome: protocol.OutcomeOK}}, len(attempt.Writes)),
	})
}

func (f *bulkFixture) advanceTime(duration time.Duration) {
	f.SetTime(f.now + duration)
	f.Tick()
}

func TestSingleWritesBypassQueuedBulkCalls(t *testing.T) {
	f := newBulkFixture()
	var bulkCalls []*Call
	for range 4 {
		bulkCalls = append(bulkCalls, f.submitWrites(3*testWindow, time.Minute))
	}
	single := f.submitWrites(1, time.Minute)
	for len(f.attempts) > 0 {
		writeCount := 0
		for _, attempt := range f.attempts {
			writeCount += len(attempt.Writes)
		}
		if writeCount > testWindow+1 {
			t.Fatalf("%d writes are in flight, expected at most %d", writeCount, testWindow+1)
		}
		f.answerFirstAttempt()
	}
	if !slices.Equal(f.completed, append([]*Call{single}, bulkCalls...)) || f.bulk.inFlightCount != 0 {
		t.Fatalf("%d calls completed with inFlightCount=%d, expected the single write, then 4 bulk calls in order, and 0", len(f.completed), f.bulk.inFlightCount)
	}
}

func TestSmallWindowSendsOneBatchOfMinimumLength(t *testing.T) {
	f := newBulkFixture()
	f.options.MinBulkBatchLength = 2 * testWindow
	f.submitWrites(3*testWindow, time.Minute)
	f.submitWrites(3*testWindow, time.Minute)
	if len(f.attempts) != 1 || len(f.attempts[0].Writes) != 2*testWindow {
		t.Fatalf("attempts=%+v, expected one of %d writes", f.attempts, 2*testWindow)
	}
}

func TestUnansweredBatchesLeaveTheWindow(t *testing.T) {
	f := newBulkFixture()
	for range 3 {
		f.submitWrites(testWindow, time.Minute)
	}
	f.advanceTime(f.options.BulkShareTimeout / 2)
	if delay, _ := f.GetBulkDelays(); len(f.attempts) != 2 || delay != f.now {
		t.Fatalf("%d attempts and delay=%s, expected 2 and %s", len(f.attempts), delay, f.now)
	}
	if f.advanceTime(f.options.BulkShareTimeout / 2); len(f.attempts) != 3 {
		t.Fatalf("%d attempts after BulkShareTimeout, expected 3", len(f.attempts))
	}
}

func TestQueuedCallExpiresAsNotApplied(t *testing.T) {
	f := newBulkFixture()
	f.submitWrites(testWindow, time.Minute)
	f.submitWrites(testWindow, time.Minute)
	queued := f.submitWrites(2, time.Millisecond)
	f.advanceTime(time.Millisecond)
	expected := []protocol.WriteResult{{Outcome: protocol.OutcomeOverloaded}, {Outcome: protocol.OutcomeOverloaded}}
	if !slices.Equal(f.completed, []*Call{queued}) || !reflect.DeepEqual(queued.Request.WriteResults, expected) || len(f.bulk.unstarted) != 0 {
		t.Fatalf("WriteResults=%+v, expected %+v and an empty queue", queued.Request.WriteResults, expected)
	}
}
