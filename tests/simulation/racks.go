package simulation

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// checkDroppedRacks verifies that no placement drops a shard's only copy in a rack while the shard has fewer
// racks than target_copy_count. Copies that must move do not count: those on draining and replaced nodes, and on full disks.
// The leader plans from the previous state, and may act on an old report of a full disk, so a copy that it drops is judged by those.
func (c *checker) checkDroppedRacks(previous *cluster.State, entry *consensusEntry) {
	countRacks := func(shard, remaining *protocol.Shard) int {
		racks := map[string]bool{}
		for listed := range shard.IterateCopies {
			before, after := previous.Nodes[listed.NodeId], c.state.Nodes[listed.NodeId]
			n := c.world.nodesByID[listed.NodeId]
			mustMove := n.hasReportedFullDisk && n.isDiskFull
			if remaining.FindCopy(listed.Id) == nil {
				mustMove = n.hasReportedFullDisk || before.GetIsReplaced()
			}
			if after != nil && !after.IsReplaced && !after.IsDraining && !before.GetIsDraining() && !mustMove {
				racks[after.Rack] = true
			}
		}
		return len(racks)
	}
	for _, change := range entry.command.GetChanges() {
		id := change.GetPlace().GetShardId()
		before, after := previous.GetShard(id), c.state.GetShard(id)
		if len(change.GetPlace().GetDroppedCopyIds()) == 0 || after == nil {
			continue
		}
		if countRacks(after, after) < countRacks(before, after) && c.state.SharesRackNeedlessly(after, c.state.CountRacks()) {
			reportViolation("placement", "shard lost a rack in the change from {%v} to {%v}", before, after)
		}
	}
}
