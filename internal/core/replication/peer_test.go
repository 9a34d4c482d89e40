package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestQueueExtendsTheTimeoutOnlyWhileItLastsAndUpToALimit(t *testing.T) {
	for _, test := range []struct{ queueDuration, expectedTimeout time.Duration }{
		{0, 600 * time.Millisecond},
		{2 * time.Second, 2600 * time.Millisecond},
		{time.Minute, 5400 * time.Millisecond},
	} {
		f := newHostFixture()
		f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
		f.Flush()
		startTime, follower := f.now, f.copies[1].primary.followers[0]
		for !follower.hasFailed && f.now-startTime < time.Minute {
			if f.now-startTime <= test.queueDuration {
				f.HandlePeerQueue(2)
			}
			f.advanceClock(10 * time.Millisecond)
		}
		if timeout := f.now - startTime; timeout != test.expectedTimeout {
			t.Errorf("timeout=%s with queueDuration=%s, expected %s", timeout, test.queueDuration, test.expectedTimeout)
		}
	}
}
