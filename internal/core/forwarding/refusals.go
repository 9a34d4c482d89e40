package forwarding

import (
	"maps"
	"time"

	"syncset/internal/core/protocol"
)

// Each attempt is encoded and decoded by the event loops, even if it is then refused. So the large writes that a shard
// has refused share one backoff until it completes one of them. Their retries would otherwise delay all other shards.

// minLargeWriteSize is the size from which a batch shares its backoff.
const minLargeWriteSize = 16 << 10

// startSharedBackoff follows a refusal of call's attempt.
func (f *Forwarder) startSharedBackoff(call *Call) {
	if call.isLargeWrite {
		f.sharedRetryTimes[call.Request.Shard] = max(f.sharedRetryTimes[call.Request.Shard], f.now+call.backoff)
	}
}

// awaitsSharedBackoff is false for a batch's first attempt, and for one in doubt, which a primary recognizes only for a limited time.
func (f *Forwarder) awaitsSharedBackoff(call *Call) bool {
	return call.isLargeWrite && call.backoff > 0 && call.inDoubtSince == 0 && f.now < f.sharedRetryTimes[call.Request.Shard]
}

// extendSharedBackoff makes the other retries wait for the reply to the attempt that call is sending.
func (f *Forwarder) extendSharedBackoff(call *Call) {
	if call.isLargeWrite && f.sharedRetryTimes[call.Request.Shard] != 0 {
		f.startSharedBackoff(call)
	}
}

// endSharedBackoff follows the completion of call's attempt.
func (f *Forwarder) endSharedBackoff(call *Call) {
	if call.isLargeWrite {
		delete(f.sharedRetryTimes, call.Request.Shard)
	}
}

func (f *Forwarder) deleteUnusedBackoffs() {
	maps.DeleteFunc(f.sharedRetryTimes, func(_ protocol.ShardID, retryTime time.Duration) bool {
		return f.now-retryTime > f.options.AttemptTimeout
	})
}
