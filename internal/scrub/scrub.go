// Package scrub decides which of a node's copies are intact. It does three things:
//
//   - It reads all files slowly, so that a bad block is found while the other copies are still good.
//   - It marks a copy damaged once its read errors persist. A short burst of them changes nothing.
//   - It validates the damaged copies that their shards still need, and restores those that pass.
package scrub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/timeutil"
)

const (
	// A copy is damaged once its reads have failed for maxReadErrorDuration, with no longer gap than maxReadErrorGap.
	maxReadErrorDuration = 5 * time.Second
	maxReadErrorGap      = 10 * time.Second
	// pauseFactor makes a pause this many times as long as the reading before it.
	pauseFactor = 3
	// restoreInterval is the shortest delay between two validations of a damaged copy.
	restoreInterval = time.Second
	// minCopyCost is the least that a copy counts toward the rate, in bytes. It is also the throttle's burst.
	minCopyCost = 64 << 10
)

// Engine is the part of engine.Engine that a Scrubber uses.
type Engine interface {
	ListCopies() (isDamaged map[protocol.CopyID]bool)
	ValidateCopy(ctx context.Context, copyID protocol.CopyID, throttle func(size int) error) error
	MarkDamaged(copyID protocol.CopyID, cause error)
}

// Options configures a Scrubber.
type Options struct {
	// BytesPerSecond limits the scrub, and UrgentBytesPerSecond the validation of a copy that is suspect or damaged.
	BytesPerSecond, UrgentBytesPerSecond int64
	// MinInterval is the shortest pause before a scrub of all copies.
	MinInterval time.Duration
	// ListRestorableCopies returns the damaged copies that OnValidated could restore.
	ListRestorableCopies func() []protocol.CopyID
	OnValidated          func(protocol.CopyID)
	Logger               *slog.Logger
}

// Scrubber is safe for concurrent use.
type Scrubber struct {
	options                Options
	limiter, urgentLimiter *rate.Limiter

	mutex sync.Mutex
	// engine is nil until Run.
	engine     Engine
	readErrors map[protocol.CopyID]errorPeriod
}

type errorPeriod struct {
	firstTime, lastTime time.Time
}

// NewScrubber returns a Scrubber that already accepts ReportReadError.
func NewScrubber(options Options) *Scrubber {
	return &Scrubber{
		options: options, readErrors: map[protocol.CopyID]errorPeriod{},
		limiter:       rate.NewLimiter(rate.Limit(options.BytesPerSecond), minCopyCost),
		urgentLimiter: rate.NewLimiter(rate.Limit(options.UrgentBytesPerSecond), minCopyCost),
	}
}

// Run returns when ctx ends.
func (s *Scrubber) Run(ctx context.Context, target Engine) {
	s.mutex.Lock()
	s.engine = target
	s.mutex.Unlock()
	var tasks sync.WaitGroup
	tasks.Go(func() { repeatWithPauses(ctx, s.options.MinInterval, s.scrubCopies) })
	repeatWithPauses(ctx, restoreInterval, s.restoreCopies)
	tasks.Wait()
}

func repeatWithPauses(ctx context.Context, minPause time.Duration, run func(context.Context)) {
	for pause := minPause; timeutil.SleepFor(ctx, pause); {
		startTime := time.Now()
		run(ctx)
		pause = max(minPause, pauseFactor*time.Since(startTime))
	}
}

// ReportReadError records a failed system call on a copy's files.
func (s *Scrubber) ReportReadError(copyID protocol.CopyID, err error) {
	now := time.Now()
	s.mutex.Lock()
	period, target := s.readErrors[copyID], s.engine
	isFirst := now.Sub(period.lastTime) > maxReadErrorGap
	if isFirst {
		period.firstTime = now
	}
	s.readErrors[copyID] = errorPeriod{period.firstTime, now}
	s.mutex.Unlock()
	if isFirst {
		s.options.Logger.Warn("cannot read a copy; it counts as damaged if that persists", "copy", copyID, "error", err)
	} else if now.Sub(period.firstTime) >= maxReadErrorDuration && target != nil {
		target.MarkDamaged(copyID, fmt.Errorf("reads have failed for %s: %w", maxReadErrorDuration, err))
	}
}

// scrubCopies takes the copies in random order, so that frequent restarts starve none.
func (s *Scrubber) scrubCopies(ctx context.Context) {
	for copyID, isDamaged := range s.engine.ListCopies() {
		if isDamaged || !errors.Is(s.validateCopy(ctx, copyID, background.PriorityLow), engine.ErrUnreadable) || !timeutil.SleepFor(ctx, maxReadErrorDuration) {
			continue
		}
		if err := s.validateCopy(ctx, copyID, background.PriorityNormal); errors.Is(err, engine.ErrUnreadable) {
			s.engine.MarkDamaged(copyID, fmt.Errorf("the scrub failed twice: %w", err))
		}
	}
}

// restoreCopies is urgent, because the shard of such a copy acknowledges no write without it.
func (s *Scrubber) restoreCopies(ctx context.Context) {
	for _, copyID := range s.options.ListRestorableCopies() {
		if s.validateCopy(ctx, copyID, background.PriorityUrgent) == nil {
			s.mutex.Lock()
			delete(s.readErrors, copyID)
			s.mutex.Unlock()
			s.options.OnValidated(copyID)
		}
	}
}

// validateCopy leaves a checksum mismatch to the engine, which marks the copy damaged.
func (s *Scrubber) validateCopy(ctx context.Context, copyID protocol.CopyID, priority background.Priority) error {
	limiter := s.urgentLimiter
	if priority == background.PriorityLow {
		limiter = s.limiter
	}
	job := background.StartJob(ctx, priority, limiter)
	defer job.Finish()
	if err := job.TakeStep(minCopyCost); err != nil {
		return err
	}
	return s.engine.ValidateCopy(ctx, copyID, job.AddRecord)
}
