package repository

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"syncset/internal/background"
	"syncset/internal/engine"
)

// DownloadTables passes the file of each of tables to storeTable, concurrently. After a corrupt file, the next call
// uses any replacement that a later snapshot has uploaded.
func (t *Transfer) DownloadTables(ctx context.Context, manifest *ShardManifest, tables []engine.TableInfo, storeTable func(engine.TableInfo, io.Reader) error) error {
	if len(tables) == 0 {
		return nil
	}
	objects, err := t.Repository.listDirectory(ctx, t.Shard.getDirectory(), "")
	if err != nil {
		return err
	}
	manifest.replaceBadFiles(objects)
	return visitFiles(ctx, t, tables, func(ctx context.Context, table engine.TableInfo) error {
		err := t.ReadFile(ctx, manifest.Tables[table.Hash], func(content io.Reader) error { return storeTable(table, content) })
		if err == nil {
			t.Repository.hasProgressed.Store(true)
		}
		return err
	})
}

// ReadFile passes the contents of file to consume. A part's bytes precede its checksum, so consume must not rely on
// any before it has read all. A corrupt file is marked, so that the next snapshot uploads it again.
func (t *Transfer) ReadFile(ctx context.Context, file File, consume func(io.Reader) error) error {
	return t.readFile(ctx, file, t.Repository.timeouts.partRetry, consume)
}

func (t *Transfer) readFile(ctx context.Context, file File, retryTimeout time.Duration, consume func(io.Reader) error) error {
	reader := &fileReader{Transfer: t, ctx: ctx, file: file, retryTimeout: retryTimeout}
	reader.job = background.StartJob(ctx, background.PriorityNormal, t.Limiter)
	defer reader.job.Finish()
	err := consume(reader)
	for reader.part != nil && reader.err == nil {
		// The rest of the part shows whether it has caused the consumer's error.
		_, _ = copyInSteps(io.Discard, io.LimitReader(reader, reader.partEnd-reader.offset))
	}
	if reader.part != nil {
		reader.part.closeRequest()
	}
	if !errors.Is(reader.err, ErrCorrupt) {
		return err
	}
	t.markBadFile(ctx, file)
	return reader.err
}

// markBadFile makes restores prefer a replacement of file, and keeps snapshots from reusing it.
func (t *Transfer) markBadFile(ctx context.Context, file File) {
	if r := t.Repository; !r.Settings.IsReadOnly {
		// Without the mark, a later snapshot still finds the damage when it reads the file back.
		_ = r.writeObject(ctx, path.Join(t.Shard.getDirectory(), file.Name+badSuffix), nil)
	}
}

// fileReader concatenates the parts of a file. It returns the last bytes of each only if its checksum matches.
type fileReader struct {
	*Transfer
	ctx          context.Context
	job          *background.Job
	file         File
	retryTimeout time.Duration
	// part, unless it is nil, has the file's bytes from offset to partEnd. checksum covers its earlier ones.
	part            *objectReader
	offset, partEnd int64
	checksum        *xxh3.Hasher
	err             error
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	} else if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	name := r.getPartPath(r.file, r.offset)
	if r.part == nil {
		r.partEnd, r.checksum = min(r.offset+r.file.getPartSize(), r.file.Size), newChecksum(name)
		r.part = &objectReader{Repository: r.Repository, ctx: r.ctx, name: name, retryTimeout: r.retryTimeout, expectedSize: r.partEnd - r.offset + checksumSize}
	}
	buffer = buffer[:min(int64(len(buffer)), stepSize, r.partEnd-r.offset)]
	if err := r.readStep(buffer); err != nil {
		r.err = fmt.Errorf("read %s: %w", name, err)
		return 0, r.err
	}
	return len(buffer), nil
}

func (r *fileReader) readStep(buffer []byte) error {
	if r.CheckDownloadStep != nil {
		if err := r.CheckDownloadStep(len(buffer)); err != nil {
			return err
		}
	}
	if err := r.job.TakeStep(len(buffer)); err != nil {
		return err
	} else if err := r.fillBuffer(buffer); err != nil {
		return err
	}
	_, _ = r.checksum.Write(buffer) // A hasher never fails.
	r.offset += int64(len(buffer))
	if r.offset < r.partEnd {
		return nil
	}
	var stored [checksumSize]byte
	if err := r.fillBuffer(stored[:]); err != nil {
		return err
	} else if binary.LittleEndian.Uint64(stored[:]) != r.checksum.Sum64() {
		return errWrongChecksum
	}
	r.part.closeRequest()
	r.part = nil
	return nil
}

func (r *fileReader) fillBuffer(buffer []byte) error {
	_, err := io.ReadFull(r.part, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the object has %d bytes, expected %d", ErrCorrupt, r.part.offset, r.part.expectedSize)
	}
	return err
}
