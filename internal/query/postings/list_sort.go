package postings

import (
	"bytes"
	"slices"
)

const (
	// Fewer than minRadixCount entries are sorted by comparisons, and so are those that maxRadixDepth bytes have not separated.
	minRadixCount, maxRadixDepth = 12, 32
	// digitCount is the number of byte values, and one for the end of a key.
	digitCount = 257
)

// Sort orders the postings by key. Keys share long prefixes, so a radix sort takes a fraction of the time of comparisons.
func (l *List) Sort() {
	l.sortEntries(l.entries, make([]uint16, len(l.entries)), 0, 0)
}

// sortEntries requires keys whose first offset bytes are equal. digits has one element for each entry.
func (l *List) sortEntries(entries []listEntry, digits []uint16, offset, depth int) {
	if len(entries) < minRadixCount || depth == maxRadixDepth {
		slices.SortFunc(entries, func(left, right listEntry) int {
			return bytes.Compare(l.getKey(&left)[offset:], l.getKey(&right)[offset:])
		})
		return
	}
	offset += l.measureCommonPrefix(entries, offset)
	var starts, ends [digitCount]uint32
	lowest, highest := uint16(digitCount), uint16(0)
	for i := range entries {
		var digit uint16
		if key := l.getKey(&entries[i]); offset < len(key) {
			digit = 1 + uint16(key[offset])
		}
		digits[i], lowest, highest = digit, min(lowest, digit), max(highest, digit)
		ends[digit]++
	}
	for digit, sum := lowest, uint32(0); digit <= highest; digit++ {
		starts[digit], sum = sum, sum+ends[digit]
		ends[digit] = sum
	}
	for digit := lowest; digit < highest; digit++ {
		for i := starts[digit]; i < ends[digit]; i = starts[digit] {
			target := starts[digits[i]]
			starts[digits[i]]++
			entries[i], entries[target], digits[i], digits[target] = entries[target], entries[i], digits[target], digits[i]
		}
	}
	for digit, start := lowest, uint32(0); digit <= highest; digit++ {
		if end := ends[digit]; digit > 0 && end-start > 1 {
			l.sortEntries(entries[start:end], digits[start:end], offset+1, depth+1)
		}
		start = ends[digit]
	}
}

// measureCommonPrefix returns the number of bytes from offset on that all keys share.
func (l *List) measureCommonPrefix(entries []listEntry, offset int) int {
	prefix := l.getKey(&entries[0])[offset:]
	for i := len(entries) - 1; i > 0 && len(prefix) > 0; i-- {
		if key := l.getKey(&entries[i])[offset:]; !bytes.HasPrefix(key, prefix) {
			size := 0
			for size < len(key) && key[size] == prefix[size] {
				size++
			}
			prefix = prefix[:size]
		}
	}
	return len(prefix)
}
