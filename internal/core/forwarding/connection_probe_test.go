package forwarding

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// newRemoteFixture has a primary on node 1, and a forwarder of another incarnation.
func newRemoteFixture() *creditFixture {
	f := newCreditFixture()
	f.ApplyState(f.state, 2)
	return f
}

func (f *creditFixture) answerAttempts(status protocol.AttemptStatus) {
	attempts := f.attempts
	f.attempts = nil
	for _, attempt := range attempts {
		f.HandleAttemptReply(&protocol.AttemptReply{Origin: attempt.Request.Origin, Number: attempt.Number, Status: status})
	}
}

func TestWriteToAStoppedProcessIsNotInDoubt(t *testing.T) {
	for name, failAttempts := range map[string]func(*creditFixture){
		"restarted":   func(f *creditFixture) { f.answerAttempts(protocol.AttemptInDoubt) },
		"unreachable": func(f *creditFixture) { f.HandlePeerDown(1) },
	} {
		for _, wasConnected := range []bool{false, true} {
			f := newRemoteFixture()
			if wasConnected {
				for f.submitCall(1, 0, time.Second); len(f.attempts) > 0; {
					f.answerFirstAttempt()
				}
				f.HandlePeerDown(1)
			}
			f.completed = nil
			call := f.submitCall(1, 0, time.Second)
			for ; len(f.completed) == 0; f.advanceTime(10 * time.Millisecond) {
				failAttempts(f)
			}
			if outcome := call.Request.WriteResults[0].Outcome; outcome != protocol.OutcomeUnavailable {
				t.Errorf("%s, wasConnected=%t: outcome=%d, expected OutcomeUnavailable", name, wasConnected, outcome)
			}
		}
	}
}

func TestLateReplyCompletesACallWithoutRepetitions(t *testing.T) {
	f := newCreditFixture()
	read := &protocol.Read{Kind: protocol.ReadExport}
	f.Submit(&Call{Request: &protocol.Request{Shard: 1, Read: read}, Deadline: time.Minute})
	for range 10 {
		f.advanceTime(f.options.AttemptTimeout)
	}
	if slices.ContainsFunc(f.attempts[1:], func(attempt protocol.Attempt) bool { return attempt.Read == read }) {
		t.Error("the read was repeated before its connection answered anything")
	}
	if f.answerFirstAttempt(); len(f.completed) != 1 || len(f.inFlight) != 0 {
		t.Errorf("%d calls completed and %d attempts are in flight, expected 1 and 0", len(f.completed), len(f.inFlight))
	}
}

func TestLostWriteIsRepeatedInDoubtOnceAProbeIsAnswered(t *testing.T) {
	f := newCreditFixture()
	f.submitCall(1, 0, time.Minute)
	f.attempts = nil
	f.advanceTime(f.options.AttemptTimeout)
	f.answerAttempts(protocol.AttemptUnavailable)
	if len(f.attempts) != 1 || len(f.attempts[0].Writes) != 1 || f.attempts[0].InDoubtSince != 1 {
		t.Fatalf("attempts=%+v, expected the write with InDoubtSince=1", f.attempts)
	}
}
