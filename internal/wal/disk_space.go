package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/channels"
	"syncset/internal/datadir"
)

const noSpaceRetryInterval = 100 * time.Millisecond

var (
	errClosedWithoutSpace = errors.New("closed while the disk was full")
	errSyncFailed         = errors.New("fsync failed")
)

// LacksSpace reports whether the log has been refused the space for an operation that it needs, and has not got it since.
func (l *Log) LacksSpace() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lacksSpace()
}

// lacksSpace requires l.mutex.
func (l *Log) lacksSpace() bool {
	return l.lacksSpareSpace || l.spaceWaiterCount > 0
}

// repeatUntilSpace repeats operation while it fails for lack of space, except during Open. operation must not sync.
func (l *Log) repeatUntilSpace(operation func() error) error {
	err := operation()
	if !isNoSpaceError(err) || !l.isRunning {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spaceWaiterCount++
	defer func() { l.spaceWaiterCount-- }()
	for isNoSpaceError(err) {
		if l.spareChanged.Broadcast(); l.isClosing || l.failure != nil {
			return errClosedWithoutSpace
		}
		l.mutex.Unlock()
		channels.SendSignal(l.maintenanceWakeup)
		time.Sleep(noSpaceRetryInterval)
		err = operation()
		l.mutex.Lock()
	}
	return err
}

// retryingFile repeats a write until the disk has space for it. On a copy-on-write file system, even an overwrite
// needs space. A failed sync is never repeated.
type retryingFile struct {
	vfs.File
	log *Log
}

func (l *Log) wrapWithRetries(file vfs.File) vfs.File {
	return retryingFile{file, l}
}

func (f retryingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.log.repeatUntilSpace(func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

// retryingFS repeats a removal until the disk has space for it, since segments must disappear in order. If
// repeatsReuse is set, it also repeats the operations that reuse a file.
type retryingFS struct {
	vfs.FS
	log          *Log
	repeatsReuse bool
}

// getRetryingDirectory returns the directory for files that the log cannot do without.
func (l *Log) getRetryingDirectory() directory {
	return directory{retryingFS{l.options.FS, l, true}, l.options.Directory}
}

func (r retryingFS) Remove(path string) error {
	return r.log.repeatUntilSpace(func() error { return r.FS.Remove(path) })
}

func (r retryingFS) runReuse(operation func() error) error {
	if r.repeatsReuse {
		return r.log.repeatUntilSpace(operation)
	}
	return operation()
}

func (r retryingFS) Rename(oldPath, newPath string) error {
	return r.runReuse(func() error { return r.FS.Rename(oldPath, newPath) })
}

func (r retryingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (file vfs.File, err error) {
	err = r.runReuse(func() (err error) {
		file, err = r.FS.OpenReadWrite(path, category, options...)
		return err
	})
	return file, err
}

// newSyncError returns nil for nil. It does not wrap cause, so that no caller repeats a failed fsync like a write that lacked space.
func newSyncError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", errSyncFailed, cause.Error())
}

func isNoSpaceError(err error) bool {
	return datadir.IsDiskFull(err) && !errors.Is(err, errSyncFailed)
}
