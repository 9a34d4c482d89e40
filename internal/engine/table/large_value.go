package table

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"syncset/internal/core/protocol"
	"syncset/internal/resources"
)

const (
	// ValuePrefixSize is how much of a large value a cursor returns. It covers the largest header of a value.
	ValuePrefixSize = 64 + protocol.MaxOriginSize
	// largeValueOverheadSize approximates the memory of a cached LargeValue without its records.
	largeValueOverheadSize = 256
)

// ErrNotBounded reports that a bounded read would have to wait for memory, or to exceed Limits.MaxBoundedChunkSize.
var ErrNotBounded = errors.New("the read needs a large chunk")

// LargeValue is the last value of a chunk above Limits.LargeChunkSize. No other value of a chunk can be large,
// because every writer ends the chunk after one. It is safe for concurrent use.
type LargeValue struct {
	// Size is that of the whole value.
	Size int

	table  *Table
	handle block.Handle
	// records is the chunk, with at most ValuePrefixSize bytes of the value.
	records []byte
	// decoded spares Use a second decompression until the next garbage collection.
	decoded atomic.Pointer[weak.Pointer[[]byte]]
}

// memoryBudget bounds the bytes of concurrent allocations. One that exceeds it runs alone.
type memoryBudget struct {
	size      int64
	available *semaphore.Weighted
}

func newMemoryBudget(size int64) memoryBudget {
	return memoryBudget{size: max(size, 1), available: semaphore.NewWeighted(max(size, 1))}
}

// largeChunks has the memory for a Cache's large chunks. A goroutine reserves storedBudget before
// decodedBudget, and each at most once, so it cannot deadlock.
type largeChunks struct {
	storedBudget, decodedBudget memoryBudget

	// values spares most reads of small records and of value prefixes the decompression of their large chunk.
	mutex         sync.Mutex
	values        *simplelru.LRU[chunkID, *LargeValue]
	size, maxSize int64
}

type chunkID struct{ cacheID, offset uint64 }

func newLargeChunks(memorySize int64) *largeChunks {
	l := &largeChunks{storedBudget: newMemoryBudget(memorySize * 3 / 8), decodedBudget: newMemoryBudget(memorySize * 3 / 8), maxSize: memorySize / 4}
	// NewLRU fails only for a count that is not positive.
	l.values, _ = simplelru.NewLRU(math.MaxInt, func(_ chunkID, value *LargeValue) { l.size -= value.getCachedSize() })
	return l
}

func (v *LargeValue) getCachedSize() int64 {
	return int64(cap(v.records) + largeValueOverheadSize)
}

func (l *largeChunks) getValue(id chunkID) *LargeValue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	value, _ := l.values.Get(id)
	return value
}

func (l *largeChunks) addValue(id chunkID, value *LargeValue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values.Remove(id)
	l.values.Add(id, value)
	for l.size += value.getCachedSize(); l.size > l.maxSize; {
		l.values.RemoveOldest()
	}
}

// reserveMemory waits until budget has size bytes, unless isBounded is set.
func (c *Cache) reserveMemory(budget *memoryBudget, size int, isBounded bool) (release func(), err error) {
	weight := min(int64(size), budget.size)
	if !isBounded {
		err = budget.available.Acquire(context.Background(), weight)
	} else if size > c.limits.MaxBoundedChunkSize || !budget.available.TryAcquire(weight) {
		err = ErrNotBounded
	}
	return func() { budget.available.Release(weight) }, err
}

// loadLargeValue returns the large chunk at handle. A sequential scan always reads the file, which validates it.
func (t *Table) loadLargeValue(reader *sharedReader, handle block.Handle, selection Selection) (*LargeValue, error) {
	id := chunkID{t.cacheID, handle.Offset}
	if cached := t.cache.large.getValue(id); cached != nil && !selection.IsSequential {
		return cached, nil
	} else if selection.IsMemoryOnly {
		return nil, ErrNotCached
	}
	v := &LargeValue{table: t, handle: handle}
	err := v.decodeChunk(reader, selection.IsBounded, func(records, value []byte) { v.records, v.Size = records, len(value) })
	if err == nil && !selection.IsSequential {
		t.cache.large.addValue(id, v)
	}
	return v, err
}

// Use calls use with the whole value, which is immutable. Its memory is reserved during the call, which
// must not read a table. The table's file must still exist.
func (v *LargeValue) Use(isBounded bool, use func(value []byte)) error {
	if value := v.decoded.Load().Value(); value != nil {
		release, err := v.table.cache.reserveMemory(&v.table.cache.large.decodedBudget, v.Size, isBounded)
		if err == nil {
			defer release()
			use(*value)
		}
		return err
	}
	reader, err := v.table.acquireReader(false)
	if err != nil {
		return err
	}
	defer reader.releaseReader()
	if err := v.decodeChunk(reader, isBounded, func(_, value []byte) { use(value) }); err != nil {
		return fmt.Errorf("table %s: %w", v.table.Path, err)
	}
	return nil
}

// decodeChunk bypasses Pebble's allocator, whose memory the garbage collector cannot see.
func (v *LargeValue) decodeChunk(reader *sharedReader, isBounded bool, use func(records, value []byte)) error {
	c := v.table.cache
	releaseStored, err := c.reserveMemory(&c.large.storedBudget, int(v.handle.Length), isBounded)
	if err != nil {
		return err
	}
	releaseStored = sync.OnceFunc(releaseStored)
	defer releaseStored()
	data := resources.AllocateBuffer(int(v.handle.Length) + block.TrailerLen)
	if err := reader.readDataBlock(v.handle, data, false); err != nil {
		return err
	}
	stored, err := getStoredChunk(&rowblk.Iter{}, data[:v.handle.Length])
	if err != nil {
		return err
	}
	releaseDecoded, err := c.reserveMemory(&c.large.decodedBudget, getDecodedSize(stored), isBounded)
	if err != nil {
		return err
	}
	defer releaseDecoded()
	var chunk []byte
	resources.ReserveHeap(getDecodedSize(stored), func() { chunk, err = decompressChunk(nil, stored) })
	releaseStored()
	if err != nil {
		return err
	}
	records, value, err := truncateLastValue(chunk)
	if err == nil {
		v.decoded.Store(new(weak.Make(&value)))
		use(records, value)
	}
	return err
}

// truncateLastValue returns a copy of chunk whose last value has at most ValuePrefixSize bytes, and that whole value.
func truncateLastValue(chunk []byte) (records, value []byte, err error) {
	var key []byte
	for start, remainder := 0, chunk; ; start = len(chunk) - len(remainder) {
		if key, value, remainder, err = cutRecord(remainder, key); err != nil {
			return nil, nil, err
		} else if len(remainder) == 0 {
			return slices.Concat(chunk[:start], appendRecord(nil, "", protocol.ViewKey(key), value[:min(len(value), ValuePrefixSize)])), value, nil
		}
	}
}
