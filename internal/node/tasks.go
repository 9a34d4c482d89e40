package node

import (
	"context"
	"sync"
	"time"

	"syncset/internal/channels"
	"syncset/internal/timeutil"
)

// taskGroup holds the background goroutines of all parts, and their first fatal error.
type taskGroup struct {
	sync.WaitGroup
	// ctx ends when the node is closed.
	ctx      context.Context
	cancel   context.CancelFunc
	failures chan error
}

func newTaskGroup(parent context.Context) *taskGroup {
	g := &taskGroup{failures: make(chan error, 1)}
	g.ctx, g.cancel = context.WithCancel(parent)
	return g
}

// reportFailure keeps only the first err.
func (g *taskGroup) reportFailure(err error) {
	channels.SendOrDrop(g.failures, err)
}

// sleepUnlessClosed reports whether the node is still running after duration.
func (g *taskGroup) sleepUnlessClosed(duration time.Duration) bool {
	return timeutil.SleepFor(g.ctx, duration)
}
