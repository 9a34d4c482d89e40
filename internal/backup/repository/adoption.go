package repository

import (
	"context"
	"errors"
	"path"
	"strings"

	"syncset/internal/service"
)

// A snapshot adopts the table files that a failed or unfinished one, their owner, has uploaded. It first writes a marker
// in the shard's directory, and then checks that the owner is neither deleted nor complete. A cleanup first sees that
// the owner is one of these, and then lists the directory. So the snapshot adopts nothing, or the cleanup finds the marker.

// adoptionSuffix follows "ADOPTER.OWNER", the ids of two snapshots, in the name of an empty object.
const adoptionSuffix = ".adopted"

// groupByOwner returns the objects of each snapshot id.
func (l objectList) groupByOwner() map[string]objectList {
	groups := map[string]objectList{}
	for name, object := range l {
		ownerID := getOwnerID(name)
		if groups[ownerID] == nil {
			groups[ownerID] = objectList{}
		}
		groups[ownerID][name] = object
	}
	return groups
}

// parseAdoptionMarker returns the id of the snapshot whose files the object with this base name keeps, if it is a marker.
func parseAdoptionMarker(name string) (ownerID string, isMarker bool) {
	ids, isMarker := strings.CutSuffix(name, adoptionSuffix)
	_, ownerID, _ = strings.Cut(ids, ".")
	return ownerID, isMarker
}

// adoptFiles fills in the files without a Name from objects, which the snapshot ownerID has uploaded. It returns those files.
func (u *Upload) adoptFiles(ctx context.Context, files []*tableFile, ownerID string, objects objectList) (adopted []*tableFile, err error) {
	candidates := map[*tableFile]File{}
	for _, file := range files {
		if file.Name != "" {
			continue
		} else if candidate, exists := objects.findTableFile(file.table.Hash, file.table.Size); exists {
			candidates[file] = candidate
		}
	}
	if len(candidates) == 0 {
		return nil, nil
	} else if err := u.Repository.writeObject(ctx, path.Join(u.Shard.getDirectory(), u.SnapshotID+"."+ownerID+adoptionSuffix), nil); err != nil {
		return nil, err
	} else if isIncomplete, err := u.Repository.isIncomplete(ctx, ownerID); !isIncomplete {
		return nil, err
	}
	for file, candidate := range candidates {
		file.File, adopted = candidate, append(adopted, file)
		file.UncheckedCount++
	}
	return adopted, nil
}

// isIncomplete reports whether the snapshot exists, and has failed or has no result. It does not read the start
// record, whose size grows with the number of indices.
func (r *Repository) isIncomplete(ctx context.Context, id string) (bool, error) {
	records, err := r.findLiveRecords(ctx, id)
	if records == nil {
		return false, ignoreError(err, errNotShared)
	} else if !records.hasRecord(id, resultSuffix) {
		return true, nil
	}
	var result service.SnapshotResult
	err = r.readOptionalJSON(ctx, path.Join(recordDirectory, id+resultSuffix), &result)
	if errors.Is(err, ErrCorrupt) {
		return false, nil
	}
	return err == nil && result.Failure != "", err
}
