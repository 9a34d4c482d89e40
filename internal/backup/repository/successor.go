package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

// CheckSuccessor returns nil only if the shard can be restored from successorID whenever it can from predecessorID.
// It reads back the files that only the successor has, since damage in a shared file affects both.
func (t *Transfer) CheckSuccessor(ctx context.Context, successorID, predecessorID string) error {
	successor, err := t.Repository.ReadManifest(ctx, successorID, t.Shard)
	if err != nil {
		return err
	}
	predecessor, err := t.Repository.ReadManifest(ctx, predecessorID, t.Shard)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	objects, err := t.Repository.listDirectory(ctx, t.Shard.getDirectory(), "")
	if err != nil {
		return err
	}
	for hash, file := range predecessor.Tables {
		if successor.Tables[hash].Name == file.Name {
			delete(successor.Tables, hash)
		}
	}
	successor.replaceBadFiles(objects)
	files := slices.Collect(successor.iterateFiles())
	for _, file := range files {
		if !file.isReusable(objects) {
			return fmt.Errorf("%w: file %s of shard %s is incomplete, damaged or archived", ErrCorrupt, file.Name, t.Shard)
		}
	}
	return visitFiles(ctx, t, files, t.verifyFile)
}

// verifyFile reads all of file, and marks it if it is corrupt.
func (t *Transfer) verifyFile(ctx context.Context, file File) error {
	return t.readFile(ctx, file, t.Repository.timeouts.metadataRetry, func(content io.Reader) error {
		_, err := copyInSteps(io.Discard, content)
		return err
	})
}
