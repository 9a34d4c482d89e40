// Package repository stores snapshots in a directory or an S3 bucket.
//
// Objects are immutable, and the first writer of a name wins, so a node that resumes after a long pause
// can repeat any step without damage:
//
//	snapshots/ID.start     the Description, written first
//	manifests/ID/metadata  index settings, templates, users and cluster settings
//	data/SHARD/ID.*        parts of table files and record streams, uploaded by snapshot ID
//	manifests/ID/SHARD     the ShardManifest, written after its parts
//	snapshots/ID.result    the Result, written after all manifests
//	snapshots/ID.deleted   hides the snapshot, and is never removed
//
// journal/backup.md explains the design.
package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
)

const (
	checksumSize = 8
	// maxObjectSize bounds the memory for reading a corrupt object.
	maxObjectSize = 256 << 20
	// maxConcurrentRequests bounds the parallel requests of one operation on metadata.
	maxConcurrentRequests = 16
)

// ErrCorrupt marks an object that is missing, truncated or altered.
var ErrCorrupt = errors.New("snapshot is corrupt")

// store holds objects by slash-separated name. It is safe for concurrent use.
type store interface {
	// createObject stores content atomically and durably. It has no effect if name exists.
	createObject(ctx context.Context, name string, content []byte) error
	// readObject reuses buffer if that is large enough. Its error wraps fs.ErrNotExist for a missing object.
	readObject(ctx context.Context, name string, buffer []byte) ([]byte, error)
	// listObjects returns the sizes of the durable objects and subdirectories in directory, by base name.
	listObjects(ctx context.Context, directory, prefix string) (map[string]int64, error)
	// deleteObjects durably removes the objects with these base names, if they exist.
	deleteObjects(ctx context.Context, directory string, names []string) error
	Close() error
}

// Config is the part of a node's configuration that bounds what a request can make it access.
type Config struct {
	// Paths are the directories that may contain repositories of type fs.
	Paths []string
	S3    S3Config
}

// Repository is an open location. It is safe for concurrent use.
type Repository struct {
	store
	Settings Settings
}

// Open accesses the location of definition, if config allows it.
func Open(config *Config, definition *protocol.Repository) (*Repository, error) {
	settings, err := ParseSettings(definition)
	if err != nil {
		return nil, err
	}
	r := &Repository{Settings: settings}
	if definition.Type == typeS3 {
		r.store, err = openBucket(&config.S3, &settings)
	} else {
		r.store, err = openDirectory(config.Paths, &settings)
	}
	return r, err
}

// computeChecksum covers the name, so that objects cannot be confused.
func computeChecksum(name string, content []byte) uint64 {
	return xxh3.HashSeed(content, xxh3.HashString(name))
}

// writeChecked may append to content.
func (r *Repository) writeChecked(ctx context.Context, name string, content []byte) error {
	if err := r.createObject(ctx, name, binary.LittleEndian.AppendUint64(content, computeChecksum(name, content))); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

func (r *Repository) readChecked(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	content, err := r.readObject(ctx, name, buffer)
	switch end := len(content) - checksumSize; {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, fs.ErrNotExist)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", name, err)
	case end < 0 || binary.LittleEndian.Uint64(content[end:]) != computeChecksum(name, content[:end]):
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, name)
	default:
		return content[:end], nil
	}
}

// allocateObject returns size bytes for readObject.
func allocateObject(buffer []byte, size int64) ([]byte, error) {
	if size < 0 || size > maxObjectSize {
		return nil, fmt.Errorf("%w: size=%d, expected at most %d", ErrCorrupt, size, maxObjectSize)
	}
	return slices.Grow(buffer[:0], int(size))[:size], nil
}

func (r *Repository) writeJSON(ctx context.Context, name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return r.writeChecked(ctx, name, content)
}

func (r *Repository) readJSON(ctx context.Context, name string, value any) error {
	content, err := r.readChecked(ctx, name, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// visitConcurrently stops at the first error.
func visitConcurrently[Element any](ctx context.Context, elements []Element, visit func(context.Context, int, Element) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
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

// Verify checks that the repository is writable and keeps the first of two writes, and then calls checkNodes
// with an argument for CheckProbe. It only lists a read-only repository.
func (r *Repository) Verify(ctx context.Context, checkNodes func(probeName string) error) error {
	if r.Settings.IsReadOnly {
		return checkNodes("")
	}
	name := "probe-" + strings.ToLower(rand.Text())
	err := cmp.Or(r.writeJSON(ctx, name, true), r.writeJSON(ctx, name, false))
	if err != nil {
		return err
	}
	return cmp.Or(checkNodes(name), r.deleteObjects(ctx, ".", []string{name}))
}

// CheckProbe returns nil if this node sees the object that Verify has written on another.
func (r *Repository) CheckProbe(ctx context.Context, name string) error {
	if name == "" {
		_, err := r.listObjects(ctx, recordDirectory, "")
		return err
	}
	var isFirstWrite bool
	switch err := r.readJSON(ctx, name, &isFirstWrite); {
	case errors.Is(err, fs.ErrNotExist):
		return errNotShared
	case err == nil && !isFirstWrite:
		return errors.New("the server ignores If-None-Match on PUT, which snapshots need")
	default:
		return err
	}
}

var errNotShared = errors.New("this node does not see what another has written; the location must be shared by all nodes")
