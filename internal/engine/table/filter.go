package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
)

// FilterKind selects one of a table's two filters.
type FilterKind uint8

const (
	// RoutingFilter has the routing prefixes. Every read probes it in every run.
	RoutingFilter FilterKind = iota
	// KeyFilter has the keys whose id differs from their routing value. It is probed only behind a
	// positive RoutingFilter, so it need not be in memory for old tables.
	KeyFilter
	FilterKindCount
)

// A filter is a blocked Bloom filter: a hash selects a line, and one bit in each of its eight words.
// It is stored in pages under filterTag, its kind and the page's index.
const (
	// LineSize is the unit of Info.FilterLineCounts, in bytes.
	LineSize     = 64
	linesPerPage = 64
	pageSize     = LineSize * linesPerPage
	filterTag    = 0xff
)

// probeSampleInterval spares most probes an atomic instruction, which would wait for the earlier cache misses.
const probeSampleInterval = 32

// bitsPerHash gives 0.1% and 0.4% of false positives.
var bitsPerHash = [FilterKindCount]int{RoutingFilter: 16, KeyFilter: 12}

// ErrNotCached reports that a read that is limited to memory would have to wait for the disk.
var ErrNotCached = errors.New("the read needs the disk")

// Filter answers from memory between Load and Unload, and otherwise reads one page per probe.
type Filter struct {
	// ProbeCount estimates the number of probes from a sample.
	ProbeCount atomic.Int64

	table *Table
	kind  FilterKind
	lines atomic.Pointer[[]byte]
	// layout is nil until a probe has read a page.
	layout atomic.Pointer[pageLayout]
}

// Probe is a key or a routing prefix, with its hashes.
type Probe struct {
	key    protocol.Key
	hashes [FilterKindCount]uint64
	// kindCount is the number of filters that apply.
	kindCount FilterKind
	isPrefix  bool
}

// NewKeyProbe returns the probe for one key.
func NewKeyProbe(key protocol.Key) Probe {
	prefix := key.GetRoutingPrefix()
	probe := Probe{key: key, hashes: [FilterKindCount]uint64{RoutingFilter: xxh3.HashString(string(prefix))}, kindCount: 1}
	if key.GetID() != key.GetRouting() {
		probe.hashes[KeyFilter], probe.kindCount = xxh3.HashString(string(key)), FilterKindCount
	}
	return probe
}

// NewRoutingProbe returns the probe for all keys with a routing prefix.
func NewRoutingProbe(prefix protocol.Key) Probe {
	return Probe{key: prefix, hashes: [FilterKindCount]uint64{RoutingFilter: xxh3.HashString(string(prefix))}, kindCount: 1, isPrefix: true}
}

// MayMatch returns false only if the location has no key that the probe selects.
func (p *Probe) MayMatch(location *Location, onMiss MissHandler) (mayMatch bool, err error) {
	// Most probes end at this line, without an access to the table. The sampled ones count only within its keys.
	if hash := p.hashes[RoutingFilter]; location.routingLine != nil && hash%probeSampleInterval != 0 && !probeLine(location.routingLine, hash) {
		return false, nil
	}
	mayMatch = location.table != nil && p.isInRange(location.table)
	for kind := FilterKind(0); kind < p.kindCount && mayMatch; kind++ {
		f, hash := &location.table.Filters[kind], p.hashes[kind]
		if hash%probeSampleInterval == 0 {
			f.ProbeCount.Add(probeSampleInterval)
		}
		if line := f.findLine(hash); line != nil {
			mayMatch = probeLine(line, hash)
		} else {
			mayMatch, err = f.probeStored(hash, onMiss)
		}
	}
	return mayMatch, err
}

func (p *Probe) isInRange(t *Table) bool {
	first := protocol.ViewKey(t.FirstKey)
	return p.key <= protocol.ViewKey(t.LastKey) && (p.key >= first || p.isPrefix && strings.HasPrefix(string(first), string(p.key)))
}

// findLine returns the line of hash without accessing it, or nil if the filter is not loaded.
func (f *Filter) findLine(hash uint64) *[LineSize]byte {
	lines := f.lines.Load()
	if lines == nil {
		return nil
	}
	return getLine(*lines, selectLine(hash, uint32(len(*lines)/LineSize)))
}

func selectLine(hash uint64, lineCount uint32) int {
	return int(hash >> 32 * uint64(lineCount) >> 32)
}

// selectBits returns a hash's bit in each word of its line, as 6-bit fields.
func selectBits(hash uint64) uint64 {
	return hash * 0x9e3779b97f4a7c15 >> 16
}

func getLine(lines []byte, index int) *[LineSize]byte {
	return (*[LineSize]byte)(lines[index*LineSize:])
}

func buildFilter(hashes []uint64, kind FilterKind) []byte {
	lineCount := (len(hashes)*bitsPerHash[kind] + 8*LineSize - 1) / (8 * LineSize)
	lines := make([]byte, lineCount*LineSize)
	for _, hash := range hashes {
		line, positions := getLine(lines, selectLine(hash, uint32(lineCount))), selectBits(hash)
		for offset := 0; offset < LineSize; offset, positions = offset+8, positions>>6 {
			line[offset+int(positions&63/8)] |= 1 << (positions & 7)
		}
	}
	return lines
}

// probeLine has no data-dependent branch.
func probeLine(line *[LineSize]byte, hash uint64) bool {
	found, positions := uint64(1), selectBits(hash)
	for offset := 0; offset < LineSize; offset, positions = offset+8, positions>>6 {
		found &= binary.LittleEndian.Uint64(line[offset:]) >> (positions & 63)
	}
	return found != 0
}

func encodePageKey(kind FilterKind, pageIndex int) []byte {
	return binary.BigEndian.AppendUint32([]byte{filterTag, byte(kind)}, uint32(pageIndex))
}

func (f *Filter) readAllPages(visit func(page []byte)) error {
	if f.GetSize() == 0 {
		return nil
	}
	reader, err := openSSTable(f.table.cache.fileSystem, f.table.Path, comparer)
	if err != nil {
		return err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	entry := iterator.SeekGE(encodePageKey(f.kind, 0), 0)
	for index := 0; ; entry = iterator.Next() {
		if entry == nil || !bytes.Equal(entry.K.UserKey, encodePageKey(f.kind, index)) ||
			len(entry.InPlaceValue()) != min(pageSize, int(f.GetSize())-index*pageSize) {
			return errors.Join(fmt.Errorf("table %s: cannot read page %d of filter %d", f.table.Path, index, f.kind), iterator.Close())
		}
		visit(entry.InPlaceValue())
		if index++; int64(index)*pageSize >= f.GetSize() {
			return iterator.Close()
		}
	}
}

// GetSize returns the filter's size in bytes.
func (f *Filter) GetSize() int64 {
	return int64(f.table.FilterLineCounts[f.kind]) * LineSize
}

// IsLoaded reports whether probes need no table.
func (f *Filter) IsLoaded() bool {
	return f.lines.Load() != nil || f.GetSize() == 0
}

// Load reads the whole filter into memory.
func (f *Filter) Load() error {
	lines := make([]byte, 0, f.GetSize())
	err := f.readAllPages(func(page []byte) { lines = append(lines, page...) })
	if err == nil {
		f.lines.Store(&lines)
	}
	return err
}

// Unload releases the filter's memory.
func (f *Filter) Unload() {
	f.lines.Store(nil)
}
