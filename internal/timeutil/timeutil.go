// Package timeutil has a cancellable sleep and a retry loop.
package timeutil

import (
	"context"
	"time"
)

// SleepFor waits for duration, and returns false if ctx ends first.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
