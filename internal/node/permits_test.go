package node

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func createPermitScheduler(t *testing.T) *permitScheduler {
	t.Helper()
	s, err := newPermitScheduler()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = s.pipeReader.Close(), s.pipeWriter.Close() })
	return s
}

func TestRoundStartsLimitedRequestsInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createPermitScheduler(t)
		started := make(chan int, 2*minRoundSize)
		for index := range cap(started) {
			go func() {
				s.requests.acquirePermit()
				started <- index
			}()
			synctest.Wait()
		}
		for round := 1; round <= 2; round++ {
			time.Sleep(time.Second)
			s.startRound(minRoundSize)
			synctest.Wait()
			var indices []int
			for len(started) > 0 {
				indices = append(indices, <-started)
			}
			if len(indices) != minRoundSize || slices.Max(indices) != round*minRoundSize-1 {
				t.Fatalf("round %d started requests %v, expected the next %d", round, indices, minRoundSize)
			}
		}
	})
}

func TestNewConnectionsTakeNoRequestPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createPermitScheduler(t)
		defer close(s.connections.permits)
		s.startRound(maxRoundSize)
		s.startRound(maxRoundSize) // Unused permits do not accumulate.
		started := make(chan struct{}, maxRoundSize)
		for range maxRoundSize {
			go func() {
				s.connections.acquirePermit()
				started <- struct{}{}
			}()
		}
		synctest.Wait()
		if expectedCount := maxRoundSize / requestsPerConnectionPermit; len(started) != expectedCount || len(s.requests.permits) != maxRoundSize {
			t.Fatalf("%d connections started with %d request permits left, expected %d and %d", len(started), len(s.requests.permits), expectedCount, maxRoundSize)
		}
	})
}

func TestRoundSizeFollowsRoundDuration(t *testing.T) {
	for duration, expectedSize := range map[time.Duration]int{2 * maxRoundDuration: minRoundSize, maxRoundDuration: maxRoundSize} {
		roundSize := maxRoundSize / 2
		for range maxRoundSize {
			roundSize = getNextRoundSize(roundSize, duration)
		}
		if roundSize != expectedSize {
			t.Errorf("roundSize=%d after rounds of %s, expected %d", roundSize, duration, expectedSize)
		}
	}
}

// A lost wake-up makes this test time out.
func TestEveryWaiterGetsPermit(t *testing.T) {
	s := createPermitScheduler(t)
	if err := s.waitForPoller(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go s.runRounds(ctx)
	for range 2 { // The second pass follows the shutdown.
		var waiters sync.WaitGroup
		for range 4 * maxRoundSize {
			waiters.Go(func() {
				for range 10 {
					s.requests.acquirePermit()
					s.connections.acquirePermit()
				}
			})
		}
		waiters.Wait()
		cancel()
	}
}

// Each request that starts adds a response, as on a node that is short of CPU time.
func TestBacklogOfResponsesDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createPermitScheduler(t)
		defer close(s.requests.permits)
		defer close(s.responses.permits)
		for range 10 * maxRoundSize {
			go s.responses.acquirePermit()
		}
		for range 20 * maxRoundSize {
			go func() {
				s.requests.acquirePermit()
				s.responses.acquirePermit()
			}()
		}
		for range 16 {
			synctest.Wait()
			s.startRound(maxRoundSize)
		}
		if synctest.Wait(); s.responses.waiterCount.Load() > 2*maxRoundSize || s.requests.waiterCount.Load() > 16*maxRoundSize {
			t.Errorf("%d responses and %d requests wait, expected at most 2 and 16 rounds of %d", s.responses.waiterCount.Load(), s.requests.waiterCount.Load(), maxRoundSize)
		}
	})
}
