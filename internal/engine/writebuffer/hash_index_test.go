package writebuffer

import (
	"strconv"
	"testing"

	"syncset/internal/core/protocol"
)

func TestLargeIndexKeepsAllKeysInSmallTables(t *testing.T) {
	const keyCount, keysPerRouting = 100_000, 4
	buffer := Buffer{ChunkSizes: ChunkSizes{Min: 1 << 10, Max: 1 << 20}}
	getKey := func(index int) protocol.Key {
		return protocol.NewKey(strconv.Itoa(index/keysPerRouting), strconv.Itoa(index))
	}
	for index := range keyCount {
		buffer.Put(getKey(index), nil, []byte(strconv.Itoa(index)))
	}
	for index := range keyCount {
		key := getKey(index)
		value, recordCount := buffer.Get(key), buffer.SelectRouting(key.GetRoutingPrefix()).GetCount()
		if string(value) != strconv.Itoa(index) || recordCount != keysPerRouting {
			t.Fatalf("key %d has value=%q and %d records of its routing value, expected its index and %d", index, value, recordCount, keysPerRouting)
		}
		if slotCount := len(buffer.byKey.getTable(computeHash(key)).slots); slotCount > splitSlotCount {
			t.Fatalf("key %d is in a table of %d slots, expected at most %d", index, slotCount, splitSlotCount)
		}
	}
}
