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

func (j snapshotJob) uploadShard(ctx context.Context, copyID protocol.CopyID, shard repository.Shard, parentID string) {
	err := j.retryWithRepository(ctx, j.definition, func(r *repository.Repository) error {
		// An earlier primary may have uploaded the shard.
		if _, err := r.ReadManifest(ctx, j.snapshotID, shard); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if snapshot, err := r.FindSnapshot(ctx, j.snapshotID); err != nil || snapshot == nil {
			return err
		}
		for deadline := time.Now().Add(unavailabilityTimeout); j.Node.GetCommittedConfigVersion(copyID) == 0; {
			if time.Now().After(deadline) || !timeutil.SleepFor(ctx, pollInterval) {
				return fmt.Errorf("the primary has not reached its in-sync copies for %v", unavailabilityTimeout)
			}
		}
		return j.uploads.runTransfer(ctx, r.Settings.UploadRate, func(admitBytes func(int) error) error {
			source, err := j.Engine.OpenSnapshot(copyID)
			if err != nil {
				return err
			}
			defer source.Close()
			transfer := repository.Transfer{Repository: r, SnapshotID: j.snapshotID, Shard: shard, AdmitBytes: admitBytes}
			manifest := repository.ShardManifest{Contents: source.Manifest, RetentionClock: j.Node.GetState().RetentionClock}
			return transfer.UploadShard(ctx, source, manifest, parentID)
		})
	})
	if err != nil {
		j.endTask(ctx, fmt.Errorf("shard %s: %w", shard, err))
	}
}
