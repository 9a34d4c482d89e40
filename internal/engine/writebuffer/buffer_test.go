package writebuffer

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func listKeys(records Records) (keys []protocol.Key) {
	for i := range records.GetCount() {
		key, _ := records.GetRecord(i)
		keys = append(keys, key)
	}
	return keys
}

// There are enough routing values for collisions of their 32-bit hashes, and ids that differ only
// in their number of trailing zero bytes.
func TestBufferMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	buffer := Buffer{ChunkSizes: ChunkSizes{Min: 1 << 10, Max: 128 << 10}}
	values, keysByRouting := map[protocol.Key]string{}, map[protocol.Key][]protocol.Key{}
	for i := range 300_000 {
		key := protocol.NewKey(strconv.Itoa(random.IntN(1_000_000)), strconv.Itoa(random.IntN(3)))
		if i%100 == 0 {
			key = protocol.NewKey("hot", strconv.Itoa(random.IntN(3))+strings.Repeat("\x00", random.IntN(100)))
		}
		values[key] = "header" + strconv.Itoa(i)
		buffer.Put(key, []byte("header"), []byte(strconv.Itoa(i)))
	}
	keys := slices.Sorted(maps.Keys(values))
	for _, key := range keys {
		if actual := string(buffer.Get(key)); actual != values[key] || buffer.Get(key+"x") != nil {
			t.Fatalf("Get(%q) returned %q, expected %q and no longer key", key, actual, values[key])
		}
		keysByRouting[key.GetRoutingPrefix()] = append(keysByRouting[key.GetRoutingPrefix()], key)
	}
	for prefix, expected := range keysByRouting {
		if actual := listKeys(buffer.SelectRouting(prefix).SortAfter("")); !slices.Equal(actual, expected) {
			t.Fatalf("SelectRouting(%q) returned %q, expected %q", prefix, actual, expected)
		}
	}
	selected := buffer.SelectAll()
	buffer.Put(protocol.NewKey("later", "1"), nil, []byte("{}"))
	if !slices.Equal(listKeys(selected.SortAfter(keys[9])), keys[10:]) {
		t.Fatal("SortAfter does not return the selected keys in order")
	}
}
