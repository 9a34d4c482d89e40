package forwarding

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// versionScanTimeout allows Read.TimeoutMs in a read without a query, which release 0.5.0 cannot decode.
const versionScanTimeout = cluster.Version6

// addReadTimeout returns the read of an attempt, or nil for writes. A search that evaluates a query or scans a shard
// gets the call's remaining time, so that no primary works on it for longer.
func (f *Forwarder) addReadTimeout(call *Call) *protocol.Read {
	read := call.Request.Read
	if read == nil || read.Kind != protocol.ReadSearch || read.Query == nil && (!read.ScansShard() || !f.state.HasVersion(versionScanTimeout)) {
		return read
	}
	const maxTimeout = 24 * time.Hour
	limited := *read
	limited.TimeoutMs = uint32(min(max(call.Deadline-f.now, 0), maxTimeout).Milliseconds()) + 1
	return &limited
}
