package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// TermID is the random id in a term's no-op. Two diverged histories can use one term number, but not one id.
// The zero value means that the id is not known, as for a term that an earlier release started or flushed.
type TermID [16]byte

// IsZero reports whether the id is not known.
func (id TermID) IsZero() bool {
	return id == TermID{}
}

// GetFingerprint returns 16 bits of the id. With more, the feed cursor of 256 shards could exceed a URL.
// It is zero only for the zero id.
func (id TermID) GetFingerprint() uint16 {
	if id.IsZero() {
		return 0
	}
	return max(1, binary.LittleEndian.Uint16(id[:]))
}

// String returns 32 hexadecimal digits.
func (id TermID) String() string {
	return hex.EncodeToString(id[:])
}

// MarshalText returns the digits of String.
func (id TermID) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, id[:]), nil
}

// UnmarshalText parses the output of MarshalText.
func (id *TermID) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("term id %q is malformed, expected %d hexadecimal digits", text, 2*len(id))
	}
	*id = TermID(decoded)
	return nil
}

// LineageElement is the position and the id of a term's no-op. Package lineage compares lists of them.
type LineageElement struct {
	Position
	ID TermID `json:",omitzero"`
}

// AppendLineageElement appends the term and the seq_no as uvarints, and the id as a text that is empty for the zero id.
func AppendLineageElement(buffer []byte, element LineageElement) []byte {
	return appendText(AppendUvarints(buffer, element.Term, element.SeqNo), element.ID.ToBytes())
}

// ReadLineageElement reads the output of AppendLineageElement.
func (d *Decoder) ReadLineageElement() LineageElement {
	position, id := d.ReadPosition(), d.readBytes()
	if len(id) != 0 && len(id) != len(TermID{}) {
		d.markFailed()
	}
	return LineageElement{Position: position, ID: NewTermID(id)}
}

// NewTermID returns the zero id unless encoded has 16 bytes.
func NewTermID(encoded []byte) TermID {
	if len(encoded) != len(TermID{}) {
		return TermID{}
	}
	return TermID(encoded)
}

// ToBytes returns nil for the zero id.
func (id TermID) ToBytes() []byte {
	if id.IsZero() {
		return nil
	}
	return id[:]
}

// noopSourcePrefix makes the source of a no-op a protobuf message whose field 105 is the id. Release 0.4.0 parses
// that source as a message of its own, and ignores this field.
const noopSourcePrefix = "\xca\x06\x10"

// NewNoop returns the first entry of the term that id identifies.
func NewNoop(id TermID) Entry {
	return Entry{Operation: OperationNoop, Source: append([]byte(noopSourcePrefix), id[:]...)}
}

// GetTermID returns the id in a no-op, and the zero id for any other entry or for a no-op of an earlier release.
func (e *Entry) GetTermID() TermID {
	if e.Operation != OperationNoop || len(e.Source) < len(noopSourcePrefix) || string(e.Source[:len(noopSourcePrefix)]) != noopSourcePrefix {
		return TermID{}
	}
	return NewTermID(e.Source[len(noopSourcePrefix):])
}
