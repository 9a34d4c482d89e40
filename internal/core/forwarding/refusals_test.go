package forwarding

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// refuseAttempts answers each attempt with status for duration, and returns their number.
func (f *creditFixture) refuseAttempts(status protocol.AttemptStatus, duration time.Duration) (attemptCount int) {
	for endTime := f.now + duration; f.now < endTime; f.advanceTime(time.Millisecond) {
		for ; len(f.attempts) > 0; attemptCount++ {
			attempt := f.attempts[0]
			f.attempts = f.attempts[1:]
			f.HandleAttemptReply(&protocol.AttemptReply{Origin: 1, Number: attempt.Number, Status: status})
			f.Flush()
		}
	}
	return attemptCount
}

func TestRetriesOfLargeWritesDoNotMultiplyWithTheirNumber(t *testing.T) {
	const callCount = 100
	for _, status := range []protocol.AttemptStatus{protocol.AttemptOverloaded, protocol.AttemptUnavailable} {
		alone := newCreditFixture()
		alone.submitWrites(1, time.Minute)
		maxAttemptCount := callCount + 2*alone.refuseAttempts(status, time.Second)

		f := newCreditFixture()
		for range callCount {
			f.submitWrites(1, time.Minute)
		}
		if attemptCount := f.refuseAttempts(status, time.Second); attemptCount > maxAttemptCount {
			t.Errorf("status=%d: attemptCount=%d, expected at most %d", status, attemptCount, maxAttemptCount)
		}
		for endTime := f.now + 2*f.options.MaxBackoff; f.now <= endTime; f.advanceTime(time.Millisecond) {
			for len(f.attempts) > 0 {
				f.answerFirstAttempt()
			}
		}
		if len(f.completed) != callCount || f.completed[0].Request.WriteResults[0].Outcome != protocol.OutcomeOK {
			t.Errorf("status=%d: %d calls have completed two backoffs after the last refusal, expected %d", status, len(f.completed), callCount)
		}
	}
}

func TestLargeWritesThatAwaitTheirRetryAreRefusedAfterTheOverloadTimeout(t *testing.T) {
	f := newCreditFixture()
	calls := []*Call{f.submitWrites(1, time.Minute), f.submitWrites(1, time.Minute), f.submitWrites(1, time.Minute)}
	f.refuseAttempts(protocol.AttemptOverloaded, f.options.OverloadTimeout+f.options.MaxBackoff)
	for index, call := range calls {
		if outcome := call.Request.WriteResults[0].Outcome; outcome != protocol.OutcomeOverloaded {
			t.Errorf("call %d has outcome=%v, expected OutcomeOverloaded", index, outcome)
		}
	}
}

// The shard always refuses the largest batches, and refuses the others only at first.
func TestBatchThatIsAlwaysRefusedDoesNotBlockOtherRetries(t *testing.T) {
	for _, sendsNewBatches := range []bool{false, true} {
		f := newCreditFixture()
		calls := []*Call{f.submitWrites(1, time.Minute), f.submitCall(1, 2*writeSize, time.Minute), f.submitWrites(1, time.Minute)}
		for ; f.now < f.options.OverloadTimeout/2; f.advanceTime(time.Millisecond) {
			if sendsNewBatches && f.now%(10*time.Millisecond) == 0 {
				f.submitCall(1, 2*writeSize, time.Minute)
			}
			for len(f.attempts) > 0 {
				if attempt := f.attempts[0]; f.now > 4*f.options.MaxBackoff && attempt.Writes[0].GetSize() <= writeSize {
					f.answerFirstAttempt()
				} else {
					f.attempts = f.attempts[1:]
					f.HandleAttemptReply(&protocol.AttemptReply{Origin: 1, Number: attempt.Number, Status: protocol.AttemptOverloaded})
				}
			}
		}
		for _, index := range []int{0, 2} {
			if outcome := calls[index].Request.WriteResults[0].Outcome; outcome != protocol.OutcomeOK {
				t.Errorf("sendsNewBatches=%t: call %d has outcome=%v, expected OutcomeOK", sendsNewBatches, index, outcome)
			}
		}
	}
}
