package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/protocol"
)

// Disk version 1 is one Pebble database for all copies, in which no table spans two copies. Its key is
// the copy id as a big-endian uint64, followed by one of:
//
//	a protocol.Key            a document or a tombstone
//	stateTag                  the copy's applied position, document count and purge horizon
//	0xff, a protocol.Key      an index of the tombstones
//
// A protocol.Key starts with the high byte of its routing length, which is below stateTag.
const (
	copyPrefixSize = 8
	stateTag       = "\xfe"
)

// IsStorableKey reports whether key is valid and outside the reserved ranges.
func IsStorableKey(key protocol.Key) bool {
	return key.IsValid() && key < stateTag
}

func encodeVersion1Key(copyID protocol.CopyID, key protocol.Key) []byte {
	return append(binary.BigEndian.AppendUint64(nil, copyID), key...)
}

// decodeVersion1Key also accepts the shortened keys of an index block.
func decodeVersion1Key(encoded []byte) (protocol.CopyID, protocol.Key) {
	var padded [copyPrefixSize]byte
	size := copy(padded[:], encoded)
	return binary.BigEndian.Uint64(padded[:]), protocol.ViewKey(encoded[size:])
}

func newVersion1Comparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "syncset.routing.1"
	comparer.ComparePointSuffixes = bytes.Compare
	comparer.Split = func(encoded []byte) int {
		if _, key := decodeVersion1Key(encoded); IsStorableKey(key) {
			return copyPrefixSize + len(key.GetRoutingPrefix())
		}
		return len(encoded)
	}
	return &comparer
}
