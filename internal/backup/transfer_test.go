package backup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// runTransfers calls transfer until it succeeds for each of shardCount shards, and returns the errors of those that gave up.
func runTransfers(t *testing.T, shardCount int, transfer func() error) error {
	s := NewService(Options{Config: &repository.Config{Paths: []string{t.TempDir()}}, Logger: slog.New(slog.DiscardHandler)})
	definition := &protocol.Repository{Type: "fs", Settings: map[string]string{"location": "."}}
	errs := make([]error, shardCount)
	var jobs sync.WaitGroup
	for i := range errs {
		jobs.Go(func() {
			errs[i] = s.retryWithRepository(t.Context(), definition, func(r *repository.Repository) error {
				return s.uploads.runTransfer(t.Context(), r, repository.Shard{}, 0, func(repository.Transfer) error { return transfer() })
			})
		})
	}
	jobs.Wait()
	return errors.Join(errs...)
}

func TestOnlyTimeWithoutProgressCountsAsOutage(t *testing.T) {
	for secondOutageDuration, expectsFailure := range map[time.Duration]bool{8 * time.Minute: false, 2 * outageTimeout: true} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := runTransfers(t, 60*maxTransferCount, func() error {
				if age := time.Since(startTime); age < 15*time.Second || age > 25*time.Minute && age < 25*time.Minute+secondOutageDuration {
					time.Sleep(10 * time.Second)
					return repository.ErrUnavailable
				}
				time.Sleep(30 * time.Second)
				return nil
			})
			if (err != nil) != expectsFailure {
				t.Errorf("secondOutageDuration=%v gave err=%.100v, expected failure: %t", secondOutageDuration, err, expectsFailure)
			}
		})
	}
}

func TestLocationsShareNoLimit(t *testing.T) {
	limits := &transferLimits{}
	blocked := limits.getLimits("unavailable")
	testutil.RequireNoError(t, errors.Join(blocked.slots.Acquire(t.Context(), maxTransferCount), blocked.fileSlots.Acquire(t.Context(), maxFileCount),
		blocked.pinnedBytes.Acquire(t.Context(), maxPinnedSize)))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testutil.RequireNoError(t, limits.runTransfer(ctx, &repository.Repository{LocationSetting: "healthy"}, repository.Shard{}, 0, func(transfer repository.Transfer) error {
			return errors.Join(transfer.FileSlots.Acquire(ctx, 1), limits.getLimits("healthy").pinnedBytes.Acquire(ctx, maxPinnedSize))
		}))
	})
}
