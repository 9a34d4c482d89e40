package forwarding

import (
	"slices"

	"syncset/internal/core/protocol"
)

// A primary refuses writes beyond its pending size, and each retry sends the whole batch again. So a batch
// of at least minWindowedSize waits while shardWindowSize bytes of such batches are unfinished.
const (
	minWindowedSize = 16 << 10
	shardWindowSize = 8 << 20
)

type shardWindow struct {
	reservedSize int
	// queue is in order of arrival. A batch leaves it after half of its remaining time, and then waits until
	// it is empty. Otherwise an overloaded shard would get every batch too late for a known outcome.
	queue []*Call
}

func (w *shardWindow) dequeueCall(call *Call) {
	if index := slices.Index(w.queue, call); index >= 0 {
		w.queue = slices.Delete(w.queue, index, index+1)
	}
}

// reserveShardWindow reports whether the call's batch may be sent.
func (f *Forwarder) reserveShardWindow(call *Call) bool {
	size := 0
	for i := call.batchStart; i < call.batchEnd; i++ {
		size += call.Request.Writes[i].GetSize()
	}
	if size < minWindowedSize || call.reservedSize > 0 {
		return true
	}
	w := f.shardWindows[call.Request.Shard]
	switch {
	case w.reservedSize < shardWindowSize && (len(w.queue) == 0 || w.queue[0] == call):
		w.dequeueCall(call)
		call.reservedSize, w.reservedSize = size, w.reservedSize+size
	case call.windowQueueDeadline == 0:
		call.windowQueueDeadline, w.queue = call.Deadline-(call.Deadline-f.now)/2, append(w.queue, call)
	case f.now >= call.windowQueueDeadline:
		w.dequeueCall(call)
	}
	f.shardWindows[call.Request.Shard] = w
	return call.reservedSize > 0
}

// releaseShardWindow ends the batch's reservation or its wait.
func (f *Forwarder) releaseShardWindow(call *Call) {
	if call.reservedSize == 0 && call.windowQueueDeadline == 0 {
		return
	}
	shard := call.Request.Shard
	w := f.shardWindows[shard]
	w.dequeueCall(call)
	w.reservedSize -= call.reservedSize
	call.reservedSize, call.windowQueueDeadline = 0, 0
	if f.shardWindows[shard] = w; w.reservedSize == 0 && len(w.queue) == 0 {
		delete(f.shardWindows, shard)
	}
}

// sendWaitingBatches fills the shard's window from its queue, without waiting for the calls' retry times.
func (f *Forwarder) sendWaitingBatches(shard protocol.ShardID) {
	for w := f.shardWindows[shard]; len(w.queue) > 0 && w.reservedSize < shardWindowSize; w = f.shardWindows[shard] {
		f.sendAttempt(w.queue[0])
	}
}
