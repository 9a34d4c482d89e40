package repository

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
)

// A full repository may refuse even the empty object that marks a deletion. So a snapshot also counts as deleted
// if it has a result, but neither a start record nor metadata. No accident is likely to remove exactly those
// two, and it could not be restored without them. A cleanup writes the marker once there is space.

// impliedMarkerSize is the size in a recordList of a deletion marker that has not been written.
const impliedMarkerSize = -1

// listRecords lists recordDirectory, with the implied deletion markers.
func (r *Repository) listRecords(ctx context.Context, prefix string) (recordList, error) {
	sizes, err := r.listObjects(ctx, recordDirectory, prefix)
	if err != nil {
		return nil, err
	}
	records := recordList(sizes)
	for _, id := range records.listLiveIDs() {
		if records.hasRecord(id, startSuffix) {
			continue
		}
		metadata, err := r.listObjects(ctx, path.Join(manifestDirectory, id), metadataName)
		if err != nil {
			return nil, err
		} else if _, exists := metadata[metadataName]; !exists {
			records[id+deletedSuffix] = impliedMarkerSize
		}
	}
	return records, nil
}

// DeleteSnapshot hides a snapshot permanently. It needs no free space. RemoveGarbage removes the files.
func (r *Repository) DeleteSnapshot(ctx context.Context, id string) error {
	// Servers report a lack of space in many ways, and any other cause also fails the second attempt.
	markerError := r.writeDeletionMarker(ctx, id)
	if markerError == nil {
		return nil
	} else if err := r.deleteWithoutMarker(ctx, id); err != nil {
		return errors.Join(markerError, err)
	}
	return nil
}

func (r *Repository) writeDeletionMarker(ctx context.Context, id string) error {
	return r.writeObject(ctx, path.Join(recordDirectory, id+deletedSuffix), nil)
}

func (r *Repository) deleteWithoutMarker(ctx context.Context, id string) error {
	manifests := path.Join(manifestDirectory, id)
	if err := r.deleteObjects(ctx, manifests, []string{metadataName}); err != nil {
		return err
	} else if err := r.deleteObjects(ctx, recordDirectory, []string{id + startSuffix}); err != nil {
		return err
	}
	if records, err := r.listRecords(ctx, id); err != nil || records.hasRecord(id, resultSuffix) {
		return err
	}
	// No record remains to imply the marker, so only this call knows that the snapshot's files are garbage, unless another has adopted them.
	c := &cleanup{Repository: r, unmarkedID: id}
	if err := c.loadRecords(ctx); err != nil {
		return err
	} else if err := c.sweepShards(ctx, len(c.records.listDeletedIDs()), ""); err != nil {
		return err
	} else if err := r.deleteByPrefix(ctx, manifests, ""); err != nil {
		return err
	}
	_ = r.writeDeletionMarker(ctx, id) // It only lets a cleanup remove adopted files, and the parts of an upload that is still running.
	return nil
}

func (r *Repository) deleteByPrefix(ctx context.Context, directory, prefix string) error {
	sizes, err := r.listObjects(ctx, directory, prefix)
	if err != nil {
		return err
	}
	return r.deleteObjects(ctx, directory, slices.Collect(maps.Keys(sizes)))
}

// listDeletedIDs returns the snapshots with a written or implied deletion marker.
func (l recordList) listDeletedIDs() (ids []string) {
	for name := range l {
		if id, isMarker := strings.CutSuffix(name, deletedSuffix); isMarker {
			ids = append(ids, id)
		}
	}
	return ids
}
