package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/background"
	"syncset/internal/channels"
	"syncset/internal/engine/table"
)

// Files are deleted at Tuning.MinDeletionRate, or as fast as it takes to finish those that are queued within maxDeletionTime.
const maxDeletionTime = 30 * time.Second

// deletion is repeated until it succeeds, if necessary by the next Open.
type deletion struct {
	path string
	size int64
	// table is nil unless the file may be open.
	table     *table.Table
	hasFailed bool
}

// deleter runs deletions in the background, one at a time.
type deleter struct {
	store  *Store
	signal chan struct{}

	mutex sync.Mutex
	// queue is nil only while no deletion runs. failed wait for their retry.
	queue, failed []deletion
	// queuedSize counts all deletions since the queue was last empty.
	queuedSize int64
	// err is that of a deletion's second or later failure, until all have succeeded.
	err error
}

func (d *deleter) addDeletion(next deletion) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue, d.queuedSize = append(d.queue, next), d.queuedSize+next.size
	channels.SendSignal(d.signal)
}

// deleteFile accesses the disk for the file's size.
func (d *deleter) deleteFile(path string) {
	next := deletion{path: path}
	if info, err := d.store.fileSystem.Stat(path); err == nil {
		next.size = info.Size()
	}
	d.addDeletion(next)
}

// deleteNow leaves only a failed deletion to the background. path must never be used again.
func (d *deleter) deleteNow(path string) {
	if d.removeFile(path) != nil {
		d.addDeletion(deletion{path: path})
	}
}

func (d *deleter) removeFile(path string) error {
	if err := d.store.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// isIdle ignores the deletions that wait for their retry.
func (d *deleter) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queue == nil
}

// checkFinished reports whether all files are deleted, or the error of one whose deletion keeps failing.
func (d *deleter) checkFinished() (isFinished bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queue == nil && len(d.failed) == 0, d.err
}

// takeDeletion returns the next deletion, if any, and its rate in bytes per second.
func (d *deleter) takeDeletion() (next deletion, bytesPerSecond float64, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.queue) == 0 {
		d.queue, d.queuedSize = nil, 0
		if len(d.failed) == 0 {
			d.err = nil
		}
		return deletion{}, 0, false
	}
	next, bytesPerSecond = d.queue[0], max(d.store.options.MinDeletionRate, float64(d.queuedSize)/maxDeletionTime.Seconds())
	d.queue[0], d.queue = deletion{}, d.queue[1:]
	return next, bytesPerSecond, true
}

func (d *deleter) recordFailure(failed deletion, err error) {
	if !failed.hasFailed {
		d.store.options.Logger.Warn("file deletion failed and will be retried", "path", failed.path, "error", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if failed.hasFailed {
		d.err = fmt.Errorf("cannot delete %s: %w", failed.path, err)
	}
	d.failed = append(d.failed, deletion{path: failed.path, hasFailed: true})
	if len(d.failed) == 1 {
		time.AfterFunc(d.store.options.RetryInterval, d.retryDeletions)
	}
}

func (d *deleter) retryDeletions() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue, d.failed = slices.Concat(d.queue, d.failed), nil
	channels.SendSignal(d.signal)
}

func (d *deleter) runDeletions(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Inf, background.TruncationSize)
	for ctx.Err() == nil {
		next, bytesPerSecond, exists := d.takeDeletion()
		if !exists {
			channels.SendSignal(d.store.merges.signal) // A merge may wait for the space.
			waitForSignal(ctx, d.signal)
			continue
		}
		if next.table != nil {
			next.table.CloseFile()
		}
		limiter.SetLimit(rate.Limit(bytesPerSecond))
		job := background.StartJob(ctx, background.PriorityNormal, limiter)
		if err := job.DeleteFile(next.path, next.size, d.removeFile, d.store.SyncDeletions); err != nil {
			d.recordFailure(next, err)
		}
		job.Finish()
	}
}

// waitForSignal returns false if ctx ends first.
func waitForSignal(ctx context.Context, signal chan struct{}) bool {
	select {
	case <-signal:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
