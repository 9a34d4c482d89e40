package storage

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/timeutil"
)

const (
	// DiskFullRetryInterval is the delay between attempts to write to a full disk.
	DiskFullRetryInterval = 250 * time.Millisecond
	// manifestReserveSize is allocated ahead of the manifest's end, so that a copy can be dropped
	// while the disk is full.
	manifestReserveSize = 256 << 10
	// tableWriteSize replaces Pebble's 4 KiB writes, which spend most of their time on system calls.
	tableWriteSize     = 128 << 10
	compactionCategory = "pebble-compaction"
	// minPacingDelay batches the delays of small writes.
	minPacingDelay = 5 * time.Millisecond
)

// IsDiskFull reports whether an operation failed for lack of space, and can be tried again.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

const tableSuffix = ".sst"

func isTablePath(path string) bool {
	return strings.HasSuffix(path, tableSuffix)
}

// guardedFS gives Pebble the failure behavior that the node needs:
//
//   - A table or a copy's manifest that meets a full disk fails, and is written again later. Any other
//     file waits for space, because Pebble cannot recover from a failed manifest write.
//   - After any other failed write or fsync nothing more is changed, as if the process had crashed.
//   - Compactions are paced, because their writes delay the log's fsyncs.
type guardedFS struct {
	vfs.FS
	// lifetime ends the waits for space and the pacing.
	lifetime  context.Context
	onFailure func(error)
	// isOpen is unset during Open, which returns an error instead of waiting or calling onFailure.
	isOpen  atomic.Bool
	failure atomic.Pointer[error]
	// postponedRemovals wait for the end of Open, which may find that the database is corrupted and
	// that the files which Pebble considers obsolete must be kept.
	removalMutex      sync.Mutex
	postponedRemovals []string
	// compactionBytesPerSecond applies to each compaction.
	compactionBytesPerSecond atomic.Int64
}

func (g *guardedFS) getFailure() error {
	if failure := g.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure does not wrap cause, so that IsDiskFull does not hold for the result.
func (g *guardedFS) recordFailure(cause error) error {
	failure := errors.New("write failed: " + cause.Error())
	isInterruptedWait := IsDiskFull(cause) && g.lifetime.Err() != nil
	if g.failure.CompareAndSwap(nil, &failure) && g.isOpen.Load() && !isInterruptedWait {
		g.onFailure(failure)
	}
	return g.getFailure()
}

// runMutation runs mutate, which changes the file at path. canRepeat allows another attempt.
//
// During Open it hides a failure, because pebble.Open would retry its first flush forever. Nothing reaches
// the disk from then on, and openPebble returns the failure.
func (g *guardedFS) runMutation(path string, canRepeat bool, mutate func() error) error {
	if err := g.repeatMutation(path, canRepeat, mutate); g.isOpen.Load() || g.getFailure() == nil {
		return err
	}
	return nil
}

func (g *guardedFS) repeatMutation(path string, canRepeat bool, mutate func() error) error {
	for {
		if failure := g.getFailure(); failure != nil {
			return failure
		}
		err := mutate()
		if err == nil || IsDiskFull(err) && (isTablePath(path) || strings.HasSuffix(path, manifestSuffix+temporarySuffix)) {
			return err
		}
		if !IsDiskFull(err) || !canRepeat || !g.isOpen.Load() || !timeutil.SleepFor(g.lifetime, DiskFullRetryInterval) {
			return g.recordFailure(err)
		}
	}
}

func (g *guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := &guardedFile{
		fileSystem: g, path: path, isPaced: category == compactionCategory,
		isManifest: strings.HasPrefix(g.PathBase(path), "MANIFEST"),
	}
	err := g.runMutation(path, true, func() (err error) {
		file.File, err = g.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	if file.File == nil { // runMutation has hidden the failure.
		return vfs.NewMem().Create("discarded", category)
	}
	if isTablePath(path) {
		return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableWriteSize)}, nil
	}
	return file, nil
}

func (g *guardedFS) OpenDir(path string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: directory, fileSystem: g, path: path}, nil
}

func (g *guardedFS) Rename(oldPath, newPath string) error {
	return g.runMutation(newPath, true, func() error { return g.FS.Rename(oldPath, newPath) })
}

func (g *guardedFS) Remove(path string) error {
	if failure := g.getFailure(); failure != nil {
		return failure
	}
	g.removalMutex.Lock()
	isPostponed := !g.isOpen.Load()
	if isPostponed {
		g.postponedRemovals = append(g.postponedRemovals, path)
	}
	g.removalMutex.Unlock()
	if isPostponed {
		return nil
	}
	return g.FS.Remove(path)
}

func (g *guardedFS) finishOpen() {
	g.removalMutex.Lock()
	defer g.removalMutex.Unlock()
	g.isOpen.Store(true)
	for _, path := range g.postponedRemovals {
		_ = g.FS.Remove(path) // Pebble tries again when it is next opened.
	}
	g.postponedRemovals = nil
}

type guardedFile struct {
	vfs.File
	fileSystem          *guardedFS
	path                string
	isPaced, isManifest bool
	size, reservedSize  int64
	// pacedUntil is when the bytes written so far are due at the compaction rate.
	pacedUntil time.Time
}

func (f *guardedFile) Write(data []byte) (int, error) {
	if f.size += int64(len(data)); f.isManifest && f.size > f.reservedSize-manifestReserveSize/2 {
		if f.Preallocate(0, f.size+manifestReserveSize) == nil {
			f.reservedSize = f.size + manifestReserveSize
		}
	}
	if f.isPaced {
		f.paceWrite(len(data))
	}
	writtenSize := 0
	err := f.fileSystem.runMutation(f.path, true, func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	if err == nil {
		writtenSize = len(data)
	}
	return writtenSize, err
}

func (f *guardedFile) paceWrite(size int) {
	now := time.Now()
	if earliest := now.Add(-minPacingDelay); f.pacedUntil.Before(earliest) {
		f.pacedUntil = earliest
	}
	f.pacedUntil = f.pacedUntil.Add(time.Duration(int64(size) * int64(time.Second) / f.fileSystem.compactionBytesPerSecond.Load()))
	if delay := f.pacedUntil.Sub(now); delay >= minPacingDelay {
		timeutil.SleepFor(f.fileSystem.lifetime, delay)
	}
}

func (f *guardedFile) Sync() error {
	return f.fileSystem.runMutation(f.path, false, f.File.Sync)
}

func (f *guardedFile) SyncData() error {
	return f.fileSystem.runMutation(f.path, false, f.File.SyncData)
}

func (f *guardedFile) SyncTo(size int64) (isFullSync bool, err error) {
	err = f.fileSystem.runMutation(f.path, false, func() (err error) {
		isFullSync, err = f.File.SyncTo(size)
		return err
	})
	return isFullSync, err
}

// bufferedFile combines the small writes of a file that is read only after it is closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	return f.buffer.Write(data)
}

func (f *bufferedFile) Sync() error {
	return errors.Join(f.buffer.Flush(), f.File.Sync())
}

func (f *bufferedFile) SyncData() error {
	return errors.Join(f.buffer.Flush(), f.File.SyncData())
}

func (f *bufferedFile) Close() error {
	return errors.Join(f.buffer.Flush(), f.File.Close())
}
