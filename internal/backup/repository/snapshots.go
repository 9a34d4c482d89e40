package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

const (
	// The values of Snapshot.FormatVersion. A reader of FormatSmallParts does not know File.PartSize.
	FormatSmallParts = 1
	FormatLargeParts = 2
	// formatSharedGrants adds User.grants_from. An earlier reader would restore those users without their grants.
	formatSharedGrants = 3
	// formatClusterVersion6 can have any format of that cluster version, in its records and its metadata.
	formatClusterVersion6 = 4

	recordDirectory   = "snapshots"
	manifestDirectory = "manifests"
	dataDirectory     = "data"
	metadataName      = "metadata"
	startSuffix       = ".start"
	resultSuffix      = ".result"
	deletedSuffix     = ".deleted"
)

// ErrNameInUse is an error of StartSnapshot.
var ErrNameInUse = errors.New("a snapshot with this name already exists")

// idPattern matches the ids of StartSnapshot.
var idPattern = regexp.MustCompile(`^[0-9a-f]{16}[a-z2-7]{16}$`)

// getIDPrefix lets a snapshot be found by name without reading the others.
func getIDPrefix(name string) string {
	return fmt.Sprintf("%016x", xxh3.HashString(name))
}

// recordList is a listing of recordDirectory.
type recordList map[string]int64

func (l recordList) hasRecord(id, suffix string) bool {
	_, exists := l[id+suffix]
	return exists
}

// listLiveIDs returns the snapshots that are not deleted, even if their start record is missing.
func (l recordList) listLiveIDs() (ids []string) {
	for name := range l {
		if id, _, _ := strings.Cut(name, "."); !l.hasRecord(id, deletedSuffix) && (name == id+startSuffix || name == id+resultSuffix) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ListSnapshots returns the snapshots with this name, or all if it is empty, oldest first. One with a corrupt or
// unreadable record has IsCorrupt and a failed Result, so that it hides no other and can be deleted. Without its start
// record, its Name is its ID.
func (r *Repository) ListSnapshots(ctx context.Context, name string) ([]*service.Backup, error) {
	if name == "" {
		return r.readSnapshots(ctx, "")
	}
	snapshots, err := r.readSnapshots(ctx, getIDPrefix(name))
	for _, snapshot := range snapshots {
		snapshot.Name = name
	}
	if err == nil && len(snapshots) == 0 && idPattern.MatchString(name) {
		snapshots, err = r.readSnapshots(ctx, name)
	}
	return slices.DeleteFunc(snapshots, func(snapshot *service.Backup) bool { return snapshot.Name != name }), err
}

// ListUnfinishedSnapshots returns the snapshots that have no result record, and reads no other's records.
func (r *Repository) ListUnfinishedSnapshots(ctx context.Context) ([]*service.Backup, error) {
	records, err := r.listRecords(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, id := range records.listLiveIDs() {
		if records.hasRecord(id, resultSuffix) {
			delete(records, id+startSuffix)
			delete(records, id+resultSuffix)
		}
	}
	return r.readListedSnapshots(ctx, records)
}

// FindSnapshot returns nil for a deleted snapshot, and an error for one that was never started here.
func (r *Repository) FindSnapshot(ctx context.Context, id string) (*service.Backup, error) {
	records, err := r.findLiveRecords(ctx, id)
	if records == nil {
		return nil, err
	}
	return r.readSnapshot(ctx, records, id, r.readJSON) // The error of a running snapshot's record must cause a retry.
}

// HasSnapshot is FindSnapshot without reading the records, whose size grows with the number of indices.
func (r *Repository) HasSnapshot(ctx context.Context, id string) (bool, error) {
	records, err := r.findLiveRecords(ctx, id)
	return records != nil, err
}

func (r *Repository) findLiveRecords(ctx context.Context, id string) (recordList, error) {
	records, err := r.listRecords(ctx, id)
	switch {
	case err != nil || records.hasRecord(id, deletedSuffix):
		return nil, err
	case len(records) == 0:
		return nil, errNotShared
	}
	return records, nil
}

func (r *Repository) readSnapshots(ctx context.Context, prefix string) ([]*service.Backup, error) {
	records, err := r.listRecords(ctx, prefix)
	if err != nil {
		return nil, err
	}
	return r.readListedSnapshots(ctx, records)
}

// readListedSnapshots returns the live snapshots of records, oldest first.
func (r *Repository) readListedSnapshots(ctx context.Context, records recordList) ([]*service.Backup, error) {
	ids := records.listLiveIDs()
	snapshots := make([]*service.Backup, len(ids))
	err := visitConcurrently(ctx, ids, func(ctx context.Context, i int, id string) (err error) {
		snapshots[i], err = r.readSnapshot(ctx, records, id, r.readOptionalJSON)
		return err
	})
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *service.Backup) bool { return snapshot == nil })
	slices.SortStableFunc(snapshots, func(a, b *service.Backup) int { return a.StartTime.Compare(b.StartTime) })
	return snapshots, nil
}

// readSnapshot returns nil if the snapshot was deleted after the listing.
func (r *Repository) readSnapshot(ctx context.Context, records recordList, id string, readRecord func(context.Context, string, any) error) (*service.Backup, error) {
	snapshot := &service.Backup{ID: id, Name: id}
	err := readRecord(ctx, path.Join(recordDirectory, id+startSuffix), snapshot)
	if err == nil && (snapshot.FormatVersion < FormatSmallParts || snapshot.FormatVersion > formatClusterVersion6) {
		return nil, fmt.Errorf("snapshot [%s] has FormatVersion=%d, expected at most %d; run a newer release", snapshot.Name, snapshot.FormatVersion, formatClusterVersion6)
	}
	if err == nil && records.hasRecord(id, resultSuffix) {
		err = readRecord(ctx, path.Join(recordDirectory, id+resultSuffix), &snapshot.Result)
	}
	if err == nil && snapshot.Result != nil {
		snapshot.Indices = snapshot.OmitIndices(snapshot.Result.OmittedIndexUUIDs)
	}
	if !errors.Is(err, ErrCorrupt) {
		return snapshot, err
	}
	snapshot.IsCorrupt, snapshot.Result = true, &service.SnapshotResult{Failure: err.Error(), EndTime: snapshot.StartTime}
	if records, err = r.listRecords(ctx, id); err != nil || records.hasRecord(id, deletedSuffix) {
		return nil, err
	}
	return snapshot, nil
}

// StartSnapshot completes and stores snapshot, which needs its Name and UserMetadata, with the records in metadata.
func (r *Repository) StartSnapshot(ctx context.Context, snapshot *service.Backup, metadata *protocol.StateDelta) error {
	if err := r.CreateLocation(ctx); err != nil {
		return err
	}
	earlier, err := r.ListSnapshots(ctx, "")
	if err != nil {
		return err
	}
	snapshot.ID = getIDPrefix(snapshot.Name) + strings.ToLower(rand.Text()[:16])
	snapshot.FormatVersion, snapshot.ClusterID, snapshot.StartTime = max(snapshot.FormatVersion, FormatSmallParts), metadata.ClusterId, time.Now().Add(r.ClockOffset)
	if slices.ContainsFunc(metadata.Users, func(user *protocol.User) bool { return user.GetGrantsFrom() != "" }) {
		snapshot.FormatVersion = max(snapshot.FormatVersion, formatSharedGrants)
	}
	parentIDs := map[string]string{}
	for _, other := range earlier {
		if other.Name == snapshot.Name {
			return ErrNameInUse
		}
		for _, index := range other.Indices {
			if other.IsComplete() {
				parentIDs[index.UUID] = other.ID
			}
		}
	}
	for _, index := range metadata.Indices {
		snapshot.Indices = append(snapshot.Indices, service.SnapshotIndex{
			Name: index.Name, UUID: index.Uuid, ShardCount: index.GetSettings().GetShardCount(), ParentID: parentIDs[index.Uuid],
		})
	}
	encoded, err := proto.Marshal(metadata)
	if err == nil {
		err = r.writeJSON(ctx, path.Join(recordDirectory, snapshot.ID+startSuffix), snapshot)
	}
	if err != nil {
		return err
	}
	// The start record protects the parents from every cleanup that this listing does not reveal.
	records, err := r.listRecords(ctx, "")
	for i, index := range snapshot.Indices {
		if records.hasRecord(index.ParentID, deletedSuffix) {
			snapshot.Indices[i].ParentID = ""
		}
	}
	hasSameName := func(id string) bool { return id != snapshot.ID && strings.HasPrefix(id, getIDPrefix(snapshot.Name)) }
	if slices.ContainsFunc(records.listLiveIDs(), hasSameName) {
		return cmp.Or(r.DeleteSnapshot(ctx, snapshot.ID), ErrNameInUse)
	} else if err != nil {
		return err
	}
	return r.writeChecked(ctx, path.Join(manifestDirectory, snapshot.ID, metadataName), encoded)
}

// ReadMetadata returns the argument of StartSnapshot.
func (r *Repository) ReadMetadata(ctx context.Context, id string) (*protocol.StateDelta, error) {
	encoded, err := r.readChecked(ctx, path.Join(manifestDirectory, id, metadataName))
	metadata := &protocol.StateDelta{}
	return metadata, cmp.Or(err, proto.Unmarshal(encoded, metadata))
}

// ListShards returns the shards of indices.
func ListShards(indices []service.SnapshotIndex) (shards []Shard) {
	for _, index := range indices {
		for number := range index.ShardCount {
			shards = append(shards, Shard{index.UUID, number})
		}
	}
	return shards
}

// ListPendingShards returns the shards of snapshot that have no manifest.
func (r *Repository) ListPendingShards(ctx context.Context, snapshot *service.Backup) ([]Shard, error) {
	names, err := r.listObjects(ctx, path.Join(manifestDirectory, snapshot.ID), "")
	return slices.DeleteFunc(ListShards(snapshot.Indices), func(shard Shard) bool { return names[shard.String()] > 0 }), err
}

// CompleteSnapshot reads all manifests, and then stores a successful result unless the snapshot has one. The
// indices with omittedUUIDs are then no part of the snapshot.
func (r *Repository) CompleteSnapshot(ctx context.Context, snapshot *service.Backup, omittedUUIDs ...string) error {
	indices := snapshot.OmitIndices(omittedUUIDs)
	shards := ListShards(indices)
	stats, terms := make([]service.SnapshotStats, len(shards)), make([]uint64, len(shards))
	historyNumbers := map[string][]uint64{}
	for _, index := range indices {
		historyNumbers[index.UUID] = append(historyNumbers[index.UUID], make([]uint64, index.ShardCount)...)
	}
	manifestSizes, err := r.listObjects(ctx, path.Join(manifestDirectory, snapshot.ID), "")
	if err != nil {
		return err
	}
	err = visitConcurrently(ctx, shards, func(ctx context.Context, i int, shard Shard) error {
		manifest, err := r.ReadManifest(ctx, snapshot.ID, shard)
		if err == nil {
			stats[i], terms[i] = manifest.computeStats(snapshot.ID), manifest.Contents.Summary.Applied.Term
			historyNumbers[shard.IndexUUID][shard.Number] = manifest.HistoryNumber
			stats[i].Total.AddFile(manifestSizes[shard.String()])
			stats[i].Incremental.AddFile(manifestSizes[shard.String()])
		}
		return err
	})
	if err != nil {
		return err
	}
	result := service.SnapshotResult{
		EndTime: time.Now(), LastTerms: map[string]uint64{}, Stats: map[string]service.SnapshotStats{}, HistoryNumbers: historyNumbers, OmittedIndexUUIDs: omittedUUIDs,
	}
	for i, shard := range shards {
		result.Stats[shard.IndexUUID] = result.Stats[shard.IndexUUID].AddStats(stats[i])
		result.LastTerms[shard.IndexUUID] = max(result.LastTerms[shard.IndexUUID], terms[i])
	}
	return r.writeJSON(ctx, path.Join(recordDirectory, snapshot.ID+resultSuffix), result)
}

// FailSnapshot stores a failed result unless the snapshot has one.
func (r *Repository) FailSnapshot(ctx context.Context, id, failure string) error {
	return r.writeJSON(ctx, path.Join(recordDirectory, id+resultSuffix), service.SnapshotResult{EndTime: time.Now(), Failure: failure})
}

func (r *Repository) listNames(ctx context.Context, directory string) ([]string, error) {
	sizes, err := r.listObjects(ctx, directory, "")
	return slices.Sorted(maps.Keys(sizes)), err
}
