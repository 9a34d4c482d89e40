package backup

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// maxTransferCount bounds the shards that a node uploads and, separately, downloads at once.
	maxTransferCount = 8
	// A job is reported as failed after maxAttemptCount attempts. The delay between two starts at retryDelay, and doubles.
	maxAttemptCount = 6
	retryDelay      = 500 * time.Millisecond
	maxBurstSize    = 1 << 20
)

// transferLimits are shared by all transfers in one direction.
type transferLimits struct {
	slots        *semaphore.Weighted
	throttle     *rate.Limiter
	runningCount *atomic.Int32
}

func newTransferLimits() transferLimits {
	return transferLimits{semaphore.NewWeighted(maxTransferCount), rate.NewLimiter(rate.Inf, maxBurstSize), new(atomic.Int32)}
}

// GetTransferCount returns the number of shards that are being uploaded or downloaded.
func (s *Service) GetTransferCount() int {
	return int(s.uploads.runningCount.Load() + s.downloads.runningCount.Load())
}

// runTransfer calls transfer within the limits. The latest transfer sets the rate of all.
func (l *transferLimits) runTransfer(ctx context.Context, bytesPerSecond uint64, transfer func(admitBytes func(int) error) error) error {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.slots.Release(1)
	l.runningCount.Add(1)
	defer l.runningCount.Add(-1)
	l.throttle.SetLimit(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf))
	return transfer(func(size int) (err error) {
		for ; size > 0 && err == nil; size -= maxBurstSize {
			err = l.throttle.WaitN(ctx, min(size, maxBurstSize))
		}
		return err
	})
}

// useRepository calls use with the open repository.
func (s *Service) useRepository(definition *protocol.Repository, use func(*repository.Repository) error) error {
	opened, err := repository.Open(s.Config, definition)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

// retryWithRepository repeats attempt up to maxAttemptCount times, unless the repository is corrupt.
func (s *Service) retryWithRepository(ctx context.Context, definition *protocol.Repository, attempt func(*repository.Repository) error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := s.useRepository(definition, attempt)
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.Logger.Warn("repository access failed", "repository", definition.Name, "attempt", attemptCount, "error", err)
		if attemptCount == maxAttemptCount || errors.Is(err, repository.ErrCorrupt) || !timeutil.SleepFor(ctx, retryDelay<<(attemptCount-1)) {
			return err
		}
	}
}
