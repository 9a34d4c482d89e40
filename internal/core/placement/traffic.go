package placement

import (
	"math"

	"syncset/internal/core/protocol"
)

// A node's traffic is the operations per second of its copies, planned ones included. A write counts once on every copy, and
// once more on the primary, which also evaluates it. A read counts on the primary. See journal/placement-by-load.md.
const (
	// A shard's rates follow about the last smoothingReportCount load reports of its primary, which sends one every 10 s.
	smoothingReportCount = 12
	// The limits are these multiples of the nodes' mean traffic, or of minMeanTraffic. Below that, no node is busy.
	lowTrafficFactor, handoffTrafficFactor, highTrafficFactor, minMeanTraffic = 1.1, 1.2, 1.25, 2000
	// A node hands off primaries once it has been above the high limit in primaryOverloadCount consecutive load reports. It gives
	// up copies, whose moves take far longer, after copyOverloadCount.
	primaryOverloadCount, copyOverloadCount = 3, 30
	// A move for traffic may bring its target above the low limit only to this fraction of its source's traffic.
	maxTargetTrafficFraction = 0.85
	// A copy moves for traffic only if it has this multiple of the mean traffic of a copy, and a primary only with that of a primary.
	minCopyTrafficFactor, minPrimaryTrafficFactor = 2, 0.5
)

// shardTraffic is in operations per second. Integers keep the nodes' sums exact.
type shardTraffic struct {
	writeRate, readRate int64
}

func (t shardTraffic) getPrimaryTraffic() int64 {
	return t.writeRate + t.readRate
}

// trafficLimits do not depend on the placement, so no move changes them.
type trafficLimits struct {
	// Above high, a node is overloaded. Up to low, it takes any copy or primary, and up to handoff the primaries of an
	// overloaded node, which can go only to its few peers.
	low, handoff, high float64
	// These are the least traffic for which a copy or a primary leaves an overloaded node.
	minCopyTraffic, minPrimaryTraffic float64
}

func (p *Planner) updateTrafficLimits() {
	var traffic, copyCount int64
	for _, node := range p.nodeList {
		if node.acceptsCopies() {
			traffic, copyCount = traffic+node.traffic, copyCount+int64(node.total.copyCount)
		}
	}
	mean := max(float64(traffic)/float64(max(1, p.countAcceptingNodes())), minMeanTraffic)
	shardCount := float64(max(1, len(p.shards)))
	p.trafficLimits = trafficLimits{
		low: lowTrafficFactor * mean, handoff: handoffTrafficFactor * mean, high: highTrafficFactor * mean,
		minCopyTraffic:    max(1, minCopyTrafficFactor*float64(p.totalTraffic.writeRate)/shardCount),
		minPrimaryTraffic: max(1, minPrimaryTrafficFactor*float64(p.totalTraffic.getPrimaryTraffic())/shardCount),
	}
}

// addShardLoads smooths the rates of the shards that node leads. They stay with a shard when its primary changes. The first
// rates of a shard count fully, or a new leader would balance by number for a minute, and undo the steps of its predecessor.
func (p *Planner) addShardLoads(node *nodeEntry, report *protocol.LoadReport) {
	for _, measured := range report.GetShards() {
		if entry := p.shards[measured.ShardId]; entry != nil && p.state.GetShard(entry.id).GetPrimary().GetNodeId() == node.record.Id {
			traffic := shardTraffic{int64(measured.WriteRate), int64(measured.ReadRate)}
			if entry.isTrafficMeasured {
				traffic = shardTraffic{smoothRate(entry.traffic.writeRate, measured.WriteRate), smoothRate(entry.traffic.readRate, measured.ReadRate)}
			}
			entry.isTrafficMeasured = true
			entry.addContribution(-1)
			p.setShardTraffic(entry, traffic)
			entry.addContribution(1)
		}
	}
}

func (p *Planner) addLoadReport(node *nodeEntry, report *protocol.LoadReport) {
	p.addShardLoads(node, report)
	p.updateTrafficLimits()
	wasAboveLow := node.isAboveLowTraffic
	node.isAboveLowTraffic = float64(node.traffic) > p.trafficLimits.low
	if node.overloadCount++; !p.isOverloaded(node) {
		node.overloadCount = 0
	}
	// A node that has become less busy may now take the copies that even out the counts.
	p.needsBalancePass = p.needsBalancePass || node.overloadCount >= primaryOverloadCount || wasAboveLow && !node.isAboveLowTraffic
}

func (p *Planner) setShardTraffic(entry *shardEntry, traffic shardTraffic) {
	p.totalTraffic.writeRate += traffic.writeRate - entry.traffic.writeRate
	p.totalTraffic.readRate += traffic.readRate - entry.traffic.readRate
	entry.traffic = traffic
}

// smoothRate rounds each step away from zero, so that it reaches a constant rate.
func smoothRate(rate int64, measuredRate uint32) int64 {
	step := float64(int64(measuredRate)-rate) / smoothingReportCount
	return rate + int64(math.Copysign(math.Ceil(math.Abs(step)), step))
}

func (p *Planner) isOverloaded(node *nodeEntry) bool {
	return float64(node.traffic) > p.trafficLimits.high
}

// getMaxTrafficForCounts bounds the target's traffic after a move that evens out the counts, and shifts movedTraffic
// from source. Such a move never adds to the traffic above the low limit, so it cannot undo a move for traffic.
func (p *Planner) getMaxTrafficForCounts(source *nodeEntry, movedTraffic int64) float64 {
	if movedTraffic == 0 {
		return math.Inf(1)
	}
	return max(p.trafficLimits.low, float64(source.traffic-movedTraffic/2))
}

// getMaxTrafficForRelief is that bound for a move that relieves an overloaded source.
func (p *Planner) getMaxTrafficForRelief(source *nodeEntry) float64 {
	return max(p.trafficLimits.low, maxTargetTrafficFraction*float64(source.traffic))
}

// shouldShedCopy reports whether the shard's copy on source should move for its traffic.
func (p *Planner) shouldShedCopy(entry *shardEntry, source *nodeEntry) bool {
	return source.overloadCount >= copyOverloadCount && p.isOverloaded(source) && float64(entry.traffic.writeRate) >= p.trafficLimits.minCopyTraffic
}

// findTrafficHandoffTarget returns the replica on the least busy node, if the primary's node is overloaded and that one has room.
func (p *Planner) findTrafficHandoffTarget(shard *protocol.Shard) (best *protocol.Copy) {
	entry := p.shards[shard.Id]
	source, movedTraffic := entry.primary, entry.traffic.getPrimaryTraffic()
	if source == nil || source.overloadCount < primaryOverloadCount || !p.isOverloaded(source) || float64(movedTraffic) < p.trafficLimits.minPrimaryTraffic {
		return nil
	} else if len(entry.receivers) > 0 || !p.canHandOff(shard) {
		return nil // A handoff would interrupt the recovery.
	}
	maxTraffic := max(p.getMaxTrafficForRelief(source), p.trafficLimits.handoff)
	for _, member := range shard.InSync {
		node := p.nodes[member.NodeId]
		if p.canSucceedPrimary(shard, member) && node.condition.AcceptsPrimaries && node.condition.ShedLevel <= source.condition.ShedLevel &&
			float64(node.traffic+movedTraffic) <= maxTraffic &&
			(best == nil || node.traffic < p.nodes[best.NodeId].traffic) {
			best = member
		}
	}
	return best
}
