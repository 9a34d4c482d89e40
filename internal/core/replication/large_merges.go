package replication

import (
	"math"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
)

// mergingSeqNo is the largeMerges.commitSeqNo of a merge that the driver has not finished.
const mergingSeqNo = math.MaxUint64

// maxRefusedKeyCount bounds largeMerges.refusedSizes.
const maxRefusedKeyCount = 64

// maxUpdateQueueDelay is how long an update may wait behind large merges. A sender retries an overloaded shard for as long, so
// a second refusal ends the request well before the default timeout.
const maxUpdateQueueDelay = 2 * time.Second

// largeMerges counts the documents that a primary's large updates have produced, until they commit. An update is
// admitted by the size of its request, which says nothing about them.
type largeMerges struct {
	size        int
	commitSeqNo uint64
	// refusedSizes has the merge sizes of recently refused updates, so that their retries need no lookup.
	refusedSizes map[protocol.Key]int
}

func (p *primary) getLargeMergeSize() int {
	if p.applied.SeqNo >= p.largeMerges.commitSeqNo {
		return 0
	}
	return p.largeMerges.size
}

// hasMergeSpace reports whether the primary may produce mergeSize more bytes. As in exceedsPendingSize, a shard
// that needs little is exempt from the node's limit. It reads the copies of all stripes, so it must run exclusively.
func (p *primary) hasMergeSpace(mergeSize int) bool {
	budget := flowcontrol.Budget{TotalSize: p.manager.budget.TotalSize}
	usedSize := 0
	for _, c := range p.manager.orderedCopies {
		if c.primary != nil {
			usedSize += c.primary.getLargeMergeSize()
		}
	}
	if usedSize == 0 {
		return true // A merge that exceeds the budget runs alone.
	}
	// Replicas hold the documents of other nodes' updates until they commit.
	for _, c := range p.manager.orderedCopies {
		if c.primary == nil {
			usedSize += c.log.size
		}
	}
	// The budget is rounded to the nearest whole document. Small merges must not starve one that exceeds the budget.
	budget.Charge(int64(usedSize) + min(int64(mergeSize), budget.TotalSize)/2)
	return !budget.IsShareExceeded(p.getLargeMergeSize()+mergeSize, p.manager.primaryCount, 1)
}

// refuseLargestUpdate refuses the batch that has the job's largest update, so that the shard's other writes do not
// wait for memory. A batch of which a part is evaluated must continue, and the result is then false.
func (job *LookupJob) refuseLargestUpdate() (isRefused bool) {
	p, writeIndex, largestSize := job.primary, 0, 0
	for i := range job.Writes {
		size := len(job.Documents[i].Source) + len(job.Writes[i].Source) + len(job.Writes[i].Upsert)
		if job.Writes[i].Action == protocol.ActionUpdate && size > largestSize {
			writeIndex, largestSize = i, size
		}
	}
	batchIndex, key := 0, job.Writes[writeIndex].Key
	for writeIndex += p.evaluation.nextItem; writeIndex >= len(p.queuedWrites[batchIndex].writes); batchIndex++ {
		writeIndex -= len(p.queuedWrites[batchIndex].writes)
	}
	if batchIndex == 0 && p.evaluation.nextItem > 0 {
		return false
	}
	if p.largeMerges.refusedSizes == nil || len(p.largeMerges.refusedSizes) >= maxRefusedKeyCount {
		p.largeMerges.refusedSizes = map[protocol.Key]int{}
	}
	p.largeMerges.refusedSizes[protocol.Key(strings.Clone(string(key)))] = largestSize
	p.refuseMerge(&p.queuedWrites[batchIndex])
	p.queuedWrites, p.lookupCount = slices.Delete(p.queuedWrites, batchIndex, batchIndex+1), 0
	return true
}

// refuseMerge refuses a batch that is not evaluated yet. Like admitRetry, it ends the sender's doubt if no earlier
// attempt was logged. Otherwise a retry that never finds merge space would have an unknown outcome.
func (p *primary) refuseMerge(batch *writeBatch) {
	request := batch.getRequestID()
	isFenced := batch.inDoubtSince != 0 && p.history.isCompleteFor(request, batch.inDoubtSince) && p.isNoopCommitted() &&
		len(p.findLoggedWrites(batch.caller.node, request)) == 0
	p.refuseBatch(batch, protocol.AttemptOverloaded, isFenced)
}

// isRefusedUpdate reports whether write repeats an update that has lacked merge space.
func (p *primary) isRefusedUpdate(write protocol.Write) bool {
	return write.Action == protocol.ActionUpdate && p.largeMerges.refusedSizes[write.Key] > p.manager.options.MaxInlineMergeSize
}

// hasRefusedUpdate reports whether refuseRepeatedUpdates needs hasMergeSpace.
func (p *primary) hasRefusedUpdate() bool {
	return len(p.largeMerges.refusedSizes) > 0 &&
		slices.ContainsFunc(p.queuedWrites, func(batch writeBatch) bool { return slices.ContainsFunc(batch.writes, p.isRefusedUpdate) })
}

// refuseRepeatedUpdates refuses the queued batches whose updates are known to exceed the merge space, before a
// lookup loads their documents again. No lookup may be running.
func (p *primary) refuseRepeatedUpdates() {
	refusedSizes := p.largeMerges.refusedSizes
	lacksSpace := func(write protocol.Write) bool {
		return p.isRefusedUpdate(write) && !p.hasMergeSpace(refusedSizes[write.Key])
	}
	// A partly evaluated first batch must continue.
	for i := min(p.evaluation.nextItem, 1); i < len(p.queuedWrites) && len(refusedSizes) > 0; {
		batch := &p.queuedWrites[i]
		if slices.ContainsFunc(batch.writes, lacksSpace) {
			p.refuseMerge(batch)
			p.queuedWrites = slices.Delete(p.queuedWrites, i, i+1)
			continue
		}
		for j := range batch.writes {
			delete(refusedSizes, batch.writes[j].Key)
		}
		i++
	}
}

// refuseDelayedUpdates bounds the queue in time, which the size of its requests does not. A batch that is still queued at its
// sender's deadline has an unknown outcome. The first batch is next, and may be partly evaluated. No lookup may be running.
func (p *primary) refuseDelayedUpdates() {
	remaining := slices.DeleteFunc(p.queuedWrites[1:], func(batch writeBatch) bool {
		isRefused := p.manager.now-batch.queueTime >= maxUpdateQueueDelay &&
			slices.ContainsFunc(batch.writes, func(write protocol.Write) bool { return write.Action == protocol.ActionUpdate })
		if isRefused {
			p.refuseMerge(&batch)
		}
		return isRefused
	})
	p.queuedWrites = p.queuedWrites[:1+len(remaining)]
}
