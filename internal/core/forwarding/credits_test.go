package forwarding

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
)

// The window holds testWindow writes of writeSize bytes. Writes without a source are in another class.
const (
	testWindow = 8
	writeSize  = 1 << 16
)

type creditFixture struct {
	*Forwarder
	attempts    []protocol.Attempt
	completed   []*Call
	isCongested bool
}

func (f *creditFixture) SendAttempt(_ protocol.NodeID, attempt *protocol.Attempt) {
	f.attempts = append(f.attempts, *attempt)
}
func (f *creditFixture) SendToController(*protocol.NodeMessage) {}

func (f *creditFixture) CanSend(protocol.NodeID, int) bool { return !f.isCongested }
func (*creditFixture) CompareStates([]protocol.NodeID)     {}
func (f *creditFixture) CompleteCall(call *Call)           { f.completed = append(f.completed, call) }

func newCreditFixture() *creditFixture {
	f, options := &creditFixture{}, flowcontrol.NewDefaultOptions()
	options.WindowSize = testWindow * writeSize
	f.Forwarder = NewForwarder(1, NewDefaultOptions(), flowcontrol.NewScheduler(options), f)
	f.ApplyState(cluster.BuildState(&protocol.StateDelta{
		Nodes:  []*protocol.Node{{Id: 1, IsAlive: true, Incarnation: 1}},
		Shards: []*protocol.Shard{{Id: 1, ConfigVersion: 1, PrimaryTerm: 1, PrimaryCopyId: 1, PrimaryIncarnation: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}}}},
	}), 1)
	return f
}

func (f *creditFixture) submitCall(writeCount, size int, timeout time.Duration) *Call {
	write := protocol.Write{}
	write.Source = make([]byte, max(0, size-write.GetSize()))
	call := &Call{Request: &protocol.Request{Shard: 1, Writes: slices.Repeat([]protocol.Write{write}, writeCount)}, Deadline: f.now + timeout}
	if writeCount > 1 {
		call.Class = flowcontrol.ClassUpload
	}
	f.Submit(call)
	f.Flush()
	return call
}

func (f *creditFixture) submitWrites(writeCount int, timeout time.Duration) *Call {
	return f.submitCall(writeCount, writeSize, timeout)
}

func (f *creditFixture) submitWindowSizedWrite(timeout time.Duration) *Call {
	return f.submitCall(1, testWindow*writeSize, timeout)
}

func (f *creditFixture) answerFirstAttempt() {
	attempt := f.attempts[0]
	f.attempts = f.attempts[1:]
	f.HandleAttemptReply(&protocol.AttemptReply{
		Origin: attempt.Request.Origin, Number: attempt.Number, Status: protocol.AttemptCompleted,
		WriteResults: slices.Repeat([]protocol.WriteResult{{Outcome: protocol.OutcomeOK}}, len(attempt.Writes)),
	})
	f.Flush()
}

func (f *creditFixture) advanceTime(duration time.Duration) {
	f.SetTime(f.now + duration)
	f.Tick()
	f.Flush()
}

func TestSingleWritesBypassQueuedBulkCalls(t *testing.T) {
	f := newCreditFixture()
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
	if !slices.Equal(f.completed, append([]*Call{single}, bulkCalls...)) {
		t.Fatalf("%d calls completed, expected the single write and then 4 bulk calls in order", len(f.completed))
	}
}

func TestUnansweredBatchesLeaveTheWindow(t *testing.T) {
	f := newCreditFixture()
	for range 3 {
		f.submitWrites(testWindow, time.Minute)
	}
	for _, expectedCount := range []int{2, 3} {
		if f.advanceTime(100 * time.Millisecond); len(f.attempts) != expectedCount {
			t.Fatalf("%d attempts after %s, expected %d", len(f.attempts), f.now, expectedCount)
		}
	}
}

func TestQueuedCallIsRefusedBeforeItsDeadline(t *testing.T) {
	const timeout = 100 * time.Millisecond
	f := newCreditFixture()
	f.submitWindowSizedWrite(time.Minute)
	expiring, later := f.submitWindowSizedWrite(timeout), f.submitWindowSizedWrite(time.Minute)
	f.advanceTime(timeout * 3 / 4)
	f.answerFirstAttempt()
	f.answerFirstAttempt()
	if outcome := expiring.Request.WriteResults[0].Outcome; outcome != protocol.OutcomeOverloaded || len(f.completed) != 3 || f.completed[2] != later {
		t.Fatalf("outcome=%d and %d calls completed, expected OutcomeOverloaded and 3", outcome, len(f.completed))
	}
}

func TestLargeLiveRequestsWaitInOrderAndSmallOnesPass(t *testing.T) {
	f := newCreditFixture()
	calls := []*Call{f.submitWindowSizedWrite(time.Minute), f.submitWindowSizedWrite(time.Minute), f.submitWindowSizedWrite(time.Minute)}
	for index := range 6 {
		if f.answerFirstAttempt(); f.completed[index] != calls[index] {
			t.Fatalf("call %d was overtaken by a later one", index)
		}
		calls = append(calls, f.submitWindowSizedWrite(time.Minute))
		f.advanceTime(f.options.MaxBackoff)
	}
	f.Submit(&Call{Request: &protocol.Request{Shard: 1, Read: &protocol.Read{Routing: string(make([]byte, writeSize))}}, Deadline: time.Minute})
	if f.submitCall(1, 0, time.Minute); len(f.attempts) != 2 || f.attempts[1].Read != nil {
		t.Fatalf("%d attempts are in flight, expected one large write and the small one", len(f.attempts))
	}
}

func TestAttemptWaitsForACongestedConnection(t *testing.T) {
	f := newCreditFixture()
	f.isCongested = true
	f.submitWindowSizedWrite(time.Minute)
	for _, expectedCount := range []int{0, 1} {
		if f.advanceTime(f.options.MaxBackoff); len(f.attempts) != expectedCount {
			t.Fatalf("%d attempts with isCongested=%t, expected %d", len(f.attempts), f.isCongested, expectedCount)
		}
		f.isCongested = false
	}
}

func TestOverloadedShardRefusesACallAfterOverloadTimeout(t *testing.T) {
	f := newCreditFixture()
	call := f.submitCall(1, 0, time.Minute)
	for ; len(f.completed) == 0; f.advanceTime(10 * time.Millisecond) {
		for _, attempt := range f.attempts {
			f.HandleAttemptReply(&protocol.AttemptReply{Origin: attempt.Request.Origin, Number: attempt.Number, Status: protocol.AttemptOverloaded})
		}
		f.attempts = nil
	}
	if expected := []protocol.WriteResult{{Outcome: protocol.OutcomeOverloaded}}; !reflect.DeepEqual(call.Request.WriteResults, expected) || f.now != f.options.OverloadTimeout {
		t.Fatalf("WriteResults=%+v after %s, expected %+v after %s", call.Request.WriteResults, f.now, expected, f.options.OverloadTimeout)
	}
}
