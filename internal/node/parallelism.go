package node

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"syncset/internal/metrics"
	"syncset/internal/resources"
	"syncset/internal/timeutil"
)

const (
	// diskParallelism gives a thread each to the event loop, the sockets, and the log's system calls.
	// It is the minimum until diskIdleDelay after the last log sync, or disk read with high request latency.
	diskParallelism = 3
	diskIdleDelay   = 500 * time.Millisecond
	// Parallelism grows by half when its threads are busier than highUtilization. It shrinks by one
	// when the rest would have stayed below lowUtilization for shrinkDelay.
	highUtilization = 0.85
	lowUtilization  = 0.6
	shrinkDelay     = 500 * time.Millisecond
	// The event loop uses its threads in bursts, which the CPU usage does not show.
	maxThreadWaitShare = 0.25
	// Threads serve larger batches of reads the busier they are. So a node that only reads adds one
	// only above saturatedUtilization, averaged over about usageSmoothing samples, or once the mean
	// request latency has exceeded maxBatchingLatency for highLatencyDelay, which is two samples.
	saturatedUtilization = 0.96
	usageSmoothing       = 8
	maxBatchingLatency   = 10 * time.Millisecond
	highLatencyDelay     = 45 * time.Millisecond
	// Much of the CPU time of partly idle threads is the scheduler's, so such a node tries one thread
	// fewer while minIdleCoreCount cores are unused. The delay doubles after each attempt that fails
	// within attemptDuration.
	minIdleCoreCount      = 0.3
	attemptDuration       = time.Second
	maxFailedAttemptCount = 7

	busySampleInterval = 25 * time.Millisecond
	idleSampleInterval = 200 * time.Millisecond
	idleCoreUsage      = 0.1
)

// loadMonitor connects the event loop with adaptParallelism.
type loadMonitor struct {
	isSingleThreaded atomic.Bool
	// The others cover the time since the last sample.
	hasSyncedLog, hasReadDisk                atomic.Bool
	requestCount, latencySum, threadWaitTime atomic.Int64
}

func (m *loadMonitor) observeLatency(latency time.Duration) {
	m.requestCount.Add(1)
	m.latencySum.Add(int64(latency))
}

// loadSample describes the process since the previous sample.
type loadSample struct {
	time                      time.Time
	coreUsage                 float64
	hasSyncedLog, hasReadDisk bool
	// backgroundCount is the number of running flushes, compactions and scans of whole copies.
	backgroundCount int
	// threadWaitShare is the share of the time for which the event loop could have used more threads.
	threadWaitShare float64
	// hasWaitingGoroutines means that at time all threads were busy, and further goroutines were runnable.
	hasWaitingGoroutines bool
	// hasLowLatency is false if no request completed.
	hasLowLatency bool
}

// parallelismPolicy chooses GOMAXPROCS.
type parallelismPolicy struct {
	current, maximum int
	averageUsage     float64
	// waitingShare averages loadSample.hasWaitingGoroutines over about usageSmoothing samples.
	waitingShare float64
	// neededTime is when all current threads were last needed.
	neededTime, diskTime, lowLatencyTime time.Time
	// busyTime is when an attempt with one thread fewer was last ruled out. attemptTime is the start of
	// the running attempt, or zero.
	busyTime, attemptTime time.Time
	failedAttemptCount    int
}

func (p *parallelismPolicy) applySample(sample loadSample) {
	minimum, prefersBatching := p.classifySample(sample)
	if minimum >= p.current {
		p.neededTime = sample.time
	}
	threadCount := float64(p.current)
	sample.coreUsage = max(sample.coreUsage, p.updateWaitingShare(sample)*threadCount)
	p.averageUsage += (sample.coreUsage - p.averageUsage) / usageSmoothing
	if !prefersBatching || p.averageUsage > threadCount-minIdleCoreCount {
		p.busyTime = sample.time
	}
	if !p.attemptTime.IsZero() && sample.time.Sub(p.attemptTime) >= attemptDuration {
		p.attemptTime, p.failedAttemptCount = time.Time{}, 0
	}
	switch {
	case sample.threadWaitShare > maxThreadWaitShare && !prefersBatching,
		sample.coreUsage > highUtilization*threadCount && (!prefersBatching || p.averageUsage > saturatedUtilization*threadCount):
		p.current, p.neededTime, p.busyTime = p.current+max(1, p.current/2), sample.time, sample.time
		p.waitingShare = min(p.waitingShare, lowUtilization)
		if !p.attemptTime.IsZero() {
			p.attemptTime, p.failedAttemptCount = time.Time{}, min(p.failedAttemptCount+1, maxFailedAttemptCount)
		}
	case p.current > minimum && sample.time.Sub(p.busyTime) >= shrinkDelay<<p.failedAttemptCount:
		p.current, p.attemptTime, p.busyTime = p.current-1, sample.time, sample.time
		p.averageUsage = min(p.averageUsage, highUtilization*float64(p.current))
	case sample.coreUsage > lowUtilization*(threadCount-1) || sample.threadWaitShare > maxThreadWaitShare/2:
		p.neededTime = sample.time
	case sample.time.Sub(p.neededTime) >= shrinkDelay:
		p.current, p.neededTime = p.current-1, sample.time
	}
	p.current = min(max(p.current, minimum), p.maximum)
}

// updateWaitingShare returns an estimate of the threads' utilization that, unlike the CPU time, includes the time in which
// a hypervisor or another process had their cores.
func (p *parallelismPolicy) updateWaitingShare(sample loadSample) float64 {
	if p.waitingShare -= p.waitingShare / usageSmoothing; sample.hasWaitingGoroutines {
		p.waitingShare += 1.0 / usageSmoothing
	}
	return p.waitingShare
}

// classifySample returns the lowest allowed parallelism, and whether the node only reads, with low latency.
func (p *parallelismPolicy) classifySample(sample loadSample) (minimum int, prefersBatching bool) {
	if sample.hasLowLatency {
		p.lowLatencyTime = sample.time
	}
	hasLowLatency := sample.time.Sub(p.lowLatencyTime) < highLatencyDelay
	if sample.hasSyncedLog || sample.hasReadDisk && !hasLowLatency {
		p.diskTime = sample.time
	}
	// Background work gets its own threads. The scheduler preempts only after 10 ms, and polls the network
	// only as often while no thread is idle.
	if sample.time.Sub(p.diskTime) < diskIdleDelay {
		return diskParallelism + sample.backgroundCount, false
	}
	return 1 + sample.backgroundCount, hasLowLatency
}

// adaptParallelism keeps GOMAXPROCS just above the cores in use. With spare threads, the Go scheduler
// wakes one for nearly every request, which costs more than the request.
// An explicit GOMAXPROCS turns this off. See journal/batching.md and journal/thread-count.md.
func (m *loadMonitor) adaptParallelism(ctx context.Context, countBackgroundJobs func() int) {
	policy := parallelismPolicy{current: diskParallelism, maximum: runtime.GOMAXPROCS(0)}
	m.isSingleThreaded.Store(policy.maximum == 1)
	if os.Getenv("GOMAXPROCS") != "" || policy.maximum == 1 {
		return
	}
	resources.SetThreadCount(policy.current)
	sampleTime, cpuSeconds := time.Now(), metrics.GetCPUSeconds()
	for interval := busySampleInterval; timeutil.SleepFor(ctx, interval); {
		previousTime, previousSeconds := sampleTime, cpuSeconds
		sampleTime, cpuSeconds = time.Now(), metrics.GetCPUSeconds()
		sample := loadSample{
			time: sampleTime, coreUsage: (cpuSeconds - previousSeconds) / sampleTime.Sub(previousTime).Seconds(),
			hasSyncedLog: m.hasSyncedLog.Swap(false), hasReadDisk: m.hasReadDisk.Swap(false),
			backgroundCount: countBackgroundJobs(), threadWaitShare: float64(m.threadWaitTime.Swap(0)) / float64(sampleTime.Sub(previousTime)),
		}
		sample.hasWaitingGoroutines = resources.HasWaitingGoroutines()
		sample.hasLowLatency = m.latencySum.Swap(0) < m.requestCount.Swap(0)*int64(maxBatchingLatency)
		interval = busySampleInterval
		if sample.coreUsage < idleCoreUsage {
			interval = idleSampleInterval
		}
		policy.applySample(sample)
		resources.SetThreadCount(policy.current)
		m.isSingleThreaded.Store(policy.current == 1)
	}
}
