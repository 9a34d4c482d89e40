//go:build !linux

package table

// readPageCache fails, because only Linux can read a file without the risk of waiting for the disk.
func readPageCache(uintptr, []byte, int64) bool {
	return false
}
