package storage

import (
	"encoding/binary"
	"errors"

	"syncset/internal/core/protocol"
)

var (
	// ErrCorrupted reports stored bytes that fail their checksum, are malformed, or are missing.
	ErrCorrupted = errors.New("stored data is corrupted")
	// ErrUnreadable reports a failed system call. The same read may succeed later.
	ErrUnreadable = errors.New("stored data cannot be read")
)

// decoder reads from a byte slice. After the first failure all reads return zero values.
type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size > 0 {
		d.remaining = d.remaining[size:]
		return value
	}
	*d = decoder{hasFailed: true}
	return 0
}

func (d *decoder) readPosition() protocol.Position {
	term := d.readUvarint()
	return protocol.Position{Term: term, SeqNo: d.readUvarint()}
}
