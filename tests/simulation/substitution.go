package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// substitutionSeedInterval selects the seeds that run another cluster, in which log copies replace slow members.
const substitutionSeedInterval = 19

// drawSubstitutionOptions mostly gives shards no copy to spare, and adds slow nodes to the faults that aim at log copies.
func drawSubstitutionOptions(s *scheduler) options {
	o := drawLogCopyOptions(s)
	o.nodeCount, o.shardCount, o.replicaCount, o.rackCount = 6, drawElement(s, 1, 3), drawElement(s, 1, 1, 2), drawElement(s, 2, 3, 6)
	o.burstInterval, o.faultInterval, o.reportsDiskStalls = 30*time.Millisecond, time.Second, true
	for range 3 {
		o.faults = append(o.faults, fault{"slow member", (*world).slowDownMember})
	}
	return o
}

// slowDownMember stalls the disk of a member, or makes the leader take it for slow.
func (w *world) slowDownMember(*node) {
	for shard := range w.checker.state.IterateShards {
		if len(shard.InSync) == 0 {
			continue
		}
		n := w.nodesByID[drawElement(w.scheduler, shard.InSync...).NodeId]
		if w.drawBool(0.5) {
			w.setTemporarily(&n.isDiskStalled)
		} else {
			w.forgeLatencyReports(n)
		}
		return
	}
}

// checkSubstitution verifies that a slow member which a log copy replaces becomes a base copy, and counts its transitions.
func (c *checker) checkSubstitution(previousState *cluster.State, previous, shard *protocol.Shard) {
	for _, member := range previous.GetInSync() {
		if member.IsLogCopy || !previousState.IsCopySubstituted(previous, member.NodeId) || shard.HistoryId != previous.HistoryId {
			continue
		}
		if shard.FindMember(member.Id) == nil && shard.UsesLogCopies() {
			if shard.FindBaseCopy(member.Id) == nil {
				reportViolation("P1", "the slow member %d is no base copy of {%v}", member.Id, shard)
			}
			c.world.countEvent("slow member substituted")
			c.world.triggerFault(c.world.nodesByID[shard.GetPrimary().NodeId])
		}
	}
	if previous.UsesLogCopies() && len(shard.InSync) > len(previous.InSync) && previousState.CountWorkingMembers(previous) == len(previous.InSync) &&
		previousState.SharesRackNeedlessly(previous, 2) && slices.ContainsFunc(shard.InSync, (*protocol.Copy).IsPendingLogCopy) {
		c.world.countEvent("log copy replaced in a shared rack")
		c.world.triggerFault(c.world.nodesByID[shard.GetPrimary().NodeId])
	}
	if base := previous.FindBaseCopy(shard.PrimaryCopyId); base != nil && previousState.Nodes[base.NodeId].GetSlowness() != nil {
		c.world.countEvent("slow base copy promoted")
	}
	if previous.UsesLogCopies() && !shard.UsesLogCopies() && slices.ContainsFunc(previous.BaseCopies, func(base *protocol.Copy) bool {
		return shard.FindMember(base.Id) != nil && previousState.Nodes[base.NodeId].GetSlowness() != nil
	}) {
		c.world.countEvent("slow base copy added back")
	}
}
