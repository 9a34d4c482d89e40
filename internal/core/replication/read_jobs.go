package replication

import (
	"syncset/internal/core/protocol"
)

const (
	// maxReadJobCount bounds a node's unfinished ReadJobs.
	maxReadJobCount = 1 << 14
	// maxRunningScanCount bounds the scans that the driver holds, which cannot expire.
	maxRunningScanCount = 4
)

// readTracker holds a node's confirmed reads until they are answered. A sender never cancels a read, but
// repeats a refused one while its client waits, so a scan that has waited long is refused.
type readTracker struct {
	jobCount int
	// largeReads has the jobs with NeedsScan, which must not wait for the scans of whole shards.
	shardScans, largeReads scanQueue
	// scans holds the waiting and running scans, by request.
	scans map[protocol.RequestID]*ReadJob
}

type scanQueue struct {
	runningCount int
	waiting      []*ReadJob
}

func (h *Host) getScanQueue(job *ReadJob) (queue *scanQueue, maxRunningCount int) {
	if job.Read.ScansShard() {
		return &h.reads.shardScans, maxRunningScanCount
	}
	return &h.reads.largeReads, h.options.MaxLargeReadCount
}

func (p *primary) startRead(confirmed *confirmation) {
	h := p.host
	job := &ReadJob{Copy: p.id, Read: confirmed.read, host: h, caller: confirmed.batch.caller, request: confirmed.batch.getRequestID()}
	switch h.reads.jobCount++; {
	case h.reads.jobCount > maxReadJobCount:
		job.HasFailed = true
		job.sendReply()
	case job.Read.Kind == protocol.ReadChanges && p.serveChanges(job):
		job.sendReply()
	case job.Read.ScansShard():
		h.queueScan(job)
	default:
		h.effects.StartRead(job)
	}
}

// queueScan lets a retry join the scan of an earlier attempt, whose reply the sender would ignore.
// That scan was confirmed after the request started, so its result is valid for the retry.
func (h *Host) queueScan(job *ReadJob) {
	r := &h.reads
	if earlier := r.scans[job.request]; earlier != nil {
		earlier.caller.number = max(earlier.caller.number, job.caller.number)
		r.jobCount--
		return
	}
	if job.request.Number != 0 {
		r.scans[job.request] = job
	}
	job.IsScan, job.queueTime = true, h.now
	queue, maxRunningCount := h.getScanQueue(job)
	queue.waiting = append(queue.waiting, job)
	h.startWaitingScans(queue, maxRunningCount)
}

func (h *Host) startWaitingScans(queue *scanQueue, maxRunningCount int) {
	for len(queue.waiting) > 0 {
		switch job := queue.waiting[0]; {
		case h.now-job.queueTime >= h.getReadTimeout():
			delete(h.reads.scans, job.request)
			job.HasFailed = true
			job.sendReply()
		case queue.runningCount < maxRunningCount:
			queue.runningCount++
			h.effects.StartRead(job)
		default:
			return
		}
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
	}
}

func (job *ReadJob) finishJob() {
	switch h := job.host; {
	case job.IsScan:
		queue, maxRunningCount := h.getScanQueue(job)
		queue.runningCount--
		delete(h.reads.scans, job.request)
		job.sendReply()
		h.startWaitingScans(queue, maxRunningCount)
	case job.NeedsScan:
		h.queueScan(job)
	default:
		job.sendReply()
	}
}

// sendReply replies whatever the copy's role is by now: the engine holds only committed state, and at
// least all that was committed when the read was confirmed.
func (job *ReadJob) sendReply() {
	job.attachProgress()
	reply := protocol.AttemptReply{Status: protocol.AttemptCompleted, ReadResult: job.Result}
	if job.HasFailed {
		reply = protocol.AttemptReply{Status: protocol.AttemptUnavailable}
	}
	job.host.reads.jobCount--
	job.host.sendAttemptReply(job.caller, reply)
}
