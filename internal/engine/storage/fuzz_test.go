package storage

import (
	"encoding/binary"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

// FuzzDecodeCatalog decodes its input as it is, and as the payload of a valid header and checksum.
func FuzzDecodeCatalog(f *testing.F) {
	seed := encodeCatalog(3, []registryEntry{{id: 1, shard: 2, isDamaged: true}, {id: 300, shard: 4}})
	f.Add(seed)
	f.Add(seed[catalogHeaderSize : len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		header := binary.LittleEndian.AppendUint32(append([]byte(catalogMagic), catalogVersion), uint32(len(data)))
		for _, encoded := range [][]byte{data, appendChecksum(append(header, data...))} {
			generation, entries, err := decodeCatalog(encoded)
			if err != nil {
				continue
			}
			decodedGeneration, decodedEntries, err := decodeCatalog(encodeCatalog(generation, entries))
			if err != nil || decodedGeneration != generation || !slices.Equal(decodedEntries, entries) {
				t.Fatalf("round trip of %+v returned %+v and error %v", entries, decodedEntries, err)
			}
		}
	})
}

func FuzzDecodeValue(f *testing.F) {
	for _, operation := range []protocol.Operation{protocol.OperationCreate, protocol.OperationDelete} {
		entry := protocol.Entry{Position: protocol.Position{Term: 2, SeqNo: 300}, Operation: operation, HasRouting: true, Version: 1 << 62}
		f.Add(append(AppendValueHeader(nil, &entry), "{}"...))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		document, err := DecodeValue(protocol.NewKey("a", "b"), value)
		if seqNo, isLive := PeekValue(value); err == nil && (seqNo != document.SeqNo || isLive != document.IsLive) {
			t.Fatalf("PeekValue returned seqNo=%d and isLive=%v for %+v", seqNo, isLive, document)
		}
	})
}
