package timeutil

import (
	"context"
	"errors"
	"fmt"
	"time"
)

type permanentError struct{ error }

// StopRetrying makes RetryUntilSuccess return err at once.
func StopRetrying(err error) error { return permanentError{err} }

// RetryUntilSuccess calls attempt every interval until it returns nil. When ctx ends, the error has
// its cause and the last attempt's error.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func(context.Context) error) error {
	var lastError error
	for {
		err := attempt(ctx)
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent || err == nil {
			return permanent.error
		}
		// The error of an attempt that ctx interrupted says less than the previous one. A socket can reach
		// the deadline before ctx reports it.
		deadline, hasDeadline := ctx.Deadline()
		if isInterrupted := ctx.Err() != nil || (hasDeadline && !time.Now().Before(deadline)); !isInterrupted || lastError == nil {
			lastError = err
		}
		if !SleepFor(ctx, interval) {
			return fmt.Errorf("%w; last result: %w", context.Cause(ctx), lastError)
		}
	}
}
