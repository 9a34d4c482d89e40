package recovery

import (
	"context"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/background"
)

// It is not parallel, because the limit that follows the latency of writes belongs to the process.
func TestHashChecksFollowTheLatencyOfWritesButNotTheTransferRate(t *testing.T) {
	const size, minDuration = 9 << 20, 400 * time.Millisecond // The lowest limit is 16 MiB/s, with a burst of 1 MiB.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	peer := &stream{ctx: ctx}
	(&Service{}).startJob(peer, offer{}, directionLimits{throttle: rate.NewLimiter(1, 1)})
	defer peer.job.Finish()
	defer time.Sleep(time.Second) // That ends the limit.
	startTime := time.Now()
	for range 64 {
		background.ObserveWriteLatency(time.Second, 50*time.Millisecond)
	}
	if requireNoError(t, peer.recordLocalRead(size)); time.Since(startTime) < minDuration {
		t.Errorf("size=%d took %s while writes were slow, expected at least %s", size, time.Since(startTime), minDuration)
	}
}
