package wal

import "syncset/internal/core/protocol"

// AppendCommitRecord is MarkCommitted without a delay: the next Sync makes the mark durable. It never blocks.
// Only the second round of cluster version 4 calls it.
func (l *Log) AppendCommitRecord(copyID protocol.CopyID, seqNo uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bufferCommitRecord(copyID, seqNo)
}
