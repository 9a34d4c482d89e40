package timeutil

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"
)

// lateContext has a deadline that can pass before Err reports it.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c *lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestRetryKeepsCauseWhenDeadlineInterruptsAttempt(t *testing.T) {
	parent, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx, cause, attemptCount := &lateContext{parent, time.Now().Add(time.Hour)}, errors.New("bad certificate"), 0
	err := RetryUntilSuccess(ctx, time.Millisecond, func(context.Context) error {
		if attemptCount++; attemptCount == 1 {
			return cause
		}
		if ctx.deadline = time.Now(); attemptCount > 2 {
			cancel()
		}
		return os.ErrDeadlineExceeded
	})
	if !errors.Is(err, cause) {
		t.Fatalf("got %v, expected the error of the first attempt", err)
	}
}
