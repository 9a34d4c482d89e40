// Package datadir creates and locks the data directory of a process.
package datadir

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// LockFileName is the lock file within a data directory.
const LockFileName = "LOCK"

// Lock creates the directory if necessary, and locks it against a second process.
func Lock(path string) (*flock.Flock, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, LockFileName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = errors.New("locked by another process")
	}
	return lock, err
}

// Sync makes the directory's entries, and its own entry in its parent, durable.
func Sync(path string) error {
	return errors.Join(syncPath(path), syncPath(filepath.Join(path, "..")))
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
