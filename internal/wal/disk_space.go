package wal

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/channels"
	"syncset/internal/datadir"
)

const noSpaceRetryInterval = 100 * time.Millisecond

var errClosedWithoutSpace = errors.New("closed while the disk was full")

// retryingFile repeats a write until the disk has space for it. On a copy-on-write file system, even an overwrite
// needs space. A failed sync is never repeated.
type retryingFile struct {
	vfs.File
	log *Log
}

func (l *Log) wrapWithRetries(file vfs.File) vfs.File {
	return retryingFile{file, l}
}

func (f retryingFile) WriteAt(data []byte, offset int64) (int, error) {
	l := f.log
	for isRetry := false; ; isRetry = true {
		count, err := f.File.WriteAt(data, offset)
		isDiskFull := isNoSpaceError(err)
		if !isDiskFull && !isRetry || !l.isRunning {
			return count, err
		}
		l.mutex.Lock()
		l.isDiskFull = isDiskFull
		isStopping := l.isClosing || l.failure != nil
		l.spareChanged.Broadcast()
		l.mutex.Unlock()
		if !isDiskFull {
			return count, err
		} else if isStopping {
			return count, errClosedWithoutSpace
		}
		channels.SendSignal(l.maintenanceWakeup)
		time.Sleep(noSpaceRetryInterval)
	}
}

func isNoSpaceError(err error) bool {
	return datadir.IsDiskFull(err)
}
