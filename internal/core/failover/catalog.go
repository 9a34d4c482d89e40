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

func (l *Leader) startCatalogTracker() {
	l.appliedVersions, l.deletions = map[protocol.NodeID]uint64{}, map[string]time.Duration{}
	l.publishedShardID = l.state.GetLastShardID()
	for shard := range l.state.IterateShards {
		if shard.PrimaryCopyId == 0 {
			l.publishedShardID = shard.Id - 1
			break
		}
	}
	l.trackCatalogDelta(&protocol.StateDelta{Indices: slices.Collect(maps.Values(l.state.Indices)), Witnesses: l.state.Witnesses})
}

func (l *Leader) trackCatalogDelta(delta *protocol.StateDelta) {
	for _, id := range delta.DeletedNodeIds {
		delete(l.appliedVersions, id)
	}
	for _, name := range delta.DeletedIndexNames {
		delete(l.deletions, name)
	}
	for _, index := range delta.Indices {
		if delete(l.deletions, index.Name); index.Deletion != nil {
			l.deletions[index.Name] = l.now + deletionProgressInterval
		}
	}
	if delta.Witnesses != nil {
		l.epochVersion, l.witnessIDs = l.state.Version, map[protocol.NodeID]bool{}
		for _, group := range delta.Witnesses.Groups {
			for _, id := range group.NodeIds {
				l.witnessIDs[id] = true
			}
		}
	}
	l.startPublication()
}

// requestAppliedVersions asks the nodes for the highest state version that any step waits for.
func (l *Leader) requestAppliedVersions() {
	var awaitedVersion uint64
	if l.publicationShardID > l.publishedShardID {
		awaitedVersion = l.publicationVersion
	}
	if len(l.state.Witnesses.GetPreviousGroups()) > 0 {
		awaitedVersion = max(awaitedVersion, l.epochVersion)
	}
	for name := range l.deletions {
		awaitedVersion = max(awaitedVersion, l.state.Indices[name].Deletion.StateVersion)
	}
	if awaitedVersion == 0 || awaitedVersion <= l.requestedVersion && l.now < l.nextVersionRequestTime {
		return
	}
	l.requestedVersion, l.nextVersionRequestTime = awaitedVersion, l.now+versionRequestInterval
	for _, monitor := range l.monitorList {
		if id := monitor.record.Id; monitor.isConnected && l.appliedVersions[id] < awaitedVersion {
			l.effects.SendToNode(id, &protocol.ControllerMessage{AwaitedStateVersion: awaitedVersion})
		}
	}
}

// listAwaitedNodes returns the nodes that have not applied stateVersion, or nil once requiredCount have.
// A node that is presumed stopped never reports, so it is not waited for. It does not count either.
func (l *Leader) listAwaitedNodes(nodes []protocol.NodeID, requiredCount int, stateVersion uint64) (awaited []*protocol.Node) {
	for _, id := range nodes {
		if l.appliedVersions[id] >= stateVersion {
			requiredCount--
		} else if record := l.state.Nodes[id]; !l.isPresumedStopped(record) {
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
func (l *Leader) isPresumedStopped(record *protocol.Node) bool {
	return record == nil || record.IsReplaced && l.state.FindNodeByName(record.Name).GetTransportAddress() == record.TransportAddress
}

// mayAwaitNode reports whether deleting the record of a replaced node could end a wait for it.
func (l *Leader) mayAwaitNode(record *protocol.Node) bool {
	isListed := l.witnessIDs[record.Id] || slices.ContainsFunc(l.state.Witnesses.GetPreviousGroups(), func(group *protocol.WitnessGroup) bool {
		return slices.Contains(group.NodeIds, record.Id)
	})
	for _, index := range l.listDeletedIndices() {
		isListed = isListed || slices.ContainsFunc(index.Deletion.UnfencedShards, func(shard *protocol.UnfencedShard) bool {
			return slices.Contains(shard.MemberNodeIds, record.Id)
		})
	}
	return isListed && !l.isPresumedStopped(record)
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

func (l *Leader) collectCatalogChanges() (changes []*protocol.Change) {
	for _, index := range l.listDeletedIndices() {
		var fencedIDs []protocol.ShardID
		for _, shard := range index.Deletion.UnfencedShards {
			if l.listAwaitedNodes(shard.MemberNodeIds, 1, index.Deletion.StateVersion) == nil {
				fencedIDs = append(fencedIDs, shard.Id)
			}
		}
		if len(fencedIDs) == len(index.Deletion.UnfencedShards) || len(fencedIDs) > 0 && l.now >= l.deletions[index.Name] {
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_AdvanceDeletion{
				AdvanceDeletion: &protocol.DeletionProgress{IndexUuid: index.Uuid, FencedShardIds: fencedIDs},
			}})
		}
	}
	if change := l.planWitnessChange(); change != nil {
		changes = append(changes, change)
	}
	l.advancePublication()
	return changes
}

// listDeletedIndices returns the indices that are being deleted, in name order.
func (l *Leader) listDeletedIndices() (indices []*protocol.Index) {
	if len(l.deletions) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(l.deletions)) {
		indices = append(indices, l.state.Indices[name])
	}
	return indices
}

func (l *Leader) listDeletionWaits() (waits []*protocol.ShardWait) {
	for _, index := range l.listDeletedIndices() {
		for _, shard := range index.Deletion.UnfencedShards {
			if awaited := l.listAwaitedNodes(shard.MemberNodeIds, 1, index.Deletion.StateVersion); awaited != nil && len(waits) < MaxWaitCount/2 {
				waits = append(waits, &protocol.ShardWait{
					ShardId: shard.Id, Reason: "is being deleted, and no member has confirmed that it stopped serving; " + describeAwaitedNodes(awaited),
				})
			}
		}
	}
	return waits
}
