package wal

import (
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
)

// commitRecordDelay is how long a committed seq_no waits for an append of its copy to carry it, and
// then how long its own record waits for a batch. With the primary's CheckpointDelay and a sync, both must fit in the
// 250 ms that docs/guarantees.md states.
const commitRecordDelay = 80 * time.Millisecond

// commitState requires Log.mutex.
type commitState struct {
	// unloggedSeqNos are the committed seq_nos that no record has yet.
	unloggedSeqNos map[protocol.CopyID]uint64
	// lastRecordNumber is that of the latest commit record.
	lastRecordNumber uint64
	isTimerSet       bool
}

// MarkCommitted records soon that the copy's synced entries through seqNo are final. Otherwise a crash would
// make the last entries of an idle copy look uncommitted, and any primary could discard them. It never blocks.
func (l *Log) MarkCommitted(copyID protocol.CopyID, seqNo uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commits.unloggedSeqNos[copyID] = seqNo
	if !l.commits.isTimerSet {
		l.commits.isTimerSet = true
		time.AfterFunc(commitRecordDelay, l.bufferCommitRecords)
	}
}

// bufferCommitRecord adds no record if an earlier one or the engine covers seqNo. It requires l.mutex.
func (l *Log) bufferCommitRecord(copyID protocol.CopyID, seqNo uint64) (isBuffered bool) {
	state := l.copies[copyID]
	if state == nil || seqNo <= max(state.committedSeqNo, state.flushedSeqNo) {
		return false
	}
	state.committedSeqNo = seqNo
	l.bufferRecord(recordHeader{kind: kindRetain, shard: state.shard, copyID: copyID, committed: seqNo}, nil)
	return true
}

func (l *Log) bufferCommitRecords() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.syncedRecordCount < l.commits.lastRecordNumber {
		channels.SendSignal(l.writerWakeup)
	}
	l.commits.isTimerSet = false
	for copyID, seqNo := range l.commits.unloggedSeqNos {
		if l.bufferCommitRecord(copyID, seqNo) {
			l.commits.lastRecordNumber, l.commits.isTimerSet = l.appendedRecordCount, true
		}
	}
	clear(l.commits.unloggedSeqNos)
	if l.commits.isTimerSet {
		time.AfterFunc(commitRecordDelay, l.bufferCommitRecords)
	}
}
