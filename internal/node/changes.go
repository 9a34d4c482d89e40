package node

import (
	"errors"
	"slices"
	"sync"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/wal"
)

// logEntrySizeEstimate turns a page's limit into the bytes of one log read.
const logEntrySizeEstimate = 512

// shardWatchers passes the primaries' change notices to the requests that wait for them.
type shardWatchers struct {
	mutex    sync.Mutex
	channels map[protocol.ShardID][]chan<- protocol.ShardID
}

// WatchShards implements service.Backend.
func (n *Node) WatchShards(shards []protocol.ShardID) (notices <-chan protocol.ShardID, stopWatching func()) {
	w, channel := &n.loop.watchers, make(chan protocol.ShardID, 2*len(shards))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.channels == nil {
		w.channels = map[protocol.ShardID][]chan<- protocol.ShardID{}
	}
	for _, shard := range shards {
		w.channels[shard] = append(w.channels[shard], channel)
	}
	return channel, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, shard := range shards {
			w.channels[shard] = slices.DeleteFunc(w.channels[shard], func(other chan<- protocol.ShardID) bool { return other == channel })
			if len(w.channels[shard]) == 0 {
				delete(w.channels, shard)
			}
		}
	}
}

func (l *eventLoop) ReportShardChange(shard protocol.ShardID) {
	l.watchers.mutex.Lock()
	defer l.watchers.mutex.Unlock()
	for _, channel := range l.watchers.channels[shard] {
		select {
		case channel <- shard:
		default:
		}
	}
}

// executeScan reads a page of changes from the log if that still has it, and anything else from the engine.
func (n *Node) executeScan(job *replication.ReadJob) (protocol.ReadResult, error) {
	if job.LastLogSeqNo != 0 {
		result, isFound := feed.ReadLog(job.Read, job.LastLogSeqNo, func(fromSeqNo uint64) []protocol.Entry {
			return n.readLog(job.Copy, fromSeqNo, min(int(job.Read.Limit)*logEntrySizeEstimate, int(job.Read.MaxSize)))
		})
		if isFound {
			return result, nil
		}
	}
	return n.engine.Read(job.Copy, job.Read)
}

// readLog returns no entries if the log lacks fromSeqNo or cannot be read.
func (n *Node) readLog(copyID protocol.CopyID, fromSeqNo uint64, maxSize int) []protocol.Entry {
	entries, err := n.log.Load().Read(copyID, fromSeqNo, maxSize)
	if err != nil && !errors.Is(err, wal.ErrTrimmed) {
		n.options.Logger.Warn("log read failed", "copy", copyID, "seq_no", fromSeqNo, "error", err)
	}
	return entries
}
