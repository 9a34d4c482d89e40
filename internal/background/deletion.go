package background

import (
	"os"
	"syscall"
)

// TruncationSize bytes are freed at once. Freeing a large file in one call delays the log's fsyncs.
const TruncationSize = 4 << 20

// DeleteFile calls unlink for the file of size bytes at path, and frees its space in steps. The truncations follow the
// unlink and syncDirectory, so neither a power loss nor another hard link exposes a shortened file. It returns only the error of unlink.
func (j *Job) DeleteFile(path string, size int64, unlink func(path string) error, syncDirectory func() error) error {
	// Without an open file every call on it fails, and unlink frees the space at once.
	var file *os.File
	if size > TruncationSize {
		file, _ = os.OpenFile(path, os.O_WRONLY, 0)
		defer file.Close()
	}
	if err := unlink(path); err != nil {
		return err
	}
	info, err := file.Stat()
	canTruncate := err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 && syncDirectory() == nil
	for ; size > 0 && j.takeUnpacedStep(int(min(size, TruncationSize))) == nil; size -= TruncationSize {
		canTruncate = canTruncate && file.Truncate(max(size-TruncationSize, 0)) == nil
	}
	return nil
}
