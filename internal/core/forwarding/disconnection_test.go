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
