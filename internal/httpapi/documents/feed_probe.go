package documents

import (
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/service/feedwatch"
)

// A node that reaches no leader is listed as down, but keeps serving the shards that cannot get another primary. A read
// in the background tells it from a failed node, so that no page waits for the latter.

// downPrimaryProbeTimeout is below feedwatch.ProbeInterval, so that a shard has at most one probe in flight.
const downPrimaryProbeTimeout = feedwatch.ProbeInterval * 3 / 4

// isPrimaryListedDown reports whether only its node's liveness keeps the primary of shard from being available.
func (f *feedReader) isPrimaryListedDown(shard *feedShard) bool {
	config := f.state.GetShard(shard.id)
	if config == nil || config.IsRestoring {
		return false
	}
	node := f.state.FindPrimaryNode(config)
	return node != nil && !node.IsAlive && !config.GetPrimary().IsDamaged
}

func (f *feedReader) needsProbe(shard *feedShard) bool {
	return !shard.status.IsServingWhileDown && f.isPrimaryListedDown(shard)
}

// startProbes returns at once. Each probe that is answered counts as a change notice.
func (f *feedReader) startProbes(unavailable []*feedShard) {
	var requests []protocol.Request
	var indices []int
	for _, shard := range unavailable {
		if f.needsProbe(shard) && f.watch.ReserveProbe(shard.index, f.passTime) {
			requests, indices = append(requests, protocol.Request{Shard: shard.id, Read: protocol.ProbeRead}), append(indices, shard.index)
		}
	}
	if len(requests) == 0 {
		return
	}
	resolver, watch := f.catalog, f.watch
	go func() {
		err := resolver.ExecuteRequests(requests, time.Now().Add(downPrimaryProbeTimeout), false)
		for i, index := range indices {
			if err == nil && requests[i].ReadResult.Outcome == protocol.OutcomeOK {
				watch.ReportProbeAnswer(index)
			}
		}
	}()
}
