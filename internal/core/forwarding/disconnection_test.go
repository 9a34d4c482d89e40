package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

type testClient struct{ isDisconnected bool }

func (*testClient) ReserveResult(int) bool { return true }
func (c *testClient) IsDisconnected() bool { return c.isDisconnected }

func TestRetriesEndWhenTheClientDisconnects(t *testing.T) {
	for _, expectedOutcome := range []protocol.Outcome{protocol.OutcomeUnavailable, protocol.OutcomeUnknown} {
		f, client := newCreditFixture(), &testClient{}
		f.isCongested = expectedOutcome == protocol.OutcomeUnavailable // No attempt is sent.
		call := f.submitWrites(1, 10*time.Minute)
		call.Request.ResultBudget = client
		for _, isDisconnected := range []bool{false, true} {
			client.isDisconnected = isDisconnected
			for range 20 {
				f.advanceTime(time.Second)
			}
			if isCompleted := len(f.completed) > 0; isCompleted != isDisconnected {
				t.Fatalf("isDisconnected=%t: isCompleted=%t", isDisconnected, isCompleted)
			}
		}
		if outcome := call.Request.WriteResults[0].Outcome; outcome != expectedOutcome {
			t.Errorf("outcome=%d, expected %d", outcome, expectedOutcome)
		}
	}
}

func TestWriteInDoubtIsNotRepeatedAfterAPauseBeyondItsTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	for pauseDuration, expectedAttemptCount := range map[time.Duration]int{timeout / 2: 2, timeout: 1} {
		f := newCreditFixture()
		call := f.submitWrites(1, timeout)
		call.SendDeadline = timeout
		f.SetDriverTime(pauseDuration)
		f.HandlePeerDown(1)
		f.advanceTime(f.options.MaxBackoff)
		if len(f.attempts) != expectedAttemptCount {
			t.Errorf("pauseDuration=%v: attemptCount=%d, expected %d", pauseDuration, len(f.attempts), expectedAttemptCount)
		}
		if outcome := call.Request.WriteResults[0].Outcome; pauseDuration == timeout && (len(f.completed) != 1 || outcome != protocol.OutcomeUnknown) {
			t.Errorf("completedCount=%d and outcome=%d, expected 1 and OutcomeUnknown", len(f.completed), outcome)
		}
	}
}

func TestWaitBeforeTheSubmissionCountsTowardAbandonment(t *testing.T) {
	for age, isExpectedCompleted := range map[time.Duration]bool{0: false, protocol.MinAbandonedRequestAge * 3 / 4: true} {
		f := newCreditFixture()
		f.isCongested = true
		call := f.submitWrites(1, time.Minute)
		call.Request.ResultBudget, call.Request.Age = &testClient{isDisconnected: true}, age
		f.advanceTime(protocol.MinAbandonedRequestAge / 2)
		if isCompleted := len(f.completed) > 0; isCompleted != isExpectedCompleted {
			t.Errorf("age=%v: isCompleted=%t", age, isCompleted)
		}
	}
}
