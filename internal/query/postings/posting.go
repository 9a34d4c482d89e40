package postings

import (
	"bytes"
	"encoding/binary"
	"errors"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
)

// A posting's key is the prefix of its definition, one ascending component for each field, a component with the
// document's id, and its routing value unless that equals the id. An overflow posting has tagOverflow in place of the
// fields. The value is a byte of Flags and the uvarints term, seq_no and version, and then an overflow posting's ValueFilter.
const (
	// PrefixSize is that of two zero bytes and an ID. To a table, they are an empty routing value, which no document has.
	PrefixSize  = 10
	tagOverflow = 0
)

// Flags describe a posting's document.
type Flags uint8

// The values are stored.
const (
	FlagHasRouting Flags = 1 << iota
	// FlagHasSiblings is set if the document has other postings for the same definition.
	FlagHasSiblings
	// FlagHasLastArray is set if it has several values in the definition's last field.
	FlagHasLastArray
	// FlagOverflows marks the only posting of a document whose values exceed a limit. A query evaluates that
	// document unless the posting's ValueFilter excludes it.
	FlagOverflows
)

// ErrMalformed reports a posting that cannot be decoded.
var ErrMalformed = errors.New("malformed posting")

// AppendPrefix appends the first PrefixSize bytes of the keys of a definition.
func (id ID) AppendPrefix(key []byte) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0, 0), uint64(id))
}

// AppendOverflowPrefix appends the first bytes of the keys of a definition's overflow postings.
func (id ID) AppendOverflowPrefix(key []byte) []byte {
	return append(id.AppendPrefix(key), tagOverflow)
}

// IsPostingKey tells the key of a posting from that of a document.
func IsPostingKey[Text ~string | ~[]byte](key Text) bool {
	return len(key) > PrefixSize && key[0] == 0 && key[1] == 0
}

// GetID requires at least PrefixSize bytes.
func GetID(key []byte) ID {
	return ID(binary.BigEndian.Uint64(key[2:]))
}

// GetFilterKey returns key through its first component, which is what Bloom filters have. It requires IsPostingKey.
func GetFilterKey(key []byte) []byte {
	component, _ := fields.SplitComponent(key[PrefixSize:], false)
	return key[:PrefixSize+len(component)]
}

// PeekSeqNo returns the seq_no in a posting's value, or zero if that is malformed.
func PeekSeqNo(value []byte) uint64 {
	input := protocol.Decoder{Remaining: value[min(1, len(value)):]}
	return input.ReadPosition().SeqNo
}

// Posting is decoded in place. Its slices are valid until the next Decode, and for as long as the decoded key.
type Posting struct {
	Flags Flags
	// Components has the encoded component of each field, and then that of the id. An overflow posting has only the latter.
	Components [][]byte
	protocol.Position
	Version uint64
	// FirstValues is empty unless the posting overflows.
	FirstValues ValueFilter

	routing, documentKey, id []byte
}

// Decode replaces the posting.
func (p *Posting) Decode(key, value []byte, fieldCount int) error {
	if len(value) == 0 || !IsPostingKey(key) {
		return ErrMalformed
	}
	input, remainder := protocol.Decoder{Remaining: value[1:]}, key[PrefixSize:]
	if p.Flags, p.Position, p.Version = Flags(value[0]), input.ReadPosition(), input.ReadUvarint(); p.Flags&FlagOverflows != 0 {
		fieldCount, remainder = 0, remainder[1:]
	}
	p.Components = p.Components[:0]
	for range fieldCount + 1 {
		var component []byte
		component, remainder = fields.SplitComponent(remainder, false)
		p.Components = append(p.Components, component)
	}
	if p.routing, p.FirstValues = remainder, input.Remaining; input.HasFailed || fields.IsMissingComponent(p.Components[fieldCount]) {
		return ErrMalformed
	}
	return nil
}

// BuildDocument returns the posting's document without its source. Its key is valid until the next call.
func (p *Posting) BuildDocument() protocol.Document {
	p.id = fields.AppendComponentValue(p.id[:0], p.Components[len(p.Components)-1], false)
	p.documentKey = protocol.AppendKey(p.documentKey[:0], p.routing, p.id)
	return protocol.Document{Key: protocol.ViewKey(p.documentKey), Position: p.Position, Version: p.Version, IsLive: true, HasRouting: p.Flags&FlagHasRouting != 0}
}

// Summary describes one definition's postings in one sorted sequence, so that a query can skip most sequences unread.
type Summary struct {
	ID         ID
	FieldCount int
	// Flags has the bits of all postings.
	Flags Flags `json:",omitempty"`
	// HasMissingLast is set if a posting lacks the last field. MinLast and MaxLast bound that field's other components.
	HasMissingLast   bool   `json:",omitempty"`
	MinLast, MaxLast []byte `json:",omitempty"`
}

// Summaries has one element for each definition that a sequence is complete for, with or without postings.
type Summaries []Summary

// NewSummaries returns those of an empty sequence.
func NewSummaries(definitions Definitions) (summaries Summaries) {
	for _, definition := range definitions {
		summaries = append(summaries, Summary{ID: definition.ID, FieldCount: len(definition.Fields)})
	}
	return summaries
}

// Find returns nil if no summary has id.
func (s Summaries) Find(id ID) *Summary {
	for i := range s {
		if s[i].ID == id {
			return &s[i]
		}
	}
	return nil
}

// AddPosting includes a posting of the summary's definition.
func (s *Summary) AddPosting(key, value []byte) {
	flags := Flags(value[0])
	if s.Flags |= flags; flags&FlagOverflows != 0 {
		return
	}
	var last []byte
	remainder := key[PrefixSize:]
	for range s.FieldCount {
		last, remainder = fields.SplitComponent(remainder, false)
	}
	if fields.IsMissingComponent(last) {
		s.HasMissingLast = true
		return
	}
	if s.MinLast == nil || bytes.Compare(last, s.MinLast) < 0 {
		s.MinLast = append(s.MinLast[:0], last...)
	}
	if bytes.Compare(last, s.MaxLast) > 0 {
		s.MaxLast = append(s.MaxLast[:0], last...)
	}
}
