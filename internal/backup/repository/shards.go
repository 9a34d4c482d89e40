package repository

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"path"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/engine"
	"syncset/internal/service"
)

const (
	// smallPartSize is that of a File without a PartSize.
	smallPartSize = 1 << 20
	// LargePartSize bounds the bytes that a failed request repeats. Parts are streamed, so it costs no memory.
	LargePartSize = 32 << 20
	// badSuffix follows the name of a file in the name of an empty object, which keeps snapshots from reusing the file.
	badSuffix = ".bad"
)

// Shard identifies a shard of the index that a snapshot was taken from.
type Shard struct {
	IndexUUID string
	Number    uint32
}

// String returns the shard's name in the repository.
func (s Shard) String() string {
	return fmt.Sprintf("%s-%d", s.IndexUUID, s.Number)
}

func (s Shard) getDirectory() string {
	return path.Join(dataDirectory, s.String())
}

// ShardManifest describes a shard at one committed position.
type ShardManifest struct {
	Contents *engine.Manifest
	// RetentionClock is a value that the cluster's clock had reached, which gives the stamps in Contents an age.
	RetentionClock time.Duration
	// HistoryNumber is 1 + the Shard.history_id of Contents, or zero if that is unknown.
	HistoryNumber uint64 `json:",omitempty"`
	// StateID is that of the cluster state at the upload, or zero.
	StateID cluster.StateID `json:",omitzero"`
	// Tables holds the files of Contents by hash.
	Tables  map[string]File
	Records File
}

// File is a sequence of parts. Its Name starts with the id of the snapshot that uploaded it, and is never used again.
type File struct {
	Name string
	Size int64
	// PartSize is zero in FormatSmallParts.
	PartSize int64 `json:",omitempty"`
	// UncheckedCount counts the snapshots that have reused the file since it was uploaded or last read back.
	UncheckedCount int `json:",omitempty"`
}

func (f File) getPartSize() int64 {
	return max(f.PartSize, smallPartSize)
}

// iterateParts yields the name and the stored size of each part.
func (f File) iterateParts(yield func(string, int64) bool) {
	partSize := f.getPartSize()
	for offset := int64(0); offset < f.Size && yield(f.getPartName(offset), min(partSize, f.Size-offset)+checksumSize); offset += partSize {
	}
}

func (f File) getPartName(offset int64) string {
	return fmt.Sprintf("%s.%d", f.Name, offset/f.getPartSize())
}

// checkParts returns an error unless objects, a listing of the shard's directory, has all of f.
func (f File) checkParts(shard Shard, objects objectList) error {
	for name, size := range f.iterateParts {
		if objects[name].size != size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, path.Join(shard.getDirectory(), name), objects[name].size, size)
		}
	}
	return nil
}

// isReusable reports whether objects has all of f, with no part in an archive and no mark of a failed read.
func (f File) isReusable(objects objectList) bool {
	for name, size := range f.iterateParts {
		if objects[name] != (objectInfo{size: size}) {
			return false
		}
	}
	_, isBad := objects[f.Name+badSuffix]
	return !isBad
}

// findTableFile returns any of listTableFiles.
func (l objectList) findTableFile(hash string, size int64) (File, bool) {
	if files := l.listTableFiles(hash, size); len(files) > 0 {
		return files[0], true
	}
	return File{}, false
}

// listTableFiles returns the reusable files of the table with this hash and size. It misses the files of release 0.2.0,
// whose names lack the hash.
func (l objectList) listTableFiles(hash string, size int64) (files []File) {
	for partName := range l {
		if name, isFirst := strings.CutSuffix(partName, ".0"); isFirst && strings.Contains(name, "."+hash+".") {
			for _, file := range []File{{Name: name, Size: size}, {Name: name, Size: size, PartSize: LargePartSize}} {
				if file.isReusable(l) {
					files = append(files, file)
					break
				}
			}
		}
	}
	return files
}

func (m *ShardManifest) checkParts(shard Shard, objects objectList) error {
	for file := range m.iterateFiles() {
		if err := file.checkParts(shard, objects); err != nil {
			return err
		}
	}
	return nil
}

// replaceBadFiles prefers, to each file that is damaged or archived, one that a later snapshot has uploaded instead.
func (m *ShardManifest) replaceBadFiles(objects objectList) {
	for hash, file := range m.Tables {
		if file.isReusable(objects) {
			continue
		} else if replacement, exists := objects.findTableFile(hash, file.Size); exists {
			m.Tables[hash] = replacement
		}
	}
}

func (m *ShardManifest) iterateFiles() iter.Seq[File] {
	return func(yield func(File) bool) {
		for _, file := range m.Tables {
			if !yield(file) {
				return
			}
		}
		yield(m.Records)
	}
}

func (m *ShardManifest) computeStats(snapshotID string) (stats service.SnapshotStats) {
	for file := range m.iterateFiles() {
		stats.Total.AddFile(file.Size)
		if strings.HasPrefix(file.Name, snapshotID) {
			stats.Incremental.AddFile(file.Size)
		}
	}
	return stats
}

// ReadManifest returns an error that wraps fs.ErrNotExist if the shard has not been uploaded.
func (r *Repository) ReadManifest(ctx context.Context, snapshotID string, shard Shard) (*ShardManifest, error) {
	manifest := &ShardManifest{}
	return manifest, r.readJSON(ctx, path.Join(manifestDirectory, snapshotID, shard.String()), manifest)
}

// CheckShards returns ErrCorrupt if any object of these shards is missing or truncated. It reads no part.
func (r *Repository) CheckShards(ctx context.Context, snapshotID string, shards []Shard) error {
	return visitConcurrently(ctx, shards, func(ctx context.Context, _ int, shard Shard) error {
		manifest, err := r.ReadManifest(ctx, snapshotID, shard)
		if err != nil {
			return err
		}
		objects, err := r.listDirectory(ctx, shard.getDirectory(), "")
		manifest.replaceBadFiles(objects)
		return cmp.Or(err, manifest.checkParts(shard, objects))
	})
}
