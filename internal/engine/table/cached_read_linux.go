package table

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readPageCache reports whether the page cache had all of data. If not, the kernel has started to read it. Any error,
// such as that of a file system without RWF_NOWAIT, is left to the blocking read that follows.
func readPageCache(descriptor uintptr, data []byte, offset int64) bool {
	size, err := unix.Preadv2(int(descriptor), [][]byte{data}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EOPNOTSUPP) && isOnTmpfs(descriptor) {
		size, err = unix.Preadv2(int(descriptor), [][]byte{data}, offset, 0)
	}
	return err == nil && size == len(data)
}

// isOnTmpfs identifies the files that lack RWF_NOWAIT, but have no disk.
func isOnTmpfs(descriptor uintptr) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(descriptor), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}
