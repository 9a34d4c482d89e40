package node

import (
	"errors"
	"sync/atomic"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/resources"
	"syncset/internal/wal"
)

const (
	// The workers of cold jobs mostly wait for the disk, so they are the most.
	maxColdWorkers    = 32
	maxPointWorkers   = 8
	maxScanWorkers    = 2
	maxLogReadWorkers = 2
	maxMergeWorkers   = 2
	// maxFeedLogWorkers is lower than maxColdWorkers, because a page that the log lacks becomes a scan.
	maxFeedLogWorkers = 8
	// A large read holds up to protocol.MaxReadResultSize before its result is charged, so the workers follow the memory budget.
	minLargeReadWorkers      = 2
	budgetPerLargeReadWorker = 256 << 20
	// A large merge waits while the log's writer lags by maxPendingLogSize bytes.
	maxPendingLogSize = 8 << 20
	// pressurePollInterval is short beside the merge of a large document.
	pressurePollInterval = 5 * time.Millisecond
	// maxTaskKeyCount ends a task, so that a burst of jobs is spread over workers.
	maxTaskKeyCount = 32
	// maxCachedKeyCount bounds the work that one iteration of the event loop does itself, per thread.
	maxCachedKeyCount = 256
	// A job counts as at least one key per cachedKeyDuration, because a chunk of a closed partition takes as long as ten keys to decompress.
	cachedKeyDuration = 5 * time.Microsecond
)

// workerPool runs the jobs that may wait for the disk. Each kind has its own workers. The state
// machines bound the number of jobs.
type workerPool struct {
	environment
	engine *engine.Engine
	log    *wal.Log

	// points reads only cached data. It passes the other jobs to coldLookups and coldReads, so that reads do not delay writes.
	points, coldLookups, coldReads      *workQueue
	largeReads, scans, logReads, merges *workQueue
	feedLogReads                        *workQueue
	queries, largeQueries               *workQueue
	// task collects small jobs, which then share one wake-up in each direction.
	task         []replication.Job
	taskKeyCount int
	// cachedKeyCount counts the keys that the running iteration has offered to runCachedJob.
	cachedKeyCount atomic.Int64
}

func newWorkerPool(env environment, engine *engine.Engine, log *wal.Log) *workerPool {
	p := &workerPool{environment: env, engine: engine, log: log}
	p.points, p.scans = newWorkQueue(env, maxPointWorkers, p.executePointJob), newWorkQueue(env, maxScanWorkers, p.executeJob)
	p.coldLookups, p.coldReads = newWorkQueue(env, maxColdWorkers, p.executeJob), newWorkQueue(env, maxColdWorkers, p.executeJob)
	p.logReads, p.merges = newWorkQueue(env, maxLogReadWorkers, p.executeJob), newWorkQueue(env, maxMergeWorkers, p.executeLargeLookup)
	p.largeReads = newWorkQueue(env, env.options.getLargeReadWorkerCount(), p.executeJob)
	p.feedLogReads = newWorkQueue(env, min(env.options.getLargeReadWorkerCount(), maxFeedLogWorkers), p.executeJob)
	p.queries, p.largeQueries = newWorkQueue(env, maxQueryWorkers, p.executeQuery), newWorkQueue(env, maxLargeQueryWorkers, p.executeQuery)
	return p
}

func (o *Options) getLargeReadWorkerCount() int {
	return int(min(max(o.MemoryBudget/budgetPerLargeReadWorker, minLargeReadWorkers), maxColdWorkers))
}

func (p *workerPool) queuePointJob(job replication.Job, keyCount int) {
	p.task = append(p.task, job)
	p.taskKeyCount += keyCount
	if p.taskKeyCount >= maxTaskKeyCount {
		p.dispatchJobs()
	}
}

// runCachedJob runs a small job within the iteration if memory or the page cache answers it, which costs less than a
// worker's wake-up. It is safe for concurrent use.
func (p *workerPool) runCachedJob(job replication.Job, keyCount int) (isDone bool) {
	if keyCount >= maxTaskKeyCount || p.cachedKeyCount.Add(int64(keyCount)) > int64(maxCachedKeyCount*getLoopThreadCount()) {
		return false
	}
	startTime := time.Now()
	isDone = p.executeInMemory(job)
	if excessCount := int64(time.Since(startTime)/cachedKeyDuration) - int64(keyCount); excessCount > 0 {
		p.cachedKeyCount.Add(excessCount)
	}
	return isDone
}

// executeInMemory reports whether it completed a point job without waiting for the disk.
func (p *workerPool) executeInMemory(job replication.Job) (isDone bool) {
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		job.Documents, err = p.engine.LookupInMemory(job.Copy, job.Writes)
	case *replication.ReadJob:
		if job.Result, err = p.engine.ReadInMemory(job.Copy, job.Read); errors.Is(err, engine.ErrNeedsScan) {
			job.HasFailed, job.NeedsScan, err = true, true, nil
		}
	}
	return err == nil
}

func (p *workerPool) executePointJob(job replication.Job) (isDone bool) {
	if p.executeInMemory(job) {
		return true
	}
	p.load.hasReadDisk.Store(true)
	if _, isLookup := job.(*replication.LookupJob); isLookup {
		p.coldLookups.submit(job)
	} else {
		p.coldReads.submit(job)
	}
	return false
}

func (p *workerPool) dispatchJobs() {
	if len(p.task) > 0 {
		p.points.submit(p.task...)
		p.task, p.taskKeyCount = nil, 0
	}
}

// executeJob passes a lookup that needs large documents to the few merge workers. It ignores the engine's errors beyond
// failing the job: the engine reports damage by itself, and otherwise the copy was dropped.
func (p *workerPool) executeJob(job replication.Job) (isDone bool) {
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		job.Documents, err = p.engine.LookupBounded(job.Copy, job.Writes)
		if errors.Is(err, engine.ErrNeedsScan) {
			p.merges.submit(job)
			return false
		}
		job.HasFailed = err != nil
	case *replication.ReadJob:
		if job.IsScan {
			job.Result, err = p.executeScan(job)
		} else {
			job.Result, err = p.engine.ReadBounded(job.Copy, job.Read)
		}
		job.HasFailed, job.NeedsScan = err != nil, errors.Is(err, engine.ErrNeedsScan)
	case *replication.LogReadJob:
		job.Entries = p.readLog(job.Copy, job.FromSeqNo, job.MaxSize)
	}
	return true
}

func (p *workerPool) executeLargeLookup(job replication.Job) (isDone bool) {
	lookup := job.(*replication.LookupJob)
	if lookup.NeedsMerge {
		// An update is admitted by the size of its request, but fills the log and the write buffers with its whole document.
		for (p.engine.GetPressure() != engine.PressureNone || p.log.GetPendingSize() > maxPendingLogSize) && p.tasks.sleepUnlessClosed(pressurePollInterval) {
		}
		resources.ReserveHeap(lookup.MergeSize, lookup.PrepareMerges)
		return true
	}
	// A primary counts a loaded document only when it gets the job, so no worker may have two such results in the inbox.
	queryPlane(p.inbox, func(*dataplane.Plane) bool { return true })
	documents, err := p.engine.Lookup(lookup.Copy, lookup.Writes)
	lookup.Documents, lookup.HasFailed = documents, err != nil
	return true
}
