package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"strings"
	"time"

	"syncset/internal/engine"
	"syncset/internal/service"
)

// partSize is part of the format. A part crosses the network in one burst, which delays replication if it is larger.
const partSize = 1 << 20

// Shard identifies a shard of the index that a snapshot was taken from.
type Shard struct {
	IndexUUID string
	Number    uint32
}

// String returns the shard's name in the repository.
func (s Shard) String() string {
	return fmt.Sprintf("%s-%d", s.IndexUUID, s.Number)
}

// ShardManifest describes a shard at one committed position.
type ShardManifest struct {
	Contents *engine.Manifest
	// RetentionClock is a value that the cluster's clock had reached, which gives the stamps in Contents an age.
	RetentionClock time.Duration
	// Tables holds the files of Contents by hash.
	Tables  map[string]File
	Records File
}

// File is a sequence of parts. Its Name starts with the id of the snapshot that uploaded it, and is never used again.
type File struct {
	Name string
	Size int64
}

// iterateParts yields the name and the stored size of each part.
func (f File) iterateParts(yield func(string, int64) bool) {
	for offset := int64(0); offset < f.Size && yield(f.getPartName(offset), min(partSize, f.Size-offset)+checksumSize); offset += partSize {
	}
}

func (f File) getPartName(offset int64) string {
	return fmt.Sprintf("%s.%d", f.Name, offset/partSize)
}

// checkParts returns an error unless sizes, a listing of the shard's parts, has all of f.
func (f File) checkParts(shard Shard, sizes map[string]int64) error {
	for name, size := range f.iterateParts {
		if sizes[name] != size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, path.Join(dataDirectory, shard.String(), name), sizes[name], size)
		}
	}
	return nil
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

// GetSize returns the bytes of all files.
func (m *ShardManifest) GetSize() int64 {
	return m.computeStats("").Total.Size
}

// ReadManifest returns an error that wraps fs.ErrNotExist if the shard has not been uploaded.
func (r *Repository) ReadManifest(ctx context.Context, snapshotID string, shard Shard) (*ShardManifest, error) {
	manifest := &ShardManifest{}
	return manifest, r.readJSON(ctx, path.Join(manifestDirectory, snapshotID, shard.String()), manifest)
}

// CheckShards returns ErrCorrupt if any object of these shards is missing or truncated. It reads no part.
func (r *Repository) CheckShards(ctx context.Context, snapshotID string, shards []Shard) error {
	return visitConcurrently(ctx, shards, func(ctx context.Context, _ int, shard Shard) error {
		manifest, readError := r.ReadManifest(ctx, snapshotID, shard)
		sizes, err := r.listObjects(ctx, path.Join(dataDirectory, shard.String()), "")
		err = errors.Join(err, readError)
		for file := range manifest.iterateFiles() {
			if err == nil {
				err = file.checkParts(shard, sizes)
			}
		}
		return err
	})
}

// Transfer moves the files of one shard, one part at a time.
type Transfer struct {
	Repository *Repository
	SnapshotID string
	Shard      Shard
	// AdmitBytes precedes the passing of each piece of data to or from the engine. It may wait.
	AdmitBytes func(size int) error
	buffer     []byte
}

func (t *Transfer) getPartPath(file File, offset int64) string {
	return path.Join(dataDirectory, t.Shard.String(), file.getPartName(offset))
}

// Source is an engine.Snapshot.
type Source interface {
	ListTables() []engine.TableInfo
	WriteTable(index int, output io.Writer) error
	WriteRecords(output io.Writer) error
}

// UploadShard stores source and adds its files to manifest. It does not read the tables that snapshot parentID has.
func (t *Transfer) UploadShard(ctx context.Context, source Source, manifest ShardManifest, parentID string) (err error) {
	r, parent, sizes := t.Repository, &ShardManifest{}, map[string]int64{}
	if parentID != "" {
		if parent, err = r.ReadManifest(ctx, parentID, t.Shard); err == nil {
			sizes, err = r.listObjects(ctx, path.Join(dataDirectory, t.Shard.String()), "")
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	manifest.Tables = map[string]File{}
	for i, table := range source.ListTables() {
		file := parent.Tables[table.Hash]
		if file.Size != table.Size || file.checkParts(t.Shard, sizes) != nil {
			if file, err = t.uploadFile(ctx, func(output io.Writer) error { return source.WriteTable(i, output) }); err != nil {
				return err
			}
		}
		manifest.Tables[table.Hash] = file
	}
	if manifest.Records, err = t.uploadFile(ctx, source.WriteRecords); err != nil {
		return err
	}
	return r.writeJSON(ctx, path.Join(manifestDirectory, t.SnapshotID, t.Shard.String()), manifest)
}

func (t *Transfer) uploadFile(ctx context.Context, writeFile func(io.Writer) error) (File, error) {
	writer := &partWriter{ctx: ctx, Transfer: t, file: File{Name: t.SnapshotID + "." + strings.ToLower(rand.Text())}}
	if t.buffer == nil {
		t.buffer = make([]byte, 0, partSize+checksumSize)
	}
	err := writeFile(writer)
	if err == nil && len(t.buffer) > 0 {
		err = writer.flushPart()
	}
	return writer.file, err
}

type partWriter struct {
	*Transfer
	ctx context.Context
	// file has the size of the stored parts.
	file File
}

func (w *partWriter) Write(data []byte) (writtenSize int, err error) {
	for err = w.AdmitBytes(len(data)); err == nil && writtenSize < len(data); {
		size := min(len(data)-writtenSize, partSize-len(w.buffer))
		w.buffer, writtenSize = append(w.buffer, data[writtenSize:writtenSize+size]...), writtenSize+size
		if len(w.buffer) == partSize {
			err = w.flushPart()
		}
	}
	return writtenSize, err
}

func (w *partWriter) flushPart() error {
	err := w.Repository.writeChecked(w.ctx, w.getPartPath(w.file, w.file.Size), w.buffer)
	w.file.Size, w.buffer = w.file.Size+int64(len(w.buffer)), w.buffer[:0]
	return err
}

// OpenFile returns the contents of a file of the shard's manifest. The readers of one Transfer share a buffer,
// so each must be read to its end before the next is read.
func (t *Transfer) OpenFile(ctx context.Context, file File) io.Reader {
	return &partReader{Transfer: t, ctx: ctx, file: file}
}

type partReader struct {
	*Transfer
	ctx  context.Context
	file File
	// nextOffset is that of the part after unread.
	nextOffset int64
	unread     []byte
}

func (r *partReader) Read(output []byte) (size int, err error) {
	if len(r.unread) == 0 {
		if r.nextOffset >= r.file.Size {
			return 0, io.EOF
		}
		if r.unread, err = r.Repository.readChecked(r.ctx, r.getPartPath(r.file, r.nextOffset), r.buffer); err != nil {
			return 0, err
		}
		r.buffer, r.nextOffset = r.unread, r.nextOffset+partSize
	}
	size = copy(output, r.unread)
	r.unread = r.unread[size:]
	return size, r.AdmitBytes(size)
}
