package failover

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// MaxWaitCount bounds the result of ListWaits.
const MaxWaitCount = 1000

// waitReporter explains to the operator why shards are not settled. No decision depends on it.
type waitReporter struct {
	*clusterView
	promoter *promoter
	catalog  *catalogTracker
	// catchUpStartTimes holds since when each shard has had a copy that is catching up.
	catchUpStartTimes map[protocol.ShardID]time.Duration
}

// ListWaits says what each deleted, unavailable, degraded or moving shard waits for, the worst shards first.
func (l *Leader) ListWaits(now time.Duration) []*protocol.ShardWait {
	l.advanceClock(now)
	waits := l.catalog.listDeletionWaits()
	for _, shard := range l.waits.listUnsettledShardsWorstFirst() {
		if reason := l.waits.describeWait(shard); reason != "" {
			if waits = append(waits, &protocol.ShardWait{ShardId: shard.Id, Reason: reason}); len(waits) == MaxWaitCount {
				break
			}
		}
	}
	return waits
}

func (r *waitReporter) listUnsettledShardsWorstFirst() (shards []*protocol.Shard) {
	type severity struct {
		health       cluster.Health
		startedCount int
	}
	groups := map[severity][]*protocol.Shard{}
	for _, id := range r.planner.ListUnsettledShards() {
		shard := r.state.GetShard(id)
		key := severity{r.state.GetShardHealth(shard), r.state.CountStartedCopies(shard)}
		groups[key] = append(groups[key], shard)
	}
	for _, key := range slices.SortedFunc(maps.Keys(groups), func(a, b severity) int {
		return cmp.Or(cmp.Compare(b.health, a.health), cmp.Compare(a.startedCount, b.startedCount))
	}) {
		shards = append(shards, groups[key]...)
	}
	return shards
}

func (r *waitReporter) describeWait(shard *protocol.Shard) string {
	startedCount := r.state.CountStartedCopies(shard)
	switch {
	case r.catalog.isUnpublished(shard.Id) && r.catalog.listPublicationBlockers() != nil:
		return "not placed yet: too few nodes have confirmed that they know the index; " + describeAwaitedNodes(r.catalog.listPublicationBlockers())
	case shard.PrimaryCopyId == 0:
		return fmt.Sprintf("not placed yet: min_in_sync_copies=%d needs as many live nodes with free disk space; "+
			"start more nodes, or lower number_of_replicas", shard.MinInSyncCopies)
	case !r.detector.IsPrimaryUp(shard):
		return r.describeMissingPrimary(shard)
	case !r.detector.HasMinInSyncWithout(shard, nil):
		return fmt.Sprintf("refuses writes: fewer than min_in_sync_copies=%d copies work; %s", shard.MinInSyncCopies, r.describeRepair(shard))
	case r.isBlockedByRackInvariant(shard):
		return "refuses writes: its working copies share a rack, and it waits for a copy in another; " + r.describeRepair(shard)
	case shard.UsesLogCopies():
		holders := r.listNodeNames(shard.InSync, func(_ *detector.NodeMonitor, member *protocol.Copy) bool { return member.IsLogCopy })
		return fmt.Sprintf("%d of %d copies are in sync, beside a log copy on %s; %s", startedCount, shard.TargetCopyCount, holders, r.describeRepair(shard.OmitLogCopies()))
	case startedCount < int(shard.TargetCopyCount):
		return fmt.Sprintf("%d of %d copies are in sync; %s", startedCount, shard.TargetCopyCount, r.describeRepair(shard))
	}
	if draining := r.listNodeNames(shard.InSync, func(monitor *detector.NodeMonitor, _ *protocol.Copy) bool { return monitor.Record.IsDraining }); draining != "" {
		return fmt.Sprintf("has to move off %s; %s", draining, cmp.Or(r.describeAwaitedPostings(shard), r.describeRepair(shard)))
	}
	if reason := r.describeCatchUp(shard); reason != "" {
		return "moves a copy; " + reason
	}
	return ""
}

// describeAwaitedPostings returns "" unless the primary's node is draining, and builds of postings delay its handoff.
func (r *waitReporter) describeAwaitedPostings(shard *protocol.Shard) string {
	names := r.listNodeNames(shard.InSync, func(_ *detector.NodeMonitor, member *protocol.Copy) bool {
		return r.planner.AwaitsPostings(shard, member)
	})
	if names == "" || !r.state.FindPrimaryNode(shard).GetIsDraining() {
		return ""
	}
	return "its primary waits for " + names + " to build the secondary indexes"
}

// isBlockedByRackInvariant requires min_in_sync_copies members that are not failed.
func (r *waitReporter) isBlockedByRackInvariant(shard *protocol.Shard) bool {
	_, isAllowed := r.state.SelectRetainedMembers(shard, func(member *protocol.Copy) bool { return !member.IsFailed })
	return !isAllowed
}

func (r *waitReporter) isCatchingUp(monitor *detector.NodeMonitor, listed *protocol.Copy) bool {
	return monitor.Status.IsHealthy && !monitor.Status.IsSlow && !listed.IsDamaged && !r.state.IsMemberWorking(listed)
}

// trackCatchUp times the shard and not the copy, whose id changes with each rebuild. shard may be nil.
func (r *waitReporter) trackCatchUp(id protocol.ShardID, shard *protocol.Shard) {
	for listed := range shard.IterateCopies {
		if r.isCatchingUp(r.detector.GetNode(listed.NodeId), listed) {
			if _, isTracked := r.catchUpStartTimes[id]; !isTracked {
				r.catchUpStartTimes[id] = r.now
			}
			return
		}
	}
	delete(r.catchUpStartTimes, id)
}

// describeCatchUp returns "" if no copy of the shard is catching up.
func (r *waitReporter) describeCatchUp(shard *protocol.Shard) string {
	names := r.listNodeNames(slices.Collect(shard.IterateCopies), r.isCatchingUp)
	if names == "" {
		return ""
	}
	// Whole minutes keep the reasons of many shards equal, so that a report can group them.
	if startTime, isTracked := r.catchUpStartTimes[shard.Id]; isTracked && r.now-startTime >= time.Minute {
		return fmt.Sprintf("has waited %d min for %s to catch up", (r.now-startTime)/time.Minute, names)
	}
	return "waits for " + names + " to catch up"
}

// describeMissingPrimary leaves accept-data-loss to the status, which can check that the command would succeed.
func (r *waitReporter) describeMissingPrimary(shard *protocol.Shard) string {
	isOutdated := func(_ *detector.NodeMonitor, member *protocol.Copy) bool {
		return r.state.IsMemberOnOldDisk(shard, member)
	}
	reasons := []string{"no primary"}
	if current := r.promoter.promotions[shard.Id]; current != nil && r.promoter.shouldPromote(shard) {
		silent := r.listNodeNames(r.promoter.listSealTargets(shard, current), func(_ *detector.NodeMonitor, member *protocol.Copy) bool {
			return current.findReply(member.Id) == nil && isReplyExpected(shard, member)
		})
		replies, _ := r.promoter.collectReplies(shard, current)
		if silent != "" || r.promoter.chooseCandidate(shard, replies, detector.RankDown) != nil {
			return "no primary: a promotion waits for " + cmp.Or(silent, "its Raft entry")
		}
		if slices.ContainsFunc(replies, func(reply *protocol.SealReply) bool {
			return errors.Is(r.state.CheckPromotion(shard, reply.CopyId, replies), cluster.ErrBelowSnapshotFloor)
		}) {
			reasons = append(reasons, "the running copies are on old disks, and lack writes that a snapshot has")
		}
	}
	addReason := func(format string, condition func(*detector.NodeMonitor, *protocol.Copy) bool) {
		if names := r.listNodeNames(shard.InSync, condition); names != "" {
			reasons = append(reasons, fmt.Sprintf(format, names))
		}
	}
	addReason("the copy on %s is damaged", func(_ *detector.NodeMonitor, member *protocol.Copy) bool { return member.IsDamaged })
	addReason("the disk of %s was replaced", func(monitor *detector.NodeMonitor, _ *protocol.Copy) bool { return monitor.Record.IsReplaced })
	addReason("%s restarted, and its disk may be old, so a second in-sync copy must confirm its log",
		func(monitor *detector.NodeMonitor, member *protocol.Copy) bool {
			return monitor.Status.IsUp && !member.IsDamaged && !isOutdated(monitor, member) && member.VerifiedIncarnation != 0 && (!member.IsLogCopy || !r.state.IsCopyVerified(member))
		})
	addReason("%s has only a log copy, from which a complete copy must continue", func(_ *detector.NodeMonitor, member *protocol.Copy) bool {
		return member.IsLogCopy && !member.IsPendingLogCopy()
	})
	addReason("%s has started on an outdated data directory; start it on the current one", isOutdated)
	if r.state.FindRestartedAcceptedCopy(shard) != nil {
		return strings.Join(reasons, "; ") + "; no other copy has caught up since the data loss was accepted"
	}
	addReason("start %s", func(monitor *detector.NodeMonitor, member *protocol.Copy) bool {
		return !monitor.Status.IsUp && !monitor.Record.IsReplaced && !member.IsDamaged
	})
	if shard.IsRestoring {
		return strings.Join(reasons, "; ") + "; otherwise its restore starts again after the rebuild delay"
	}
	return strings.Join(reasons, "; ")
}

func (r *waitReporter) describeRepair(shard *protocol.Shard) string {
	if reason := r.describeCatchUp(shard); reason != "" {
		return reason
	}
	var reasons []string
	var remainingDelay time.Duration
	isDelayed := r.detector.HasMinInSyncWithout(shard, nil)
	for listed := range shard.IterateCopies {
		if monitor := r.detector.GetNode(listed.NodeId); (!monitor.Status.IsHealthy || monitor.Status.IsSlow) && !r.state.IsCopyStarted(listed) {
			reasons = append(reasons, monitor.Record.Name+" "+monitor.DescribeProblem())
			if !monitor.Status.NeedsRebuild {
				remainingDelay = max(remainingDelay, r.detector.GetRemainingRebuildDelay(monitor))
			}
			// Beside a working log copy, a copy that may catch up delays the rebuild too.
			isDelayed = isDelayed || monitor.Status.MayCatchUp && r.detector.HasMinInSyncWithout(r.state.GetShard(shard.Id), nil)
		}
	}
	switch racks := r.planner.ListAwaitedRacks(shard); {
	case racks != nil && !r.planner.CanAddCopy(shard):
		reasons = append(reasons, fmt.Sprintf("all nodes of rack %s are down, and no other live node in a suitable rack can take a copy: "+
			"start those nodes or add new ones, or run `syncset remove-node` for each to rebuild its copies in the other racks", strings.Join(racks, " and ")))
	case r.planner.LacksSpaceForCopy(shard):
		reasons = append(reasons, "no suitable node has the disk space for a copy: free space or add a node")
	case !r.planner.CanAddCopy(shard):
		reasons = append(reasons, "no other live node in a suitable rack can take a copy: start or add a node, or lower number_of_replicas")
	case remainingDelay > 0 && isDelayed:
		reasons = append(reasons, fmt.Sprintf("a rebuild on another node starts in %s", remainingDelay.Round(time.Second)))
	default:
		reasons = append(reasons, "a new copy waits for earlier recoveries to finish")
	}
	return strings.Join(reasons, "; ")
}

// listNodeNames returns the comma-separated node names of the copies that meet condition.
func (r *waitReporter) listNodeNames(copies []*protocol.Copy, condition func(*detector.NodeMonitor, *protocol.Copy) bool) string {
	var names []string
	for _, listed := range copies {
		if monitor := r.detector.GetNode(listed.NodeId); condition(monitor, listed) && !slices.Contains(names, monitor.Record.Name) {
			names = append(names, monitor.Record.Name)
		}
	}
	return strings.Join(names, ", ")
}
