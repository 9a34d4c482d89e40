package node

import (
	"errors"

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
	var err error
	switch {
	case readJob.Read.Routing == "" && readJob.Scope == nil && !p.confirmOtherShards(readJob):
		return false
	case readJob.Read.Routing == "":
		readJob.Result, err = p.executeIndexedQuery(readJob)
	case readJob.IsScan:
		readJob.Result, err = p.engine.Read(readJob.Copy, readJob.Read)
	default:
		readJob.Result, err = p.engine.ReadBounded(readJob.Copy, readJob.Read)
	}
	readJob.HasFailed, readJob.NeedsScan = err != nil, errors.Is(err, engine.ErrNeedsScan)
	if result := readJob.Result.Query; result != nil {
		p.options.Recorder.ObserveQuery(result.MalformedCount)
	}
	return true
}
