package table

import "golang.org/x/sys/unix"

// readPageCache reports whether the page cache had all of data. If not, the kernel has started to read it. Any error,
// such as that of a file system without RWF_NOWAIT, is left to the blocking read that follows.
func readPageCache(descriptor uintptr, data []byte, offset int64) bool {
	size, err := unix.Preadv2(int(descriptor), [][]byte{data}, offset, unix.RWF_NOWAIT)
	return err == nil && size == len(data)
}
