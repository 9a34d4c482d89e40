package node

import (
	"errors"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
)

// Queries parse JSON, so they never run on the event loop, and their own few workers bound the CPU that they take.
const (
	maxQueryWorkers      = 4
	maxLargeQueryWorkers = 1
)

// executeQuery gives a small query its result at once. A large one comes back as a scan, and then waits only for other large ones.
func (p *workerPool) executeQuery(job replication.Job) (isDone bool) {
	readJob := job.(*replication.ReadJob)
	read := p.engine.ReadBounded
	if readJob.IsScan {
		read = p.engine.Read
	}
	result, err := read(readJob.Copy, readJob.Read)
	p.finishQuery(readJob, result, err)
	return true
}

func (e *environment) finishQuery(job *replication.ReadJob, result protocol.ReadResult, err error) {
	job.Result, job.HasFailed, job.NeedsScan = result, err != nil, errors.Is(err, engine.ErrNeedsScan)
	if result.Query != nil {
		e.options.Recorder.ObserveQuery(result.Query.MalformedCount)
	}
}
