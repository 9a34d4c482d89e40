package node

import (
	"slices"
	"sync"

	"syncset/internal/core/protocol"
)

// shardWatchers passes the primaries' change notices to the requests that wait for them.
type shardWatchers struct {
	mutex    sync.Mutex
	channels map[protocol.ShardID][]chan<- protocol.ShardID
}

func newShardWatchers() *shardWatchers {
	return &shardWatchers{channels: map[protocol.ShardID][]chan<- protocol.ShardID{}}
}

// WatchShards implements service.Backend.
func (w *shardWatchers) WatchShards(shards []protocol.ShardID) (notices <-chan protocol.ShardID, stopWatching func()) {
	channel := make(chan protocol.ShardID, 2*len(shards))
	w.mutex.Lock()
	defer w.mutex.Unlock()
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

func (w *shardWatchers) notifyWatchers(shard protocol.ShardID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, channel := range w.channels[shard] {
		select {
		case channel <- shard:
		default:
		}
	}
}
