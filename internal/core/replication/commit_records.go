package replication

import (
	"syncset/internal/core/protocol"
)

// After a crash, a copy protects only the entries that its log marks as committed. Two old disks can start a history
// without the others, and the copy would discard those without an alarm. So a result is released only after a second
// round, in which every copy of the required set fsyncs a commit record. That round does not delay the commit itself.

// commitRecords is a copy's progress in marking its entries as committed.
type commitRecords struct {
	// loggedSeqNo is that of the latest commit record, and syncedSeqNo that of the latest durable one.
	loggedSeqNo, syncedSeqNo uint64
}

// logCommitRecord marks the copy's durable entries through seqNo as committed, in the log's next batch.
func (c *shardCopy) logCommitRecord(seqNo uint64) {
	if seqNo = min(seqNo, c.persisted); seqNo > c.commitRecords.loggedSeqNo {
		m := c.manager
		c.commitRecords.loggedSeqNo = seqNo
		m.effects.AppendCommitRecord(c.id, seqNo)
		m.unsyncedWrites = append(m.unsyncedWrites, unsyncedWrite{batch: m.logBatch, copy: c, seqNo: seqNo, isCommitRecord: true})
	}
}

// needsCommitRecords excludes a restoring shard. It admits no write, and a restart would apply the marked entries,
// which defersApplying must prevent. It also excludes a shard without replicas, which no other copy can continue. There,
// a stop between the rounds would flush the write, and no copy would have its request id for the retry.
func (p *primary) needsCommitRecords() bool {
	return !p.config.IsRestoring && (p.config.TargetCopyCount > 1 || len(p.followers) > 0)
}

// advanceRecordedCheckpoint logs the primary's own commit record, and raises recordedCheckpoint to what
// every copy in the required set has durably marked as committed.
func (p *primary) advanceRecordedCheckpoint() {
	checkpoint := p.applied.SeqNo
	if p.needsCommitRecords() {
		p.logCommitRecord(p.committed)
		checkpoint = min(checkpoint, p.commitRecords.syncedSeqNo)
		for _, f := range p.followers {
			if f.isRequired() {
				checkpoint = min(checkpoint, f.recordedSeqNo)
			}
		}
		p.secondRoundCheckpoint = max(p.secondRoundCheckpoint, checkpoint)
	}
	p.recordedCheckpoint = max(p.recordedCheckpoint, checkpoint)
}

// isReleasable reports whether the batch's results may be sent. Once commit records are needed, a result that logs
// nothing also waits for those of the entries that were acknowledged after one round.
func (p *primary) isReleasable(batch *writeBatch) bool {
	if p.needsCommitRecords() {
		return batch.commitSeqNo <= p.secondRoundCheckpoint
	}
	return batch.commitSeqNo <= p.recordedCheckpoint
}

// updateRecordRequest reports whether the follower must be told of a new global checkpoint at once.
func (f *follower) updateRecordRequest() (isDue bool) {
	previous := f.requestedRecordSeqNo
	if f.requestedRecordSeqNo = 0; f.isRequired() && f.primary.needsCommitRecords() {
		f.requestedRecordSeqNo = f.primary.committed
	}
	return f.requestedRecordSeqNo > previous && f.hasPendingRecord()
}

func (f *follower) hasPendingRecord() bool {
	return f.recordedSeqNo < f.requestedRecordSeqNo
}

// lacksAcknowledgedRecord reports whether an acknowledged write could look uncommitted on the follower's disk.
func (f *follower) lacksAcknowledgedRecord() bool {
	return f.primary.needsCommitRecords() && f.recordedSeqNo < f.primary.recordedCheckpoint
}

// acceptRecordRequest follows the acceptance of message.
func (r *replica) acceptRecordRequest(message *protocol.Append) {
	if message.NeedsCommitRecord {
		r.requestedRecordSeqNo = max(r.requestedRecordSeqNo, min(message.GlobalCheckpoint, r.matched))
	}
}
