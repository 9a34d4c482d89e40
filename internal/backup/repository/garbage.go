package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"syncset/internal/service"
)

// A snapshot refers only to its own files and to those of its parents, which were complete and not deleted
// after its start record was written. So once no live snapshot and no parent of an unfinished one refers to a file
// of a deleted snapshot, none ever will, and the file can be removed at any later time without a lock.

var errRecordsChanged = errors.New("a snapshot has started, ended or been deleted")

// cleanup is one pass of RemoveGarbage. It holds the names of only a few directories at a time.
type cleanup struct {
	*Repository
	records recordList
	mutex   sync.Mutex
	removed service.FileCount
}

// RemoveGarbage deletes the objects of deleted snapshots that no other needs.
func (r *Repository) RemoveGarbage(ctx context.Context) (_ service.FileCount, err error) {
	c := &cleanup{Repository: r}
	for {
		if c.records, err = r.listRecords(ctx, ""); err != nil {
			return c.removed, err
		}
		// An object that a concurrent deletion has removed is no reason to fail.
		if err = c.removeUnusedObjects(ctx); err == nil || !errors.Is(c.checkRecords(ctx), errRecordsChanged) && !errors.Is(err, errRecordsChanged) {
			return c.removed, err
		}
	}
}

func (c *cleanup) checkRecords(ctx context.Context) error {
	records, err := c.listRecords(ctx, "")
	if err == nil && !maps.Equal(records, c.records) {
		return errRecordsChanged
	}
	return err
}

// removeObjects acts only if no record has changed, because neither a listing nor the search for sizes is atomic.
func (c *cleanup) removeObjects(ctx context.Context, directory string, sizes map[string]int64) error {
	if len(sizes) == 0 {
		return nil
	} else if err := c.checkRecords(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	for _, size := range sizes {
		c.removed.AddFile(size)
	}
	c.mutex.Unlock()
	return c.deleteObjects(ctx, directory, slices.Collect(maps.Keys(sizes)))
}

// selectDeleted returns the objects whose name starts with the id of a deleted snapshot.
func (l recordList) selectDeleted(sizes map[string]int64) map[string]int64 {
	sizes = maps.Clone(sizes)
	maps.DeleteFunc(sizes, func(name string, _ int64) bool {
		id, _, _ := strings.Cut(name, ".")
		return !l.hasRecord(id, deletedSuffix) || name == id+deletedSuffix
	})
	return sizes
}

func (c *cleanup) removeUnusedObjects(ctx context.Context) error {
	snapshots, err := c.ListSnapshots(ctx, "")
	if err != nil {
		return err
	}
	// userIDs holds, by index uuid, the snapshots whose manifests keep files.
	userIDs, isUsed := map[string][]string{}, map[string]bool{}
	for _, snapshot := range snapshots {
		if snapshot.IsCorrupt {
			return fmt.Errorf("delete snapshot [%s] first, whose files are unknown: %s", snapshot.Name, snapshot.Result.Failure)
		}
		for _, index := range snapshot.Indices {
			id := snapshot.ID
			if snapshot.Result == nil {
				id = index.ParentID
			}
			if id != "" && (snapshot.Result == nil || snapshot.IsComplete()) {
				userIDs[index.UUID], isUsed[id] = append(userIDs[index.UUID], id), true
			}
		}
	}
	err = c.cleanDirectories(ctx, dataDirectory, func(ctx context.Context, shardName string) (map[string]int64, error) {
		indexUUID, _, _ := strings.Cut(shardName, "-")
		return c.findUnusedParts(ctx, c.records, shardName, userIDs[indexUUID])
	})
	if err != nil {
		return err
	}
	err = c.cleanDirectories(ctx, manifestDirectory, func(ctx context.Context, id string) (map[string]int64, error) {
		if isUsed[id] || !c.records.hasRecord(id, deletedSuffix) {
			return nil, nil
		}
		return c.listObjects(ctx, path.Join(manifestDirectory, id), "")
	})
	if err != nil {
		return err
	}
	return c.removeObjects(ctx, recordDirectory, c.records.selectDeleted(c.records))
}

// cleanDirectories removes the result of findUnused from each subdirectory of parent.
func (c *cleanup) cleanDirectories(ctx context.Context, parent string, findUnused func(ctx context.Context, name string) (map[string]int64, error)) error {
	names, err := c.listNames(ctx, parent)
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, names, func(ctx context.Context, _ int, name string) error {
		sizes, err := findUnused(ctx, name)
		if err != nil {
			return err
		}
		return c.removeObjects(ctx, path.Join(parent, name), sizes)
	})
}

func (r *Repository) findUnusedParts(ctx context.Context, records recordList, shardName string, userIDs []string) (map[string]int64, error) {
	sizes, err := r.listObjects(ctx, path.Join(dataDirectory, shardName), "")
	sizes = records.selectDeleted(sizes)
	for i := 0; i < len(userIDs) && len(sizes) > 0 && err == nil; i++ {
		var manifest ShardManifest
		// A parent without a manifest was removed before its child started, so the child does not use it.
		if err = r.readJSON(ctx, path.Join(manifestDirectory, userIDs[i], shardName), &manifest); records.hasRecord(userIDs[i], deletedSuffix) {
			err = ignoreError(err, fs.ErrNotExist)
		}
		for file := range manifest.iterateFiles() {
			for name := range file.iterateParts {
				delete(sizes, name)
			}
		}
	}
	return sizes, err
}
