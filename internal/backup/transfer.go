package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// maxTransferCount bounds the shards that a node uploads and, separately, downloads at once.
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

// VersionLargeParts lets snapshots use repository.FormatLargeParts.
const VersionLargeParts = cluster.Version3

// transferLimits are shared by all transfers in one direction.
type transferLimits struct {
	slots, fileSlots *semaphore.Weighted
	// throttles holds a *rate.Limiter for each Repository.LocationSetting.
	throttles *sync.Map
}

func newTransferLimits() transferLimits {
	return transferLimits{semaphore.NewWeighted(maxTransferCount), semaphore.NewWeighted(maxFileCount), &sync.Map{}}
}

// runTransfer calls run within the limits. The latest transfer sets the rate of all in its location.
func (l *transferLimits) runTransfer(ctx context.Context, r *repository.Repository, shard repository.Shard, bytesPerSecond uint64, run func(repository.Transfer) error) error {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.slots.Release(1)
	stored, _ := l.throttles.LoadOrStore(r.LocationSetting, rate.NewLimiter(rate.Inf, maxBurstSize))
	throttle := stored.(*rate.Limiter)
	throttle.SetLimit(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf))
	return run(repository.Transfer{Repository: r, Shard: shard, FileSlots: l.fileSlots, Limiter: throttle})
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
			isFinal = failureCount == maxAttemptCount || errors.Is(err, repository.ErrCorrupt)
		}
		if isFinal || !timeutil.SleepFor(ctx, delay) {
			return err
		}
	}
}
