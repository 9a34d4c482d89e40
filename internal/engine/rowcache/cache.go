// Package rowcache caches the results of table reads: the record of one key, or all records of one
// routing prefix. A hit costs no iterator, and a row takes less memory than the blocks that hold it.
package rowcache

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"syncset/internal/core/protocol"
)

// entryOverheadSize approximates the memory of one entry without its row.
const entryOverheadSize = 160

// Cache evicts the least recently used rows of its partitions. It is safe for concurrent use.
type Cache struct {
	mutex            sync.Mutex
	rows             *simplelru.LRU[rowID, Row]
	size, maxSize    int64
	removalBatchSize int
}

type rowID struct {
	partition *Partition
	hash      uint64
}

// New returns a cache of at most maxSize bytes. EndChange blocks its readers for removalBatchSize rows at a time.
func New(maxSize int64, removalBatchSize int) *Cache {
	c := &Cache{maxSize: maxSize, removalBatchSize: removalBatchSize}
	// NewLRU fails only for a count that is not positive.
	c.rows, _ = simplelru.NewLRU(math.MaxInt, func(id rowID, row Row) {
		c.size -= getEntrySize(row)
		id.partition.rowCount--
	})
	return c
}

func getEntrySize(row Row) int64 {
	return int64(cap(row) + entryOverheadSize)
}

// Partition holds the rows of one copy. A reader takes GetVersion before it captures the tables,
// and can use the partition only until those change.
type Partition struct {
	cache   *Cache
	version atomic.Uint64
	// rowCount is guarded by the cache's mutex.
	rowCount int
}

// NewPartition returns an empty partition.
func (c *Cache) NewPartition() *Partition {
	return &Partition{cache: c}
}

// GetVersion returns a number that BeginChange and EndChange increase.
func (p *Partition) GetVersion() uint64 {
	return p.version.Load()
}

// GetRow returns the immutable row of key, which has the given hash, or nil.
func (p *Partition) GetRow(version, hash uint64, key protocol.Key) Row {
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	if row, isFound := p.cache.rows.Get(rowID{p, hash}); isFound && version == p.GetVersion() && row.getKey() == key {
		return row
	}
	return nil
}

// AddRow caches row, which must not be modified afterwards, unless version is obsolete.
func (p *Partition) AddRow(version, hash uint64, row Row) {
	c := p.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version != p.GetVersion() || c.rows.Contains(rowID{p, hash}) {
		return
	}
	c.rows.Add(rowID{p, hash}, row)
	p.rowCount++
	for c.size += getEntrySize(row); c.size > c.maxSize; {
		c.rows.RemoveOldest()
	}
}

// BeginChange must precede a change of the tables. It keeps rows of the new tables from the readers
// that started earlier. Until EndChange returns, later readers get rows of the old or the new tables.
func (p *Partition) BeginChange() {
	p.version.Add(1)
}

// EndChange removes the rows with the given hashes, once readers capture only the new tables.
func (p *Partition) EndChange(hashLists ...[]uint64) {
	p.version.Add(1)
	for _, hashes := range hashLists {
		for batch := range slices.Chunk(hashes, p.cache.removalBatchSize) {
			if p.removeRows(batch) == 0 {
				return
			}
		}
	}
}

// removeRows returns the number of remaining rows.
func (p *Partition) removeRows(hashes []uint64) int {
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	for _, hash := range hashes {
		p.cache.rows.Remove(rowID{p, hash})
	}
	return p.rowCount
}

// RemoveAll is EndChange for a change of any rows.
func (p *Partition) RemoveAll() {
	p.version.Add(1)
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	if p.rowCount == 0 {
		return
	}
	for _, id := range p.cache.rows.Keys() {
		if id.partition == p {
			p.cache.rows.Remove(id)
		}
	}
}
