package failover

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// versionRequestInterval is how often a node is asked again for its applied state version.
	versionRequestInterval = 100 * time.Millisecond
	// deletionProgressInterval paces the entries that fence only some of an index's shards.
	deletionProgressInterval = 100 * time.Millisecond
)

// catalogTracker holds back the steps that nodes must learn of first: the removal of a deleted index,
// the placement of a new one, and the end of a witness epoch. A new leader asks the nodes again.
type catalogTracker struct {
	*clusterView
	// appliedVersions holds the highest state version that each node has reported. It stays true after
	// a restart, because a process loads a state at least as new as its registration.
	appliedVersions map[protocol.NodeID]uint64
	// requestedVersion is the latest that the nodes were asked for.
	requestedVersion       uint64
	nextVersionRequestTime time.Duration

	// deletions maps the name of each index that is being deleted to the time of its next partial progress.
	deletions map[string]time.Duration

	// The witnesses know every shard through publishedShardID. They are asked for publicationVersion,
	// which has the shards through publicationShardID.
	publishedShardID, publicationShardID protocol.ShardID
	publicationVersion                   uint64
	// epochVersion is a state version that has the current witness epoch.
	epochVersion  uint64
	witnessIDs    map[protocol.NodeID]bool
	nextEpochTime time.Duration
}

func newCatalogTracker(view *clusterView) *catalogTracker {
	c := &catalogTracker{clusterView: view, appliedVersions: map[protocol.NodeID]uint64{}, deletions: map[string]time.Duration{}}
	c.publishedShardID = c.state.GetLastShardID()
	for shard := range c.state.IterateShards {
		if shard.PrimaryCopyId == 0 {
			c.publishedShardID = shard.Id - 1
			break
		}
	}
	c.trackCatalogDelta(&protocol.StateDelta{Indices: slices.Collect(maps.Values(c.state.Indices)), Witnesses: c.state.Witnesses})
	return c
}

func (c *catalogTracker) trackCatalogDelta(delta *protocol.StateDelta) {
	for _, id := range delta.DeletedNodeIds {
		delete(c.appliedVersions, id)
	}
	for _, name := range delta.DeletedIndexNames {
		delete(c.deletions, name)
	}
	for _, index := range delta.Indices {
		if delete(c.deletions, index.Name); index.Deletion != nil {
			c.deletions[index.Name] = c.now + deletionProgressInterval
		}
	}
	if delta.Witnesses != nil {
		c.epochVersion, c.witnessIDs = c.state.Version, map[protocol.NodeID]bool{}
		for _, group := range delta.Witnesses.Groups {
			for _, id := range group.NodeIds {
				c.witnessIDs[id] = true
			}
		}
	}
	c.startPublication()
}

// requestAppliedVersions asks the nodes for the highest state version that any step waits for.
func (c *catalogTracker) requestAppliedVersions() {
	var awaitedVersion uint64
	if c.publicationShardID > c.publishedShardID {
		awaitedVersion = c.publicationVersion
	}
	if len(c.state.Witnesses.GetPreviousGroups()) > 0 {
		awaitedVersion = max(awaitedVersion, c.epochVersion)
	}
	for name := range c.deletions {
		awaitedVersion = max(awaitedVersion, c.state.Indices[name].Deletion.StateVersion)
	}
	if awaitedVersion == 0 || awaitedVersion <= c.requestedVersion && c.now < c.nextVersionRequestTime {
		return
	}
	c.requestedVersion, c.nextVersionRequestTime = awaitedVersion, c.now+versionRequestInterval
	for _, monitor := range c.detector.ListNodes() {
		if id := monitor.Record.Id; monitor.IsConnected && c.appliedVersions[id] < awaitedVersion {
			c.effects.SendToNode(id, &protocol.ControllerMessage{AwaitedStateVersion: awaitedVersion})
		}
	}
}

// listAwaitedNodes returns the nodes that have not applied stateVersion, or nil once requiredCount have.
// A node that is presumed stopped never reports, so it is not waited for. It does not count either.
func (c *catalogTracker) listAwaitedNodes(nodes []protocol.NodeID, requiredCount int, stateVersion uint64) (awaited []*protocol.Node) {
	for _, id := range nodes {
		if c.appliedVersions[id] >= stateVersion {
			requiredCount--
		} else if record := c.state.Nodes[id]; !c.isPresumedStopped(record) {
			awaited = append(awaited, record)
		}
		if requiredCount == 0 {
			return nil
		}
	}
	return awaited
}

// isPresumedStopped reports whether the operator has removed the node, or its replacement has taken its
// address. A node that was replaced at another address may only be partitioned.
func (c *catalogTracker) isPresumedStopped(record *protocol.Node) bool {
	return record == nil || record.IsReplaced && c.state.FindNodeByName(record.Name).GetTransportAddress() == record.TransportAddress
}

// mayAwaitNode reports whether deleting the record of a replaced node could end a wait for it.
func (c *catalogTracker) mayAwaitNode(record *protocol.Node) bool {
	isListed := c.witnessIDs[record.Id] || slices.ContainsFunc(c.state.Witnesses.GetPreviousGroups(), func(group *protocol.WitnessGroup) bool {
		return slices.Contains(group.NodeIds, record.Id)
	})
	for _, index := range c.listDeletedIndices() {
		isListed = isListed || slices.ContainsFunc(index.Deletion.UnfencedShards, func(shard *protocol.UnfencedShard) bool {
			return slices.Contains(shard.MemberNodeIds, record.Id)
		})
	}
	return isListed && !c.isPresumedStopped(record)
}

func describeAwaitedNodes(nodes []*protocol.Node) string {
	var names []string
	for _, node := range nodes {
		if node.IsReplaced {
			names = append(names, fmt.Sprintf("%x (the former %s at %s)", node.Id, node.Name, node.TransportAddress))
		} else {
			names = append(names, node.Name)
		}
	}
	return "start or reconnect " + strings.Join(names, ", ") + "; if they are stopped for good, run `syncset remove-node` for each"
}

func (c *catalogTracker) collectCatalogChanges() (changes []*protocol.Change) {
	for _, index := range c.listDeletedIndices() {
		var fencedIDs []protocol.ShardID
		for _, shard := range index.Deletion.UnfencedShards {
			if c.listAwaitedNodes(shard.MemberNodeIds, 1, index.Deletion.StateVersion) == nil {
				fencedIDs = append(fencedIDs, shard.Id)
			}
		}
		if len(fencedIDs) == len(index.Deletion.UnfencedShards) || len(fencedIDs) > 0 && c.now >= c.deletions[index.Name] {
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_AdvanceDeletion{
				AdvanceDeletion: &protocol.DeletionProgress{IndexUuid: index.Uuid, FencedShardIds: fencedIDs},
			}})
		}
	}
	if change := c.planWitnessChange(); change != nil {
		changes = append(changes, change)
	}
	c.advancePublication()
	return changes
}

// listDeletedIndices returns the indices that are being deleted, in name order.
func (c *catalogTracker) listDeletedIndices() (indices []*protocol.Index) {
	for _, name := range slices.Sorted(maps.Keys(c.deletions)) {
		indices = append(indices, c.state.Indices[name])
	}
	return indices
}

func (c *catalogTracker) listDeletionWaits() (waits []*protocol.ShardWait) {
	for _, index := range c.listDeletedIndices() {
		for _, shard := range index.Deletion.UnfencedShards {
			if awaited := c.listAwaitedNodes(shard.MemberNodeIds, 1, index.Deletion.StateVersion); awaited != nil && len(waits) < MaxWaitCount/2 {
				waits = append(waits, &protocol.ShardWait{
					ShardId: shard.Id, Reason: "is being deleted, and no member has confirmed that it stopped serving; " + describeAwaitedNodes(awaited),
				})
			}
		}
	}
	return waits
}
