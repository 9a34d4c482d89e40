package failover

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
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
func (c *catalogTracker) isWitnessCandidate(monitor *detector.NodeMonitor) bool {
	return monitor.Status.IsUp || c.witnessIDs[monitor.Record.Id] && !monitor.Status.NeedsRebuild
}

// planWitnessChange returns the change that confirms the current epoch or starts the next, or nil.
func (c *catalogTracker) planWitnessChange() *protocol.Change {
	layout := c.state.Witnesses
	if len(layout.GetPreviousGroups()) > 0 {
		if c.listAwaitedWitnesses(layout.PreviousGroups, c.epochVersion) != nil {
			return nil
		}
		return &protocol.Change{Operation: &protocol.Change_ConfirmWitnessEpoch{ConfirmWitnessEpoch: layout.Epoch}}
	}
	if c.now < c.nextEpochTime || !c.needsWitnessEpoch() {
		return nil
	}
	var nodes []*protocol.Node
	for _, monitor := range c.detector.ListNodes() {
		if c.isWitnessCandidate(monitor) {
			nodes = append(nodes, monitor.Record)
		}
	}
	c.nextEpochTime = c.now + time.Duration(len(nodes))*epochIntervalPerNode
	return &protocol.Change{Operation: &protocol.Change_StartWitnessEpoch{
		StartWitnessEpoch: &protocol.WitnessLayout{Epoch: layout.GetEpoch() + 1, Groups: buildWitnessGroups(nodes)},
	}}
}

// needsWitnessEpoch reports whether there are candidates, and they differ from the witnesses.
func (c *catalogTracker) needsWitnessEpoch() bool {
	candidateCount := 0
	for _, monitor := range c.detector.ListNodes() {
		if c.isWitnessCandidate(monitor) {
			if candidateCount++; !c.witnessIDs[monitor.Record.Id] {
				return true
			}
		}
	}
	return candidateCount > 0 && candidateCount != len(c.witnessIDs)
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
func (c *catalogTracker) listAwaitedWitnesses(groups []*protocol.WitnessGroup, stateVersion uint64) []*protocol.Node {
	for _, group := range groups {
		if awaited := c.listAwaitedNodes(group.NodeIds, cluster.GetWriteQuorumSize(len(group.NodeIds)), stateVersion); awaited != nil {
			return awaited
		}
	}
	return nil
}

// listPublicationBlockers includes the previous groups, which a node with an older state still asks.
func (c *catalogTracker) listPublicationBlockers() []*protocol.Node {
	layout := c.state.Witnesses
	return c.listAwaitedWitnesses(slices.Concat(layout.GetGroups(), layout.GetPreviousGroups()), c.publicationVersion)
}

// advancePublication releases new shards to the planner once the witnesses know them.
func (c *catalogTracker) advancePublication() {
	if c.publicationShardID > c.publishedShardID && c.listPublicationBlockers() == nil {
		// The range of ids can span the identifier gap of a recovery, so it is too large to enumerate.
		previousID := c.publishedShardID
		c.publishedShardID = c.publicationShardID
		for shard := range c.state.IterateShards {
			if shard.Id > previousID && shard.Id <= c.publishedShardID && shard.PrimaryCopyId == 0 {
				c.planner.RefreshShard(shard.Id)
			}
		}
	}
	c.startPublication()
}

// startPublication does not extend a running publication, which frequent creations would never let end.
func (c *catalogTracker) startPublication() {
	if c.publicationShardID <= c.publishedShardID {
		c.publicationShardID, c.publicationVersion = c.state.GetLastShardID(), c.state.Version
	}
}

// isUnpublished reports whether the shard must not be placed yet.
func (c *catalogTracker) isUnpublished(id protocol.ShardID) bool {
	return id > c.publishedShardID && c.state.GetShard(id).GetPrimaryCopyId() == 0
}
