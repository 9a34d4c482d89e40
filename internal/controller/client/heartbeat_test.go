package client

import (
	"testing"
	"time"
)

func TestHeartbeatsAlignWithoutALongInterval(t *testing.T) {
	const interval = 300 * time.Millisecond
	for offset := time.Duration(0); offset < interval; offset += 7 * time.Millisecond {
		now := time.Unix(1e9, 0).Add(offset)
		for range interval / 8 / maxAlignmentDelay * 2 {
			delay := computeAlignedDelay(now, interval)
			if delay < interval/8 || delay > interval+maxAlignmentDelay {
				t.Fatalf("delay=%s at offset=%s, expected %s to %s", delay, offset, interval/8, interval+maxAlignmentDelay)
			}
			now = now.Add(delay)
		}
		if !now.Equal(now.Truncate(interval)) {
			t.Fatalf("heartbeats from offset=%s stay %s after a multiple of the interval", offset, now.Sub(now.Truncate(interval)))
		}
	}
}
