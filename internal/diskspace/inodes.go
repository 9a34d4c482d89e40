package diskspace

import (
	"os"
	"path/filepath"
	"strconv"
)

const (
	// inodeReserveName is a directory of empty files. Unlike bytes, they stay lent until the disk is no longer full:
	// later starts need them again, for a log segment and for the flush that releases the previous one.
	inodeReserveName  = "inode-reserve"
	reservedFileCount = 64
	// lentFileCount files are deleted at a time, so that another program cannot take them all at once.
	lentFileCount = 16
)

// lendInodes requires r.mutex. A file that cannot be deleted only stays reserved.
func (r *Reserves) lendInodes() {
	path := filepath.Join(r.directory, inodeReserveName)
	entries, _ := os.ReadDir(path)
	for _, entry := range entries[:min(len(entries), lentFileCount)] {
		_ = os.Remove(filepath.Join(path, entry.Name()))
	}
	r.hasAllInodes = false
}

// reserveInodes requires r.mutex. After an error, the next call continues.
func (r *Reserves) reserveInodes() {
	if r.hasAllInodes {
		return
	}
	path := filepath.Join(r.directory, inodeReserveName)
	err := os.MkdirAll(path, 0o700)
	for number := 0; number < reservedFileCount && err == nil; number++ {
		err = os.WriteFile(filepath.Join(path, strconv.Itoa(number)), nil, 0o600)
	}
	r.hasAllInodes = err == nil
}
