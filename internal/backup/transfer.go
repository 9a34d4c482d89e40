package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// maxTransferCount bounds the shards that a node uploads and, separately, downloads at once in one location.
	maxTransferCount = 8
	// maxFileCount bounds the files that those shards have in transit. Each needs about 2 MiB of buffers.
	maxFileCount = 8
	// A job is reported as failed after maxAttemptCount attempts, or once its repository has been unavailable for
	// outageTimeout. The delay between two attempts doubles from minRetryDelay to maxRetryDelay.
	maxAttemptCount = 6
	outageTimeout   = 30 * time.Minute
	minRetryDelay   = 500 * time.Millisecond
	maxRetryDelay   = 8 * time.Second
	maxBurstSize    = 1 << 20
)

// transferLimits bound the transfers in one direction. Locations share no limit, so a slow or unavailable one delays no other.
type transferLimits struct {
	// locations holds a *locationLimits for each Repository.LocationSetting.
	locations sync.Map
}

type locationLimits struct {
	slots, fileSlots, pinnedBytes *semaphore.Weighted
	throttle                      *rate.Limiter
	// progressCount counts the transfers that have succeeded or made progress.
	progressCount atomic.Uint64
}

func (l *transferLimits) getLimits(locationSetting string) *locationLimits {
	stored, _ := l.locations.LoadOrStore(locationSetting, &locationLimits{
		slots: semaphore.NewWeighted(maxTransferCount), fileSlots: semaphore.NewWeighted(maxFileCount),
		pinnedBytes: semaphore.NewWeighted(maxPinnedSize), throttle: rate.NewLimiter(rate.Inf, maxBurstSize),
	})
	return stored.(*locationLimits)
}

// setRate also applies to running transfers. Zero means no limit.
func (l *locationLimits) setRate(bytesPerSecond uint64) {
	l.throttle.SetLimit(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf))
}

// runTransfer calls run within the limits. The latest call sets the rate of all transfers in its location.
func (l *transferLimits) runTransfer(ctx context.Context, r *repository.Repository, shard repository.Shard, bytesPerSecond uint64, run func(repository.Transfer) error) error {
	limits := l.getLimits(r.LocationSetting)
	limits.setRate(bytesPerSecond)
	progressCount := limits.progressCount.Load()
	if err := limits.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer limits.slots.Release(1)
	hasOtherProgressed := limits.progressCount.Load() != progressCount
	err := run(repository.Transfer{Repository: r, Shard: shard, FileSlots: limits.fileSlots, Limiter: limits.throttle})
	if err == nil || r.HasProgressed() {
		limits.progressCount.Add(1)
	}
	if hasOtherProgressed {
		r.RecordProgress() // The wait for the slot was no part of an outage.
	}
	return err
}

// useRepository calls use with the open repository.
func (s *Service) useRepository(definition *protocol.Repository, use func(*repository.Repository) error) error {
	opened, err := repository.Open(s.Config, definition)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

// retryWithRepository repeats attempt, which must resume where the previous one has stopped. It gives up at once
// if the repository is corrupt.
func (s *Service) retryWithRepository(ctx context.Context, definition *protocol.Repository, attempt func(*repository.Repository) error) error {
	var failureCount int
	var outageStart time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := s.useRepository(definition, func(r *repository.Repository) error {
			err := attempt(r)
			if outageStart.IsZero() || r.HasProgressed() {
				outageStart = time.Now()
			}
			return err
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.Logger.Warn("repository access failed", "repository", definition.Name, "error", err)
		isFinal := time.Since(outageStart) > outageTimeout
		if !errors.Is(err, repository.ErrUnavailable) {
			failureCount++
			isFinal = failureCount == maxAttemptCount || errors.Is(err, repository.ErrCorrupt) || errors.Is(err, errSnapshotDeleted)
		}
		if isFinal || !timeutil.SleepFor(ctx, delay) {
			return err
		}
	}
}
