package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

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
