package failover

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

// The larger of firstDiskReportTimeout and firstDiskReportTimeoutCount failure timeouts bounds a shard's wait for disk reports,
// which nodes send every second. It exceeds the time for which a node stays up without a session to a new leader.
const (
	firstDiskReportTimeout      = 3 * time.Second
	firstDiskReportTimeoutCount = 5
)

// queueShardChange keeps the latest change of each shard's primary.
func (l *Leader) queueShardChange(node protocol.NodeID, change *protocol.ShardChange) {
	shard := l.state.GetShard(change.GetShardId()).ResolveHandoff()
	if l.state.FindPrimaryNode(shard).GetId() == node && shard.ConfigVersion == change.ConfigVersion && shard.PrimaryTerm == change.PrimaryTerm {
		l.shardChanges[shard.Id] = change
		l.detector.RecordRemovalRequest(shard, change)
		l.detector.RecordStalledNodes(node, change.StalledNodeIds)
		l.hasNewWork = true
	}
}

func (l *Leader) queueDamageReport(node protocol.NodeID, report *protocol.DamageReport) {
	if damaged := l.state.GetShard(report.GetShardId()).FindCopy(report.GetCopyId()); damaged.GetNodeId() == node && !damaged.IsDamaged {
		l.damageReports[report.CopyId] = report
		l.detector.RecordDamage(node)
		l.hasNewWork = true
	}
}

func (l *Leader) queueRestoration(node protocol.NodeID, restoration *protocol.Restoration) {
	if l.state.GetShard(restoration.GetShardId()).FindMember(restoration.GetCopyId()).GetNodeId() == node {
		l.restorations[restoration.ShardId] = restoration
		l.hasNewWork = true
	}
}

func (l *Leader) handleDiskReport(node protocol.NodeID, report *protocol.DiskReport) {
	l.planner.SetDiskReport(node, report)
	if l.planner.SetUnindexedCopies(node, report.UnindexedCopyIds) {
		for id := range l.planner.IterateShardsOnNode(node) {
			l.dirtyShards[id] = true // A drain may wait for these postings.
		}
	}
	var fullNodeIDs []protocol.NodeID
	for _, monitor := range l.detector.ListNodes() {
		if monitor.Status.IsUp && monitor.Health.GetIsDiskFull() {
			fullNodeIDs = append(fullNodeIDs, monitor.Record.Id)
		}
	}
	if fullNodeIDs != nil {
		l.effects.SendToNode(node, &protocol.ControllerMessage{FullDiskNodeIds: fullNodeIDs})
	}
}

// collectNodeChanges proposes each liveness and slowness that differs from the state, and deletes replaced nodes
// that no shard lists.
func (l *Leader) collectNodeChanges() (changes []*protocol.Change) {
	for _, monitor := range l.detector.ListNodes() {
		if change := monitor.GetSlownessChange(); change != nil {
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_SetSlowness{SetSlowness: change}})
		}
		isImpaired := l.detector.IsImpaired(monitor) && l.state.HasVersion(cluster.VersionTwoRacks)
		switch record := monitor.Record; {
		case record.IsAlive != monitor.Status.IsUp || record.IsAlive && record.IsImpaired != isImpaired:
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_SetLiveness{
				SetLiveness: &protocol.Liveness{NodeId: record.Id, Incarnation: record.Incarnation, IsAlive: monitor.Status.IsUp, IsImpaired: isImpaired},
			}})
		case record.IsReplaced && len(l.planner.ListShardsOnNode(record.Id)) == 0 && !l.catalog.mayAwaitNode(record):
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_DeleteReplacedNode{DeleteReplacedNode: record.Id}})
		}
	}
	return changes
}

// collectShardChanges returns at most one change per shard, since a second one would fail its
// compare-and-set. The kinds are in order of priority. A shard with a promotion in progress gets no
// routine change, which would void the seal, and one with a successor waits for that copy's request.
func (l *Leader) collectShardChanges() (changes []*protocol.Change) {
	addChange := func(id protocol.ShardID, change *protocol.Change) {
		if l.proposals.shards[id] && change.GetReportDamage() == nil {
			invariant.ReportViolation("second change of shard %d in one entry: %v", id, change)
		}
		l.proposals.shards[id] = true
		changes = append(changes, change)
	}
	isChanging := func(id protocol.ShardID) bool { return l.proposals.shards[id] || l.promoter.isPromoting(id) }
	isBusy := func(id protocol.ShardID) bool {
		return isChanging(id) || l.state.GetShard(id).GetSuccessorCopyId() != 0
	}

	for _, copyID := range listSortedKeys(l.damageReports) {
		report := l.damageReports[copyID]
		addChange(report.ShardId, &protocol.Change{Operation: &protocol.Change_ReportDamage{ReportDamage: report}})
	}
	for _, id := range listSortedKeys(l.restorations) {
		if restoration := l.restorations[id]; !l.proposals.shards[id] && l.state.GetShard(id).GetConfigVersion() == restoration.ConfigVersion {
			addChange(id, &protocol.Change{Operation: &protocol.Change_RestoreCopy{RestoreCopy: restoration}})
		}
	}
	for _, id := range listSortedKeys(l.restartShards) {
		if shard := l.state.GetShard(id).ResolveHandoff(); !l.proposals.shards[id] && l.promoter.needsRestoreRestart(shard) {
			addChange(id, buildPlacementChange(&protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion, RestartsRestore: true}))
		}
	}
	for _, id := range listSortedKeys(l.promoter.promotions) {
		if l.proposals.shards[id] {
			continue
		}
		if change := l.promoter.concludePromotion(l.state.GetShard(id).ResolveHandoff(), l.promoter.promotions[id]); change != nil {
			addChange(id, change)
		}
	}
	// The primaries that are cut off with this leader would replace the members on the majority's nodes.
	if !l.detector.IsCutOff() {
		for _, id := range listSortedKeys(l.shardChanges) {
			if change := l.shardChanges[id]; !isChanging(id) && l.state.GetShard(id).GetConfigVersion() == change.ConfigVersion {
				placed := l.substituteSlowMember(change)
				if placed == nil {
					placed = l.placeLogCopies(change)
				}
				if placed != nil {
					addChange(id, &protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: placed}})
				}
			}
		}
		clear(l.shardChanges)
	}
	for _, id := range listSortedKeys(l.removalShards) {
		shard := l.state.GetShard(id)
		if failedIDs := l.listRemovableMembers(shard); len(failedIDs) > 0 && !isBusy(id) {
			addChange(id, buildPlacementChange(&protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion, FailedCopyIds: failedIDs}))
		}
	}
	for _, id := range listSortedKeys(l.promoter.handoffShards) {
		shard := l.state.GetShard(id)
		if successor := l.promoter.chooseSuccessor(shard); successor != nil && !isBusy(id) {
			l.planner.CountNewPrimary(id, successor.NodeId)
			addChange(id, buildPlacementChange(&protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: successor.Id}))
		}
	}
	clear(l.promoter.handoffShards)
	clear(l.damageReports)
	clear(l.restorations)
	clear(l.removalShards)
	clear(l.restartShards)

	isUnplannable := func(id protocol.ShardID) bool { return isBusy(id) || l.catalog.isUnpublished(id) }
	l.planner.SetExpectsDiskReports(l.detector.HasNodeReturnedWithin(max(firstDiskReportTimeout, firstDiskReportTimeoutCount*l.options.FailureTimeout)))
	plan := l.planner.BuildPlan(isUnplannable, len(changes) == 0 && l.allowsBalancing())
	for _, placement := range plan.Placements {
		if l.awaitsSavedIncarnation(placement) {
			l.planner.RefreshShard(placement.ShardId)
		} else {
			addChange(placement.ShardId, buildPlacementChange(placement))
		}
	}
	return changes
}

// awaitsSavedIncarnation reports whether placement could verify a member that the shard cannot remove under an incarnation that its
// node has not saved. After a crash, the node's directory would then count as outdated. A node without a session may be registering.
func (l *Leader) awaitsSavedIncarnation(placement *protocol.Placement) bool {
	if len(placement.InitialNodeIds) > int(l.state.GetShard(placement.ShardId).GetMinInSyncCopies()) {
		return false
	}
	return slices.ContainsFunc(placement.InitialNodeIds, func(id protocol.NodeID) bool {
		monitor := l.detector.GetNode(id)
		return !monitor.IsConnected || !monitor.HasSavedIncarnation
	})
}

// allowsBalancing is false during a failover, and soon after it.
func (l *Leader) allowsBalancing() bool {
	return len(l.promoter.promotions) == 0 && l.detector.IsStable()
}

func buildPlacementChange(placement *protocol.Placement) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_Place{Place: placement}}
}
