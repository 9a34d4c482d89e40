package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/timeline"
)

// stallPollInterval is how often an fsync checks whether its stalled disk has resumed.
const stallPollInterval = 20 * time.Millisecond

func (p *nodeProcess) AppendLog(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	p.world.checker.checkLogAppend(p, shard, copyID, entries)
	p.world.checker.checkTruncatedEntries(p, p.disk.findCopy(copyID), entries[0].SeqNo)
	p.disk.unsynced = append(p.disk.unsynced, logRecord{p.disk.findCopy(copyID), slices.Clone(entries), committed})
}

func (p *nodeProcess) SyncLog(batch uint64) {
	p.requestedBatch, p.requestedRecordCount = batch, p.disk.syncedCount+len(p.disk.unsynced)
	if !p.isSyncing {
		p.startSync()
	}
}

// startSync runs one fsync at a time, each for all batches requested before it started.
func (p *nodeProcess) startSync() {
	batch, recordCount := p.requestedBatch, p.requestedRecordCount
	var finishSync func()
	finishSync = func() {
		if p.node.isDiskStalled {
			p.scheduleEvent(stallPollInterval, finishSync)
			return
		}
		p.disk.syncRecords(recordCount-p.disk.syncedCount, p.world.checker)
		if p.world.trace != nil {
			p.world.writeTrace("%s fsynced batch=%d", p.node.name, batch)
		}
		if p.isSyncing = false; p.requestedBatch > batch {
			p.startSync()
		}
		p.handleInputs(dataplane.Inputs{SyncedBatch: batch}, nil)
	}
	p.isSyncing = true
	p.scheduleEvent(p.drawDiskDelay()+p.getSyncCost(), finishSync)
}

func (p *nodeProcess) drawDiskDelay() time.Duration {
	return p.world.drawSkewedDuration(p.world.options.maxDiskDelay)
}

func (p *nodeProcess) runEngineFlushes() {
	options := &p.world.options
	p.scheduleEvent(options.flushInterval/2+p.world.drawDuration(options.flushInterval), func() {
		p.disk.flushEngine(options.retainedEntryCount)
		p.runEngineFlushes()
	})
}

func (p *nodeProcess) runValidations() {
	p.scheduleEvent(500*time.Millisecond, p.runValidations)
	p.reviewQuarantine()
	for _, copyID := range p.plane.Copies.ListRestorableCopies() {
		if !p.disk.findCopy(copyID).isCorrupt {
			p.world.countEvent("copy validated")
			p.handleInput(func() { p.plane.Copies.MarkValidated(copyID) })
		}
	}
}

func (p *nodeProcess) CreateCopy(shard protocol.ShardID, copyID protocol.CopyID) {
	p.disk.copies = append(p.disk.copies, &storedCopy{shard: shard, id: copyID})
}

func (p *nodeProcess) DropCopy(copyID protocol.CopyID) {
	stored := p.disk.findCopy(copyID)
	p.world.writeTrace("%s drops copy %d", p.node.name, copyID)
	p.world.checker.checkDrop(p, stored)
	p.world.checker.checkDroppedEntries(p, stored)
	stored.isDropped = true
}

func (p *nodeProcess) Apply(copyID protocol.CopyID, entries []protocol.Entry) {
	stored := p.disk.findCopy(copyID)
	if p.world.trace != nil {
		p.world.writeTrace("%s applies copy=%d %s", p.node.name, copyID, describeEntries(entries))
	}
	for i := range entries {
		p.world.checker.checkApply(p, stored, &entries[i])
		stored.engine.applyEntry(&entries[i])
	}
	p.world.checker.checkWholeGroups(stored, entries)
	checkDocumentCount(stored)
	p.MarkCommitted(copyID, stored.engine.applied.SeqNo)
}

func (p *nodeProcess) GetSummary(copyID protocol.CopyID) partition.Summary {
	return p.disk.findCopy(copyID).engine.summary.Clone()
}

func (p *nodeProcess) GetTimeline(copyID protocol.CopyID) timeline.Timeline {
	return p.disk.findCopy(copyID).engine.summary.Timeline.Clone()
}

// scheduleDamageDetection reports a corrupt copy to the CopyManager later. Its reads fail meanwhile.
func (p *nodeProcess) scheduleDamageDetection(copyID protocol.CopyID) {
	p.scheduleEvent(p.world.drawSkewedDuration(time.Second), func() {
		p.handleInput(func() { p.plane.Copies.MarkDamaged(copyID) })
	})
}

// runJob calls execute at the start or at the end of the job's duration. execute gets nil for a copy
// that cannot be read.
func (p *nodeProcess) runJob(job replication.Job, copyID protocol.CopyID, execute func(*storedCopy)) {
	executeOnCopy := func() {
		if stored := p.disk.findCopy(copyID); stored != nil && !stored.isCorrupt {
			execute(stored)
		} else {
			execute(nil)
		}
	}
	isEarly := p.world.drawBool(0.5)
	if isEarly {
		executeOnCopy()
	}
	p.scheduleEvent(p.drawDiskDelay(), func() {
		if !isEarly {
			executeOnCopy()
		}
		p.handleInputs(dataplane.Inputs{Jobs: []replication.Job{job}}, nil)
	})
}

func (p *nodeProcess) RunTasks(taskCount int, runTask func(index int)) {
	p.taskOffset++
	for index := range taskCount {
		runTask((index + p.taskOffset) % taskCount)
	}
}

// RunCachedJob finishes no job, because runJob covers short durations too.
func (p *nodeProcess) RunCachedJob(replication.Job) bool {
	return false
}

func (p *nodeProcess) StartLookup(job *replication.LookupJob) {
	p.runJob(job, job.Copy, func(stored *storedCopy) {
		if job.NeedsMerge {
			job.PrepareMerges()
			return
		}
		if job.HasFailed = stored == nil; job.HasFailed {
			return
		}
		job.Documents = make([]protocol.Document, min(len(job.Writes), p.world.options.maxLookupLength))
		for i := range job.Documents {
			if write := &job.Writes[i]; write.Action.HasKey() {
				job.Documents[i] = stored.engine.documents[getKeyIndex(write.Key)]
			}
		}
	})
}

// StartRead returns one document for each key that the read covers, stored or not, so that the
// checker can verify absent keys too.
func (p *nodeProcess) StartRead(job *replication.ReadJob) {
	p.runJob(job, job.Copy, func(stored *storedCopy) {
		if job.HasFailed = stored == nil; job.HasFailed {
			return
		}
		if job.Read.Kind == protocol.ReadChanges {
			job.Result = executeChangesRead(job, stored)
			return
		}
		// The second routing value stands for one with many documents.
		if job.NeedsScan = !job.IsScan && job.Read.Routing == keys[keyCount-1].GetRouting(); job.NeedsScan {
			return
		}
		job.Result.Outcome = protocol.OutcomeOK
		for _, key := range listCoveredKeys(job.Read) {
			job.Result.Documents = append(job.Result.Documents, stored.engine.documents[getKeyIndex(key)])
		}
	})
}

func (p *nodeProcess) StartLogRead(job *replication.LogReadJob) {
	p.runJob(job, job.Copy, func(stored *storedCopy) {
		if stored == nil {
			return
		}
		job.Entries = slices.Clip(protocol.SelectEntryPrefix(stored.getLogAfter(job.FromSeqNo-1), job.MaxSize))
	})
}

// StartSnapshot transfers the source's engine. The sender's job and the receiver's installation end
// independently, as they do when a connection breaks.
func (p *nodeProcess) StartSnapshot(job *replication.SnapshotJob) {
	w := p.world
	transferTime := w.drawSkewedDuration(w.options.maxSnapshotDuration)
	if w.options.hasSlowSnapshots && w.isInjectingFaults {
		transferTime = max(transferTime, w.options.maxSnapshotDuration/2)
	}
	jobTime := transferTime + 3*w.latency
	if w.drawBool(w.lossRate) {
		jobTime, job.Error = w.drawDuration(jobTime), "connection reset"
	}
	p.scheduleEvent(jobTime, func() { p.handleInputs(dataplane.Inputs{Jobs: []replication.Job{job}}, nil) })
	source := p.disk.findCopy(job.Source)
	if source.isCorrupt {
		return
	}
	contents := source.engine
	p.sendToPeer(job.TargetNode, job, func(receiver *nodeProcess) {
		isAccepted := false
		if receiver.handleInput(func() { isAccepted = receiver.plane.Copies.BeginInstall(job.Target, job.Term) }); !isAccepted {
			return
		}
		w.triggerFault(receiver.node)
		receiver.scheduleEvent(transferTime, func() {
			installed := contents
			if p.hasCrashed || !p.node.canReach(receiver.node.machine) || w.drawBool(w.lossRate) {
				installed = engineState{}
			}
			receiver.finishInstall(job.Target, installed)
		})
	})
}

func (p *nodeProcess) finishInstall(copyID protocol.CopyID, installed engineState) {
	p.world.writeTrace("%s installs snapshot copy=%d applied=%s", p.node.name, copyID, installed.applied)
	stored := p.disk.findCopy(copyID)
	if last := stored.getLastDurable(); last.SeqNo != 0 {
		reportViolation("P1", "node %s installs a snapshot over copy %d, which has last=%s", p.node.name, copyID, last)
	}
	stored.engine, stored.flushed = installed, installed
	if installed.applied.SeqNo != 0 {
		p.world.countEvent("snapshot installed")
		p.disk.initialPosition++
	}
	p.handleInput(func() { p.plane.Copies.EndInstall(copyID, installed.applied) })
	p.world.interruptRebuild(p.node)
}

// GenerateTermID draws nothing from the run's generator.
func (p *nodeProcess) GenerateTermID() (id protocol.TermID) {
	p.world.checker.termCount++
	binary.BigEndian.PutUint64(id[:], p.world.checker.termCount*0x9e3779b97f4a7c15)
	return id
}
