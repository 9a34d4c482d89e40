package writebuffer

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
)

// Records is a selection of a Buffer's records with distinct keys.
type Records struct {
	chunks    arena
	addresses []address
	// keyOrder is that of the Buffer in the result of SelectAll, and otherwise nil.
	keyOrder *atomic.Pointer[[]uint32]
}

// GetCount returns the number of records.
func (r Records) GetCount() int {
	return len(r.addresses)
}

// GetRecord returns the key and value of the record at index.
func (r Records) GetRecord(index int) (protocol.Key, []byte) {
	return r.chunks.getRecord(r.addresses[index])
}

// SkipThrough returns those of the sorted records whose key exceeds after.
func (r Records) SkipThrough(after protocol.Key) Records {
	index, _ := slices.BinarySearchFunc(r.addresses, after+"\x00", func(at address, start protocol.Key) int { return cmp.Compare(r.getKey(at), start) })
	r.addresses = r.addresses[index:]
	return r
}

// SortAfter returns the records whose key exceeds after, in key order. It invalidates r.
func (r Records) SortAfter(after protocol.Key) Records {
	if after != "" {
		r.addresses = slices.DeleteFunc(r.addresses, func(at address) bool { return r.getKey(at) <= after })
	}
	var items []sortItem
	if len(r.addresses) > maxComparisonSortCount {
		items = make([]sortItem, 2*len(r.addresses))
	}
	var yielder *background.Yielder
	if len(r.addresses) >= minYieldingSortCount {
		yielder = &background.Yielder{}
	}
	r.sortAddresses(r.addresses, items[:len(items)/2], items[len(items)/2:], yielder)
	return r
}

const (
	// maxComparisonSortCount is the largest group that is sorted by comparing whole keys.
	maxComparisonSortCount = 48
	// A sort of minYieldingSortCount records takes about a millisecond.
	minYieldingSortCount = 8 << 10
	// keyAccessCost is the number of merged bytes that take as long as one cache miss.
	keyAccessCost = 8
)

type sortItem struct {
	abbreviation uint64
	at           address
}

// sortAddresses sorts by the eight bytes that follow the keys' common prefix, and then each group
// of ties likewise. items and spare are working memory of the same length as addresses.
func (r Records) sortAddresses(addresses []address, items, spare []sortItem, yielder *background.Yielder) {
	if len(addresses) <= maxComparisonSortCount {
		r.sortByComparison(addresses)
		yielder.AddRecord(2 * keyAccessCost * len(addresses))
		return
	}
	prefix := r.getKey(addresses[0])
	for _, at := range addresses {
		prefix = prefix[:getCommonLength(prefix, r.getKey(at))]
		yielder.AddRecord(keyAccessCost)
	}
	for i, at := range addresses {
		items[i] = sortItem{abbreviation: abbreviateKey(r.getKey(at), len(prefix)), at: at}
		yielder.AddRecord(keyAccessCost)
	}
	sortByRadix(items, spare, yielder)
	for i := range items {
		addresses[i] = items[i].at
	}
	for start, end := 0, 0; start < len(items); start = end {
		for end < len(items) && items[end].abbreviation == items[start].abbreviation {
			end++
		}
		if end-start == len(items) {
			r.sortByComparison(addresses) // The keys differ only after zeros that look like padding.
		} else if end-start > 1 {
			r.sortAddresses(addresses[start:end], items[start:end], spare[start:end], yielder)
		}
	}
}

func (r Records) sortByComparison(addresses []address) {
	r.chunks.prefetchRecords(addresses[:min(len(addresses), maxComparisonSortCount)], prefetchedKeySize)
	slices.SortFunc(addresses, func(a, b address) int { return strings.Compare(string(r.getKey(a)), string(r.getKey(b))) })
}

// sortByRadix sorts items with one counting pass per byte. The even number of passes leaves the
// result in items.
func sortByRadix(items, spare []sortItem, yielder *background.Yielder) {
	for shift := 0; shift < 64; shift += 8 {
		var offsets [256]int
		for i := range items {
			offsets[byte(items[i].abbreviation>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, item := range items {
			digit := byte(item.abbreviation >> shift)
			spare[offsets[digit]] = item
			offsets[digit]++
		}
		items, spare = spare, items
		yielder.AddRecord(len(items))
	}
}

func (r Records) getKey(at address) protocol.Key {
	key, _ := r.chunks.getRecord(at)
	return key
}
