package forwarding

import (
	"slices"
	"time"
)

// bulkQueue holds back bulk calls at the receiving node, so that single requests do not wait behind
// them in the primaries' event loops and logs.
type bulkQueue struct {
	// window bounds inFlightCount, the number of writes in the batches that hold a share of it.
	window, inFlightCount int
	// Calls that have sent a batch go first, so that requests complete in order of arrival.
	started, unstarted []*Call
}

// SetBulkWindow sets how many writes of bulk calls may be in flight.
func (f *Forwarder) SetBulkWindow(writeCount int) {
	f.bulk.window = writeCount
}

// GetBulkDelays returns the age of the next queued bulk call that has sent nothing, and of the next one
// that has. Each is zero without such a call.
func (f *Forwarder) GetBulkDelays() (unstarted, started time.Duration) {
	getDelay := func(queue []*Call) time.Duration {
		if len(queue) == 0 {
			return 0
		}
		return f.now - queue[0].submitTime
	}
	return getDelay(f.bulk.unstarted), getDelay(f.bulk.started)
}

func (q *bulkQueue) getQueue(call *Call) *[]*Call {
	if call.batchStart > 0 {
		return &q.started
	}
	return &q.unstarted
}

func (f *Forwarder) queueBulkCall(call *Call) {
	queue := f.bulk.getQueue(call)
	*queue, call.isQueued = append(*queue, call), true
}

func (q *bulkQueue) removeCall(call *Call) {
	queue := q.getQueue(call)
	if index := slices.Index(*queue, call); index == 0 {
		(*queue)[0], *queue = nil, (*queue)[1:]
	} else {
		*queue = slices.Delete(*queue, index, index+1)
	}
	call.isQueued = false
}

func (q *bulkQueue) releaseShare(call *Call) {
	q.inFlightCount -= call.windowShare
	call.windowShare = 0
}

// sendBulkBatches starts queued calls while the window has space.
func (f *Forwarder) sendBulkBatches() {
	for q := &f.bulk; len(q.started)+len(q.unstarted) > 0 && q.inFlightCount < q.window; {
		queue := q.started
		if len(queue) == 0 {
			queue = q.unstarted
		}
		call := queue[0]
		q.removeCall(call)
		f.selectBatch(call, max((q.window+1)/2, f.options.MinBulkBatchLength))
		call.windowShare, call.shareTime = call.batchEnd-call.batchStart, f.now
		q.inFlightCount += call.windowShare
		f.sendAttempt(call)
	}
}
