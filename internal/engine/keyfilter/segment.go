package keyfilter

const (
	wordSize = 8
	// A wide line has fewer false positives at bitsPerHash (0.2% against 0.5%), and a narrow line fewer
	// once its segment is overfilled or folded (23% against 42% at a quarter of bitsPerHash).
	wideLineLength   = 8
	narrowLineLength = 4
	// A new segment's size is a multiple of segmentSizeUnit, so it can be folded at least four times.
	segmentSizeUnit = 16 * wideLineLength * wordSize
	// A segment with maxHashesPerLine excludes too few hashes to be worth its memory.
	maxHashesPerLine = 120
)

// segment is a blocked Bloom filter: a hash selects one line of words, and one bit in each of them.
type segment struct {
	words      []uint64
	lineLength uint64
	lineCount  uint64
	// hashCount counts the insertions that set a bit.
	hashCount int64
}

func newSegment(size int64, lineLength uint64) *segment {
	return &segment{words: make([]uint64, size/wordSize), lineLength: lineLength, lineCount: uint64(size) / wordSize / lineLength}
}

func (s *segment) getSize() int64 {
	return int64(len(s.words)) * wordSize
}

func (s *segment) getLine(index uint64) []uint64 {
	return s.words[index*s.lineLength:][:s.lineLength]
}

// selectLine returns the line for hash, and its bit positions as 6-bit fields.
func (s *segment) selectLine(hash uint64) (line []uint64, positions uint64) {
	return s.getLine(hash >> 32 * s.lineCount >> 32), hash * 0x9e3779b97f4a7c15 >> 16
}

// probeHash returns 1 if the segment may contain hash, and else 0. It has no data-dependent branch,
// so the cache misses of consecutive probes overlap.
func (s *segment) probeHash(hash uint64) uint64 {
	line, positions := s.selectLine(hash)
	found := uint64(1)
	for i := range line {
		found &= line[i] >> (positions & 63)
		positions >>= 6
	}
	return found
}

func (s *segment) insertHash(hash uint64) {
	line, positions := s.selectLine(hash)
	found := uint64(1)
	for i := range line {
		found &= line[i] >> (positions & 63)
		line[i] |= 1 << (positions & 63)
		positions >>= 6
	}
	s.hashCount += int64(found ^ 1)
}

func (s *segment) isSaturated() bool {
	return s.hashCount > int64(s.lineCount)*maxHashesPerLine
}

// foldLines returns a segment of half the size with the same hashes, or nil if that would be saturated.
func (s *segment) foldLines() *segment {
	if s.lineCount%2 != 0 || s.hashCount > int64(s.lineCount/2)*maxHashesPerLine {
		return nil
	}
	folded := newSegment(s.getSize()/2, s.lineLength)
	folded.hashCount = s.hashCount
	for index := range s.lineCount {
		target := folded.getLine(index / 2)
		for i, word := range s.getLine(index) {
			target[i] |= word
		}
	}
	return folded
}
