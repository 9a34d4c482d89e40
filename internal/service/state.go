package service

import (
	"context"
	"time"

	"syncset/internal/core/cluster"
)

// StateSource is the part of Backend that publishes cluster states.
type StateSource interface {
	GetState() *cluster.State
	GetStateChanged() <-chan struct{}
}

// MinDetectedPause is the shortest pause after which a process confirms its state before it authenticates a user.
const MinDetectedPause = 300 * time.Millisecond

// WaitForState returns the first state of source that satisfies condition, or the latest one when ctx ends.
// It never passes a nil state to condition.
func WaitForState(ctx context.Context, source StateSource, condition func(*cluster.State) bool) (_ *cluster.State, isSatisfied bool) {
	for {
		changed, state := source.GetStateChanged(), source.GetState()
		if state != nil && condition(state) {
			return state, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state, false
		}
	}
}
