package replication

import (
	"slices"

	"syncset/internal/core/protocol"
)

// maxLookupWriteCount bounds the writes of the batches that share one LookupJob.
const maxLookupWriteCount = 1024

// startLookup reads the engine for the queued writes. One job at a time keeps them in order.
func (p *primary) startLookup() {
	if p.lookupCount > 0 || len(p.queuedWrites) == 0 {
		return
	}
	if p.applied == p.log.getLast() {
		p.mergedSize = 0
	} else if p.mergedSize >= p.host.options.MaxMergeSize {
		return
	}
	writes := slices.Clip(p.queuedWrites[0].writes[p.evaluation.nextItem:])
	for p.lookupCount = 1; p.lookupCount < len(p.queuedWrites) && len(writes) < maxLookupWriteCount; p.lookupCount++ {
		writes = append(writes, p.queuedWrites[p.lookupCount].writes...)
	}
	p.lookupFloor = p.applied.SeqNo
	p.host.effects.StartLookup(&LookupJob{Copy: p.id, Writes: writes, primary: p})
}

func (job *LookupJob) finishJob() {
	p := job.primary
	if !p.isActive() {
		return
	}
	p.markDirty()
	if job.HasFailed || p.isSealed() {
		p.refuseQueuedWrites()
		return
	}
	if !job.NeedsMerge {
		mergeSize := job.limitMergeSize()
		if p.mergedSize += mergeSize; mergeSize > p.host.options.MaxInlineMergeSize {
			job.NeedsMerge = true
			p.host.effects.StartLookup(job)
			return
		}
	}
	p.lookupCount = 0
	p.evaluateQueuedWrites(job.Documents, job.merges)
}

// limitMergeSize ends the job with the update at which the merged documents reach MaxMergeSize, and
// returns an upper bound of their size. If there is an update, it also brings Documents up to date with
// the log's tail.
func (job *LookupJob) limitMergeSize() (mergeSize int) {
	job.Writes = job.Writes[:len(job.Documents)]
	if !slices.ContainsFunc(job.Writes, func(write protocol.Write) bool { return write.Action == protocol.ActionUpdate }) {
		return 0
	}
	count, addedSizes := 0, map[protocol.Key]int{}
	for ; count < len(job.Writes) && mergeSize < job.primary.host.options.MaxMergeSize; count++ {
		write, stored := &job.Writes[count], &job.Documents[count]
		job.primary.loadFromTail(write.Key, stored)
		if addedSizes[write.Key] += len(write.Source) + len(write.Upsert); write.Action == protocol.ActionUpdate {
			mergeSize += len(stored.Source) + addedSizes[write.Key]
		}
	}
	job.Writes, job.Documents = job.Writes[:count], job.Documents[:count]
	return mergeSize
}

// loadFromTail replaces stored if the log's tail has an entry for key.
func (p *primary) loadFromTail(key protocol.Key, stored *protocol.Document) {
	if seqNo, isInTail := p.latestSeqNos[key]; isInTail {
		*stored = p.log.getEntry(seqNo).ToDocument()
	}
}
