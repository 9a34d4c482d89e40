package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/semaphore"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/timeutil"
)

// maxPinnedSize bounds the write buffers that a node's uploads to one location keep in memory. A copy with larger ones is uploaded alone.
const maxPinnedSize = 64 << 20

// The delay between the checks of an uploaded manifest doubles from minManifestCheckDelay to unavailabilityTimeout.
const minManifestCheckDelay = 5 * time.Second

// uploadShard fails the snapshot if the upload keeps failing while the copy is the primary. It runs until the
// snapshot ends, because the coordinator would wait forever for a manifest that the repository has lost.
func (j snapshotJob) uploadShard(ctx context.Context, shardID protocol.ShardID, copyID protocol.CopyID, shard repository.Shard, parentID string) {
	for ; ctx.Err() == nil; timeutil.SleepFor(ctx, minRetryDelay) {
		err := j.retryUpload(ctx, shardID, copyID, shard, parentID)
		if err == nil {
			j.waitForManifestLoss(ctx, shard)
		} else if j.confirmState(ctx) && isPrimaryCopy(j.Node.GetState(), shardID, copyID) {
			j.endTask(ctx, fmt.Errorf("shard %s: %w", shard, err))
			return
		}
	}
}

// waitForManifestLoss ignores every other error, because the snapshot needs no further request of this node.
func (j snapshotJob) waitForManifestLoss(ctx context.Context, shard repository.Shard) {
	isLost := false
	for delay := minManifestCheckDelay; !isLost && timeutil.SleepFor(ctx, delay); delay = min(2*delay, unavailabilityTimeout) {
		_ = j.useRepository(j.definition, func(r *repository.Repository) (err error) {
			// runTransfer would count the check as progress of the uploads that are failing.
			slots := j.uploads.getLimits(r.LocationSetting).slots
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer slots.Release(1)
			if _, err = r.ReadManifest(ctx, j.snapshotID, shard); errors.Is(err, fs.ErrNotExist) {
				isLost, err = r.HasSnapshot(ctx, j.snapshotID)
			}
			return err
		})
	}
}

// retryUpload waits for a slot before it sends any request, since a node can have thousands of primaries.
func (j snapshotJob) retryUpload(ctx context.Context, shardID protocol.ShardID, copyID protocol.CopyID, shard repository.Shard, parentID string) error {
	return j.retryWithRepository(ctx, j.definition, func(r *repository.Repository) error {
		isCommitted := j.waitUntilCommitted(ctx, copyID)
		return j.uploads.runTransfer(ctx, r, shard, getCurrentSettings(j.Node.GetState(), j.definition).UploadRate, func(transfer repository.Transfer) error {
			// An earlier primary may have uploaded the shard.
			if _, err := r.ReadManifest(ctx, j.snapshotID, shard); !errors.Is(err, fs.ErrNotExist) {
				return err
			} else if exists, err := r.HasSnapshot(ctx, j.snapshotID); !exists {
				return err
			} else if !isCommitted {
				return fmt.Errorf("the primary has not reached its in-sync copies for %v", unavailabilityTimeout)
			}
			source, closeSource, err := j.openSource(ctx, copyID, j.uploads.getLimits(r.LocationSetting).pinnedBytes)
			if err != nil {
				return err
			}
			defer closeSource()
			state := j.Node.GetState()
			if err := j.raiseSnapshotFloor(ctx, state, shard, source.Manifest.Summary.Applied); err != nil {
				return err
			}
			defer j.registerUpload(shardID, copyID)()
			source.Manifest.Summary = state.ExcludeAgePause(state.FindIndexByUUID(shard.IndexUUID), source.Manifest.Summary)
			upload := repository.Upload{Transfer: transfer, SnapshotID: j.snapshotID, ParentID: parentID, PartSize: repository.LargePartSize, Logger: j.Logger}
			historyNumber := getHistoryNumber(state, shard, source.Manifest.Summary.Applied.Term)
			return upload.UploadShard(ctx, source, repository.ShardManifest{
				Contents: source.Manifest, RetentionClock: state.RetentionClock, HistoryNumber: historyNumber, StateID: j.Node.GetState().GetID(),
			})
		})
	})
}

// raiseSnapshotFloor returns nil once no later primary of the shard can lack the entry at position.
func (s *Service) raiseSnapshotFloor(ctx context.Context, state *cluster.State, shard repository.Shard, position protocol.Position) error {
	if index := state.FindIndexByUUID(shard.IndexUUID); index != nil {
		if request := state.BuildSnapshotFloorRequest(index.FirstShardId+uint64(shard.Number), position); request != nil {
			return s.sendRequest(ctx, request)
		}
	}
	return nil
}

// openSource captures the copy once its write buffers fit within maxPinnedSize. It pins nothing while it waits.
func (s *Service) openSource(ctx context.Context, copyID protocol.CopyID, pinnedBytes *semaphore.Weighted) (*engine.CopySnapshot, func(), error) {
	for reservedSize := int64(0); ; {
		source, err := s.Engine.OpenSnapshot(copyID)
		if err != nil {
			pinnedBytes.Release(reservedSize)
			return nil, nil, err
		}
		size := min(source.GetPinnedSize(), maxPinnedSize)
		if size > reservedSize {
			isReserved := pinnedBytes.TryAcquire(size - reservedSize)
			if isReserved {
				reservedSize = size
			}
		}
		if size <= reservedSize {
			pinnedBytes.Release(reservedSize - size)
			return source, func() { source.Close(); pinnedBytes.Release(size) }, nil
		}
		source.Close()
		pinnedBytes.Release(reservedSize)
		reservedSize = min(2*size, maxPinnedSize) // The buffers can grow before the next capture.
		if err := pinnedBytes.Acquire(ctx, reservedSize); err != nil {
			return nil, nil, err
		}
	}
}

// getHistoryNumber returns the ShardManifest.HistoryNumber of contents whose last entry has term.
func getHistoryNumber(state *cluster.State, shard repository.Shard, term uint64) uint64 {
	index := state.FindIndexByUUID(shard.IndexUUID)
	if index == nil {
		return 0
	}
	if config := state.GetShard(index.FirstShardId + uint64(shard.Number)).ResolveHandoff(); config != nil && config.HistoryId <= term && term <= config.PrimaryTerm {
		return 1 + config.HistoryId
	}
	return 0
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
