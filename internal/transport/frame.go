package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"syncset/internal/resources"
)

// MaxFrameSize is the largest payload of one frame.
const MaxFrameSize = 64 << 20

const (
	// frameHeaderSize covers the little-endian payload length and the CRC32C of length and payload.
	frameHeaderSize = 8
	// maxInitialAllocation bounds what a length alone can make the reader allocate.
	maxInitialAllocation = 1 << 20
	// maxCopiedPayloadSize is the largest payload that is copied behind its header to save a write.
	maxCopiedPayloadSize = 128 << 10
)

// Errors of the frame format.
var (
	ErrFrameTooLarge    = errors.New("frame is too large")
	ErrChecksumMismatch = errors.New("frame checksum mismatch")
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}
)

func computeChecksum(encodedLength, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(encodedLength, castagnoliTable), castagnoliTable, payload)
}

func checkFrameSize(size, maxSize int) error {
	if size > maxSize {
		return fmt.Errorf("%w: size=%d, limit=%d", ErrFrameTooLarge, size, maxSize)
	}
	return nil
}

func appendFrameHeader(buffer, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[len(buffer)-4:], payload))
}

func writeFrame(writer io.Writer, payload []byte) error {
	if err := checkFrameSize(len(payload), MaxFrameSize); err != nil {
		return err
	}
	buffer := writeBufferPool.Get().(*[]byte)
	defer writeBufferPool.Put(buffer)
	copiedSize := min(len(payload), maxCopiedPayloadSize)
	*buffer = append(appendFrameHeader((*buffer)[:0], payload), payload[:copiedSize]...)
	_, err := writer.Write(*buffer)
	if err == nil && copiedSize < len(payload) {
		_, err = writer.Write(payload[copiedSize:])
	}
	return err
}

// readFrame returns the next payload in a new slice. It returns io.EOF only between frames.
func readFrame(reader *bufio.Reader, maxSize int) ([]byte, error) {
	return readFrameInto(reader, maxSize, nil)
}

func readFrameInto(reader *bufio.Reader, maxSize int, buffer []byte) ([]byte, error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		if len(header) > 0 && errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header))
	if err := checkFrameSize(size, maxSize); err != nil {
		return nil, err
	}
	expectedChecksum := binary.LittleEndian.Uint32(header[4:])
	lengthChecksum := computeChecksum(header[:4], nil)
	_, _ = reader.Discard(frameHeaderSize) // The header is buffered, so this cannot fail.

	payload, err := readPayload(reader, size, buffer)
	if err != nil {
		return nil, err
	}
	if checksum := crc32.Update(lengthChecksum, castagnoliTable, payload); checksum != expectedChecksum {
		return nil, fmt.Errorf("%w: computed=%08x, expected=%08x", ErrChecksumMismatch, checksum, expectedChecksum)
	}
	return payload, nil
}

// readPayload allocates all of size only after maxInitialAllocation bytes have arrived, so that a corrupt size costs little memory.
func readPayload(reader io.Reader, size int, buffer []byte) ([]byte, error) {
	payload := buffer[:min(size, len(buffer))]
	if size > len(buffer) || buffer == nil {
		payload = resources.AllocateBuffer(min(size, maxInitialAllocation))
	}
	for offset := 0; ; {
		if _, err := io.ReadFull(reader, payload[offset:]); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, err
		}
		if offset = len(payload); offset == size {
			return payload, nil
		}
		grown := resources.AllocateBuffer(size)
		copy(grown, payload)
		payload = grown
	}
}
