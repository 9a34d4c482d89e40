package simulation

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// twoRackSeedInterval selects the seeds that run another cluster, in which most shards have two members in one rack.
const twoRackSeedInterval = 23

// drawTwoRackOptions gives the second rack one to three nodes, and adds faults that aim at it.
func drawTwoRackOptions(s *scheduler) options {
	o := drawLogCopyOptions(s)
	o.nodeCount, o.rackCount, o.shardCount = drawElement(s, 3, 4, 5, 6), 2, drawElement(s, 1, 1, 3)
	o.replicaCount, o.startsUnfinalized = drawElement(s, 1, 2, 2), s.drawBool(0.2)
	o.minInSyncCopies = min(o.minInSyncCopies, o.replicaCount+1)
	o.faults = append(o.faults, fault{"crash of a rack", (*world).crashRack}, fault{"crash of a rack", (*world).crashRack}, fault{"slow member", (*world).slowDownMember})
	return o
}

// crashRack restarts the nodes of target's rack, each after its own delay.
func (w *world) crashRack(target *node) {
	for _, n := range w.nodes {
		if n.rack == target.rack {
			w.restartMachine(n.machine, nil)
		}
	}
}

// listMemberRacks returns the distinct racks of the members that every write needs.
func listMemberRacks(state *cluster.State, shard *protocol.Shard) (racks []string) {
	for _, member := range shard.GetInSync() {
		if rack := state.Nodes[member.NodeId].GetRack(); !member.IsPendingLogCopy() && !slices.Contains(racks, rack) {
			racks = append(racks, rack)
		}
	}
	return racks
}

// isOptionalMember reports whether member is a pending log copy that is to give a shard in one rack its second one.
func isOptionalMember(state *cluster.State, shard *protocol.Shard, member *protocol.Copy) bool {
	racks := listMemberRacks(state, shard)
	return member.IsPendingLogCopy() && len(racks) == 1 && racks[0] != state.Nodes[member.NodeId].GetRack()
}

// needsRebuild reports whether node has a member or base copy in the configuration previous that only a rebuild can replace.
// The change from previous to shard may be the one that finds that out.
func needsRebuild(previous, shard *protocol.Shard, node protocol.NodeID) bool {
	return slices.ContainsFunc(slices.Concat(previous.GetInSync(), previous.GetBaseCopies()), func(held *protocol.Copy) bool {
		return held.NodeId == node && (held.IsDamaged || previous.FindCopy(held.Id) == nil ||
			slices.ContainsFunc(slices.Concat(previous.Recovering, shard.Recovering), func(other *protocol.Copy) bool { return other.NodeId == node && other.Id != held.Id }))
	})
}

// checkRackInvariant verifies P9 for one committed change of a shard. The nodes' changes precede the shards' in an entry.
// An acceptance of data loss is outside the promises.
func (c *checker) checkRackInvariant(previousState *cluster.State, previous, shard *protocol.Shard) {
	racks, previousRacks := listMemberRacks(c.state, shard), listMemberRacks(previousState, previous)
	if !previousState.HasVersion(cluster.VersionTwoRacks) || shard.MinInSyncCopies < 2 || shard.IsRestoring || shard.HistoryId != previous.GetHistoryId() {
		return
	}
	hasLogCopy := slices.ContainsFunc(shard.InSync, (*protocol.Copy).GetIsLogCopy)
	switch {
	case len(racks) > 1 && len(previousRacks) == 1 && hasLogCopy:
		c.world.countEvent("second rack regained by a log copy")
	case len(racks) > 1 && hasLogCopy && len(shard.OmitLogCopies().InSync) >= int(shard.MinInSyncCopies):
		c.world.countEvent("log copy kept for its rack")
	case len(racks) == 1 && len(previousRacks) != 1:
		for _, n := range c.world.nodes {
			node := c.state.Nodes[n.disk.nodeID]
			if node.GetIsAlive() && node.Rack != racks[0] && !node.IsImpaired && !node.IsDraining && !needsRebuild(previous, shard, node.Id) {
				reportViolation("P9", "the change from {%v} to {%v} leaves all members in %s, although node %s of %s is eligible", previous, shard, racks[0], node.Name, node.Rack)
			}
		}
	}
}
