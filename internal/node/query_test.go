package node

import (
	"context"
	"testing"
	"time"
)

// Readiness, status and metrics depend on this to report a blocked event loop.
func TestLocalQueryFailsWhileTheEventLoopIsBlocked(t *testing.T) {
	queries := newQueryService(newTestEnvironment(t), 1, gatewayRole{})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if answer := queries.answerLocalQuery(ctx, nodeQuery{AsksStateVersion: true}); answer.Error != context.DeadlineExceeded.Error() {
		t.Errorf("answer is %+v, expected a timeout", answer)
	}
}
