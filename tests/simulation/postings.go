package simulation

import (
	"time"

	"syncset/internal/core/protocol"
)

// postingsSeedInterval selects the seeds that run another cluster, whose nodes report copies without postings.
const postingsSeedInterval = 31

func drawPostingsOptions(s *scheduler) options {
	o := drawOptions(s)
	o.postingsReportInterval = drawElement(s, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	o.faults = append(o.faults, restartFaults...)
	return o
}

// runPostingsReports lets each node report a random half of its copies as lacking postings, which steers promotions and delays
// handoffs. The builds end with the faults, and the cluster must then converge.
func (w *world) runPostingsReports() {
	for _, n := range w.nodes {
		if n.running == nil || n.running.state == nil {
			continue
		}
		report := &protocol.DiskReport{AvailableSize: 1 << 40}
		for shard := range n.running.state.IterateShards {
			for listed := range shard.IterateCopies {
				if listed.NodeId == n.disk.nodeID && w.isInjectingFaults && w.drawBool(0.5) {
					report.UnindexedCopyIds = append(report.UnindexedCopyIds, listed.Id)
				}
			}
		}
		n.running.SendToController(&protocol.NodeMessage{DiskReport: report})
	}
	w.scheduleEvent(w.options.postingsReportInterval, nil, w.runPostingsReports)
}
