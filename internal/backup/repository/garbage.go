package repository

import (
	"cmp"
	"context"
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

// garbageList holds base names by directory.
type garbageList struct {
	mutex   sync.Mutex
	objects map[string][]string
	removed service.FileCount
}

// RemoveGarbage deletes the objects of deleted snapshots that no other needs.
func (r *Repository) RemoveGarbage(ctx context.Context) (service.FileCount, error) {
	for {
		records, err := r.listRecords(ctx, "")
		if err != nil {
			return service.FileCount{}, err
		}
		garbage, findError := r.findGarbage(ctx, records)
		// Neither a listing nor the search is atomic, so its result counts only if no record has changed.
		if laterRecords, err := r.listRecords(ctx, ""); err == nil && !maps.Equal(records, laterRecords) {
			continue
		} else if err = cmp.Or(err, findError); err != nil {
			return service.FileCount{}, err
		}
		directories := slices.Collect(maps.Keys(garbage.objects))
		return garbage.removed, visitConcurrently(ctx, directories, func(ctx context.Context, _ int, directory string) error {
			return r.deleteObjects(ctx, directory, garbage.objects[directory])
		})
	}
}

func (g *garbageList) addObjects(directory string, sizes map[string]int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for name, size := range sizes {
		g.objects[directory] = append(g.objects[directory], name)
		g.removed.AddFile(size)
	}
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

func (r *Repository) findGarbage(ctx context.Context, records recordList) (*garbageList, error) {
	snapshots, err := r.ListSnapshots(ctx, "")
	if err != nil {
		return nil, err
	}
	// userIDs holds, by index uuid, the snapshots whose manifests keep files.
	userIDs, isUsed := map[string][]string{}, map[string]bool{}
	for _, snapshot := range snapshots {
		if snapshot.IsCorrupt {
			return nil, fmt.Errorf("delete snapshot [%s] first, whose files are unknown: %s", snapshot.Name, snapshot.Result.Failure)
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
	garbage := &garbageList{objects: map[string][]string{}}
	garbage.addObjects(recordDirectory, records.selectDeleted(records))
	shardNames, shardError := r.listNames(ctx, dataDirectory)
	ids, err := r.listNames(ctx, manifestDirectory)
	ids = slices.DeleteFunc(ids, func(id string) bool { return isUsed[id] || !records.hasRecord(id, deletedSuffix) })
	return garbage, cmp.Or(err, shardError,
		visitConcurrently(ctx, ids, func(ctx context.Context, _ int, id string) error {
			sizes, err := r.listObjects(ctx, path.Join(manifestDirectory, id), "")
			garbage.addObjects(path.Join(manifestDirectory, id), sizes)
			return err
		}),
		visitConcurrently(ctx, shardNames, func(ctx context.Context, _ int, shardName string) error {
			indexUUID, _, _ := strings.Cut(shardName, "-")
			sizes, err := r.findUnusedParts(ctx, records, shardName, userIDs[indexUUID])
			garbage.addObjects(path.Join(dataDirectory, shardName), sizes)
			return err
		}))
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
