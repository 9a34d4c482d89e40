package forwarding

import (
	"slices"
	"time"
)

// Each attempt is encoded and decoded by the event loops, even if it is then refused. So the large writes that a shard
// has refused share one backoff until it completes one of them. Their retries would otherwise delay all other shards.

// minLargeWriteSize is the size from which a batch shares its backoff.
const minLargeWriteSize = 16 << 10

// sharedBackoff retries its calls in order of their refusals, because a refusal can depend on the batch, such as on its size.
type sharedBackoff struct {
	retryTime time.Duration
	// calls is not empty. None of them has an attempt in flight.
	calls []*Call
}

// joinSharedBackoff follows a refusal of call's attempt.
func (f *Forwarder) joinSharedBackoff(call *Call) {
	if !call.isLargeWrite || call.sharesBackoff {
		return
	}
	backoff := f.sharedBackoffs[call.Request.Shard]
	if backoff == nil {
		backoff = &sharedBackoff{retryTime: f.now + call.backoff}
		f.sharedBackoffs[call.Request.Shard] = backoff
	}
	call.sharesBackoff, backoff.calls = true, append(backoff.calls, call)
}

// awaitsSharedBackoff is false for a batch in doubt, which a primary recognizes only for a limited time.
func (f *Forwarder) awaitsSharedBackoff(call *Call) bool {
	if !call.sharesBackoff || call.backoff == 0 || call.inDoubtSince != 0 {
		return false
	}
	backoff := f.sharedBackoffs[call.Request.Shard]
	return backoff.calls[0] != call || f.now < backoff.retryTime
}

// advanceSharedBackoff makes the other retries wait for the reply to the attempt that call is sending.
func (f *Forwarder) advanceSharedBackoff(call *Call) {
	if call.sharesBackoff {
		f.sharedBackoffs[call.Request.Shard].retryTime = f.now + call.backoff
		f.leaveSharedBackoff(call)
	}
}

func (f *Forwarder) leaveSharedBackoff(call *Call) {
	if !call.sharesBackoff {
		return
	}
	backoff := f.sharedBackoffs[call.Request.Shard]
	index := slices.Index(backoff.calls, call)
	if backoff.calls = slices.Delete(backoff.calls, index, index+1); len(backoff.calls) == 0 {
		delete(f.sharedBackoffs, call.Request.Shard)
	}
	call.sharesBackoff = false
}

// endSharedBackoff follows the completion of call's attempt.
func (f *Forwarder) endSharedBackoff(call *Call) {
	if !call.isLargeWrite {
		return
	}
	if backoff := f.sharedBackoffs[call.Request.Shard]; backoff != nil {
		for _, waiting := range backoff.calls {
			waiting.sharesBackoff = false
		}
		delete(f.sharedBackoffs, call.Request.Shard)
	}
}
