package node

import (
	"crypto/rand"
	"slices"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/timeline"
	"syncset/internal/engine"
)

// These methods implement dataplane.Storage and iterationObserver. They run on the event loop, or in its tasks.

type pendingSync struct {
	batch     uint64
	startTime time.Time
}

func (s *storage) beginIteration(now time.Time, inputs *dataplane.Inputs) {
	s.iterationTime = now
	s.health.iterationStart.Store(getUptime(now))
	inputs.IsStorageBusy = s.engine.GetPressure() != engine.PressureNone || s.health.isDiskFull.Load() || s.isLogBacklogged() || s.lacksFlushSpace()
	if inputs.SyncedBatch != 0 {
		s.observeSync(inputs.SyncedBatch)
	}
}

// isLogBacklogged bounds what the primaries on other nodes send to this node's replicas, which their budgets do not count.
func (s *storage) isLogBacklogged() bool {
	return int64(s.log.GetPendingSize()) > max(s.options.MemoryBudget*pendingMemoryPercent/100, protocol.MaxSourceSize)
}

func (s *storage) endIteration() {
	s.workers.dispatchJobs()
	s.workers.cachedKeyCount.Store(0)
	s.health.iterationStart.Store(0)
	s.loopLoad.observeIteration(s.iterationTime.Sub(processStartTime), time.Since(processStartTime))
}

func (s *storage) observeSync(batch uint64) {
	duration := s.iterationTime.Sub(s.syncs[0].startTime)
	s.syncs = slices.DeleteFunc(s.syncs, func(pending pendingSync) bool { return pending.batch <= batch })
	s.options.Recorder.ObserveFsync(duration)
}

func (s *storage) RunTasks(taskCount int, runTask func(index int)) {
	forkJoin{getLoopThreadCount(), s.loopLoad.workPerThread, &s.load.threadWaitTime}.runTasks(taskCount, runTask)
}

func (s *storage) RunCachedJob(job replication.Job) (isDone bool) {
	switch job := job.(type) {
	case *replication.LookupJob:
		return !job.NeedsMerge && s.workers.runCachedJob(job, len(job.Writes))
	case *replication.ReadJob:
		return !s.loopLoad.offloadsReads && job.Read.Query == nil && !job.IsScan && s.workers.runCachedJob(job, max(1, len(job.Read.Keys)))
	}
	return false
}

func (s *storage) AppendLog(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	s.requireSavedCopy(shard, copyID)
	if state := s.states.GetState(); state == nil || !hasOtherCopies(state.GetShard(shard)) {
		s.log.AppendWithMarker(shard, copyID, entries, committed)
	} else {
		s.log.Append(shard, copyID, entries, committed)
	}
}

// hasOtherCopies reports whether a write to shard, which may be nil, will survive a disk that reverts a synced batch.
func hasOtherCopies(shard *protocol.Shard) bool {
	return shard.GetTargetCopyCount() > 1 && len(shard.GetInSync()) > 1
}

func (s *storage) SyncLog(batch uint64) {
	s.syncs = append(s.syncs, pendingSync{batch, s.iterationTime})
	s.load.hasSyncedLog.Store(true)
	s.log.Sync(batch)
}

func (s *storage) CreateCopy(shard protocol.ShardID, copyID protocol.CopyID) {
	s.savedStates.startSavingCopy(shard, copyID)
	s.engine.CreateCopy(shard, copyID)
}

func (s *storage) CreateLogCopy(shard protocol.ShardID, copyID protocol.CopyID, start lineage.Lineage) {
	s.savedStates.startSavingCopy(shard, copyID)
	s.log.CreateLogCopy(shard, copyID, start)
}

func (s *storage) DropCopy(copyID protocol.CopyID) {
	s.engine.DropCopy(copyID)
	s.log.DropCopy(copyID)
}

func (s *storage) Apply(copyID protocol.CopyID, entries []protocol.Entry) {
	s.engine.Apply(copyID, entries)
	s.log.MarkCommitted(copyID, entries[len(entries)-1].SeqNo)
}

func (s *storage) GetSummary(copyID protocol.CopyID) partition.Summary {
	return s.engine.GetSummary(copyID)
}

func (s *storage) GetTimeline(copyID protocol.CopyID) timeline.Timeline {
	return s.engine.GetTimeline(copyID)
}

func (s *storage) StartLookup(job *replication.LookupJob) {
	if job.NeedsMerge {
		s.workers.merges.submitFirst(job) // It holds its documents, unlike the large lookups in that queue.
	} else {
		s.workers.queuePointJob(job, len(job.Writes))
	}
}

func (s *storage) StartRead(job *replication.ReadJob) {
	setQueryDeadline(job)
	switch {
	case job.Read.Query != nil && job.Read.Routing == "":
		s.indexedReader.startRead(job)
	case job.Read.Query != nil && job.IsScan:
		s.workers.largeQueries.submit(job)
	case job.Read.Query != nil:
		s.workers.queries.submit(job)
	case !job.IsScan:
		s.workers.queuePointJob(job, max(1, len(job.Read.Keys)))
	case job.LastLogSeqNo != 0:
		s.workers.feedLogReads.submit(job)
	case job.Read.ScansShard():
		s.workers.scans.submit(job)
	default:
		s.workers.largeReads.submit(job)
	}
}

func (*storage) GenerateTermID() (id protocol.TermID) {
	rand.Read(id[:])
	return id
}

func (s *storage) RaiseAlarm(description string) {
	s.options.Logger.Error("alarm: copies disagree on committed data", "description", description)
}
