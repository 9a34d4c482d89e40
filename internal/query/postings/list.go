package postings

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// Visitor receives a posting that is valid only during the call. It returns false to end the scan.
type Visitor func(key, value []byte) bool

// List holds less than 4 GiB of postings in memory, without pointers for the garbage collector to trace.
type List struct {
	data    []byte
	entries []listEntry
}

type listEntry struct {
	// abbreviation has the key's first eight bytes after its prefix, which spares most comparisons a cache miss.
	id, abbreviation   uint64
	offset             uint32
	keySize, valueSize uint16
}

const listEntrySize = 24

func abbreviateKey(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key[PrefixSize:])
	return binary.BigEndian.Uint64(head[:])
}

// Add copies a posting.
func (l *List) Add(key, value []byte) {
	l.entries = append(l.entries, listEntry{
		id: uint64(GetID(key)), abbreviation: abbreviateKey(key),
		offset: uint32(len(l.data)), keySize: uint16(len(key)), valueSize: uint16(len(value)),
	})
	l.data = append(append(l.data, key...), value...)
}

// GetCount returns the number of postings.
func (l *List) GetCount() int {
	return len(l.entries)
}

// GetSize returns their memory in bytes.
func (l *List) GetSize() int {
	return len(l.data) + listEntrySize*len(l.entries)
}

// GetPosting returns the posting at index.
func (l *List) GetPosting(index int) (key, value []byte) {
	entry := &l.entries[index]
	return l.getKey(entry), l.data[entry.offset+uint32(entry.keySize):][:entry.valueSize]
}

func (l *List) getKey(entry *listEntry) []byte {
	return l.data[entry.offset:][:entry.keySize]
}

// Reset empties the list and keeps its memory.
func (l *List) Reset() {
	l.data, l.entries = l.data[:0], l.entries[:0]
}

// MergeLists returns a sorted list with the postings of two sorted ones.
func MergeLists(left, right *List) *List {
	merged := &List{data: make([]byte, 0, len(left.data)+len(right.data)), entries: make([]listEntry, 0, len(left.entries)+len(right.entries))}
	for i, j := 0, 0; i < len(left.entries) || j < len(right.entries); {
		if j == len(right.entries) || i < len(left.entries) && bytes.Compare(left.getKey(&left.entries[i]), right.getKey(&right.entries[j])) < 0 {
			merged.Add(left.GetPosting(i))
			i++
		} else {
			merged.Add(right.GetPosting(j))
			j++
		}
	}
	return merged
}

// listBound is a key of at least PrefixSize bytes, prepared for comparisons.
type listBound struct {
	key              []byte
	id, abbreviation uint64
}

func newListBound(key []byte) listBound {
	return listBound{key: key, id: uint64(GetID(key)), abbreviation: abbreviateKey(key)}
}

func (l *List) isBelow(index int, bound *listBound) bool {
	switch entry := &l.entries[index]; {
	case entry.id != bound.id:
		return entry.id < bound.id
	case entry.abbreviation != bound.abbreviation:
		return entry.abbreviation < bound.abbreviation
	default:
		return bytes.Compare(l.getKey(entry), bound.key) < 0
	}
}

// HasPrefix reports whether a key of a sorted list starts with prefix, which has at least PrefixSize bytes.
func (l *List) HasPrefix(prefix []byte) bool {
	bound := newListBound(prefix)
	index := l.countBelow(&bound)
	return index < len(l.entries) && bytes.HasPrefix(l.getKey(&l.entries[index]), prefix)
}

func (l *List) countBelow(bound *listBound) int {
	return sort.Search(len(l.entries), func(i int) bool { return !l.isBelow(i, bound) })
}

// ScanRange visits a sorted list's postings from start to before end, or in the reverse order. Both have a definition's prefix.
func (l *List) ScanRange(start, end []byte, isReverse bool, visit Visitor) {
	lower, upper := newListBound(start), newListBound(end)
	if isReverse {
		for i := l.countBelow(&upper) - 1; i >= 0 && !l.isBelow(i, &lower) && visit(l.GetPosting(i)); i-- {
		}
		return
	}
	for i := l.countBelow(&lower); i < len(l.entries) && l.isBelow(i, &upper) && visit(l.GetPosting(i)); i++ {
	}
}
