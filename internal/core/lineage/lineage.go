// Package lineage decides whether two copies of a shard share a history.
//
// Only one primary ever writes under a term's id, and it appends to one log. So two logs that have the same no-op
// are equal up to it, and after it for as long as both stay in that term. Term numbers alone prove no equality,
// because a control plane that has lost changes issues them again. They do prove a difference.
package lineage

import (
	"encoding/base64"
	"fmt"
	"slices"
	"sort"

	"syncset/internal/core/protocol"
)

// Terms lists the no-op of each term of a log, oldest first. It is immutable, so it is shared without copying.
//
// Data of earlier releases can lack any ids, and the oldest elements. There is never a gap between two elements,
// or after the last.
type Terms []protocol.LineageElement

// AppendTerm returns the list with the term that entry starts.
func (t Terms) AppendTerm(entry *protocol.Entry) Terms {
	return append(slices.Clip(t), protocol.LineageElement{Position: entry.Position, ID: entry.GetTermID()})
}

// countStartedThrough returns the number of terms that start at or before seqNo.
func (t Terms) countStartedThrough(seqNo uint64) int {
	return sort.Search(len(t), func(index int) bool { return t[index].SeqNo > seqNo })
}

// Lineage identifies the history of a log. The zero value is that of an empty log.
type Lineage struct {
	Terms Terms
	// Last is the log's last position. Its term is zero if TruncateAfter could not determine it.
	Last protocol.Position
}

// New returns the lineage of a log that ends at last, in the term of element. element is zero if it is not known.
func New(element protocol.LineageElement, last protocol.Position) Lineage {
	if element.SeqNo == 0 {
		return Lineage{Last: last}
	}
	return Lineage{Terms: Terms{element}, Last: last}
}

// AppendEntries returns the lineage after entries, which must follow l.Last.
func (l Lineage) AppendEntries(entries []protocol.Entry) Lineage {
	for i := range entries {
		if entries[i].Term != l.Last.Term {
			l.Terms = l.Terms.AppendTerm(&entries[i])
		}
		l.Last = entries[i].Position
	}
	return l
}

// TruncateAfter returns the lineage of the entries through seqNo.
func (l Lineage) TruncateAfter(seqNo uint64) Lineage {
	if seqNo >= l.Last.SeqNo {
		return l
	}
	return Lineage{Terms: l.Terms[:l.Terms.countStartedThrough(seqNo)], Last: protocol.Position{Term: l.FindTerm(seqNo).Term, SeqNo: seqNo}}
}

// FindTerm returns the term of the entry at seqNo, or the zero value if that entry precedes Terms or follows Last.
func (l Lineage) FindTerm(seqNo uint64) protocol.LineageElement {
	if count := l.Terms.countStartedThrough(seqNo); count > 0 && seqNo <= l.Last.SeqNo {
		return l.Terms[count-1]
	}
	return protocol.LineageElement{}
}

// GetLastTerm returns the term of Last, or the zero value if Terms is empty.
func (l Lineage) GetLastTerm() protocol.LineageElement {
	return l.FindTerm(l.Last.SeqNo)
}

// IsValid reports whether terms and seq_nos increase, and Last is in the last term.
func (l Lineage) IsValid() bool {
	var previous protocol.Position
	for _, element := range l.Terms {
		if element.Term <= previous.Term || element.SeqNo <= previous.SeqNo {
			return false
		}
		previous = element.Position
	}
	return len(l.Terms) == 0 || previous.Term == l.Last.Term && previous.SeqNo <= l.Last.SeqNo
}

// AppendBinary appends Last and the list of Terms, in about 22 bytes per term. The error is always nil.
func (l Lineage) AppendBinary(buffer []byte) ([]byte, error) {
	buffer = protocol.AppendUvarints(buffer, l.Last.Term, l.Last.SeqNo, uint64(len(l.Terms)))
	for _, element := range l.Terms {
		buffer = protocol.AppendLineageElement(buffer, element)
	}
	return buffer, nil
}

// UnmarshalBinary parses the output of AppendBinary, and accepts only a lineage for which IsValid holds.
func (l *Lineage) UnmarshalBinary(encoded []byte) error {
	input := protocol.Decoder{Remaining: encoded}
	decoded := Lineage{Last: input.ReadPosition()}
	for termCount := input.ReadUvarint(); termCount > 0 && !input.HasFailed; termCount-- {
		decoded.Terms = append(decoded.Terms, input.ReadLineageElement())
	}
	if input.HasFailed || len(input.Remaining) > 0 || !decoded.IsValid() {
		return fmt.Errorf("lineage of %d bytes: %w", len(encoded), protocol.ErrMalformed)
	}
	*l = decoded
	return nil
}

// MarshalText returns the output of AppendBinary in unpadded base64 for URLs. It is also the JSON form.
func (l Lineage) MarshalText() ([]byte, error) {
	encoded, err := l.AppendBinary(nil)
	return base64.RawURLEncoding.AppendEncode(nil, encoded), err
}

// UnmarshalText parses the output of MarshalText.
func (l *Lineage) UnmarshalText(text []byte) error {
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("lineage of %d characters: %w", len(text), protocol.ErrMalformed)
	}
	return l.UnmarshalBinary(encoded)
}
