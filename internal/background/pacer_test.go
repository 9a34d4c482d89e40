package background

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/timeutil"
)

const (
	mebibyte       = 1 << 20
	sampleInterval = 200 * time.Millisecond
	defaultTarget  = 50 * time.Millisecond
)

// modelDisk serves its queue in order. A write waits for all queued bytes, and for baseLatency.
type modelDisk struct {
	// spareRate is the bandwidth that the writes leave, and demand is what the jobs would take.
	spareRate, demand float64
	baseLatency       time.Duration
	// noise is the standard deviation of baseLatency, as a fraction.
	noise float64
	// burstFraction of the samples have five times baseLatency.
	burstFraction float64
	// targetLatency replaces defaultTarget.
	targetLatency time.Duration
	hasFewWrites  bool

	now        time.Time
	queuedSize float64
	logSize    uint64
}

// runPacer returns the jobs' mean rate, and the fraction of the samples with over twice the base latency plus 4 ms.
func (d *modelDisk) runPacer(p *pacer, duration time.Duration) (meanRate, slowFraction float64) {
	const bandwidth, maxQueuedSize = 400 * mebibyte, 32 * mebibyte
	random, sampleCount := rand.New(rand.NewPCG(1, 2)), float64(duration/sampleInterval)
	for range duration / sampleInterval {
		jobRate := min(d.demand, float64(p.limiter.Limit()), d.spareRate+(maxQueuedSize-d.queuedSize)/sampleInterval.Seconds())
		d.now, d.queuedSize = d.now.Add(sampleInterval), max(0, d.queuedSize+(jobRate-d.spareRate)*sampleInterval.Seconds())
		latency := time.Duration(float64(d.baseLatency)*(1+d.noise*random.NormFloat64()) + d.queuedSize/bandwidth*float64(time.Second))
		if random.Float64() < d.burstFraction {
			latency += 4 * d.baseLatency
		}
		p.countBytes(d.now, int(jobRate*sampleInterval.Seconds()))
		if !d.hasFewWrites {
			d.logSize += 10 * mebibyte
		}
		p.observeLogSize(d.now, d.logSize)
		p.observeLatency(d.now, latency, cmp.Or(d.targetLatency, defaultTarget))
		if meanRate += jobRate / sampleCount; latency > 2*d.baseLatency+4*time.Millisecond {
			slowFraction += 1 / sampleCount
		}
	}
	return meanRate, slowFraction
}

func TestJobsTakeTheSpareBandwidthWithoutAStandingQueue(t *testing.T) {
	for _, spareRate := range []float64{40 * mebibyte, 100 * mebibyte, 300 * mebibyte} {
		p, disk := newPacer(), &modelDisk{spareRate: spareRate, baseLatency: 3 * time.Millisecond, noise: 0.1, now: time.Now()}
		disk.runPacer(p, 5*time.Second)
		disk.demand = 500 * mebibyte
		if meanRate, slowFraction := disk.runPacer(p, 10*time.Minute); meanRate < 0.6*spareRate || slowFraction > 0.1 {
			t.Errorf("spareRate=%.0f gave meanRate=%.0f and slowFraction=%.2f, expected 60%% of it and at most 0.1", spareRate, meanRate, slowFraction)
		}
	}
}

func TestLatencyThatJobsDoNotCauseLimitsThemOnlyBriefly(t *testing.T) {
	p, disk := newPacer(), &modelDisk{spareRate: 1000 * mebibyte, demand: 100 * mebibyte, baseLatency: time.Millisecond, noise: 0.1, now: time.Now()}
	if meanRate, _ := disk.runPacer(p, time.Minute); meanRate < 0.99*disk.demand {
		t.Errorf("meanRate=%.0f on a fast disk, expected %.0f", meanRate, disk.demand)
	}
	disk.baseLatency = 12 * time.Millisecond
	if meanRate, _ := disk.runPacer(p, time.Minute); meanRate < 0.8*disk.demand {
		t.Errorf("meanRate=%.0f after the base latency rose, expected 80%% of %.0f", meanRate, disk.demand)
	}
}

func TestBurstsThatJobsDoNotCauseLeaveThemTheirRate(t *testing.T) {
	for _, burstFraction := range []float64{0.02, 0.1, 0.3} {
		p, disk := newPacer(), &modelDisk{spareRate: 1000 * mebibyte, baseLatency: 3 * time.Millisecond, noise: 0.1, burstFraction: burstFraction, now: time.Now()}
		disk.runPacer(p, 10*time.Second)
		disk.demand = 100 * mebibyte
		if meanRate, _ := disk.runPacer(p, 10*time.Minute); meanRate < 0.6*disk.demand {
			t.Errorf("burstFraction=%g gave meanRate=%.0f, expected 60%% of %.0f", burstFraction, meanRate, disk.demand)
		}
	}
}

func TestSaturatedDiskKeepsJobsAtTheMinimumUntilWritesEnd(t *testing.T) {
	p, disk := newPacer(), &modelDisk{spareRate: 1000 * mebibyte, demand: 100 * mebibyte, baseLatency: defaultTarget, now: time.Now()}
	disk.runPacer(p, time.Second)
	if meanRate, _ := disk.runPacer(p, time.Minute); meanRate < 0.99*minPacedRate || meanRate > 1.01*minPacedRate {
		t.Errorf("meanRate=%.0f, expected %d", meanRate, minPacedRate)
	}
	if limit := p.countBytes(disk.now.Add(idleTimeout), 1).Limit(); limit != rate.Inf {
		t.Errorf("limit=%.0f on an idle node, expected none", limit)
	}
}

func TestOnlyJobsWithARateLimitThatAreNotUrgentArePaced(t *testing.T) {
	for _, testCase := range []struct {
		priority Priority
		limiter  *rate.Limiter
		isPaced  bool
	}{
		{PriorityNormal, rate.NewLimiter(rate.Inf, mebibyte), true}, {PriorityLow, rate.NewLimiter(rate.Inf, mebibyte), true},
		{PriorityUrgent, rate.NewLimiter(rate.Inf, mebibyte), false}, {PriorityNormal, nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			job, startTime := StartJob(context.Background(), testCase.priority, testCase.limiter), time.Now()
			defer job.Finish()
			job.slot.slots, job.pacer = &slotSet{slotCount: 1}, newPacer()
			job.pacer.observeLatency(startTime, time.Second, defaultTarget)
			if err := job.TakeStep(minPacedRate / 2); err != nil || time.Since(startTime) > 400*time.Millisecond != testCase.isPaced {
				t.Errorf("%+v: the step took %s with err=%v", testCase, time.Since(startTime), err)
			}
		})
	}
}

func TestDistantZonesWithARaisedTargetDoNotKeepJobsAtTheMinimum(t *testing.T) {
	// A request takes two round trips, and the manual recommends twice its latency as the target.
	const baseLatency = 35 * time.Millisecond
	disk := &modelDisk{spareRate: 1000 * mebibyte, demand: 100 * mebibyte, baseLatency: baseLatency, targetLatency: 4 * baseLatency, noise: 0.1, now: time.Now()}
	if meanRate, _ := disk.runPacer(newPacer(), time.Minute); meanRate < 0.8*disk.demand {
		t.Errorf("meanRate=%.0f, expected 80%% of %.0f", meanRate, disk.demand)
	}
}

func TestSlowReplicationWithoutAQueueLeavesJobsTheirRate(t *testing.T) {
	for _, disk := range []*modelDisk{
		{baseLatency: 30 * time.Millisecond}, {baseLatency: 30 * time.Millisecond, hasFewWrites: true}, {baseLatency: 200 * time.Millisecond, hasFewWrites: true},
	} {
		disk.spareRate, disk.demand, disk.noise, disk.now = 1000*mebibyte, 100*mebibyte, 0.05, time.Now()
		if meanRate, _ := disk.runPacer(newPacer(), time.Minute); meanRate < 0.8*disk.demand {
			t.Errorf("baseLatency=%s and hasFewWrites=%t gave meanRate=%.0f, expected 80%% of %.0f", disk.baseLatency, disk.hasFewWrites, meanRate, disk.demand)
		}
	}
}

func TestNewJobUnderLoadDoesNotFillTheQueue(t *testing.T) {
	p, disk := newPacer(), &modelDisk{spareRate: 100 * mebibyte, baseLatency: 3 * time.Millisecond, noise: 0.1, now: time.Now()}
	disk.runPacer(p, time.Minute)
	disk.demand = 500 * mebibyte
	for range 100 {
		if disk.runPacer(p, sampleInterval); disk.queuedSize > 8*mebibyte {
			t.Fatalf("queuedSize=%.0f, expected at most 8 MiB", disk.queuedSize)
		}
	}
}

func TestLongOverloadDoesNotBecomeTheBaseline(t *testing.T) {
	p, disk := newPacer(), &modelDisk{spareRate: 1000 * mebibyte, demand: 100 * mebibyte, now: time.Now()}
	// A slow period with few writes must not excuse the later queue.
	disk.baseLatency, disk.hasFewWrites = 80*time.Millisecond, true
	disk.runPacer(p, time.Minute)
	disk.baseLatency, disk.hasFewWrites = 3*time.Millisecond, false
	disk.runPacer(p, time.Second)
	disk.baseLatency = 30 * time.Millisecond
	disk.runPacer(p, time.Second)
	if meanRate, _ := disk.runPacer(p, time.Hour); meanRate > 1.01*minPacedRate {
		t.Errorf("meanRate=%.0f, expected %d", meanRate, minPacedRate)
	}
}

func TestCatchUpsDoNotStarveAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const catchUpCount, duration = 125, time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		p := newPacer()
		var group sync.WaitGroup
		defer group.Wait()
		p.observeLatency(time.Now(), time.Second, defaultTarget)
		group.Go(func() {
			for timeutil.SleepFor(ctx, sampleInterval) {
				p.observeLatency(time.Now(), time.Second, defaultTarget)
			}
		})
		for range catchUpCount {
			group.Go(func() {
				for timeutil.SleepFor(ctx, time.Millisecond+p.reserveBytes(time.Now(), pacedBurst)) {
				}
			})
		}
		job, totalSize := StartJob(ctx, PriorityNormal, rate.NewLimiter(rate.Inf, mebibyte)), 0
		defer job.Finish()
		for job.slot.slots, job.pacer = (&slotSet{slotCount: 1}), p; job.TakeStep(recordStepSize) == nil; {
			totalSize += recordStepSize
		}
		if meanRate := float64(totalSize) / duration.Seconds(); meanRate < minPacedRate/2 {
			t.Errorf("meanRate=%.0f beside %d catch-ups, expected at least %d", meanRate, catchUpCount, minPacedRate/2)
		}
	})
}
