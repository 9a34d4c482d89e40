package node

import (
	"errors"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
)

// Queries parse JSON, so they never run on the event loop, and their own few workers bound the CPU that they take.
const (
	maxQueryWorkers      = 4
	maxLargeQueryWorkers = 1
)

// setQueryDeadline starts the timeout of a search when its job is first started.
func setQueryDeadline(job *replication.ReadJob) {
	if job.Read.TimeoutMs != 0 && job.QueryDeadline == 0 {
		job.QueryDeadline = time.Since(processStartTime) + time.Duration(job.Read.TimeoutMs)*time.Millisecond
	}
}

// getQueryDeadline returns the zero time for a read without a timeout.
func getQueryDeadline(job *replication.ReadJob) time.Time {
	if job.QueryDeadline == 0 {
		return time.Time{}
	}
	return processStartTime.Add(job.QueryDeadline)
}

// executeQuery gives a small query its result at once. A large one comes back as a scan, and then waits only for other large ones.
func (p *workerPool) executeQuery(job replication.Job) (isDone bool) {
	readJob := job.(*replication.ReadJob)
	result, err := p.engine.ReadUntil(readJob.Copy, readJob.Read, !readJob.IsScan, getQueryDeadline(readJob))
	p.finishQuery(readJob, result, err)
	return true
}

func (e *environment) finishQuery(job *replication.ReadJob, result protocol.ReadResult, err error) {
	job.Result, job.HasFailed, job.NeedsScan = result, err != nil, errors.Is(err, engine.ErrNeedsScan)
	if result.Query != nil {
		e.options.Recorder.ObserveQuery(result.Query.MalformedCount)
	}
}
