package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/protocol"
)

// A Pebble key is the copy id as a big-endian uint64, followed by one of:
//
//	a protocol.Key                  a document or a tombstone
//	stateTag                        the copy's CopyState
//	tombstoneTag, a protocol.Key    the seq_no of that key's tombstone, for purging
//
// A protocol.Key starts with the high byte of its routing length, which is below both tags.
const (
	copyPrefixSize = 8
	stateTag       = "\xfe"
	tombstoneTag   = "\xff"
)

// IsStorableKey reports whether key is valid and outside the reserved ranges.
func IsStorableKey(key protocol.Key) bool {
	return key.IsValid() && key < stateTag
}

func appendKey(buffer []byte, copyID protocol.CopyID, key protocol.Key) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, copyID), key...)
}

func getCopyID(pebbleKey []byte) protocol.CopyID {
	var padded [copyPrefixSize]byte
	copy(padded[:], pebbleKey)
	return binary.BigEndian.Uint64(padded[:])
}

func getKeyRange(copyID protocol.CopyID) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, copyID, ""), End: appendKey(nil, copyID+1, "")}
}

// newComparer orders keys bytewise. A key's prefix ends with its routing value, so Pebble's Bloom
// filters let a history read skip the tables that hold nothing of the parcel.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "syncset.routing.1"
	comparer.ComparePointSuffixes = bytes.Compare
	comparer.Split = getPrefixLength
	return &comparer
}

func getPrefixLength(pebbleKey []byte) int {
	if key := protocol.ViewKey(pebbleKey[min(len(pebbleKey), copyPrefixSize):]); IsStorableKey(key) {
		return copyPrefixSize + len(key.GetRoutingPrefix())
	}
	return len(pebbleKey)
}

// appendPrefixEnd appends the lowest key above all those with prefix, which must have a byte below 0xff.
func appendPrefixEnd(buffer, prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	buffer = append(buffer, prefix...)
	buffer[len(buffer)-1]++
	return buffer
}
