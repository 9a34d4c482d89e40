package node

import (
	"errors"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/wal"
)

// logEntrySizeEstimate turns a page's limit into the bytes of one log read.
const logEntrySizeEstimate = 512

// executeScan reads a page of changes from the log if that still has it, and anything else from the engine.
func (p *workerPool) executeScan(job *replication.ReadJob) (protocol.ReadResult, error) {
	if job.LastLogSeqNo != 0 {
		result, isFound := feed.ReadLog(job.Read, job.LastLogSeqNo, func(fromSeqNo uint64) []protocol.Entry {
			return p.readLog(job.Copy, fromSeqNo, min(int(job.Read.Limit)*logEntrySizeEstimate, int(job.Read.MaxSize)))
		})
		if isFound {
			return result, nil
		}
	}
	return p.engine.ReadUntil(job.Copy, job.Read, false, getQueryDeadline(job))
}

// readLog returns no entries if the log lacks fromSeqNo or cannot be read.
func (p *workerPool) readLog(copyID protocol.CopyID, fromSeqNo uint64, maxSize int) []protocol.Entry {
	entries, err := p.log.Read(copyID, fromSeqNo, maxSize)
	if err != nil && !errors.Is(err, wal.ErrTrimmed) {
		p.options.Logger.Warn("log read failed", "copy", copyID, "seq_no", fromSeqNo, "error", err)
	}
	return entries
}
