package apitest

import (
	"maps"
	"slices"

	"syncset/internal/core/feed"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/service/feedwatch"
)

// WatchShards implements service.Backend. Every notice is lost, and no status outlives its request.
func (*Backend) WatchShards(first protocol.ShardID, shardCount int) *feedwatch.Watch {
	return new(feedwatch.Registry).WatchShards(first, shardCount)
}

// readChanges has no log, so every page is in key order.
func (s *shard) readChanges(read *protocol.Read) protocol.ReadResult {
	scan := func(afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error) {
		for _, key := range slices.Sorted(maps.Keys(s.documents)) {
			if stored := s.documents[key]; key > afterKey && stored.SeqNo > afterSeqNo && stored.SeqNo <= throughSeqNo && !visit(&stored) {
				break
			}
		}
		return partition.Summary{Applied: protocol.Position{SeqNo: protocol.FirstWriteSeqNo + s.writeCount - 1}, DocumentCount: s.countLiveDocuments()}, nil
	}
	result, _ := feed.ScanWindow(read, scan, func(stored *protocol.Document) protocol.Document { return *stored })
	return result
}
