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

// bitsPerHash gives 0.1% and 0.4% of false positives.
var bitsPerHash = [FilterKindCount]int{RoutingFilter: 16, KeyFilter: 12}

// ErrNotCached reports that a read that is limited to memory would have to read a table.
var ErrNotCached = errors.New("the read needs a table")

// Filter answers from memory between Load and Unload, and otherwise reads one page per probe.
type Filter struct {
	// ProbeCount is increased by every probe.
	ProbeCount atomic.Int64

	table *Table
	kind  FilterKind
	lines atomic.Pointer[[]byte]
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

// MayMatch returns false only if the ascending tables have no key that the probe selects. onMiss is
// called before a filter's page is read, and can prevent that with an error.
func (p *Probe) MayMatch(tables []*Table, onMiss func() error) (bool, error) {
	index := findTable(tables, p.key)
	if index == len(tables) {
		return false, nil
	}
	t := tables[index]
	if first := protocol.ViewKey(t.FirstKey); p.key < first {
		return p.isPrefix && strings.HasPrefix(string(first), string(p.key)), nil
	}
	for kind := range p.kindCount {
		if mayContain, err := t.Filters[kind].probeHash(p.hashes[kind], onMiss); !mayContain {
			return false, err
		}
	}
	return true, nil
}

func selectLine(hash uint64, lineCount uint32) (index int, positions uint64) {
	return int(hash >> 32 * uint64(lineCount) >> 32), hash * 0x9e3779b97f4a7c15 >> 16
}

func buildFilter(hashes []uint64, kind FilterKind) []byte {
	lineCount := (len(hashes)*bitsPerHash[kind] + 8*LineSize - 1) / (8 * LineSize)
	lines := make([]byte, lineCount*LineSize)
	for _, hash := range hashes {
		index, positions := selectLine(hash, uint32(lineCount))
		line := (*[LineSize]byte)(lines[index*LineSize:])
		for offset := 0; offset < LineSize; offset, positions = offset+8, positions>>6 {
			line[offset+int(positions&63/8)] |= 1 << (positions & 7)
		}
	}
	return lines
}

// probeLine has no data-dependent branch.
func probeLine(lines []byte, index int, positions uint64) bool {
	line, found := (*[LineSize]byte)(lines[index*LineSize:]), uint64(1)
	for offset := 0; offset < LineSize; offset, positions = offset+8, positions>>6 {
		found &= binary.LittleEndian.Uint64(line[offset:]) >> (positions & 63)
	}
	return found != 0
}

func (f *Filter) probeHash(hash uint64, onMiss func() error) (mayContain bool, err error) {
	lineCount := f.table.FilterLineCounts[f.kind]
	if lineCount == 0 {
		return false, nil
	}
	f.ProbeCount.Add(1)
	index, positions := selectLine(hash, lineCount)
	if lines := f.lines.Load(); lines != nil {
		return probeLine(*lines, index, positions), nil
	}
	if err := onMiss(); err != nil {
		return false, err
	}
	err = f.readPages(index/linesPerPage, 1, false, func(page []byte) { mayContain = probeLine(page, index%linesPerPage, positions) })
	return mayContain && err == nil, err
}

func encodePageKey(kind FilterKind, pageIndex int) []byte {
	return binary.BigEndian.AppendUint32([]byte{filterTag, byte(kind)}, uint32(pageIndex))
}

func (f *Filter) readPages(firstIndex, pageCount int, isSequential bool, visit func(page []byte)) error {
	reader, err := f.table.acquireReader(isSequential)
	if err != nil {
		return err
	}
	defer reader.releaseReader()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	entry := iterator.SeekGE(encodePageKey(f.kind, firstIndex), 0)
	for index := firstIndex; ; entry = iterator.Next() {
		if entry == nil || !bytes.Equal(entry.K.UserKey, encodePageKey(f.kind, index)) ||
			len(entry.InPlaceValue()) != min(pageSize, int(f.GetSize())-index*pageSize) {
			return errors.Join(fmt.Errorf("table %s: cannot read page %d of filter %d", f.table.Path, index, f.kind), iterator.Close())
		}
		visit(entry.InPlaceValue())
		if index++; index == firstIndex+pageCount {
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

func (f *Filter) readAllPages(visit func(page []byte)) error {
	if f.GetSize() == 0 {
		return nil
	}
	return f.readPages(0, int(f.GetSize()+pageSize-1)/pageSize, true, visit)
}

// ValidateFilters reads the table's filters from its file, and checks their checksums.
func (t *Table) ValidateFilters() (err error) {
	for kind := range FilterKindCount {
		err = errors.Join(err, t.Filters[kind].readAllPages(func([]byte) {}))
	}
	return err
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
