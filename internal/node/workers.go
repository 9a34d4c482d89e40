package node

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/timeutil"
)

const (
	// Point lookups mostly wait for the disk or not at all, so they get the most workers.
	maxPointWorkers   = 32
	maxScanWorkers    = 2
	maxLogReadWorkers = 2
	maxMergeWorkers   = 2
	// maxTaskKeyCount ends a task, so that a burst of jobs is spread over workers.
	maxTaskKeyCount = 32
	// maxCachedKeyCount bounds the work that one iteration of the event loop does itself.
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
	points, scans, logReads, merges *workQueue
	// task collects small jobs, which then share one wake-up in each direction.
	task           []replication.Job
	taskKeyCount   int
	cachedJobs     []replication.Job
	cachedKeyCount int
	// slowScore is high while point jobs read tables from the disk rather than from the page cache.
	slowScore atomic.Int32
	node      *Node
}

func newWorkerPool(n *Node) *workerPool {
	return &workerPool{
		node: n, merges: newWorkQueue(n, maxMergeWorkers),
		points: newWorkQueue(n, maxPointWorkers), scans: newWorkQueue(n, maxScanWorkers), logReads: newWorkQueue(n, maxLogReadWorkers),
	}
}

func (p *workerPool) queuePointJob(job replication.Job, keyCount int) {
	if keyCount < maxTaskKeyCount && p.cachedKeyCount < maxCachedKeyCount {
		p.cachedJobs, p.cachedKeyCount = append(p.cachedJobs, job), p.cachedKeyCount+keyCount
	} else {
		p.addToTask(job, keyCount)
	}
}

func (p *workerPool) addToTask(job replication.Job, keyCount int) {
	p.task = append(p.task, job)
	if p.taskKeyCount += keyCount; p.taskKeyCount >= maxTaskKeyCount {
		p.dispatchJobs()
	}
}

func (p *workerPool) isCacheWarm() bool {
	return p.slowScore.Load() < maxSlowScore/4
}

// runCachedJobs runs small jobs on the event loop, which costs less than a worker's wake-up: those that
// need no table, and the others while the page cache answers them. It reports whether there were any.
func (p *workerPool) runCachedJobs() bool {
	jobs := p.cachedJobs
	for _, job := range jobs {
		if !p.executeInMemory(job) {
			if !p.isCacheWarm() {
				p.addToTask(job, maxTaskKeyCount/4)
				continue
			}
			p.executeJob(job)
		}
		p.node.loop.plane.Host.HandleJobDone(job)
	}
	clear(jobs)
	p.cachedJobs, p.cachedKeyCount = jobs[:0], 0
	return len(jobs) > 0
}

// executeInMemory reports whether it completed a point job without reading a table.
func (p *workerPool) executeInMemory(job replication.Job) bool {
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		job.Documents, err = p.node.engine.LookupInMemory(job.Copy, job.Writes)
	case *replication.ReadJob:
		job.Result, err = p.node.engine.ReadInMemory(job.Copy, job.Read)
	}
	return err == nil
}

// scoreJob may lose a concurrent update, which does not matter.
func (p *workerPool) scoreJob(startTime time.Time, keyCount int) {
	score := p.slowScore.Load()
	if time.Since(startTime) > slowJobDuration+time.Duration(keyCount)*slowKeyDuration {
		p.slowScore.Store(min(score+slowJobPenalty, maxSlowScore))
		if !p.isCacheWarm() {
			p.node.loop.load.hasReadDisk.Store(true)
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

// workQueue runs tasks in order on at most maxWorkerCount goroutines, which it starts on demand.
type workQueue struct {
	node           *Node
	maxWorkerCount int
	// handoff passes a task to an idle worker.
	handoff chan []replication.Job

	mutex                  sync.Mutex
	tasks                  [][]replication.Job
	workerCount, idleCount int
	// taskStartTimes has, for each worker, getUptime at the start of its task, or zero.
	taskStartTimes []*atomic.Int64
}

func newWorkQueue(n *Node, maxWorkerCount int) *workQueue {
	return &workQueue{node: n, maxWorkerCount: maxWorkerCount, handoff: make(chan []replication.Job, maxWorkerCount)}
}

func (q *workQueue) submit(task ...replication.Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.idleCount > 0:
		q.idleCount--
		q.handoff <- task
	case q.workerCount < q.maxWorkerCount:
		q.workerCount++
		startTime := new(atomic.Int64)
		q.taskStartTimes = append(q.taskStartTimes, startTime)
		q.node.background.Go(func() { q.runWorker(task, startTime) })
	default:
		q.tasks = append(q.tasks, task)
	}
}

// hasTaskSince reports whether a running task started before uptime.
func (q *workQueue) hasTaskSince(uptime int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.taskStartTimes, func(startTime *atomic.Int64) bool {
		loaded := startTime.Load()
		return loaded != 0 && loaded < uptime
	})
}

func (q *workQueue) runWorker(task []replication.Job, startTime *atomic.Int64) {
	for ; task != nil; task = q.waitForTask() {
		startTime.Store(getUptime(time.Now()))
		for _, job := range task {
			q.node.loop.workers.executeJob(job)
		}
		startTime.Store(0)
		q.node.loop.postJobs(task...)
	}
}

// waitForTask returns nil once the node is closed.
func (q *workQueue) waitForTask() (task []replication.Job) {
	q.mutex.Lock()
	if len(q.tasks) > 0 && q.node.ctx.Err() == nil {
		task, q.tasks[0], q.tasks = q.tasks[0], nil, q.tasks[1:]
		q.mutex.Unlock()
		return task
	}
	q.idleCount++
	q.mutex.Unlock()
	select {
	case task = <-q.handoff:
	case <-q.node.ctx.Done():
	}
	return task
}

// executeJob ignores the engine's errors beyond failing the job: it reports damage by itself, and
// otherwise the copy was dropped.
func (p *workerPool) executeJob(job replication.Job) {
	n, startTime := p.node, time.Now()
	var err error
	switch job := job.(type) {
	case *replication.LookupJob:
		if job.NeedsMerge {
			job.PrepareMerges()
			return
		}
		job.Documents, err = n.engine.Lookup(job.Copy, job.Writes)
		p.scoreJob(startTime, len(job.Writes))
		job.HasFailed = err != nil
	case *replication.ReadJob:
		if job.IsScan {
			job.Result, err = n.executeScan(job)
		} else {
			job.Result, err = n.engine.ReadBounded(job.Copy, job.Read)
			p.scoreJob(startTime, len(job.Result.Documents))
		}
		job.HasFailed, job.NeedsScan = err != nil, errors.Is(err, engine.ErrNeedsScan)
	case *replication.LogReadJob:
		job.Entries = n.readLog(job.Copy, job.FromSeqNo, job.MaxSize)
	}
}

// sleepUnlessClosed reports whether the node is still running after duration.
func (n *Node) sleepUnlessClosed(duration time.Duration) bool {
	return timeutil.SleepFor(n.ctx, duration)
}
