package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// uploadShard waits for a slot before it sends any request, since a node can have thousands of primaries.
func (j snapshotJob) uploadShard(ctx context.Context, copyID protocol.CopyID, shard repository.Shard, parentID string) {
	err := j.retryWithRepository(ctx, j.definition, func(r *repository.Repository) error {
		isCommitted := j.waitUntilCommitted(ctx, copyID)
		return j.uploads.runTransfer(ctx, r, shard, r.Settings.UploadRate, func(transfer repository.Transfer) error {
			// An earlier primary may have uploaded the shard.
			if _, err := r.ReadManifest(ctx, j.snapshotID, shard); !errors.Is(err, fs.ErrNotExist) {
				return err
			} else if exists, err := r.HasSnapshot(ctx, j.snapshotID); !exists {
				return err
			} else if !isCommitted {
				return fmt.Errorf("the primary has not reached its in-sync copies for %v", unavailabilityTimeout)
			}
			source, err := j.Engine.OpenSnapshot(copyID)
			if err != nil {
				return err
			}
			defer source.Close()
			state := j.Node.GetState()
			source.Manifest.Summary = state.ExcludeAgePause(state.FindIndexByUUID(shard.IndexUUID), source.Manifest.Summary)
			upload := repository.Upload{Transfer: transfer, SnapshotID: j.snapshotID, ParentID: parentID, Logger: j.Logger}
			if state.HasVersion(VersionLargeParts) {
				upload.PartSize = repository.LargePartSize
			}
			return upload.UploadShard(ctx, source, repository.ShardManifest{Contents: source.Manifest, RetentionClock: state.RetentionClock})
		})
	})
	if err != nil {
		j.endTask(ctx, fmt.Errorf("shard %s: %w", shard, err))
	}
}

// waitUntilCommitted reports whether the copy has become a primary with every acknowledged write.
func (j snapshotJob) waitUntilCommitted(ctx context.Context, copyID protocol.CopyID) bool {
	for deadline := time.Now().Add(unavailabilityTimeout); j.Node.GetCommittedConfigVersion(copyID) == 0; {
		if time.Now().After(deadline) || !timeutil.SleepFor(ctx, pollInterval) {
			return false
		}
	}
	return true
}
