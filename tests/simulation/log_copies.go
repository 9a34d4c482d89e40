package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// logCopySeedInterval selects the seeds that run another cluster, whose faults aim at log copies.
const logCopySeedInterval = 5

// logStartKey identifies a proposed log_start on all branches.
type logStartKey struct {
	shard   protocol.ShardID
	encoded string
}

// drawLogCopyOptions keeps shards on log copies for seconds: spare nodes, trimmed logs and slow snapshots.
func drawLogCopyOptions(s *scheduler) options {
	o := drawOptions(s)
	o.nodeCount, o.minReplicaCount, o.replicaCount, o.startsUnfinalized = drawElement(s, 4, 5, 5, 6), 1, drawElement(s, 1, 2, 2, 2), false
	o.rackCount, o.faultPeriod, o.shortFaultRate = drawElement(s, 3, o.nodeCount), 6*time.Second, drawElement(s, 0.1, 0.3)
	o.maxSnapshotDuration, o.flushInterval = 4*time.Second, drawElement(s, 100*time.Millisecond, time.Second)
	o.retainedEntryCount, o.hasSlowSnapshots = drawElement(s, 0, 5, 5), true
	o.faultInterval, o.triggerRate = drawElement(s, 400*time.Millisecond, time.Second), drawElement(s, 0, 0.05, 0.15)
	o.faults = append(o.faults[:min(len(o.faults), 3)],
		fault{"crash of all replicas", (*world).crashReplicas}, fault{"loss of a survivor", (*world).loseSurvivor}, fault{"loss of a survivor", (*world).loseSurvivor},
		fault{"acceptance beside a log copy", (*world).acceptDataLossBesideLogCopy}, fault{"start of a backup", (*world).startBackup})
	if s.drawBool(0.5) {
		o.faults = append(o.faults, fault{"old disk", (*world).rollBackNode})
	}
	return o
}

// crashReplicas leaves one member of a shard, which need not be its primary.
func (w *world) crashReplicas(*node) {
	for shard := range w.checker.state.IterateShards {
		if len(shard.InSync) < 2 {
			continue
		}
		survivor := drawElement(w.scheduler, shard.GetPrimary(), drawElement(w.scheduler, shard.InSync...))
		for _, member := range shard.InSync {
			if member != survivor {
				w.restartMachine(w.nodesByID[member.NodeId].machine, nil)
			}
		}
		return
	}
}

// loseSurvivor crashes, wipes or isolates the primary of a shard with base copies, and starts those. Without such a shard it makes one.
func (w *world) loseSurvivor(target *node) {
	for shard := range w.checker.state.IterateShards {
		if len(shard.BaseCopies) == 0 {
			continue
		}
		switch n := w.nodesByID[shard.GetPrimary().NodeId]; w.random.IntN(4) {
		case 0:
			w.restartMachine(n.machine, n.replaceDisk)
		case 1:
			w.partitionMachine(n.machine, w.listControllerMachines())
		default:
			w.restartMachine(n.machine, nil)
		}
		for _, base := range shard.BaseCopies {
			w.startMachine(w.nodesByID[base.NodeId].machine)
		}
		return
	}
	w.crashReplicas(target)
}

// acceptDataLossBesideLogCopy stops the primary of a shard with base copies and restarts its log copies, so that no promotion
// is possible. The operator then chooses target, or another node if that has no complete copy. Without such a shard it makes one.
func (w *world) acceptDataLossBesideLogCopy(target *node) {
	for shard := range w.checker.state.IterateShards {
		if len(shard.BaseCopies) == 0 {
			continue
		}
		for _, member := range shard.InSync {
			if m := w.nodesByID[member.NodeId].machine; member.IsLogCopy {
				w.stopMachine(m, false)
				w.startMachine(m)
			} else {
				w.restartMachine(m, nil)
			}
		}
		chosen := target
		if cluster.FindPromotableCopy(shard, target.disk.nodeID) == nil {
			chosen = w.nodesByID[drawElement(w.scheduler, slices.Concat(shard.BaseCopies, shard.Recovering)...).NodeId]
		}
		w.startMachine(chosen.machine)
		w.scheduleAcceptance(shard, chosen)
		return
	}
	w.crashReplicas(target)
}

// interruptRebuild sometimes accepts a data loss on n while the snapshot that it has just installed is still behind.
func (w *world) interruptRebuild(n *node) {
	if w.options.hasSlowSnapshots && w.isInjectingFaults && w.drawBool(0.2) && w.hasShard((*protocol.Shard).UsesLogCopies) {
		w.scheduleEvent(0, nil, func() {
			if w.isInjectingFaults {
				w.acceptDataLossBesideLogCopy(n)
			}
		})
	}
}

// recordAcceptedLogCopy makes the new history of a shard depend on the log copy that the operator's command has named.
func (c *checker) recordAcceptedLogCopy(previous *cluster.State, acceptance *protocol.DataLossAcceptance) {
	source := previous.GetShard(acceptance.ShardId).FindMember(acceptance.LogCopyId)
	if source == nil {
		return
	}
	c.world.countEvent("data loss accepted beside a log copy" + describeIf(source.NodeId == acceptance.NodeId, " on one node"))
	if p := c.findProcess(source.NodeId, c.state.Nodes[source.NodeId].Incarnation); p != nil && p.disk.findCopy(source.Id) != nil {
		stored := p.disk.findCopy(source.Id)
		c.getHistory(acceptance.ShardId).loss.source = &acceptedSource{stored, stored.buildLog(0).last}
	}
}

// acceptedSource is a log copy, and its fsynced log when an acceptance of data loss named it.
type acceptedSource struct {
	stored *storedCopy
	log    *logNode
}

// checkAcceptedSource verifies that the log with which a shard continues reaches the end of its source, unless that has
// since been replaced by an old disk, or has followed a deposed primary.
func (c *checker) checkAcceptedSource(source *acceptedSource, log *logNode) {
	if source == nil || source.log == nil || !slices.ContainsFunc(c.world.nodes, func(n *node) bool { return slices.Contains(n.disk.copies, source.stored) }) ||
		source.stored.isCorrupt || !source.stored.buildLog(0).last.startsWith(source.log) {
		return
	}
	if log == nil || log.entry.Compare(source.log.entry.Position) < 0 {
		reportViolation("P1", "accept-data-loss continues without entry %s of log copy %d", source.log.entry.Position, source.stored.id)
	}
}

// recordLogStarts remembers the whole log before each proposed log_start, as the reference for the log copies that begin there.
func (c *checker) recordLogStarts(p *nodeProcess, changes []*protocol.ShardChange) {
	for _, change := range changes {
		partial, err := lineage.NewPartialLog(change.LogStart)
		if err != nil {
			continue
		}
		stored := p.disk.findCopy(p.state.GetShard(change.ShardId).ResolveHandoff().GetPrimaryCopyId())
		if stored == nil {
			continue
		}
		// A copy that accept-data-loss has promoted may not have fsynced all entries that it knows to be committed.
		last := stored.engine.log
		for _, entry := range p.disk.listLoggedEntries(stored, stored.engine.applied.SeqNo) {
			last = last.appendEntry(&entry)
		}
		if last = last.truncateAfter(partial.Start.Last.SeqNo); last == nil || last.entry.Position != partial.Start.Last {
			reportViolation("P7", "copy %d proposes log_start=%s, which is not in its log", stored.id, partial.Start.Last)
		}
		c.logStarts[logStartKey{change.ShardId, string(change.LogStart)}] = last
	}
}

// CreateLogCopy gives the copy an engine at start without documents, to which nothing is ever applied.
func (p *nodeProcess) CreateLogCopy(shard protocol.ShardID, copyID protocol.CopyID, start lineage.Lineage) {
	stub := engineState{
		applied: start.Last, summary: partition.Summary{Applied: start.Last, TermStarts: start.Terms},
		log: p.world.checker.logStarts[logStartKey{shard, string(start.EncodeLogStart())}],
	}
	p.disk.copies = append(p.disk.copies, &storedCopy{shard: shard, id: copyID, engine: stub, flushed: stub, isLogCopy: true})
}

// getPartialLog returns nil for a complete copy.
func (c *storedCopy) getPartialLog() *lineage.PartialLog {
	if !c.isLogCopy {
		return nil
	}
	start := c.flushed.summary.GetLineage()
	return &lineage.PartialLog{Start: start, Lineage: start}
}

// checkLogCopies verifies that no log copy is promoted, and counts the changes that involve one.
func (c *checker) checkLogCopies(previous, shard *protocol.Shard) {
	for _, member := range shard.InSync {
		if member.IsLogCopy && member.VerifiedIncarnation != 0 && previous.FindMember(member.Id).IsPendingLogCopy() {
			c.world.countEvent("log copy verified" + describeIf(len(previous.BaseCopies) > 0, " after another"))
		}
	}
	if previous.FindBaseCopy(shard.PrimaryCopyId) != nil && shard.HistoryId == previous.HistoryId {
		c.world.countEvent("base copy promoted")
	}
	if shard.GetPrimary().GetIsLogCopy() {
		reportViolation("P1", "the primary of {%v} is a log copy", shard)
	}
}

// canContinueLog reports whether an intact member, base copy or recovering candidate has the entry at which the log copy source begins.
func (w *world) canContinueLog(shard *protocol.Shard, source *storedCopy) bool {
	return slices.ContainsFunc(slices.Concat(shard.InSync, shard.BaseCopies, shard.ListRecoveringCandidates()), func(listed *protocol.Copy) bool {
		d := w.nodesByID[listed.NodeId].disk
		stored := d.findCopy(listed.Id)
		return !listed.IsLogCopy && !listed.IsDamaged && d.nodeID == listed.NodeId && stored != nil && !stored.isCorrupt &&
			stored.buildLog(0).last.startsWith(source.engine.log) && !w.findCopyStatus(listed).IsDamaged
	})
}

// findCopyStatus returns the zero value unless the copy's node runs. A base copy counts as damaged until its node restarts.
func (w *world) findCopyStatus(listed *protocol.Copy) replication.CopyStatus {
	if p := w.nodesByID[listed.NodeId].running; p != nil && p.disk.nodeID == listed.NodeId {
		for _, status := range p.plane.Copies.ListCopies() {
			if status.Copy == listed.Id {
				return status
			}
		}
	}
	return replication.CopyStatus{}
}

// findRecoverySource returns the copy that has the log with which a recovered shard continues: the log copy, if the primary has yet to fetch from it.
func findRecoverySource(shard *protocol.Shard) *protocol.Copy {
	if shard.UsesLogCopies() && shard.PrimaryIncarnation == 0 && shard.InSync[1].IsLogCopy {
		return shard.InSync[1]
	}
	return shard.GetPrimary()
}
