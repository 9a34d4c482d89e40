package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"

	"syncset/internal/engine"
)

// Each snapshot reads back 1/checkDivisor of the bytes of a shard that it reuses, and at least defaultMinCheckSize.
const (
	checkDivisor        = 32
	defaultMinCheckSize = 64 << 20
)

// Source is an engine.Snapshot. Its methods are called concurrently, and more than once for each file.
type Source interface {
	ListTables() []engine.TableInfo
	WriteTable(index int, output io.Writer) error
	WriteRecords(output io.Writer) error
}

// Upload is one shard's part in a snapshot.
type Upload struct {
	Transfer
	// ParentID is the snapshot whose files may be reused, or "".
	SnapshotID, ParentID string
	// PartSize is that of new files.
	PartSize int64
	Logger   *slog.Logger
	// minCheckSize, unless zero, replaces defaultMinCheckSize.
	minCheckSize int64
}

// tableFile is the file of the table at index in Source.ListTables. It has no Name while the repository lacks it.
type tableFile struct {
	File
	index int
	table engine.TableInfo
}

// UploadShard stores source and adds its files to manifest. It does not read the tables that the parent has, or
// that a failed snapshot or an earlier attempt, on any node, has uploaded.
func (u *Upload) UploadShard(ctx context.Context, source Source, manifest ShardManifest) error {
	files, err := u.findStoredFiles(ctx, source.ListTables())
	if err != nil {
		return err
	}
	// The oldest tables go first, because they are the ones that a new primary has too.
	err = visitFiles(ctx, &u.Transfer, files, func(ctx context.Context, file *tableFile) (err error) {
		if file.Name != "" {
			return nil
		}
		file.File, err = u.uploadFile(ctx, u.newFile(file.table.Hash), func(output io.Writer) error { return source.WriteTable(file.index, output) })
		if err == nil {
			u.Repository.hasProgressed.Store(true)
		}
		return err
	})
	if err != nil {
		return err
	}
	manifest.Tables = map[string]File{}
	for _, file := range files {
		manifest.Tables[file.table.Hash] = file.File
	}
	if manifest.Records, err = u.uploadFile(ctx, u.newFile("records"), source.WriteRecords); err != nil {
		return err
	}
	objects, err := u.Repository.listDirectory(ctx, u.Shard.getDirectory(), "")
	if err != nil {
		return err
	} else if err := manifest.checkParts(u.Shard, objects); err != nil {
		// Parts may have gone to the empty directory under a mount that was missing for a while.
		return fmt.Errorf("%w: after the upload: %s", ErrUnavailable, err.Error())
	}
	return u.Repository.writeJSON(ctx, path.Join(manifestDirectory, u.SnapshotID, u.Shard.String()), manifest)
}

// newFile gives each attempt its own name. An unfinished file can hold bytes of a damaged table, since the
// table's hash is checked only before the last part.
func (u *Upload) newFile(contentName string) File {
	return File{Name: u.SnapshotID + "." + contentName + "." + strings.ToLower(rand.Text()), PartSize: u.PartSize}
}

// findStoredFiles returns an element for each of tables.
func (u *Upload) findStoredFiles(ctx context.Context, tables []engine.TableInfo) (files []*tableFile, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	parent := &ShardManifest{}
	if u.ParentID != "" {
		if parent, err = u.Repository.ReadManifest(ctx, u.ParentID, u.Shard); err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	objects, err := u.Repository.listDirectory(ctx, u.Shard.getDirectory(), "")
	if err != nil {
		return nil, err
	}
	objectsByOwner := objects.groupByOwner()
	var reused []*tableFile
	for index, table := range tables {
		file := &tableFile{index: index, table: table}
		files = append(files, file)
		file.File, _ = objectsByOwner[u.SnapshotID].findTableFile(table.Hash, table.Size)
		if inherited := parent.Tables[table.Hash]; file.Name == "" && inherited.Size == table.Size && inherited.isReusable(objects) {
			file.File, reused = inherited, append(reused, file)
			file.UncheckedCount++
		}
	}
	// A cleanup by a reader of FormatSmallParts would ignore the markers of an adoption.
	for ownerID, owned := range objectsByOwner {
		if ownerID != u.SnapshotID && u.PartSize == LargePartSize {
			adopted, err := u.adoptFiles(ctx, files, ownerID, owned)
			if err != nil {
				return nil, err
			}
			reused = append(reused, adopted...)
		}
	}
	return files, u.checkReusedFiles(ctx, reused)
}

// checkReusedFiles reads back the files that have gone longest without that, and clears those that it cannot read.
// Damage seldom stops at one file, so it then reads all the others too.
func (u *Upload) checkReusedFiles(ctx context.Context, files []*tableFile) error {
	slices.SortStableFunc(files, func(a, b *tableFile) int { return cmp.Compare(b.UncheckedCount, a.UncheckedCount) })
	var totalSize int64
	for _, file := range files {
		totalSize += file.Size
	}
	checkCount := 0
	for remainingSize := max(totalSize/checkDivisor, cmp.Or(u.minCheckSize, defaultMinCheckSize)); checkCount < len(files) && remainingSize > 0; checkCount++ {
		remainingSize -= files[checkCount].Size
	}
	err := visitFiles(ctx, &u.Transfer, files[:checkCount], u.checkFile)
	if err != nil || !slices.ContainsFunc(files, func(file *tableFile) bool { return file.Name == "" }) {
		return err
	}
	return visitFiles(ctx, &u.Transfer, files[checkCount:], u.checkFile)
}

func (u *Upload) checkFile(ctx context.Context, file *tableFile) error {
	readError := u.verifyFile(ctx, file.File)
	if readError == nil {
		file.UncheckedCount = 0
		return nil
	}
	// An error that spares a listing belongs to the file, such as that of a bad sector.
	if _, err := u.Repository.listDirectory(ctx, u.Shard.getDirectory(), file.Name); err != nil {
		return err
	}
	u.Logger.Error("a file of earlier snapshots cannot be read, and is uploaded again", "snapshot", u.SnapshotID, "error", readError)
	u.markBadFile(ctx, file.File)
	file.File = File{}
	return nil
}
