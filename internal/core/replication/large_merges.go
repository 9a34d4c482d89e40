package replication

import (
	"math"
	"slices"

	"syncset/internal/core/protocol"
)

// mergingSeqNo is the largeMerges.commitSeqNo of a merge that the driver has not finished.
const mergingSeqNo = math.MaxUint64

// largeMerges counts the documents that a primary's large updates have produced, until they commit. An update is
// admitted by the size of its request, which says nothing about them.
type largeMerges struct {
	size        int
	commitSeqNo uint64
}

// startLargeMerge charges the mergeSize bytes that the job will produce, or else refuses its largest update. As in
// exceedsPendingSize, a shard that needs little is exempt from the node's limit.
func (job *LookupJob) startLargeMerge(mergeSize int) (isStarted bool) {
	p := job.primary
	budget, size := &p.manager.mergeBudget, p.largeMerges.size+mergeSize
	if budget.ChargeShare(int64(mergeSize), size, p.manager.primaryCount) && job.refuseLargestUpdate() {
		budget.Charge(-int64(mergeSize))
		return false
	}
	p.largeMerges = largeMerges{size: size, commitSeqNo: mergingSeqNo}
	return true
}

// releaseLargeMerges returns their size to the budget if seqNo covers them.
func (p *primary) releaseLargeMerges(seqNo uint64) {
	if p.largeMerges.size > 0 && seqNo >= p.largeMerges.commitSeqNo {
		p.manager.mergeBudget.Charge(-int64(p.largeMerges.size))
		p.largeMerges = largeMerges{}
	}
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
	batchIndex := 0
	for writeIndex += p.evaluation.nextItem; writeIndex >= len(p.queuedWrites[batchIndex].writes); batchIndex++ {
		writeIndex -= len(p.queuedWrites[batchIndex].writes)
	}
	if batchIndex == 0 && p.evaluation.nextItem > 0 {
		return false
	}
	p.refuseBatch(&p.queuedWrites[batchIndex], protocol.AttemptOverloaded, false)
	p.queuedWrites, p.lookupCount = slices.Delete(p.queuedWrites, batchIndex, batchIndex+1), 0
	return true
}
