package partition

import (
	"encoding/binary"
	"slices"

	"syncset/internal/core/protocol"
)

// maxMergedOriginCount bounds Summary.MergedOrigins. The copy that was merged first is forgotten first.
const maxMergedOriginCount = 16

// recordOrigin takes the origin of a merged record. Those of one copy differ only in their leading seq_no.
func (s *Summary) recordOrigin(origin protocol.Origin) {
	encoded := []byte(origin)
	seqNo, size := binary.Uvarint(encoded)
	if size <= 0 {
		return
	}
	for index, merged := range s.MergedOrigins {
		if mergedSeqNo, mergedSize := binary.Uvarint(merged); mergedSize > 0 && slices.Equal(merged[mergedSize:], encoded[size:]) {
			if seqNo < mergedSeqNo {
				s.MergedOrigins = slices.Clone(s.MergedOrigins)
				s.MergedOrigins[index] = encoded
			}
			return
		}
	}
	s.MergedOrigins = append(slices.Clip(s.MergedOrigins[max(0, len(s.MergedOrigins)+1-maxMergedOriginCount):]), encoded)
}
