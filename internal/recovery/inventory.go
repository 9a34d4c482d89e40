package recovery

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

// An encoded inventory is the number of bases, the bases, and the staged tables. A base is the size of its lineage,
// the lineage, the number of its run ends, and those. The numbers are uvarints.
const (
	// A staged table is listed as its hash and its size.
	hashSize        = 16
	stagedEntrySize = hashSize + 8
	// With these limits, the bases take at most a third of a frame.
	maxBaseCount, maxRunEndCount = 8, 256
)

// encodeInventory omits the tables that exceed one frame, which takes a copy of hundreds of GB.
func encodeInventory(inventory engine.Inventory) []byte {
	bases := inventory.Bases[:min(len(inventory.Bases), maxBaseCount)]
	encoded := protocol.AppendUvarints(nil, uint64(len(bases)))
	for _, base := range bases {
		history, _ := base.Lineage.AppendBinary(nil)
		runEnds := base.RunEnds[max(len(base.RunEnds)-maxRunEndCount, 0):]
		encoded = append(protocol.AppendUvarints(encoded, uint64(len(history))), history...)
		encoded = protocol.AppendUvarints(protocol.AppendUvarints(encoded, uint64(len(runEnds))), runEnds...)
	}
	for text, size := range inventory.Staged {
		if hash, err := hex.DecodeString(text); err == nil && len(hash) == hashSize && len(encoded)+stagedEntrySize <= maxChunkSize {
			encoded = binary.LittleEndian.AppendUint64(append(encoded, hash...), uint64(size))
		}
	}
	return encoded
}

// decodeInventory accepts an empty payload, which answers an offer that is not resumable.
func decodeInventory(encoded []byte) (inventory engine.Inventory, err error) {
	if len(encoded) == 0 {
		return inventory, nil
	}
	input := protocol.Decoder{Remaining: encoded}
	for baseCount := input.ReadUvarint(); baseCount > 0 && !input.HasFailed; baseCount-- {
		var base engine.Base
		size := input.ReadUvarint()
		size = min(size, uint64(len(input.Remaining)))
		if err := base.Lineage.UnmarshalBinary(input.Remaining[:size]); err != nil {
			return inventory, err
		}
		input.Remaining = input.Remaining[size:]
		for runCount := input.ReadUvarint(); runCount > 0 && !input.HasFailed; runCount-- {
			base.RunEnds = append(base.RunEnds, input.ReadUvarint())
		}
		inventory.Bases = append(inventory.Bases, base)
	}
	if input.HasFailed {
		return inventory, fmt.Errorf("%w: the bases of an inventory of %d bytes", protocol.ErrMalformed, len(encoded))
	}
	inventory.Staged = engine.StagedSizes{}
	for entry := range slices.Chunk(input.Remaining, stagedEntrySize) {
		if len(entry) < stagedEntrySize || int64(binary.LittleEndian.Uint64(entry[hashSize:])) < 0 {
			return inventory, fmt.Errorf("%w: staged table %x", protocol.ErrMalformed, entry)
		}
		inventory.Staged[hex.EncodeToString(entry[:hashSize])] = int64(binary.LittleEndian.Uint64(entry[hashSize:]))
	}
	return inventory, nil
}
