package postings

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// These are part of the stored format. Up to 500 values, fewer than one test in 1,000 is a false positive.
const (
	filterBytesPerValue, minFilterSize, maxFilterSize = 4, 8, 2048
	filterProbeCount, filterProbeWidth                = 4, 16
)

// ValueFilter is a Bloom filter of an overflowing document's values in its definition's first field, so that a search for
// other values need not read that document. An empty one stands for unknown values.
type ValueFilter []byte

// HashValue returns the argument of ValueFilter.MayContain for an encoded value.
func HashValue(value string) uint64 {
	return xxh3.HashString(value)
}

func appendValueFilter(output []byte, values [][]byte) []byte {
	size := min(minFilterSize+filterBytesPerValue*len(values), maxFilterSize)
	output = append(slices.Clip(output), make([]byte, size)...)
	filter := ValueFilter(output[len(output)-size:])
	for _, value := range values {
		hash := xxh3.Hash(value)
		for probe := range filterProbeCount {
			index, mask := filter.locateBit(hash, probe)
			filter[index] |= mask
		}
	}
	return output
}

func (f ValueFilter) locateBit(hash uint64, probe int) (index int, mask byte) {
	bit := int(uint16(hash>>(filterProbeWidth*probe))) % (8 * len(f))
	return bit / 8, 1 << (bit % 8)
}

// MayContain returns false only if the document lacks the value with this hash.
func (f ValueFilter) MayContain(hash uint64) bool {
	for probe := 0; probe < filterProbeCount && len(f) > 0; probe++ {
		if index, mask := f.locateBit(hash, probe); f[index]&mask == 0 {
			return false
		}
	}
	return true
}
