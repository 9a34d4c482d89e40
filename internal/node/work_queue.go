package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// maxHeldResultSize is the size at which a worker posts its results before it continues its task.
const maxHeldResultSize = 256 << 10

// workQueue runs tasks in order on at most maxWorkerCount goroutines, which it starts on demand.
type workQueue struct {
	environment
	// executeJob returns false if it has passed the job to another queue.
	executeJob     func(replication.Job) (isDone bool)
	maxWorkerCount int
	// handoff passes a task to an idle worker.
	handoff chan []replication.Job

	mutex                  sync.Mutex
	queuedTasks            [][]replication.Job
	workerCount, idleCount int
	// taskStartTimes has, for each worker, getUptime at the start of its task, or zero.
	taskStartTimes []*atomic.Int64
}

func newWorkQueue(env environment, maxWorkerCount int, executeJob func(replication.Job) bool) *workQueue {
	return &workQueue{environment: env, executeJob: executeJob, maxWorkerCount: maxWorkerCount, handoff: make(chan []replication.Job, maxWorkerCount)}
}

func (q *workQueue) submit(task ...replication.Job) {
	q.insertTask(task, false)
}

// submitFirst puts job ahead of the queued tasks.
func (q *workQueue) submitFirst(job replication.Job) {
	q.insertTask([]replication.Job{job}, true)
}

func (q *workQueue) insertTask(task []replication.Job, isFirst bool) {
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
		q.tasks.Go(func() { q.runWorker(task, startTime) })
	case isFirst:
		q.queuedTasks = slices.Insert(q.queuedTasks, 0, task)
	default:
		q.queuedTasks = append(q.queuedTasks, task)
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
		for len(task) > 0 {
			startTime.Store(getUptime(time.Now()))
			doneJobs, resultSize := task[:0], 0
			for ; len(task) > 0 && resultSize < maxHeldResultSize; task = task[1:] {
				if job := task[0]; q.executeJob(job) {
					doneJobs, resultSize = append(doneJobs, job), resultSize+getResultSize(job)
				}
			}
			startTime.Store(0)
			q.inbox.postJobs(resultSize, doneJobs...)
		}
	}
}

// getResultSize is zero unless job is a read. The state machines bound the results of the other jobs.
func getResultSize(job replication.Job) int {
	if read, isRead := job.(*replication.ReadJob); isRead {
		return protocol.SumResultSizes(read.Result.Documents)
	}
	return 0
}

// waitForTask returns nil once the node is closed.
func (q *workQueue) waitForTask() (task []replication.Job) {
	q.mutex.Lock()
	if len(q.queuedTasks) > 0 && q.tasks.ctx.Err() == nil {
		task, q.queuedTasks[0], q.queuedTasks = q.queuedTasks[0], nil, q.queuedTasks[1:]
		q.mutex.Unlock()
		return task
	}
	q.idleCount++
	q.mutex.Unlock()
	select {
	case task = <-q.handoff:
	case <-q.tasks.ctx.Done():
	}
	return task
}
