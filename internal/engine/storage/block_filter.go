package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"
)

// Each data block has a Bloom filter of its keys and routing prefixes, as a block property in its index
// entry. A lookup then reads one index block per level, whatever the size of the tables, whereas
// Pebble reads a table's filter whole and has only the prefixes in it. A table without the property
// excludes nothing. A change of the hash or the bit positions needs a new name. See journal/key-filters.md.
const (
	blockFilterName        = "syncset.keys.1"
	blockFilterProbeCount  = 6
	blockFilterBitsPerHash = 10
)

// selectBit returns one of a hash's bits in a filter of filterSize bytes, and the hash for the next bit.
func selectBit(hash uint64, filterSize int) (byteIndex uint64, mask byte, nextHash uint64) {
	position := hash >> 32 * uint64(8*filterSize) >> 32
	return position / 8, 1 << (position % 8), hash * 0x9e3779b97f4a7c15
}

// blockFilterCollector implements pebble.BlockPropertyCollector. Index blocks and tables get an empty filter.
type blockFilterCollector struct {
	// hashes are those of the current data block.
	hashes             []uint64
	previousPrefixHash uint64
}

func newBlockFilterCollector() pebble.BlockPropertyCollector {
	return &blockFilterCollector{}
}

// AddPointKey also receives deletions, so a filter never hides one.
func (c *blockFilterCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if hash := xxh3.Hash(key.UserKey[:getPrefixLength(key.UserKey)]); hash != c.previousPrefixHash || len(c.hashes) == 0 {
		c.hashes, c.previousPrefixHash = append(c.hashes, hash), hash
	}
	c.hashes = append(c.hashes, xxh3.Hash(key.UserKey))
	return nil
}

func (c *blockFilterCollector) FinishDataBlock(buffer []byte) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, (len(c.hashes)*blockFilterBitsPerHash+7)/8)...)
	filter := buffer[start:]
	for _, hash := range c.hashes {
		for range blockFilterProbeCount {
			byteIndex, mask, nextHash := selectBit(hash, len(filter))
			filter[byteIndex] |= mask
			hash = nextHash
		}
	}
	c.hashes = c.hashes[:0]
	return buffer, nil
}

func (*blockFilterCollector) Name() string                                   { return blockFilterName }
func (*blockFilterCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*blockFilterCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*blockFilterCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*blockFilterCollector) FinishTable(buffer []byte) ([]byte, error)      { return buffer, nil }
func (*blockFilterCollector) SupportsSuffixReplacement() bool                { return false }

func (*blockFilterCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// blockFilter implements pebble.BlockPropertyFilter. It may change only together with its iterator's
// bounds, and every key within those must equal or have the selected key or prefix.
type blockFilter struct {
	isEnabled bool
	hash      uint64
}

func newBlockFilter(pebbleKeyOrPrefix []byte) blockFilter {
	return blockFilter{isEnabled: true, hash: xxh3.Hash(pebbleKeyOrPrefix)}
}

func (*blockFilter) Name() string { return blockFilterName }

func (f *blockFilter) Intersects(filter []byte) (bool, error) {
	if !f.isEnabled || len(filter) == 0 {
		return true, nil
	}
	hash := f.hash
	for range blockFilterProbeCount {
		byteIndex, mask, nextHash := selectBit(hash, len(filter))
		if filter[byteIndex]&mask == 0 {
			return false, nil
		}
		hash = nextHash
	}
	return true, nil
}

func (*blockFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
