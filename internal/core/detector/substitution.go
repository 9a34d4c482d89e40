package detector

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// A shard that needs a very slow node for min_in_sync_copies substitutes a log copy for that member, which keeps following
// the log as a base copy. See journal/log-copies-for-slow-members.md.
const (
	// maxLogCopyAge bounds the size of such a log copy. The slow member is then added back, which releases it, and the
	// next one has a later log_start. A node whose copy is not back after twice that time is rebuilt.
	maxLogCopyAge = time.Minute
	// Log copies are substituted for at most one live node in substitutedNodeDivisor, or for two, since they add to the others' load.
	substitutedNodeDivisor = 4
)

// substitutionRule finds delays that justify a shard with a single complete member, and handoffs beyond the primary limit.
// Nearly all of the node's links must report them at once.
var substitutionRule = latencyRule{reportCount: 2, minShare: 0.4, factor: 2 * longDelayFactor}

// substitution is the state of a slow node's replacement by log copies.
type substitution struct {
	isActive bool
	// minPrimaryCount is the fewest primaries that the node has led during its verdict. It is set once hasPrimaryCount is.
	minPrimaryCount int
	hasPrimaryCount bool
	// isFaulty means that the node has had long delays while it led about that few.
	isFaulty bool
	// logStartTimes holds since when each of the node's copies has been a base copy.
	logStartTimes map[protocol.ShardID]time.Duration
}

// isSubstituted is also true while the node's base copies are being added back.
func (m *NodeMonitor) isSubstituted() bool {
	return len(m.slowness.verdict.GetSubstitutedShardIds())+len(m.slowness.substitution.logStartTimes) > 0
}

// reviewStall makes a node with a stalled disk slow instead of down, if log copies can replace it in a shard that needs it.
// Its probation then keeps the next stall from delaying writes.
func (d *Detector) reviewStall(monitor *NodeMonitor) {
	h := &monitor.slowness
	if h.substitution.isActive || d.now-d.lastCommonSymptomTime < d.options.FailureTimeout || !d.hasSubstitutableShard(monitor) ||
		!d.admitSubstitution(monitor) || h.verdict == nil && !d.admitSlowNode(monitor, true) {
		return
	}
	if h.verdict == nil {
		d.startVerdict(monitor, &protocol.Slowness{
			SyncLatencyUs: uint32(d.options.FailureTimeout.Microseconds()), BaselineLatencyUs: uint32(d.latencies.baseline.Microseconds()),
		})
	}
	h.verdict, h.lastSlowTime, h.substitution.isActive = proto.CloneOf(h.verdict), d.now, true
	h.verdict.ExcludesCopies, h.verdict.SubstitutedShardIds = true, d.reviewSubstitution(monitor, true)
}

// reviewSubstitution returns the value of Slowness.SubstitutedShardIds.
func (d *Detector) reviewSubstitution(monitor *NodeMonitor, excludesCopies bool) (shardIDs []protocol.ShardID) {
	h := &monitor.slowness
	if !h.substitution.isActive {
		if !d.reviewFault(monitor) || !excludesCopies || !d.hasSubstitutableShard(monitor) || !d.admitSubstitution(monitor) {
			return nil
		}
	}
	previousTimes := h.substitution.logStartTimes
	h.substitution.isActive, h.substitution.logStartTimes = true, map[protocol.ShardID]time.Duration{}
	for _, id := range d.planner.ListShardsOnNode(monitor.Record.Id) {
		shard := d.state.GetShard(id)
		startTime, isTracked := previousTimes[id]
		if !isTracked || !shard.UsesLogCopies() {
			startTime = d.now
		}
		if slices.ContainsFunc(shard.BaseCopies, func(base *protocol.Copy) bool { return base.NodeId == monitor.Record.Id }) {
			h.substitution.logStartTimes[id] = startTime
		}
		age := d.now - startTime
		h.needsRebuild = h.needsRebuild || age >= 2*maxLogCopyAge
		// The member's return would cancel its rebuild.
		if d.canSubstitute(shard, monitor) && (age < maxLogCopyAge || h.needsRebuild && d.planner.HasReceiver(id)) {
			shardIDs = append(shardIDs, id)
		}
	}
	return shardIDs
}

// reviewFault reports whether the node has long delays now, and they are not caused by the primaries that it leads.
// Moving all primaries off a node that only lacks capacity would saturate its peers in turn.
func (d *Detector) reviewFault(monitor *NodeMonitor) bool {
	s, primaryCount := &monitor.slowness.substitution, d.planner.CountPrimaries(monitor.Record.Id)
	if !s.hasPrimaryCount || primaryCount < s.minPrimaryCount {
		s.minPrimaryCount, s.hasPrimaryCount = primaryCount, true
	}
	isLate := d.findLateAcknowledgements(monitor, substitutionRule).satisfiesRule(substitutionRule)
	isRelieved := primaryCount == 0 || primaryCount <= s.minPrimaryCount*5/4+1 && d.now-monitor.slowness.verdictTime >= handoffPeriod
	s.isFaulty = s.isFaulty || isLate && isRelieved
	return isLate && s.isFaulty
}

func (d *Detector) hasSubstitutableShard(monitor *NodeMonitor) bool {
	return d.hasShardWhere(monitor, func(shard *protocol.Shard) bool { return d.canSubstitute(shard, monitor) })
}

// canSubstitute reports whether the shard needs the node's complete copy for min_in_sync_copies, and a log copy can replace it.
// The copy is needed as a member if another member is about to leave, if the log copy is slow too, or if the other members
// are in one rack.
func (d *Detector) canSubstitute(shard *protocol.Shard, monitor *NodeMonitor) bool {
	id := monitor.Record.Id
	completeCount := 0
	for _, member := range shard.InSync {
		switch other := d.monitors[member.NodeId]; {
		case other == monitor && !member.IsLogCopy:
		case other.Record.IsDraining || other.Health.GetIsStopping() || other.Status.IsDiskFull || member.IsLogCopy && other.Status.IsSlow:
			return false
		case other.Status.IsUp && d.state.IsCopyStarted(member):
			completeCount++
		}
	}
	if shard.UsesLogCopies() && d.state.NeedsRackOfNode(shard, id, func(member *protocol.Copy) bool { return member.NodeId != id }) {
		return false
	}
	return completeCount > 0 && completeCount < int(shard.MinInSyncCopies) && d.planner.CanSubstituteLogCopies(shard, id)
}

// admitSubstitution reports whether log copies may replace one more node. At the limit, it ends the
// substitution of the node that has kept up longest, if that has been for baseProbation.
func (d *Detector) admitSubstitution(suspect *NodeMonitor) bool {
	var substituted []*slownessHistory
	for _, monitor := range d.monitorList {
		if monitor != suspect && monitor.isReachable && monitor.slowness.substitution.isActive {
			substituted = append(substituted, &monitor.slowness)
		}
	}
	if len(substituted) < max(2, d.countNodes(func(monitor *NodeMonitor) bool { return monitor.isReachable })/substitutedNodeDivisor) {
		return true
	}
	for _, h := range substituted {
		if d.now-h.lastSlowTime >= baseProbation {
			h.substitution = substitution{}
			return true
		}
	}
	return false
}

// needsReadmission reports whether a shard can reach min_in_sync_copies only with this node, which is down. Log copies do as well
// beside a complete member that is not degraded. A degraded one is still as good as a node that isStalled.
func (d *Detector) needsReadmission(monitor *NodeMonitor, isStalled bool) bool {
	canLead := func(member *protocol.Copy) bool {
		status := d.monitors[member.NodeId].Status
		return status.IsUp && (isStalled || !status.IsDegraded) && d.state.IsCopyStarted(member)
	}
	return d.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		return !d.HasMinInSyncWithout(shard, monitor) &&
			(!slices.ContainsFunc(shard.InSync, canLead) || !d.planner.CanSubstituteLogCopies(shard, monitor.Record.Id))
	})
}
