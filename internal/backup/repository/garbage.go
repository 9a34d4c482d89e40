package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"syncset/internal/service"
)

// A snapshot refers only to its own files, to those that it has adopted, and to those of its parents, which were complete
// and not deleted after its start record was written. So once no live snapshot, no adoption marker and no parent of an
// unfinished snapshot refers to a file of a complete or deleted one, none ever will, and the file can be removed at any
// later time without a lock.

// progressPrefix starts the name of an empty object in the root, progressPrefix + "COUNT.SHARD". It says that a sweep,
// which began when COUNT snapshots had been deleted, has cleaned the directories through SHARD.
const progressPrefix = "cleanup."

var errRecordsChanged = errors.New("a snapshot has started, ended or been deleted")

// cleanup is one call of RemoveGarbage. It holds the names of only a few directories at a time.
type cleanup struct {
	*Repository
	records recordList
	// userIDs holds, by index uuid, the snapshots whose manifests keep files. isUsed has all of them.
	userIDs map[string][]string
	isUsed  map[string]bool
	// isComplete has the live snapshots that have succeeded.
	isComplete map[string]bool
	// unmarkedID, unless it is "", is a deleted snapshot without any record.
	unmarkedID string

	mutex   sync.Mutex
	removed service.FileCount
	// manifestError is that of a corrupt manifest, whose shard keeps all its files.
	manifestError error
}

// RemoveGarbage deletes the objects that no snapshot needs: those of deleted snapshots, and the parts that
// complete ones have abandoned. It continues where an interrupted call, on any node, has stopped.
func (r *Repository) RemoveGarbage(ctx context.Context) (service.FileCount, error) {
	c := &cleanup{Repository: r}
	err := c.removeGarbage(ctx)
	return c.removed, cmp.Or(err, c.manifestError)
}

func (c *cleanup) removeGarbage(ctx context.Context) error {
	if err := c.loadRecords(ctx); err != nil {
		return err
	}
	deletedCount := len(c.records.listDeletedIDs())
	progressCount, lastShardName, err := c.readProgress(ctx)
	if err != nil {
		return err
	}
	// A sweep that predates a deletion ends first, or frequent deletions would keep every sweep from the last shards.
	if lastShardName != "" && progressCount != deletedCount {
		if err := c.sweepShards(ctx, progressCount, lastShardName); err != nil {
			return err
		}
		lastShardName = ""
	}
	if err := c.sweepShards(ctx, deletedCount, lastShardName); err != nil {
		return err
	} else if err := c.repeatUntilStable(ctx, c.removeDeletedRecords); err != nil {
		return err
	}
	return c.deleteByPrefix(ctx, ".", progressPrefix)
}

// loadRecords finds the snapshots that keep files.
func (c *cleanup) loadRecords(ctx context.Context) (err error) {
	if c.records, err = c.listRecords(ctx, ""); err != nil {
		return err
	}
	snapshots, err := c.readListedSnapshots(ctx, c.records) // checkRecords would not notice an incomplete second listing.
	c.userIDs, c.isUsed, c.isComplete = map[string][]string{}, map[string]bool{}, map[string]bool{}
	for _, snapshot := range snapshots {
		if snapshot.IsCorrupt {
			return fmt.Errorf("delete snapshot [%s] first, or make its record readable, because its files are unknown: %s", snapshot.Name, snapshot.Result.Failure)
		}
		c.isComplete[snapshot.ID] = snapshot.IsComplete()
		for _, index := range snapshot.Indices {
			id := snapshot.ID
			if snapshot.Result == nil {
				id = index.ParentID
			}
			if id != "" && (snapshot.Result == nil || snapshot.IsComplete()) {
				c.userIDs[index.UUID], c.isUsed[id] = append(c.userIDs[index.UUID], id), true
			}
		}
	}
	return err
}

func (c *cleanup) checkRecords(ctx context.Context) error {
	records, err := c.listRecords(ctx, "")
	if err == nil && !maps.Equal(records, c.records) {
		return errRecordsChanged
	}
	return err
}

// repeatUntilStable repeats step with the current records if it fails while they change. An object that a concurrent
// deletion has removed is no reason to fail.
func (c *cleanup) repeatUntilStable(ctx context.Context, step func(context.Context) error) error {
	for {
		err := step(ctx)
		if err == nil || !errors.Is(err, errRecordsChanged) && !errors.Is(c.checkRecords(ctx), errRecordsChanged) {
			return err
		} else if err := c.loadRecords(ctx); err != nil {
			return err
		}
	}
}

// readProgress returns the furthest position of the latest sweep, if any.
func (c *cleanup) readProgress(ctx context.Context) (deletedCount int, lastShardName string, err error) {
	markers, err := c.listObjects(ctx, ".", progressPrefix)
	for name := range markers {
		countText, shardName, _ := strings.Cut(strings.TrimPrefix(name, progressPrefix), ".")
		if count, _ := strconv.Atoi(countText); count > deletedCount || count == deletedCount && shardName > lastShardName {
			deletedCount, lastShardName = count, shardName
		}
	}
	return deletedCount, lastShardName, err
}

// sweepShards cleans the directories after lastShardName, and records its progress under deletedCount.
func (c *cleanup) sweepShards(ctx context.Context, deletedCount int, lastShardName string) error {
	names, err := c.listNames(ctx, dataDirectory)
	if err != nil {
		return err
	}
	recordsProgress := len(names) > maxConcurrentRequests || lastShardName != ""
	names = slices.DeleteFunc(names, func(name string) bool { return name <= lastShardName })
	for batch := range slices.Chunk(names, maxConcurrentRequests) {
		err := c.repeatUntilStable(ctx, func(ctx context.Context) error {
			return c.cleanDirectories(ctx, dataDirectory, batch, c.findUnusedParts)
		})
		if err != nil {
			return err
		} else if recordsProgress {
			// One attempt is enough, since a full repository may refuse it, and its absence only repeats work.
			_ = c.sendObject(ctx, fmt.Sprintf("%s%d.%s", progressPrefix, deletedCount, batch[len(batch)-1]), objectContent{Reader: strings.NewReader("")})
		}
	}
	return nil
}

// cleanDirectories removes the result of findUnused from these subdirectories of parent. It acts only if no record
// has changed, because neither a listing nor the search for unused objects is atomic.
func (c *cleanup) cleanDirectories(ctx context.Context, parent string, names []string, findUnused func(ctx context.Context, name string) (map[string]int64, error)) error {
	unused := make([]map[string]int64, len(names))
	err := visitConcurrently(ctx, names, func(ctx context.Context, i int, name string) (err error) {
		unused[i], err = findUnused(ctx, name)
		return err
	})
	if err != nil || !slices.ContainsFunc(unused, func(sizes map[string]int64) bool { return len(sizes) > 0 }) {
		return err
	} else if err := c.checkRecords(ctx); err != nil {
		return err
	}
	return visitConcurrently(ctx, names, func(ctx context.Context, i int, name string) error {
		if err := c.deleteObjects(ctx, path.Join(parent, name), slices.Collect(maps.Keys(unused[i]))); err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, size := range unused[i] {
			c.removed.AddFile(size)
		}
		return nil
	})
}

func (l recordList) hasAnyRecord(id string) bool {
	return l.hasRecord(id, startSuffix) || l.hasRecord(id, resultSuffix) || l.hasRecord(id, deletedSuffix)
}

// getOwnerID returns the id of the snapshot that has written the record or part with this base name.
func getOwnerID(name string) string {
	id, _, _ := strings.Cut(name, ".")
	return id
}

// listRemovableParts returns the sizes of the objects that only a manifest can keep. A failed snapshot keeps its own
// until it is deleted, so that the next one can adopt them.
func (c *cleanup) listRemovableParts(objects objectList) map[string]int64 {
	sizes, isAdopted, isUnmarked := map[string]int64{}, map[string]bool{}, map[string]bool{}
	for name := range objects {
		// The owner had a start record before its adoption, so it has been deleted from a full repository.
		if ownerID, isMarker := parseAdoptionMarker(name); isMarker && idPattern.MatchString(ownerID) && !c.records.hasAnyRecord(ownerID) {
			isUnmarked[ownerID] = true
		}
	}
	for name, object := range objects {
		if id := getOwnerID(name); c.isComplete[id] || c.records.hasRecord(id, deletedSuffix) || isUnmarked[id] || id != "" && id == c.unmarkedID {
			sizes[name] = object.size
		} else if ownerID, isMarker := parseAdoptionMarker(name); isMarker {
			isAdopted[ownerID] = true
		}
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return isAdopted[getOwnerID(name)] })
	return sizes
}

func (c *cleanup) findUnusedParts(ctx context.Context, shardName string) (map[string]int64, error) {
	objects, err := c.listDirectory(ctx, path.Join(dataDirectory, shardName), "")
	if err != nil {
		return nil, err
	}
	sizes := c.listRemovableParts(objects)
	indexUUID := shardName[:max(strings.LastIndexByte(shardName, '-'), 0)]
	for _, id := range c.userIDs[indexUUID] {
		if len(sizes) == 0 {
			break
		}
		var manifest ShardManifest
		err := c.readJSON(ctx, path.Join(manifestDirectory, id, shardName), &manifest)
		switch {
		case errors.Is(err, fs.ErrNotExist) && c.records.hasRecord(id, deletedSuffix):
			return nil, nil // The running child may have read the manifest before its loss, so the files stay until it ends.
		case errors.Is(err, ErrCorrupt):
			return nil, c.recordManifestError(ctx, err)
		case err != nil:
			return nil, err
		}
		// A restore needs a replacement of a bad file, even after the deletion of the snapshot that has uploaded it. All of them
		// stay, because a running restore, or the late deletions of an earlier cleanup, may have chosen any.
		files := slices.Collect(manifest.iterateFiles())
		for hash, file := range manifest.Tables {
			if !file.isReusable(objects) {
				files = append(files, objects.listTableFiles(hash, file.Size)...)
			}
		}
		for _, file := range files {
			delete(sizes, file.Name+badSuffix)
			for name := range file.iterateParts {
				delete(sizes, name)
			}
		}
	}
	c.keepAdoptionMarkers(objects, sizes)
	return sizes, nil
}

// keepAdoptionMarkers removes from unusedSizes each marker whose owner keeps a file, and has no record that outlasts a
// deletion from a full repository. The marker is then the only proof that the owner's files are garbage.
func (c *cleanup) keepAdoptionMarkers(objects objectList, unusedSizes map[string]int64) {
	keepsFile := map[string]bool{}
	for name := range objects {
		if _, isUnused := unusedSizes[name]; !isUnused {
			keepsFile[getOwnerID(name)] = true
		}
	}
	maps.DeleteFunc(unusedSizes, func(name string, _ int64) bool {
		ownerID, isMarker := parseAdoptionMarker(name)
		// A marker whose adopter has no record would keep the owner's files for ever.
		return isMarker && keepsFile[ownerID] && c.records.hasAnyRecord(getOwnerID(name)) &&
			!c.records.hasRecord(ownerID, resultSuffix) && !c.records.hasRecord(ownerID, deletedSuffix)
	})
}

// recordManifestError lets the cleanup continue with the other shards, unless a concurrent deletion explains cause.
func (c *cleanup) recordManifestError(ctx context.Context, cause error) error {
	if err := c.checkRecords(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.manifestError = fmt.Errorf("a shard keeps all its files until the snapshot with this manifest is deleted: %w", cause)
	return nil
}

// removeDeletedRecords removes the manifests and records of deleted snapshots, except for their markers.
func (c *cleanup) removeDeletedRecords(ctx context.Context) error {
	ids, err := c.listNames(ctx, manifestDirectory)
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return c.isUsed[id] || !c.records.hasRecord(id, deletedSuffix) })
	for batch := range slices.Chunk(ids, maxConcurrentRequests) {
		err := c.cleanDirectories(ctx, manifestDirectory, batch, func(ctx context.Context, id string) (map[string]int64, error) {
			return c.listObjects(ctx, path.Join(manifestDirectory, id), "")
		})
		if err != nil {
			return err
		}
	}
	for _, id := range c.records.listDeletedIDs() {
		if c.records[id+deletedSuffix] != impliedMarkerSize {
			continue
		} else if c.writeDeletionMarker(ctx, id) != nil {
			break // The results must go on implying the markers until there is space.
		}
		c.records[id+deletedSuffix] = 0
	}
	return c.cleanDirectories(ctx, ".", []string{recordDirectory}, func(context.Context, string) (map[string]int64, error) {
		sizes := maps.Clone(c.records)
		maps.DeleteFunc(sizes, func(name string, _ int64) bool {
			markerName := getOwnerID(name) + deletedSuffix
			markerSize, isDeleted := c.records[markerName]
			return !isDeleted || markerSize == impliedMarkerSize || name == markerName
		})
		return sizes, nil
	})
}
