// Package suffix describes the log entries that a copy saves in its node's quarantine before it discards them, and
// decides how long they are kept.
//
// A primary acknowledges a write before any disk marks it as committed. So if several old disks start a history without
// that write, an intact copy cannot tell it from a write that was never acknowledged. It saves both kinds.
package suffix

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// Class says whether a suffix can hold an acknowledged write.
type Class uint8

const (
	// Pending means that the node has not yet seen the cluster state that decides the class.
	Pending Class = iota
	// Routine entries were never acknowledged, or the shard still has them, or an operator has accepted their loss.
	Routine
	// Unproven entries were discarded on the evidence of restarted disks, which may have been old.
	Unproven
)

// Header is what a node keeps in memory about a suffix. Its fields are encoded in this order, in little-endian.
type Header struct {
	Shard protocol.ShardID
	Copy  protocol.CopyID
	// First is the position of the first entry with a key, and WriteCount the number of such entries.
	First      protocol.Position
	WriteCount uint64
	// ReplacingTerm is that of the primary for which the copy has discarded the entries. It is zero for those of a torn batch.
	ReplacingTerm uint64
	// Stamp is the reading of the retention clock from which the entries age. It is valid unless Class is Pending.
	Stamp int64
	Class Class
}

// Suffix is the end of a copy's log.
type Suffix struct {
	Header
	// Lineage is that of the log through the last of Entries. It has no terms for a torn batch.
	Lineage lineage.Lineage
	Entries []protocol.Entry
}

const checksumSize = 8

// HeaderSize is the number of leading bytes of an encoded suffix that DecodeHeader needs.
var HeaderSize = binary.Size(Header{}) + checksumSize

// ErrCorrupt reports bytes that Encode has not produced.
var ErrCorrupt = errors.New("the checksum of the quarantined entries does not match")

// New returns a Pending suffix with a shallow copy of entries, or nil if none of them stores a document or a tombstone.
func New(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry) *Suffix {
	header := Header{Shard: shard, Copy: copyID}
	for i := range entries {
		if !entries[i].Operation.HasKey() {
			continue
		}
		if header.WriteCount++; header.WriteCount == 1 {
			header.First = entries[i].Position
		}
	}
	if header.WriteCount == 0 {
		return nil
	}
	return &Suffix{Header: header, Lineage: lineage.Lineage{Last: entries[len(entries)-1].Position}, Entries: slices.Clone(entries)}
}

// Encode returns the header and its checksum, then the lineage with its size, the entries, and their checksum.
func (s *Suffix) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, &s.Header) // Header has a fixed size.
	encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
	encodedLineage, _ := s.Lineage.AppendBinary(nil)
	encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(encodedLineage))), encodedLineage...)
	encoded = protocol.AppendEntries(encoded, s.Entries)
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded[HeaderSize:]))
}

// DecodeHeader parses the first HeaderSize bytes of encoded.
func DecodeHeader(encoded []byte) (header Header, err error) {
	content, isValid := verifyChecksum(encoded[:min(len(encoded), HeaderSize)])
	if !isValid || len(encoded) < HeaderSize {
		return header, ErrCorrupt
	}
	_, err = binary.Decode(content, binary.LittleEndian, &header)
	return header, err
}

// Decode parses the output of Encode. The result's entries refer to encoded.
func Decode(encoded []byte) (*Suffix, error) {
	header, err := DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	body, isValid := verifyChecksum(encoded[HeaderSize:])
	if !isValid || len(body) < 4 || uint64(binary.LittleEndian.Uint32(body)) > uint64(len(body)-4) {
		return nil, ErrCorrupt
	}
	s, lineageEnd := &Suffix{Header: header}, 4+int(binary.LittleEndian.Uint32(body))
	s.Entries, err = protocol.DecodeEntries(nil, body[lineageEnd:])
	return s, errors.Join(err, s.Lineage.UnmarshalBinary(body[4:lineageEnd]))
}

// verifyChecksum returns the bytes before the trailing checksum of encoded.
func verifyChecksum(encoded []byte) (content []byte, isValid bool) {
	if len(encoded) < checksumSize {
		return nil, false
	}
	content = encoded[:len(encoded)-checksumSize]
	return content, xxh3.Hash(content) == binary.LittleEndian.Uint64(encoded[len(content):])
}
