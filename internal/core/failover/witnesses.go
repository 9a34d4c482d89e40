package failover

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// minWitnessGroupSize lets a group serve catalog checks without two of its nodes, and accept new
	// indices without three. See journal/index-list-freshness.md.
	minWitnessGroupSize = 6
	// epochIntervalPerNode, times the number of nodes, separates witness epochs, each of which sends
	// every node's id to every node.
	epochIntervalPerNode = 5 * time.Millisecond
)

// isWitnessCandidate keeps a node that is down in its group for the rebuild delay, so that a failover
// or a restart starts no epoch.
func (l *Leader) isWitnessCandidate(monitor *nodeMonitor) bool {
	return monitor.status.IsUp || l.witnessIDs[monitor.record.Id] && !monitor.status.NeedsRebuild
}

// planWitnessChange returns the change that confirms the current epoch or starts the next, or nil.
func (l *Leader) planWitnessChange() *protocol.Change {
	layout := l.state.Witnesses
	if len(layout.GetPreviousGroups()) > 0 {
		if l.listAwaitedWitnesses(layout.PreviousGroups, l.epochVersion) != nil {
			return nil
		}
		return &protocol.Change{Operation: &protocol.Change_ConfirmWitnessEpoch{ConfirmWitnessEpoch: layout.Epoch}}
	}
	if l.now < l.nextEpochTime || !l.needsWitnessEpoch() {
		return nil
	}
	var nodes []*protocol.Node
	for _, monitor := range l.monitorList {
		if l.isWitnessCandidate(monitor) {
			nodes = append(nodes, monitor.record)
		}
	}
	l.nextEpochTime = l.now + time.Duration(len(nodes))*epochIntervalPerNode
	return &protocol.Change{Operation: &protocol.Change_StartWitnessEpoch{
		StartWitnessEpoch: &protocol.WitnessLayout{Epoch: layout.GetEpoch() + 1, Groups: buildWitnessGroups(nodes)},
	}}
}

// needsWitnessEpoch reports whether there are candidates, and they differ from the witnesses.
func (l *Leader) needsWitnessEpoch() bool {
	candidateCount := 0
	for _, monitor := range l.monitorList {
		if l.isWitnessCandidate(monitor) {
			if candidateCount++; !l.witnessIDs[monitor.record.Id] {
				return true
			}
		}
	}
	return candidateCount > 0 && candidateCount != len(l.witnessIDs)
}

// buildWitnessGroups spreads each rack's nodes evenly over the groups. It reorders nodes.
func buildWitnessGroups(nodes []*protocol.Node) []*protocol.WitnessGroup {
	slices.SortFunc(nodes, func(a, b *protocol.Node) int { return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.Id, b.Id)) })
	groups := make([]*protocol.WitnessGroup, max(1, len(nodes)/minWitnessGroupSize))
	for index := range groups {
		groups[index] = &protocol.WitnessGroup{}
	}
	for index, node := range nodes {
		group := groups[index%len(groups)]
		group.NodeIds = append(group.NodeIds, node.Id)
	}
	return groups
}

// listAwaitedWitnesses returns the missing nodes of the first group in which no write quorum has applied
// stateVersion, or nil.
func (l *Leader) listAwaitedWitnesses(groups []*protocol.WitnessGroup, stateVersion uint64) []*protocol.Node {
	for _, group := range groups {
		if awaited := l.listAwaitedNodes(group.NodeIds, cluster.GetWriteQuorumSize(len(group.NodeIds)), stateVersion); awaited != nil {
			return awaited
		}
	}
	return nil
}

// listPublicationBlockers includes the previous groups, which a node with an older state still asks.
func (l *Leader) listPublicationBlockers() []*protocol.Node {
	layout := l.state.Witnesses
	return l.listAwaitedWitnesses(slices.Concat(layout.GetGroups(), layout.GetPreviousGroups()), l.publicationVersion)
}

// advancePublication releases new shards to the planner once the witnesses know them.
func (l *Leader) advancePublication() {
	if l.publicationShardID > l.publishedShardID && l.listPublicationBlockers() == nil {
		for l.publishedShardID < l.publicationShardID {
			l.publishedShardID++
			if shard := l.state.GetShard(l.publishedShardID); shard != nil && shard.PrimaryCopyId == 0 {
				l.planner.RefreshShard(shard.Id)
			}
		}
	}
	l.startPublication()
}

// startPublication does not extend a running publication, which frequent creations would never let end.
func (l *Leader) startPublication() {
	if l.publicationShardID <= l.publishedShardID {
		l.publicationShardID, l.publicationVersion = l.state.GetLastShardID(), l.state.Version
	}
}

// isUnpublished reports whether the shard must not be placed yet.
func (l *Leader) isUnpublished(id protocol.ShardID) bool {
	return id > l.publishedShardID && l.state.GetShard(id).GetPrimaryCopyId() == 0
}
