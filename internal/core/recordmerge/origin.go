package recordmerge

import (
	"encoding/base64"
	"fmt"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// MaxOriginTermCount bounds the terms of an origin, which every salvaged line and every merged record carries. The id
// of one shared term proves all earlier entries equal, so fewer terms can only turn a decision into Conflict.
const MaxOriginTermCount = 16

// origin identifies the committed entry at seqNo in the log that has history. The zero value is the unknown origin.
type origin struct {
	seqNo   uint64
	history lineage.Lineage
	// purgeHorizon is that of the salvaged copy, and exportID identifies the set of copies that were salvaged with it.
	purgeHorizon, exportID uint64
}

// NewOrigin returns the origin of the record at seqNo in a copy whose committed entries have history.
func NewOrigin(history lineage.Lineage, seqNo uint64) protocol.Origin {
	return origin{seqNo: seqNo, history: history}.encodeOrigin()
}

func (o origin) encodeOrigin() protocol.Origin {
	o.history.Terms = o.history.Terms[max(0, len(o.history.Terms)-MaxOriginTermCount):]
	encoded, _ := o.history.AppendBinary(protocol.AppendUvarints(nil, o.seqNo, o.purgeHorizon, o.exportID))
	return protocol.Origin(encoded)
}

// decodeOrigin returns the unknown origin for an empty or malformed encoding.
func decodeOrigin(encoded protocol.Origin) (decoded origin) {
	if encoded == "" {
		return origin{}
	}
	input := protocol.Decoder{Remaining: []byte(encoded)}
	decoded.seqNo, decoded.purgeHorizon, decoded.exportID = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	if decoded.seqNo == 0 || decoded.history.UnmarshalBinary(input.Remaining) != nil {
		return origin{}
	}
	return decoded
}

// isAtOrBefore reports whether the log of other is proven to have the entry of o, at or before the entry of other.
func (o origin) isAtOrBefore(other origin) bool {
	return o.seqNo != 0 && o.seqNo <= other.seqNo && o.seqNo <= lineage.Compare(o.history, other.history).CommonSeqNo
}

// AppendOriginText appends the form of encoded that lines and requests carry, which is unpadded base64 for URLs.
func AppendOriginText(output []byte, encoded protocol.Origin) []byte {
	return base64.RawURLEncoding.AppendEncode(output, []byte(encoded))
}

// ParseOriginText parses the output of AppendOriginText.
func ParseOriginText(text string) (protocol.Origin, error) {
	if len(text) <= base64.RawURLEncoding.EncodedLen(protocol.MaxOriginSize) {
		encoded, err := base64.RawURLEncoding.DecodeString(text)
		if err == nil && decodeOrigin(protocol.Origin(encoded)).seqNo != 0 {
			return protocol.Origin(encoded), nil
		}
	}
	return "", fmt.Errorf("origin %.40q is malformed, expected the value that syncset salvage or syncset export wrote", text)
}
