package simulation

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

// slowNodeSeedInterval is coprime to the other intervals, so that slow nodes meet every other feature.
const slowNodeSeedInterval = 7

// addSlowNodeFaults adds real slow nodes, and wrong verdicts, which no promise may depend on.
func (o *options) addSlowNodeFaults(s *scheduler) {
	o.burstInterval, o.faultPeriod = 30*time.Millisecond, 5*time.Second
	for range drawElement(s, 1, 1+len(o.faults)/2) {
		o.faults = append(o.faults, fault{"slow node", (*world).slowDownNode}, fault{"wrong latency reports", (*world).forgeLatencyReports})
	}
}

// slowDownNode delays everything that the node sends, or each of its syncs.
func (w *world) slowDownNode(n *node) {
	delay := 50*time.Millisecond + w.drawDuration(250*time.Millisecond)
	if w.drawBool(0.5) {
		n.slowTargets, n.extraDelay = ^uint32(0), delay
	} else {
		n.syncDelay = delay
	}
	w.scheduleRepair(time.Second+w.drawDuration(maxFaultDuration), func() { n.slowTargets, n.syncDelay = 0, 0 })
}

// forgeLatencyReports makes all nodes report that target is slow, which the few shards of a run rarely could.
func (w *world) forgeLatencyReports(target *node) {
	const reportInterval, reportCount = linkmonitor.LatencyReportInterval / 4, 16
	slowLatency := drawElement(w.scheduler, 50*time.Millisecond, time.Second)
	for index := range time.Duration(reportCount) {
		w.scheduleRepair(index*reportInterval, func() {
			for _, observer := range w.nodes {
				report := &protocol.LatencyReport{}
				for _, peer := range w.nodes {
					latency := time.Millisecond
					if peer == target {
						latency = slowLatency
					}
					report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: peer.disk.nodeID, LatencyUs: uint32(latency.Microseconds())})
				}
				if p := observer.running; p != nil {
					p.SendToController(&protocol.NodeMessage{LatencyReport: report})
				}
			}
		})
	}
}

// checkSlowNodes counts the verdicts and their effects.
func (c *checker) checkSlowNodes(previous *cluster.State, entry *consensusEntry) {
	w := c.world
	for _, record := range entry.delta.GetNodes() {
		if record.Slowness != nil && previous.Nodes[record.Id].GetSlowness() == nil {
			w.countEvent("node slow")
		}
	}
	for _, shard := range entry.delta.GetShards() {
		old := previous.GetShard(shard.Id)
		c.checkSubstitution(previous, old, shard)
		for listed := range shard.IterateCopies {
			wasMember, isMember := old.FindMember(listed.Id) != nil, shard.FindMember(listed.Id) != nil
			switch {
			case wasMember && !isMember && c.state.IsCopyExcluded(shard, listed.NodeId):
				w.countEvent("slow copy removed")
				w.triggerFault(w.nodesByID[shard.GetPrimary().NodeId])
			case !wasMember && isMember && c.state.Nodes[listed.NodeId].GetSlowness().GetExcludesCopies():
				w.countEvent("slow copy added back")
			}
		}
	}
}
