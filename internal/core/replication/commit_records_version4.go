package replication

import (
	"syncset/internal/core/protocol"
	"syncset/internal/exp"
)

// This file has the second round of cluster version 4. Once no cluster can be at that version, delete it with its callers,
// Storage.AppendCommitRecord, Append.NeedsCommitRecord and AppendReply.RecordedSeqNo.
//
// Release 0.4.0 has no quarantine, and protects only the entries that its log marks as committed. So while a copy may run
// that release, a result is released only after every copy of the required set has fsynced a commit record. That round does
// not delay the commit itself.

// primaryRecords is a primary's progress in the second round.
type primaryRecords struct {
	// recordedCheckpoint bounds the results that were released. It starts at applied, which covers those of earlier terms.
	recordedCheckpoint uint64
	// secondRoundCheckpoint is the highest seq_no whose second round has completed in this term. It is below
	// recordedCheckpoint after the shard gets its first replica.
	secondRoundCheckpoint uint64
}

// followerRecords is what a primary knows about a follower's commit records.
type followerRecords struct {
	// recordedSeqNo is that of the follower's last durable commit record, and requestedRecordSeqNo the one that it must reach.
	recordedSeqNo, requestedRecordSeqNo uint64
}

// replicaRecords is a replica's progress in the second round.
type replicaRecords struct {
	// requestedRecordSeqNo is the highest seq_no for which the primary needs a commit record, and
	// reportedRecordSeqNo the last AppendReply.RecordedSeqNo.
	requestedRecordSeqNo, reportedRecordSeqNo uint64
}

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
	return exp.TwoRounds == 1 && !p.config.IsRestoring && (p.config.TargetCopyCount > 1 || len(p.followers) > 0)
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

// awaitsSecondRound reports whether the batch's results must wait for commit records. Once those are needed, a result that logs
// nothing also waits for those of the entries that were acknowledged after one round.
func (p *primary) awaitsSecondRound(batch *writeBatch) bool {
	return batch.commitSeqNo > p.secondRoundCheckpoint && p.needsCommitRecords()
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

// lacksRecordFsync reports whether the follower's commit records are behind the primary's own.
func (f *follower) lacksRecordFsync() bool {
	return f.recordedSeqNo < min(f.requestedRecordSeqNo, f.primary.commitRecords.syncedSeqNo)
}

// updateRecordedSeqNo follows an accepting reply.
func (f *follower) updateRecordedSeqNo(reply *protocol.AppendReply) (hasAdvanced bool) {
	hasAdvanced, f.recordedSeqNo = reply.RecordedSeqNo > f.recordedSeqNo, max(f.recordedSeqNo, reply.RecordedSeqNo)
	return hasAdvanced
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

// advanceReplicaRecords logs the commit record that the primary has requested. It updates reportedRecordSeqNo, and reports
// whether that needs a reply.
func (c *shardCopy) advanceReplicaRecords() (isReplyDue bool) {
	r := &c.replica
	c.logCommitRecord(r.requestedRecordSeqNo)
	previous := r.reportedRecordSeqNo
	r.reportedRecordSeqNo = min(r.requestedRecordSeqNo, c.commitRecords.syncedSeqNo)
	return r.reportedRecordSeqNo > previous
}
