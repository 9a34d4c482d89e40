package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

func (e *editor) placeCopies(placement *protocol.Placement) *protocol.ChangeResult {
	shard, refusal := e.checkConfigVersion(placement.GetShardId(), placement.GetConfigVersion())
	if refusal != nil {
		return refusal
	}
	switch {
	case placement.RestartsRestore:
		return e.restartRestore(shard)
	case shard.PrimaryCopyId == 0:
		return e.placeInitialCopies(shard, placement.InitialNodeIds)
	case shard.SuccessorCopyId != 0:
		e.editShard(shard) // Only the increment applies, which keeps both the primary and its successor.
		return nil
	case placement.SuccessorCopyId != 0:
		return e.startHandoff(shard, placement.SuccessorCopyId)
	}
	shard = e.editShard(shard)
	markFailed(shard, placement.FailedCopyIds...)
	e.removeFailedMembers(shard)
	for _, id := range placement.DroppedCopyIds {
		e.dropCopy(shard, id)
	}
	e.addRecoveringCopies(shard, placement.AddedNodeIds)
	if placement.Departure != nil && !e.isReplayBefore(Version5) {
		recordDeparture(shard, placement.Departure)
	}
	return nil
}

// maxDepartureCount bounds the size of a shard in the state.
const maxDepartureCount = 6

// recordDeparture removes the departures that a change in the number of nodes or shards has ended.
func recordDeparture(shard *protocol.Shard, added *protocol.Departure) {
	kept := slices.DeleteFunc(shard.Departures, func(earlier *protocol.Departure) bool {
		return earlier.NodeId == added.NodeId || earlier.NodeCount != added.NodeCount || earlier.ShardCount != added.ShardCount
	})
	shard.Departures = append(kept[max(len(kept)+1-maxDepartureCount, 0):], added)
}

func (e *editor) addRecoveringCopies(shard *protocol.Shard, nodes []protocol.NodeID) {
	for _, node := range nodes {
		if e.IsNodeAlive(node) && findIndexByNode(shard.OmitLogCopies().InSync, node) < 0 && findIndexByNode(shard.Recovering, node) < 0 {
			shard.Recovering = append(shard.Recovering, e.allocateCopy(node))
		}
	}
}

func (e *editor) placeInitialCopies(shard *protocol.Shard, nodes []protocol.NodeID) *protocol.ChangeResult {
	if len(nodes) < int(shard.MinInSyncCopies) {
		return refuseInvalid("shard %d needs %d initial nodes, got %d", shard.Id, shard.MinInSyncCopies, len(nodes))
	}
	var planned []*protocol.Copy
	for index, node := range nodes {
		if !e.IsNodeAlive(node) || slices.Contains(nodes[:index], node) {
			return refuseInvalid("initial node %d of shard %d is not alive, or is repeated", node, shard.Id)
		}
		planned = append(planned, &protocol.Copy{NodeId: node})
	}
	if e.violatesRackInvariant(shard, planned) {
		return refuseInvalid("initial nodes %v of shard %d share a rack, although another rack has an eligible node", nodes, shard.Id)
	}
	shard = e.editShard(shard)
	for _, node := range nodes {
		member := e.allocateCopy(node)
		member.VerifiedIncarnation = e.Nodes[node].Incarnation
		shard.InSync = append(shard.InSync, member)
	}
	e.startTerm(shard, shard.InSync[0])
	return nil
}

func (e *editor) dropCopy(shard *protocol.Shard, id protocol.CopyID) {
	hasID := func(listed *protocol.Copy) bool { return listed.Id == id }
	shard.Recovering = slices.DeleteFunc(shard.Recovering, hasID)
	remaining := &protocol.Shard{InSync: slices.DeleteFunc(slices.Clone(shard.InSync), hasID)}
	if id != shard.PrimaryCopyId && e.CountStartedCopies(remaining) >= int(shard.MinInSyncCopies) && !e.violatesRackInvariant(shard, remaining.InSync) {
		shard.InSync = remaining.InSync
	}
}
