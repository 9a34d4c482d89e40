package scrub

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

const (
	copySize       = 60 << 20
	bytesPerSecond = 1 << 20
)

// fakeEngine has one copy, with id 1, whose reads fail until errorEndTime.
type fakeEngine struct {
	mutex        sync.Mutex
	isDamaged    map[protocol.CopyID]bool
	errorEndTime time.Time
	readSize     int
}

func (e *fakeEngine) runLocked(action func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	action()
}

func (e *fakeEngine) ListCopies() (isDamaged map[protocol.CopyID]bool) {
	e.runLocked(func() { isDamaged = maps.Clone(e.isDamaged) })
	return isDamaged
}

func (e *fakeEngine) ValidateCopy(_ context.Context, _ protocol.CopyID, throttle func(int) error) error {
	if time.Now().Before(e.errorEndTime) {
		return engine.ErrUnreadable
	}
	const blockSize = 4096
	for range copySize / blockSize {
		if err := throttle(blockSize); err != nil {
			return err
		}
		e.runLocked(func() { e.readSize += blockSize })
	}
	return nil
}

func (e *fakeEngine) MarkDamaged(copyID protocol.CopyID, _ error) {
	e.runLocked(func() { e.isDamaged[copyID] = true })
}

func startScrubber(t *testing.T, errorDuration time.Duration) (*Scrubber, *fakeEngine) {
	e := &fakeEngine{isDamaged: map[protocol.CopyID]bool{1: false}, errorEndTime: time.Now().Add(errorDuration)}
	s := NewScrubber(Options{
		BytesPerSecond: bytesPerSecond, UrgentBytesPerSecond: copySize, MinInterval: time.Minute, Logger: slog.New(slog.DiscardHandler),
		ListRestorableCopies: func() []protocol.CopyID {
			if e.ListCopies()[1] {
				return []protocol.CopyID{1}
			}
			return nil
		},
		OnValidated: func(copyID protocol.CopyID) { e.runLocked(func() { e.isDamaged[copyID] = false }) },
	})
	go s.Run(t.Context(), e)
	synctest.Wait()
	return s, e
}

func (e *fakeEngine) requireDamagedAfter(t *testing.T, delay time.Duration, expected bool) {
	t.Helper()
	time.Sleep(delay)
	if synctest.Wait(); e.ListCopies()[1] != expected {
		t.Fatalf("isDamaged=%t, expected %t", !expected, expected)
	}
}

func TestScrubIsThrottledAndPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, e := startScrubber(t, 0)
		// The scrub starts after a minute, reads for a minute and pauses for three.
		for _, expectedMiB := range []int{0, 0, 30, 60, 60, 60, 60, 60, 60, 60, 90} {
			time.Sleep(30 * time.Second)
			synctest.Wait()
			e.runLocked(func() {
				if difference := e.readSize - expectedMiB<<20; max(difference, -difference) > 2*minCopyCost {
					t.Errorf("readSize=%d, expected %d MiB", e.readSize, expectedMiB)
				}
			})
		}
	})
}

func TestOnlyPersistentReadErrorsDamageACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, e := startScrubber(t, 50*time.Second)
		reportErrors := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				s.ReportReadError(1, engine.ErrUnreadable)
			}
		}
		for range 2 {
			reportErrors(3 * time.Second)
			e.requireDamagedAfter(t, maxReadErrorGap, false)
		}
		reportErrors(6 * time.Second)
		e.requireDamagedAfter(t, time.Until(e.errorEndTime), true)
		e.requireDamagedAfter(t, 3*time.Second, false)
	})
}

func TestScrubRepeatsAFailedReadBeforeItDamagesTheCopy(t *testing.T) {
	for errorDuration, expected := range map[time.Duration]bool{63 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			_, e := startScrubber(t, errorDuration)
			e.requireDamagedAfter(t, time.Minute+maxReadErrorDuration, expected)
		})
	}
}

func TestLatencyOfOtherShardsDoesNotDelayTheReturnOfADamagedCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleInterval, targetLatency = 100 * time.Millisecond, 50 * time.Millisecond
		_, e := startScrubber(t, 0)
		e.MarkDamaged(1, nil)
		for range (restoreInterval + 3*time.Second/2) / sampleInterval {
			background.ObserveWriteLatency(targetLatency, targetLatency)
			time.Sleep(sampleInterval)
		}
		defer func() { // This ends the process's limit.
			time.Sleep(time.Minute)
			background.ObserveWriteLatency(time.Millisecond, targetLatency)
		}()
		e.requireDamagedAfter(t, 0, false)
	})
}
