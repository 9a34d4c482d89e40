package catalog

import (
	"runtime"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestCacheEntryEndsWithItsSettings(t *testing.T) {
	var cache settingsCache[uint32]
	computeCount := 0
	getShardCount := func(index *protocol.Index) uint32 {
		computeCount++
		return index.Settings.ShardCount
	}
	for shardCount := range uint32(3) {
		index := &protocol.Index{Uuid: "uuid", Settings: &protocol.IndexSettings{ShardCount: shardCount}}
		if first, second := cache.getValue(index, getShardCount), cache.getValue(index, getShardCount); first != shardCount || second != shardCount || computeCount != int(shardCount)+1 {
			t.Fatalf("the values are %d and %d after %d computations, expected %d after one more", first, second, computeCount, shardCount)
		}
	}
	for deadline := time.Now().Add(time.Minute); ; runtime.GC() {
		if _, isCached := cache.entries.Load("uuid"); !isCached {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the entry outlives its settings")
		}
	}
}
