package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// A primary may forget a request as soon as it has forgotten a higher number of the same sender.
func TestBatchIsNumberedWhenItIsSent(t *testing.T) {
	for name, submitWaitingCall := range map[string]func(*creditFixture){
		"it waits for credit": func(f *creditFixture) {
			f.submitWindowSizedWrite(time.Minute)
			f.submitWindowSizedWrite(time.Minute)
		},
		"it was refused": func(f *creditFixture) {
			f.submitWindowSizedWrite(time.Minute)
			f.HandleAttemptReply(&protocol.AttemptReply{Origin: 1, Number: f.attempts[0].Number, Status: protocol.AttemptUnavailable})
		},
	} {
		f := newCreditFixture()
		submitWaitingCall(f)
		f.submitCall(1, 0, time.Minute)
		f.advanceTime(f.options.AttemptTimeout / 2)
		if len(f.attempts) != 3 || f.attempts[2].Request.Number <= f.attempts[1].Request.Number {
			t.Errorf("%s: %d attempts, expected a third with a higher request number than the second", name, len(f.attempts))
		}
	}
}

func TestBatchInDoubtKeepsItsNumberAndPrecedesOlderCalls(t *testing.T) {
	f := newCreditFixture()
	f.submitWrites(10*testWindow, time.Minute)
	f.submitWrites(testWindow/2, time.Minute)
	inDoubt := f.attempts[1]
	f.HandleAttemptReply(&protocol.AttemptReply{Origin: 1, Number: inDoubt.Number, Status: protocol.AttemptInDoubt})
	f.submitWrites(10*testWindow, time.Minute) // It takes the free half of the window.
	f.submitWrites(10*testWindow, time.Minute) // It waits.
	f.attempts = nil
	if f.advanceTime(f.options.MaxBackoff); len(f.attempts) != 1 || f.attempts[0].Request != inDoubt.Request || f.attempts[0].InDoubtSince == 0 {
		t.Errorf("%d attempts were sent, expected only the retry of %v", len(f.attempts), inDoubt.Request)
	}
}
