package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
	"syncset/internal/engine"
	"syncset/internal/timeutil"
)

// failedRestoreDelay follows a reported failure. The restore then continues if its cause has been removed.
const failedRestoreDelay = time.Minute

// errSnapshotDeleted ends a restore from a repository that another cluster writes, and in which a restore leaves no trace.
var errSnapshotDeleted = errors.New("the cluster that writes to the repository has deleted the snapshot during the restore; " +
	"restore one that no policy deletes, or stop that cluster's policy first")

// restoreJob loads one copy from a repository.
type restoreJob struct {
	*Service
	restore *protocol.IndexRestore
	source  repository.Shard
	shardID protocol.ShardID
	copyID  protocol.CopyID
	// end is zero until the manifest has been read.
	end    *snapshotEnd
	status *restoreStatus
}

// snapshotEnd is the shard's last entry in the snapshot, after which consumers of the change feed undo their changes.
type snapshotEnd struct {
	protocol.Position
	historyNumber uint64
}

func (s *Service) addRestoreJobs(jobs jobSet, state *cluster.State) {
	s.updateRestoreRates(state)
	for _, job := range s.listRestoreJobs(state) {
		snapshotID := job.restore.SnapshotId
		jobs[jobKey{name: snapshotID, copyID: job.copyID}] = job.restoreCopy
		jobs[jobKey{name: "access " + snapshotID}] = func(ctx context.Context) { s.watchRestoreAccess(ctx, snapshotID) }
	}
}

// listRestoreJobs returns a new job for each of this node's copies of a restoring shard.
func (s *Service) listRestoreJobs(state *cluster.State) (jobs []restoreJob) {
	for _, index := range state.Indices {
		for number := uint32(0); index.Restore != nil && number < index.Settings.ShardCount; number++ {
			shard := state.GetShard(index.FirstShardId + uint64(number))
			for listed := range shard.IterateCopies {
				if shard.IsRestoring && listed.NodeId == s.Node.GetNodeID() {
					source := repository.Shard{IndexUUID: index.Restore.SourceIndexUuid, Number: number}
					jobs = append(jobs, restoreJob{s, index.Restore, source, shard.Id, listed.Id, &snapshotEnd{}, &restoreStatus{}})
				}
			}
		}
	}
	return jobs
}

// getCurrentSettings returns the registered settings of a restore's repository, unless that has left its location.
func getCurrentSettings(state *cluster.State, initial *protocol.Repository) repository.Settings {
	definition := state.Repositories[initial.Name]
	if definition == nil || repository.GetLocationSetting(definition) != repository.GetLocationSetting(initial) {
		definition = initial
	}
	settings, _ := repository.ParseSettings(definition) // Registration has validated them.
	return settings
}

// updateRestoreRates applies the registered rates to the downloads that are running or wait for a slot.
func (s *Service) updateRestoreRates(state *cluster.State) {
	isUpdated := map[string]bool{}
	for _, index := range state.Indices {
		if record := state.Repositories[index.Restore.GetRepository().GetName()]; record != nil && !isUpdated[record.Name] {
			isUpdated[record.Name] = true
			s.downloads.getLimits(repository.GetLocationSetting(record)).setRate(getCurrentSettings(state, record).DownloadRate)
		}
	}
}

// restoreCopy loads the copy. It then waits to end the shard's restore, in case the copy is or becomes the primary.
func (j restoreJob) restoreCopy(ctx context.Context) {
	for ; ; timeutil.SleepFor(ctx, failedRestoreDelay) {
		j.status.hasReadManifest, j.status.lacksSpace = false, false
		err := j.retryWithRepository(ctx, j.restore.Repository, func(r *repository.Repository) error { return j.attemptRestore(ctx, r) })
		if err == nil || ctx.Err() != nil {
			break
		} else if (!j.status.hasReadManifest || j.status.lacksSpace) && j.excludeCopy(ctx, err) {
			j.withdrawFailure(ctx)
		} else {
			j.reportFailure(ctx, err)
		}
	}
	j.withdrawFailure(ctx)
	j.awaitRestoreEnd(ctx)
}

func (j restoreJob) attemptRestore(ctx context.Context, r *repository.Repository) error {
	j.withdrawAccessFailure(ctx, r)
	j.status.hasReadManifest, j.status.lacksSpace, r.Settings = false, false, getCurrentSettings(j.Node.GetState(), j.restore.Repository)
	err := j.downloads.runTransfer(ctx, r, j.source, r.Settings.DownloadRate, func(transfer repository.Transfer) error { return j.installCopy(ctx, transfer) })
	if errors.Is(err, repository.ErrCorrupt) {
		if exists, listError := r.HasSnapshot(ctx, j.restore.SnapshotId); listError == nil && !exists {
			return errSnapshotDeleted
		}
	}
	return err
}

// lostHistoryNumber matches no cursor. It is for a snapshot that is newer than the disks from which the cluster has continued,
// because the shard may then have used the snapshot's seq_nos for other writes, under the same history id.
const lostHistoryNumber = math.MaxUint64

func (j restoreJob) readManifest(ctx context.Context, transfer repository.Transfer) (*repository.ShardManifest, error) {
	manifest, err := transfer.Repository.ReadManifest(ctx, j.restore.SnapshotId, j.source)
	if err == nil {
		*j.end = snapshotEnd{manifest.Contents.Summary.Applied, manifest.HistoryNumber}
		if j.Node.GetState().HasLostState(manifest.StateID) {
			j.end.historyNumber = lostHistoryNumber
		}
		j.status.hasReadManifest = true
	}
	return manifest, err
}

// installCopy only reads the manifest if the copy already has data, or is damaged and will be replaced. It downloads
// only the tables that no earlier attempt has staged.
func (j restoreJob) installCopy(ctx context.Context, transfer repository.Transfer) error {
	if !j.Node.BeginRestore(j.copyID) {
		_, err := j.readManifest(ctx, transfer) // The completion report needs j.end, which feeds, standbys and exports depend on.
		return err
	}
	var applied protocol.Position
	defer func() { j.Node.EndInstall(j.copyID, applied) }()
	manifest, err := j.readManifest(ctx, transfer)
	if err != nil {
		return err
	} else if term := manifest.Contents.Summary.Applied.Term; term > j.restore.LastTerm {
		return fmt.Errorf("%w: the manifest has Term=%d, expected at most %d", repository.ErrCorrupt, term, j.restore.LastTerm)
	}
	tables, err := j.Engine.ListUnstagedTables(j.copyID, manifest.Contents)
	if err != nil {
		return err
	}
	remainingSize := manifest.Records.Size
	for _, table := range tables {
		remainingSize += table.Size
	}
	allocation, err := j.Space.AllocateCopy(j.copyID, remainingSize, 0)
	if err != nil {
		j.status.lacksSpace = true
		return err
	}
	defer allocation.Release()
	transfer.CheckDownloadStep = allocation.RecordWrite
	err = transfer.DownloadTables(ctx, manifest, tables, func(table engine.TableInfo, content io.Reader) error {
		err := j.Engine.StageTable(j.copyID, table, content)
		if err == nil {
			j.withdrawFailure(ctx)
		}
		return err
	})
	if err != nil {
		return err
	}
	if !j.restore.KeepsTimeMarks {
		manifest.Contents.Summary.Timeline = timeline.Timeline{} // A copy of the previous release would not maintain it.
	}
	restampPartitions(manifest, time.Duration(j.restore.RetentionClockNs))
	return transfer.ReadFile(ctx, manifest.Records, func(records io.Reader) (err error) {
		applied, err = j.Engine.InstallStaged(j.copyID, manifest.Contents, records)
		return err
	})
}

// restampPartitions gives each partition and time mark, at the reading retentionClock, the age that it had in the snapshot. The
// clock in the manifest can be behind a stamp, but never ahead of the time of the upload, so no age is too high.
func restampPartitions(manifest *repository.ShardManifest, retentionClock time.Duration) {
	manifest.Contents.Summary.ConvertStamps(func(stamp int64) int64 {
		age := max(manifest.RetentionClock-time.Duration(stamp), 0)
		return int64(retentionClock - age)
	})
}
