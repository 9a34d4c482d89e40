package node

import (
	"math"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// loadReportInterval is the period that placement expects.
const loadReportInterval = 10 * time.Second

// loadMeter measures the operations per second of a node's primaries.
type loadMeter struct {
	getOperationCounts func(protocol.CopyID) (writeCount, readCount uint64)
	sampleTime         time.Time
	samples            map[protocol.CopyID]operationSample
}

type operationSample struct {
	term, writeCount, readCount uint64
}

// buildReport returns nil until loadReportInterval has passed since its previous sample. It omits a shard whose term has
// changed since, because a replica serves no reads, and one that catches up applies old writes.
func (m *loadMeter) buildReport(now time.Time, state *cluster.State, nodeID protocol.NodeID) *protocol.LoadReport {
	elapsed := now.Sub(m.sampleTime)
	if state == nil || elapsed < loadReportInterval {
		return nil
	}
	computeRate := func(count, previousCount uint64) uint32 {
		return uint32(min(math.Round(float64(count-min(count, previousCount))/elapsed.Seconds()), math.MaxUint32))
	}
	report, samples := &protocol.LoadReport{}, map[protocol.CopyID]operationSample{}
	for shard := range state.IterateShards {
		if shard.GetPrimary().GetNodeId() != nodeID || shard.IsRestoring {
			continue
		}
		sample := operationSample{term: shard.PrimaryTerm}
		sample.writeCount, sample.readCount = m.getOperationCounts(shard.PrimaryCopyId)
		if previous, exists := m.samples[shard.PrimaryCopyId]; exists && previous.term == sample.term {
			report.Shards = append(report.Shards, &protocol.ShardLoad{
				ShardId: shard.Id, WriteRate: computeRate(sample.writeCount, previous.writeCount), ReadRate: computeRate(sample.readCount, previous.readCount),
			})
		}
		samples[shard.PrimaryCopyId] = sample
	}
	m.sampleTime, m.samples = now, samples
	return report
}
