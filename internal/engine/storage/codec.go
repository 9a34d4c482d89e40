package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

var (
	// ErrCorrupted reports stored bytes that fail their checksum, are malformed, or are missing.
	ErrCorrupted = errors.New("stored data is corrupted")
	// ErrUnreadable reports a failed system call. The same read may succeed later.
	ErrUnreadable = errors.New("stored data cannot be read")
)

// ClassifyReadError separates a failed system call, which says nothing about the stored bytes, from
// bytes that were read and are invalid. A missing file counts as the latter.
func ClassifyReadError(err error) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrNotCached) || errors.Is(err, table.ErrNotBounded):
		return err
	case isSystemCallError(err):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return fmt.Errorf("%w: %w", ErrCorrupted, err)
}

func isSystemCallError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist)
}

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
