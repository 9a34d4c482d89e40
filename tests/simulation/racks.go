package simulation

import (
	"maps"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// leaderView is the input of a leader's plan. It lacks the requests that precede the plan in the same entry, such as a drain.
type leaderView struct {
	state           *cluster.State
	fullDiskNodeIDs map[protocol.NodeID]bool
}

func (c *controllerProcess) buildLeaderView() leaderView {
	return leaderView{c.state, maps.Clone(c.fullDiskNodeIDs)}
}

// checkDroppedRacks verifies that no placement drops a shard's only copy in a rack while the shard has fewer
// racks than target_copy_count. Copies that must move do not count: those on draining and replaced nodes, and on full disks.
//
// Each node is judged by the leader's view. A later change of a node has the same result as one that follows the placement.
// A move off a full disk continues after the disk has space again, so any earlier report of it excuses a dropped copy.
func (c *checker) checkDroppedRacks(previous *cluster.State, entry *consensusEntry) {
	view := entry.view
	countRacks := func(shard, remaining *protocol.Shard) int {
		racks := map[string]bool{}
		for listed := range shard.IterateCopies {
			record := view.state.Nodes[listed.NodeId]
			isDiskFull := view.fullDiskNodeIDs[listed.NodeId] || remaining.FindCopy(listed.Id) == nil && c.world.nodesByID[listed.NodeId].hasReportedFullDisk
			if record != nil && !record.IsReplaced && !record.IsDraining && !isDiskFull {
				racks[record.Rack] = true
			}
		}
		return len(racks)
	}
	for i, change := range entry.command.GetChanges() {
		id := change.GetPlace().GetShardId()
		before, after := previous.GetShard(id), c.state.GetShard(id)
		if len(change.GetPlace().GetDroppedCopyIds()) == 0 || after == nil || entry.results[i].Error != protocol.AdminError_ADMIN_ERROR_NONE {
			continue
		}
		if countRacks(after, after) < countRacks(before, after) && view.state.SharesRackNeedlessly(after, view.state.CountRacks()) {
			reportViolation("placement", "shard lost a rack in the change from {%v} to {%v}", before, after)
		}
	}
}
