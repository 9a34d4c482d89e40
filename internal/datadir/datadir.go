// Package datadir creates and locks the data directory of a process.
package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// LockFileName is the lock file within a data directory.
const LockFileName = "LOCK"

// Lock creates the directory if necessary, and locks it against a second process.
func Lock(path string) (*flock.Flock, error) {
	if err := CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, LockFileName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = errors.New("locked by another process")
	}
	return lock, err
}

// CreateDirectory durably creates the directory at path and its missing ancestors.
func CreateDirectory(path string, mode fs.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return Sync(path)
}

// Sync makes the entries of the directory at path durable, and those of its ancestors on the same file
// system. An ancestor that exists need not be durable: its creator may have been killed, or may never sync.
func Sync(path string) error {
	var child fs.FileInfo
	for ; ; path += "/.." { // filepath.Join would ignore symbolic links.
		info, err := os.Stat(path)
		if err == nil && child != nil && (os.SameFile(info, child) || info.Sys().(*syscall.Stat_t).Dev != child.Sys().(*syscall.Stat_t).Dev) {
			return nil
		} else if err == nil {
			err = syncPath(path)
		}
		if child != nil && errors.Is(err, fs.ErrPermission) {
			return nil // This ancestor belongs to another user.
		} else if err != nil {
			return err
		}
		child = info
	}
}

// ReplaceFile writes a file in the directory atomically and durably.
func ReplaceFile(path, name string, content []byte) error {
	temporaryPath := filepath.Join(path, name+".tmp")
	if _, err := waitForDescriptor(func() (any, error) { return nil, os.WriteFile(temporaryPath, content, 0o600) }); err != nil {
		return err
	}
	if err := syncPath(temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, filepath.Join(path, name)); err != nil {
		return err
	}
	return Sync(path)
}

func syncPath(path string) error {
	file, err := FileSystem.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
