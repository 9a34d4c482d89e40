package background

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

const stepDuration = 100 * time.Microsecond

func startJobIn(ctx context.Context, slots *slotSet, priority Priority) *Job {
	job := StartJob(ctx, priority, nil)
	job.slot.slots = slots
	return job
}

// runCompetingJobs runs one job per priority for a simulated second. It returns their step counts, and the
// most jobs that computed at once.
func runCompetingJobs(t *testing.T, slotCount int, priorities ...Priority) (stepCounts []int, maxRunningCount int) {
	stepCounts = make([]int, len(priorities))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		slots, runningCount := &slotSet{slotCount: slotCount}, 0
		var mutex sync.Mutex
		addRunning := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount += count
			maxRunningCount = max(maxRunningCount, runningCount)
		}
		var jobs sync.WaitGroup
		for i, priority := range priorities {
			jobs.Go(func() {
				job := startJobIn(ctx, slots, priority)
				defer job.Finish()
				for ; job.TakeStep(1) == nil; stepCounts[i]++ {
					addRunning(1)
					time.Sleep(stepDuration)
					addRunning(-1)
				}
			})
		}
		jobs.Wait()
	})
	return stepCounts, maxRunningCount
}

func TestSlotsBoundTheComputingJobsAndAreShared(t *testing.T) {
	stepCounts, maxRunningCount := runCompetingJobs(t, 2, slices.Repeat([]Priority{PriorityNormal}, 8)...)
	if expected := 2 * int(time.Second/stepDuration) / 8; maxRunningCount != 2 || slices.Min(stepCounts) < expected*9/10 {
		t.Errorf("maxRunningCount=%d and stepCounts=%v, expected 2 and about %d each", maxRunningCount, stepCounts, expected)
	}
	if CountJobs() != 0 {
		t.Errorf("CountJobs()=%d after Finish, expected 0", CountJobs())
	}
}

func TestUrgentJobsGoFirstAndStarveNoOther(t *testing.T) {
	stepCounts, _ := runCompetingJobs(t, 1, PriorityUrgent, PriorityUrgent, PriorityUrgent, PriorityNormal, PriorityLow)
	if stepCounts[0] < 4*stepCounts[3] || stepCounts[3] < 2*stepCounts[4] || stepCounts[4] < 100 {
		t.Errorf("stepCounts=%v, expected them to fall with the priority, to no less than 100", stepCounts)
	}
}

func TestBlockedJobLosesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, startTime := &slotSet{slotCount: 1}, time.Now()
		for _, priority := range []Priority{PriorityUrgent, PriorityLow} {
			job := startJobIn(t.Context(), slots, priority)
			defer job.Finish()
			if err := job.TakeStep(1); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(startTime); elapsed != leaseDuration {
			t.Errorf("the second job waited %s, expected leaseDuration=%s", elapsed, leaseDuration)
		}
	})
}

func TestJobsShareARateLimit(t *testing.T) {
	for _, recordSize := range []int{1 << 8, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := rate.NewLimiter(1<<20, 64<<10), time.Now()
			var jobs sync.WaitGroup
			for range 4 {
				jobs.Go(func() {
					job := StartJob(t.Context(), PriorityNormal, limiter)
					defer job.Finish()
					for size := 0; size < 2<<20 && job.AddRecord(recordSize) == nil; {
						size += recordSize
					}
				})
			}
			jobs.Wait()
			if elapsed := time.Since(startTime); elapsed < 7900*time.Millisecond || elapsed > 8*time.Second {
				t.Errorf("recordSize=%d: 8 MiB took %s at 1 MiB/s, expected 8 s less the burst", recordSize, elapsed)
			}
		})
	}
}

func TestCancellationEndsASleepAndReturnsItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		limiter, startTime := rate.NewLimiter(1, 1000), time.Now()
		job := StartJob(ctx, PriorityNormal, limiter)
		defer job.Finish()
		if err := job.TakeStep(5000); !errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) != time.Second || limiter.Tokens() < 0 {
			t.Errorf("err=%v after %s with %g tokens, expected the deadline after 1 s and no debt", err, time.Since(startTime), limiter.Tokens())
		}
	})
}

// On a saturated machine each yield costs a time slice of other threads.
func TestYieldsTakeABoundedShareOfTheTime(t *testing.T) {
	for _, priority := range []Priority{PriorityUrgent, PriorityLow} {
		synctest.Test(t, func(t *testing.T) {
			job, startTime := StartJob(t.Context(), priority, nil), time.Now()
			defer job.Finish()
			job.yielder.yieldForTest = func() { time.Sleep(30 * time.Millisecond) }
			for count := 0; count < int(6*time.Second/stepDuration) && job.TakeStep(1) == nil; count++ {
				time.Sleep(stepDuration)
			}
			expected := 6 * time.Second * priority.yieldDivisor / (priority.yieldDivisor - 1)
			if elapsed := time.Since(startTime); (elapsed - expected).Abs() > expected/50 {
				t.Errorf("priority=%+v: 6 s of work took %s, expected %s", priority, elapsed, expected)
			}
		})
	}
}

func TestDeletionTruncatesOnlyAnUnlinkedFile(t *testing.T) {
	const fileSize = 4 * TruncationSize
	errUnlink := errors.New("unlink failed")
	for _, test := range []struct {
		name          string
		unlink        func(path string) error
		syncError     error
		expectedError error
		expectedSizes []int64
	}{
		{"last link", os.Remove, nil, nil, []int64{3 * TruncationSize, 2 * TruncationSize, TruncationSize, 0}},
		{"other hard link", func(path string) error { return os.Rename(path, path+".link") }, nil, nil, slices.Repeat([]int64{fileSize}, 4)},
		{"failed unlink", func(string) error { return errUnlink }, nil, errUnlink, slices.Repeat([]int64{fileSize}, 4)},
		{"unsynced unlink", os.Remove, errors.New("fsync failed"), nil, slices.Repeat([]int64{fileSize}, 4)},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "table")
			file, err := os.Create(path)
			if err = errors.Join(err, file.Truncate(fileSize)); err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			job := StartJob(t.Context(), PriorityNormal, rate.NewLimiter(TruncationSize, TruncationSize))
			defer job.Finish()
			result := make(chan error, 1)
			go func() { result <- job.DeleteFile(path, fileSize, test.unlink, func() error { return test.syncError }) }()
			var sizes []int64
			for time.Sleep(time.Second / 2); len(sizes) < len(test.expectedSizes); time.Sleep(time.Second) {
				info, err := file.Stat()
				if err != nil {
					t.Fatal(err)
				}
				sizes = append(sizes, info.Size())
			}
			if err := <-result; !errors.Is(err, test.expectedError) || !slices.Equal(sizes, test.expectedSizes) {
				t.Errorf("%s: err=%v and sizes=%v, expected %v and %v", test.name, err, sizes, test.expectedError, test.expectedSizes)
			}
		})
	}
}
