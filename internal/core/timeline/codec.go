package timeline

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"syncset/internal/core/protocol"
)

// MarshalText returns the base64 of the timeline's differences, which takes a sixth of the size of its JSON.
func (t Timeline) MarshalText() ([]byte, error) {
	encoded := protocol.AppendUvarints(nil, t.firstSeqNo, uint64(t.stampedCount), uint64(t.addedCount))
	var previous Mark
	for _, mark := range t.marks {
		var tombstoneOffset uint64
		if mark.LastTombstoneSeqNo != 0 {
			tombstoneOffset = mark.LastSeqNo - mark.LastTombstoneSeqNo + 1
		}
		encoded = protocol.AppendUvarints(encoded, mark.LastSeqNo-previous.LastSeqNo, mark.DocumentCount, tombstoneOffset, uint64(mark.LastTimeMs-mark.FirstTimeMs))
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, mark.FirstTimeMs-previous.LastTimeMs), mark.Stamp-previous.Stamp)
		previous = mark
	}
	return base64.StdEncoding.AppendEncode(nil, encoded), nil
}

// UnmarshalText decodes the output of MarshalText.
func (t *Timeline) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	input := protocol.Decoder{Remaining: encoded}
	firstSeqNo, stampedCount, addedCount := input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	var marks []Mark
	for previous := (Mark{}); len(input.Remaining) > 0; previous = marks[len(marks)-1] {
		mark := Mark{LastSeqNo: previous.LastSeqNo + input.ReadUvarint(), DocumentCount: input.ReadUvarint()}
		if tombstoneOffset := input.ReadUvarint(); tombstoneOffset != 0 {
			mark.LastTombstoneSeqNo = mark.LastSeqNo - tombstoneOffset + 1
		}
		durationMs := int64(input.ReadUvarint())
		mark.FirstTimeMs = previous.LastTimeMs + readVarint(&input)
		mark.LastTimeMs, mark.Stamp = mark.FirstTimeMs+durationMs, previous.Stamp+readVarint(&input)
		input.HasFailed = input.HasFailed || mark.LastSeqNo <= previous.LastSeqNo || mark.LastSeqNo < firstSeqNo
		marks = append(marks, mark)
	}
	if err != nil || input.HasFailed || stampedCount > uint64(len(marks)) || addedCount >= thinningPeriod {
		return fmt.Errorf("timeline of %d bytes: %w", len(text), protocol.ErrMalformed)
	}
	*t = Timeline{firstSeqNo: firstSeqNo, marks: marks, stampedCount: int(stampedCount), addedCount: int(addedCount)}
	return nil
}

// readVarint reverses the zigzag encoding of binary.AppendVarint.
func readVarint(input *protocol.Decoder) int64 {
	value := input.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}
