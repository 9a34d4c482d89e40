package storage

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/timeutil"
)

const (
	// Freeing many gigabytes at once delays the log's fsyncs. Files are deleted at minDeletionRate, in
	// bytes per second, or as fast as it takes to finish those that are queued within maxDeletionTime.
	minDeletionRate = 256 << 20
	maxDeletionTime = 30 * time.Second
)

// deletion frees size bytes. If it fails or never runs, the next Open repeats it.
type deletion struct {
	size    int64
	execute func() error
}

// deleter runs deletions in the background, one at a time.
type deleter struct {
	fileSystem vfs.FS
	signal     chan struct{}

	mutex sync.Mutex
	// queue is nil only while no deletion runs.
	queue []deletion
	// queuedSize counts all deletions since the queue was last empty.
	queuedSize int64
}

func (d *deleter) addDeletion(size int64, execute func() error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue, d.queuedSize = append(d.queue, deletion{size: size, execute: execute}), d.queuedSize+size
	sendSignal(d.signal)
}

// deleteFile accesses the disk for the file's size.
func (d *deleter) deleteFile(path string) {
	if info, err := d.fileSystem.Stat(path); err == nil {
		d.addDeletion(info.Size(), func() error { return d.fileSystem.Remove(path) })
	}
}

func (d *deleter) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queue == nil
}

// takeDeletion returns the next deletion, if any, and the delay that should follow it.
func (d *deleter) takeDeletion() (execute func() error, delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.queue) == 0 {
		d.queue, d.queuedSize = nil, 0
		return nil, 0
	}
	next, rate := d.queue[0], max(minDeletionRate, float64(d.queuedSize)/maxDeletionTime.Seconds())
	d.queue[0], d.queue = deletion{}, d.queue[1:]
	return next.execute, time.Duration(float64(next.size) / rate * float64(time.Second))
}

func (d *deleter) runDeletions(ctx context.Context) {
	for ctx.Err() == nil {
		execute, delay := d.takeDeletion()
		if execute == nil {
			waitForSignal(ctx, d.signal)
			continue
		}
		startTime := time.Now()
		_ = execute()
		if delay >= minPacingDelay {
			timeutil.SleepFor(ctx, delay-time.Since(startTime))
		}
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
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
