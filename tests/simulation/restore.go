package simulation

import (
	"math"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
)

const (
	// In every restoreSeedInterval-th seed, the operator creates each index by a restore.
	restoreSeedInterval = 5
	restorePollInterval = 30 * time.Millisecond
	// snapshotClock is the retention clock of the cluster that took the snapshot.
	snapshotClock = time.Hour
	// A restored document has pausedWriteTime, which allows no expiry, until its restore ends. unknownWriteTime allows any.
	pausedWriteTime, unknownWriteTime = 1000 * time.Hour, -1000 * time.Hour
)

// shardSnapshot is one shard in the repository: the log of another cluster, and the engine that has applied it.
type shardSnapshot struct {
	term     uint64
	entries  []protocol.Entry
	contents engineState
}

// drawRestores makes the operator restore its indices, and adds the faults that matter most to a restore.
func (o *options) drawRestores(s *scheduler) {
	o.maxRestoreDuration = drawElement(s, 50*time.Millisecond, time.Second, 3*time.Second)
	for range drawElement(s, 0, 1, 2) {
		o.faults = append(o.faults, drawElement(s, fault{"all disks empty", (*world).wipeRestoringNodes}, indexDeletionFault))
	}
}

// wipeRestoringNodes replaces the disk of each member of a restoring shard.
func (w *world) wipeRestoringNodes(*node) {
	for shard := range w.checker.state.IterateShards {
		if shard.IsRestoring {
			for _, member := range shard.InSync {
				n := w.nodesByID[member.NodeId]
				w.restartMachine(n.machine, n.replaceDisk)
			}
			return
		}
	}
}

// addEntry gives entry the next position in the current term.
func (s *shardSnapshot) addEntry(entry protocol.Entry) {
	entry.Position = protocol.Position{Term: s.term, SeqNo: uint64(len(s.entries)) + 1}
	s.entries = append(s.entries, entry)
	s.contents.applyEntry(&entry)
}

func (s *shardSnapshot) startTerm() {
	s.term++
	s.addEntry(protocol.Entry{Operation: protocol.OperationNoop})
}

func (s *shardSnapshot) addWrite(write protocol.Write) {
	current := &s.contents.documents[getKeyIndex(write.Key)]
	if _, entry, hasEntry := document.Evaluate(&write, current, nil); hasEntry {
		if current.IsLive && s.contents.summary.NeedsTarget(current.SeqNo) {
			entry.TargetSeqNo = current.SeqNo
		}
		entry.TimeMark = &protocol.TimeMark{}
		s.addEntry(entry)
	}
}

// closePartition gives the documents of the open partition this age in the snapshot.
func (s *shardSnapshot) closePartition(age time.Duration) {
	s.addEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
	s.addEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: s.contents.applied.SeqNo, Version: uint64(snapshotClock - age)})
}

// stampMarks gives the documents and tombstones since the last call this age in the snapshot.
func (s *shardSnapshot) stampMarks(age time.Duration) {
	stamp := protocol.Stamp{SeqNo: s.contents.applied.SeqNo, ClockNs: int64(snapshotClock - age)}
	s.addEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TimeMark: &protocol.TimeMark{Stamps: []protocol.Stamp{stamp}}})
}

// drawSnapshot returns a shard with documents, tombstones and partitions of several terms and ages.
func (w *world) drawSnapshot() (snapshot shardSnapshot) {
	age := w.drawDuration(2 * time.Second)
	snapshot.startTerm()
	for range w.random.IntN(12) {
		switch key := keys[w.random.IntN(keyCount)]; w.random.IntN(7) {
		case 0:
			snapshot.startTerm()
		case 1:
			age = w.drawDuration(age)
			snapshot.closePartition(age)
		case 2:
			snapshot.addWrite(protocol.Write{Key: key, Action: protocol.ActionDelete})
		case 3:
			age = w.drawDuration(age)
			snapshot.stampMarks(age)
		default:
			snapshot.addWrite(protocol.Write{Key: key, Source: buildSource(w.allocateID())})
		}
	}
	return snapshot
}

// buildRestore returns nil if the operator creates empty indices. All of them come from one snapshot.
func (w *world) buildRestore() *protocol.IndexRestore {
	if w.options.maxRestoreDuration == 0 {
		return nil
	}
	restore := &protocol.IndexRestore{SnapshotId: "snapshot", RetentionClockNs: int64(w.checker.state.RetentionClock)}
	for number := range w.options.shardCount {
		if number == len(w.snapshots) {
			w.snapshots = append(w.snapshots, w.drawSnapshot())
		}
		restore.LastTerm = max(restore.LastTerm, w.snapshots[number].term)
	}
	return restore
}

// runRestores does what a node's backup service does: it loads each listed copy of a restoring shard once, and
// reports each shard whose primary it holds and has reached all members.
func (p *nodeProcess) runRestores(startedCopies map[protocol.CopyID]bool) {
	p.scheduleEvent(restorePollInterval, func() { p.runRestores(startedCopies) })
	if p.state == nil {
		return
	}
	for shard := range p.state.IterateShards {
		for listed := range shard.IterateCopies {
			if !shard.IsRestoring || listed.NodeId != p.disk.nodeID {
				continue
			}
			if !startedCopies[listed.Id] {
				startedCopies[listed.Id] = true
				p.loadCopy(shard.Id, listed.Id, func() { delete(startedCopies, listed.Id) })
			} else if configVersion := p.plane.Copies.GetCommittedConfigVersion(listed.Id); configVersion != 0 {
				p.reportRestore(&protocol.RestoreReport{ShardId: shard.Id, ConfigVersion: configVersion})
			}
		}
	}
}

// loadCopy calls handleFailure if the download fails. One whose job was cancelled may still finish.
func (p *nodeProcess) loadCopy(shardID protocol.ShardID, copyID protocol.CopyID, handleFailure func()) {
	w, index, isAccepted := p.world, p.state.FindIndexByShard(shardID), false
	p.handleInput(func() { isAccepted = p.plane.Copies.BeginRestore(copyID) })
	if !isAccepted {
		return
	}
	w.triggerFault(p.node)
	contents := w.snapshots[shardID-index.FirstShardId].contents
	contents.summary = contents.summary.Clone()
	if !index.Restore.KeepsTimeMarks {
		contents.summary.Timeline = timeline.Timeline{}
	}
	contents.summary.ConvertStamps(func(stamp int64) int64 { return stamp + index.Restore.RetentionClockNs - int64(snapshotClock) })
	p.scheduleEvent(w.drawDuration(w.options.maxRestoreDuration), func() {
		shard := p.state.GetShard(shardID)
		isCancelled := !shard.GetIsRestoring() || shard.FindCopy(copyID) == nil
		if isCancelled && w.drawBool(0.5) || w.drawBool(2*w.lossRate) || p.node.isDiskFull {
			contents = engineState{}
			handleFailure()
		}
		p.finishInstall(copyID, contents)
	})
}

func (p *nodeProcess) reportRestore(report *protocol.RestoreReport) {
	w := p.world
	leader := w.findLeader()
	if leader == nil {
		return
	}
	w.sendMessage(p.node.machine, leader.controller.machine, report, func() {
		if w.findLeader() == leader {
			w.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}})
		}
	})
}

// recordRestoreChange follows a commit of shard. requestTime precedes the request that the commit answers.
func (c *checker) recordRestoreChange(previous, shard *protocol.Shard, requestTime time.Duration) {
	wasPlaced, isPlaced := previous.GetPrimaryCopyId() != 0, shard.PrimaryCopyId != 0
	switch {
	case shard.IsRestoring && wasPlaced && !isPlaced:
		c.world.countEvent("restore restarted")
		c.resetToSnapshot(shard.Id)
	case shard.IsRestoring && !wasPlaced && isPlaced:
		c.resetToSnapshot(shard.Id)
		c.getHistory(shard.Id).firstCopyID = shard.InSync[0].Id
	case previous.GetIsRestoring() && !shard.IsRestoring:
		c.world.countEvent("shard restored")
		c.resumeAges(shard.Id, requestTime)
	}
}

func (c *checker) getSnapshot(id protocol.ShardID) *shardSnapshot {
	return &c.world.snapshots[id-c.state.FindIndexByShard(id).FirstShardId]
}

// resetToSnapshot makes the snapshot's entries the shard's history, so that all other checks compare with them. What
// its earlier copies have logged since is void.
func (c *checker) resetToSnapshot(id protocol.ShardID) {
	history := c.getHistory(id)
	*history = shardHistory{
		fsyncedCopies: map[protocol.Position][]protocol.CopyID{}, firstCopyID: math.MaxUint64, isSuspended: history.isSuspended, loss: history.loss,
	}
	index := c.state.FindIndexByShard(id)
	for _, entry := range c.getSnapshot(id).entries {
		c.commitEntry(history, &entry)
	}
	for i := range history.writeTimes {
		history.writeTimes[i] = pausedWriteTime
		if index.AgePause == nil {
			history.writeTimes[i] = unknownWriteTime
		}
	}
}

// resumeAges gives each restored document, at endTime, the age that it had in the snapshot.
func (c *checker) resumeAges(id protocol.ShardID, endTime time.Duration) {
	history, contents := c.getHistory(id), &c.getSnapshot(id).contents
	for i, stored := range contents.documents {
		if history.writeTimes[i] != pausedWriteTime {
			continue
		}
		history.writeTimes[i] = endTime
		if holder := contents.summary.FindPartition(stored.SeqNo); holder != nil && holder.IsStamped {
			history.writeTimes[i] -= snapshotClock - time.Duration(holder.Stamp)
		}
		marks := &contents.summary.Timeline
		if stamped, index := marks.ListStamped(), marks.CountMarksThrough(stored.SeqNo-1); index < len(stamped) {
			history.writeTimes[i] = min(history.writeTimes[i], endTime-snapshotClock+time.Duration(stamped[index].Stamp))
		}
	}
}

// checkRestoredService verifies that a shard serves nothing until the end of its restore has committed.
func (c *checker) checkRestoredService(id protocol.ShardID, description string) {
	if c.state.GetShard(id).GetIsRestoring() && !c.getHistory(id).isSuspended {
		reportViolation("P3", "%s is served by shard %d, which is still being restored", description, id)
	}
}
