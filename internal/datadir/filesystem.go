package datadir

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const descriptorRetryInterval = 20 * time.Millisecond

// FileSystem is the operating system's, except that opening a file waits while the process or the
// machine has no free descriptor. The log and the engine cannot continue after most failed opens,
// whereas a wait is reported and survived like a stalled disk.
var FileSystem vfs.FS = waitingFileSystem{vfs.Default}

var descriptorWarning = rate.Sometimes{Interval: 10 * time.Second}

// waitForDescriptor repeats open until it does not fail for lack of a descriptor.
func waitForDescriptor[Result any](open func() (Result, error)) (Result, error) {
	for {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return result, err
		}
		descriptorWarning.Do(func() {
			slog.Warn("storage waits for a free file descriptor; raise the limit on open files (LimitNOFILE)", "error", err)
		})
		time.Sleep(descriptorRetryInterval)
	}
}

type waitingFileSystem struct{ vfs.FS }

func (w waitingFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return w.FS.Create(path, category) })
}

func (w waitingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return w.FS.Open(path, options...) })
}

func (w waitingFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return w.FS.OpenReadWrite(path, category, options...) })
}

func (w waitingFileSystem) OpenDir(path string) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return w.FS.OpenDir(path) })
}

func (w waitingFileSystem) List(path string) ([]string, error) {
	return waitForDescriptor(func() ([]string, error) { return w.FS.List(path) })
}

func (w waitingFileSystem) Unwrap() vfs.FS { return w.FS }
