package forwarding

// A primary refuses writes beyond its pending size, and each retry sends the whole batch again. So a batch
// of at least minWindowedSize waits while shardWindowSize bytes of such batches are unfinished.
const (
	minWindowedSize = 16 << 10
	shardWindowSize = 8 << 20
)

// reserveShardWindow reports whether the call's batch may be sent.
func (f *Forwarder) reserveShardWindow(call *Call) bool {
	size := 0
	for i := call.batchStart; i < call.batchEnd; i++ {
		size += call.Request.Writes[i].GetSize()
	}
	if size < minWindowedSize || call.reservedSize > 0 {
		return true
	}
	if f.reservedSizes[call.Request.Shard] >= shardWindowSize {
		return false
	}
	call.reservedSize = size
	f.reservedSizes[call.Request.Shard] += size
	return true
}

func (f *Forwarder) releaseShardWindow(call *Call) {
	if call.reservedSize == 0 {
		return
	}
	shard := call.Request.Shard
	if f.reservedSizes[shard] -= call.reservedSize; f.reservedSizes[shard] == 0 {
		delete(f.reservedSizes, shard)
	}
	call.reservedSize = 0
}
