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
	// Point lookups mostly wait for the disk or not at all, so they get the most workers.
	maxPointWorkers   = 32
	maxScanWorkers    = 2
	maxLogReadWorkers = 2
	maxMergeWorkers   = 2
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
	// A job is slow if it takes longer than slowJobDuration plus slowKeyDuration per key, which
	// suggests a disk read. It counts as much as slowJobPenalty fast ones.
	slowJobDuration = 100 * time.Microsecond
	slowKeyDuration = 10 * time.Microsecond
	slowJobPenalty  = 20
	maxSlowScore    = 16 * slowJobPenalty
)

// workerPool runs the jobs that may wait for the disk. Each kind has its own workers. The state
// machines bound the number of jobs.
type workerPool struct {
	environment
	engine *engine.Engine
	log    *wal.Log

	points, largeReads, scans, logReads, merges *workQueue
	queries, largeQueries                       *workQueue
	// task collects small jobs, which then share one wake-up in each direction.
	task         []replication.Job
	taskKeyCount int
	// cachedKeyCount counts the keys that the running iteration has offered to runCachedJob.
	cachedKeyCount atomic.Int64
	// slowScore is high while point jobs read tables from the disk rather than from the page cache.
	slowScore atomic.Int32
}

func newWorkerPool(env environment, engine *engine.Engine, log *wal.Log) *workerPool {
	p := &workerPool{environment: env, engine: engine, log: log}
	p.points, p.scans = newWorkQueue(env, maxPointWorkers, p.executeJob), newWorkQueue(env, maxScanWorkers, p.executeJob)
	p.logReads, p.merges = newWorkQueue(env, maxLogReadWorkers, p.executeJob), newWorkQueue(env, maxMergeWorkers, p.executeLargeLookup)
	p.largeReads = newWorkQueue(env, env.options.getLargeReadWorkerCount(), p.executeJob)
	p.queries, p.largeQueries = newWorkQueue(env, maxQueryWorkers, p.executeQuery), newWorkQueue(env, maxLargeQueryWorkers, p.executeQuery)
	return p
}

func (o *Options) getLargeReadWorkerCount() int {
	return int(min(max(o.MemoryBudget/budgetPerLargeReadWorker, minLargeReadWorkers), maxPointWorkers))
}

func (p *workerPool) queuePointJob(job replication.Job, keyCount int) {
	if !p.isCacheWarm() {
		keyCount = max(keyCount, maxTaskKeyCount/4)
	}
	p.task = append(p.task, job)
	p.taskKeyCount += keyCount
	if p.taskKeyCount >= maxTaskKeyCount {
		p.dispatchJobs()
	}
}

func (p *workerPool) isCacheWarm() bool {
	return p.slowScore.Load() < maxSlowScore/4
}

// runCachedJob runs a small job within the iteration, which costs less than a worker's wake-up: one that
// needs no table, and any other while the page cache answers them. It is safe for concurrent use.
func (p *workerPool) runCachedJob(job replication.Job, keyCount int) (isDone bool) {
	if keyCount >= maxTaskKeyCount || p.cachedKeyCount.Add(int64(keyCount)) > int64(maxCachedKeyCount*getLoopThreadCount()) {
		return false
	}
	return p.executeInMemory(job) || p.isCacheWarm() && p.executeBounded(job)
}

// executeInMemory reports whether it completed a point job without reading a table.
func (p *workerPool) executeInMemory(job replication.Job) bool {
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		job.Documents, err = p.engine.LookupInMemory(job.Copy, job.Writes)
	case *replication.ReadJob:
		job.Result, err = p.engine.ReadInMemory(job.Copy, job.Read)
	}
	return err == nil
}

// scoreJob may lose a concurrent update, which does not matter.
func (p *workerPool) scoreJob(startTime time.Time, keyCount int) {
	score := p.slowScore.Load()
	if time.Since(startTime) > slowJobDuration+time.Duration(keyCount)*slowKeyDuration {
		p.slowScore.Store(min(score+slowJobPenalty, maxSlowScore))
		if !p.isCacheWarm() {
			p.load.hasReadDisk.Store(true)
		}
	} else if score > 0 {
		p.slowScore.Store(score - 1)
	}
}

func (p *workerPool) dispatchJobs() {
	if len(p.task) > 0 {
		p.points.submit(p.task...)
		p.task, p.taskKeyCount = nil, 0
	}
}

// executeJob passes a lookup that needs large documents to the few merge workers.
func (p *workerPool) executeJob(job replication.Job) (isDone bool) {
	if isDone = p.executeBounded(job); !isDone {
		p.merges.submit(job)
	}
	return isDone
}

// executeBounded gives up on a lookup that needs large documents. It ignores the engine's errors beyond failing
// the job: the engine reports damage by itself, and otherwise the copy was dropped.
func (p *workerPool) executeBounded(job replication.Job) (isDone bool) {
	startTime := time.Now()
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		job.Documents, err = p.engine.LookupBounded(job.Copy, job.Writes)
		if errors.Is(err, engine.ErrNeedsScan) {
			return false
		}
		p.scoreJob(startTime, len(job.Writes))
		job.HasFailed = err != nil
	case *replication.ReadJob:
		if job.IsScan {
			job.Result, err = p.executeScan(job)
		} else {
			job.Result, err = p.engine.ReadBounded(job.Copy, job.Read)
			p.scoreJob(startTime, len(job.Result.Documents))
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
