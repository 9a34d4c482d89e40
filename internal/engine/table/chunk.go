package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"syncset/internal/core/protocol"
)

// Compression is the first byte of a stored chunk. The rest decompresses to records: the uvarint sizes
// of the prefix that a key shares with the previous one, of its remainder and of the value, and then
// the remainder and the value.
type Compression byte

const (
	// Fast is S2 on small chunks, for tables that are read often and merged again.
	Fast Compression = iota
	// Compact is Zstandard on larger chunks.
	Compact
)

const (
	maxChunkSize   = 2 * protocol.MaxSourceSize
	zstdWindowSize = 64 << 10
)

var errMalformedChunk = errors.New("malformed chunk")

// The constructors fail only for invalid options. The sstable's block checksum replaces Zstandard's.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindowSize))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false), zstd.WithDecoderMaxMemory(maxChunkSize))
		return decoder
	}}
)

// compressChunk returns the stored form of chunk, in buffer's memory if that suffices.
func compressChunk(buffer, chunk []byte, compression Compression) []byte {
	buffer = append(buffer[:0], byte(compression))
	if compression == Fast {
		buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(chunk)))
		return buffer[:1+len(s2.Encode(buffer[1:cap(buffer)], chunk))] //nolint:staticcheck // Pebble pins its successor MinLZ to a commit between releases.
	}
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(chunk, buffer)
}

// getDecodedSize returns the size of decompressChunk's result, or zero for a malformed header or a tiny chunk.
func getDecodedSize(stored []byte) int {
	var header zstd.Header
	if len(stored) > 0 && Compression(stored[0]) == Fast {
		size, _ := s2.DecodedLen(stored[1:])
		return size
	} else if len(stored) > 0 && header.Decode(stored[1:]) == nil {
		return int(min(header.FrameContentSize, maxChunkSize))
	}
	return 0
}

// decompressChunk reverses compressChunk, in buffer's memory if that suffices.
func decompressChunk(buffer, stored []byte) ([]byte, error) {
	if len(stored) == 0 || Compression(stored[0]) > Compact {
		return nil, errMalformedChunk
	} else if Compression(stored[0]) == Fast {
		if size, err := s2.DecodedLen(stored[1:]); err != nil || size > maxChunkSize {
			return nil, fmt.Errorf("%w: size=%d", errMalformedChunk, size)
		}
		return s2.Decode(buffer[:cap(buffer)], stored[1:])
	}
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	return decoder.DecodeAll(stored[1:], buffer[:0])
}

func appendRecord(chunk []byte, previousKey, key protocol.Key, value []byte) []byte {
	sharedSize := 0
	for sharedSize < min(len(previousKey), len(key)) && previousKey[sharedSize] == key[sharedSize] {
		sharedSize++
	}
	chunk = protocol.AppendUvarints(chunk, uint64(sharedSize), uint64(len(key)-sharedSize), uint64(len(value)))
	return append(append(chunk, key[sharedSize:]...), value...)
}

// cutRecord decodes the first record of chunk. Its key overwrites previousKey.
func cutRecord(chunk, previousKey []byte) (key, value, remainder []byte, err error) {
	var sizes [3]uint64
	for i := range sizes {
		size, length := binary.Uvarint(chunk)
		if length <= 0 || size > maxChunkSize {
			return nil, nil, nil, errMalformedChunk
		}
		sizes[i], chunk = size, chunk[length:]
	}
	sharedSize, keyEnd, valueEnd := sizes[0], sizes[1], sizes[1]+sizes[2]
	if sharedSize > uint64(len(previousKey)) || valueEnd > uint64(len(chunk)) {
		return nil, nil, nil, errMalformedChunk
	}
	return append(previousKey[:sharedSize], chunk[:keyEnd]...), chunk[keyEnd:valueEnd:valueEnd], chunk[valueEnd:], nil
}
