package node

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

// Readiness, status and metrics depend on this to report a blocked event loop.
func TestLocalQueryFailsWhileTheEventLoopIsBlocked(t *testing.T) {
	n := newTestLoop(t).node // Its loop never runs.
	n.querySlots = semaphore.NewWeighted(maxConcurrentQueries)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if answer := n.answerLocalQuery(ctx, nodeQuery{AsksStateVersion: true}); answer.Error != context.DeadlineExceeded.Error() {
		t.Errorf("answer is %+v, expected a timeout", answer)
	}
}
