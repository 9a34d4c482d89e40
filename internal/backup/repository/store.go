// Package repository stores snapshots in a directory or an S3 bucket.
//
// Objects are immutable, and the first writer of a name wins, so a node that resumes after a long pause
// can repeat any step without damage:
//
//	initialized              shows that the location is mounted, and is never removed
//	snapshots/ID.start       the Snapshot, written first
//	manifests/ID/metadata    index settings, templates, users and cluster settings
//	data/SHARD/ID.*.N        part N of a table file or record stream, uploaded by snapshot ID
//	data/SHARD/ID.*.bad      marks a file that could not be read
//	data/SHARD/ID.*.adopted  keeps the files of another snapshot until snapshot ID is complete or deleted
//	manifests/ID/SHARD       the ShardManifest, written after its parts
//	snapshots/ID.result      the SnapshotResult, written after all manifests
//	snapshots/ID.deleted     hides the snapshot, and is never removed
//	cleanup.COUNT.SHARD      the progress of an unfinished cleanup
//
// journal/backup.md and journal/backup-transfers.md explain the design.
package repository

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
)

// maxConcurrentRequests bounds the parallel requests of one operation on metadata.
const maxConcurrentRequests = 16

var (
	// ErrCorrupt marks an object that is missing, truncated, altered or archived.
	ErrCorrupt = errors.New("snapshot is corrupt")
	// ErrUnavailable marks a failure that can end by itself, unlike a refusal for lack of permission or space.
	ErrUnavailable = errors.New("repository is unavailable")
)

// store holds objects by slash-separated name. It is safe for concurrent use. A call may block after its
// context has ended, so Repository makes each in a goroutine that it can abandon.
type store interface {
	// createLocation prepares the store for its first object.
	createLocation() error
	// createObject stores content atomically and durably. It has no effect if name exists.
	createObject(ctx context.Context, name string, content objectContent) error
	// readObject copies the bytes from offset on. Its error is errObjectMissing for a missing object.
	readObject(ctx context.Context, name string, offset int64, output io.Writer) error
	// listObjects passes the base name of each object and subdirectory in directory to visit. They are durable once it returns.
	listObjects(ctx context.Context, directory, prefix string, visit func(string, objectInfo)) error
	// deleteObjects durably removes the objects with these base names, if they exist.
	deleteObjects(ctx context.Context, directory string, names []string) error
	Close() error
}

// objectContent provides size bytes, whose CRC-32C is crc.
type objectContent struct {
	io.Reader
	size int64
	crc  uint32
}

// objectList describes the objects of one directory, by base name.
type objectList map[string]objectInfo

type objectInfo struct {
	size       int64
	isArchived bool
}

// Config is the part of a node's configuration that bounds what a request can make it access.
type Config struct {
	// Paths are the directories that may contain repositories of type fs.
	Paths []string
	S3    S3Config
}

// Repository is a location. It is safe for concurrent use, and each method returns when its context ends.
type Repository struct {
	store    store
	Settings Settings
	// LocationSetting is the result of GetLocationSetting.
	LocationSetting string
	// ClockOffset corrects the local clock in StartSnapshot. It is set before the first use.
	ClockOffset time.Duration
	timeouts    timeouts
	// hasProgressed is set once a table has been transferred.
	hasProgressed atomic.Bool
}

// Open returns the location of definition, if config allows it. It does not access the location.
func Open(config *Config, definition *protocol.Repository) (*Repository, error) {
	settings, err := ParseSettings(definition)
	if err != nil {
		return nil, err
	}
	r := &Repository{Settings: settings, LocationSetting: GetLocationSetting(definition), timeouts: defaultTimeouts}
	if definition.Type == typeS3 {
		r.store, err = openBucket(&config.S3, &settings)
	} else {
		r.store, err = openDirectory(config.Paths, &settings)
	}
	return r, err
}

// Close releases the connections or the directory.
func (r *Repository) Close() error {
	return r.store.Close()
}

// RecordProgress makes HasProgressed true.
func (r *Repository) RecordProgress() {
	r.hasProgressed.Store(true)
}

// HasProgressed reports whether a whole table has been uploaded or downloaded, or RecordProgress called, since Open.
func (r *Repository) HasProgressed() bool {
	return r.hasProgressed.Load()
}

// visitConcurrently stops at the first error.
func visitConcurrently[Element any](ctx context.Context, elements []Element, visit func(context.Context, int, Element) error) error {
	return visitWithLimit(ctx, maxConcurrentRequests, elements, visit)
}

func visitWithLimit[Element any](ctx context.Context, maxConcurrency int, elements []Element, visit func(context.Context, int, Element) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for i, element := range elements {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, i, element)
		})
	}
	return group.Wait()
}
