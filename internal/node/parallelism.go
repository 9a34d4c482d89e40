package node

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"syncset/internal/metrics"
)

const (
	// diskParallelism leaves one thread for requests while another flushes or waits in a system call.
	// It is the minimum until diskIdleDelay after the last log sync, or disk read with high request latency.
	diskParallelism = 2
	diskIdleDelay   = 500 * time.Millisecond
	// Parallelism grows by half when its threads are busier than highUtilization. It shrinks by one
	// when the rest would have stayed below lowUtilization for shrinkDelay.
	highUtilization = 0.85
	lowUtilization  = 0.6
	shrinkDelay     = 500 * time.Millisecond
	// A single thread serves larger batches the busier it is, so it gets a second one only if the mean
	// request latency also exceeds maxSingleThreadLatency for highLatencyDelay, which is two samples.
	highLatencyDelay       = 45 * time.Millisecond
	maxSingleThreadLatency = 10 * time.Millisecond
	// About half of the CPU time of several threads is the scheduler's, so one thread is tried below
	// maxSingleThreadUsage. After each attempt that fails within shrinkDelay, the delay doubles.
	maxSingleThreadUsage  = 3
	maxFailedAttemptCount = 7

	busySampleInterval = 25 * time.Millisecond
	idleSampleInterval = 200 * time.Millisecond
	idleCoreUsage      = 0.1
)

// loadMonitor connects the event loop with adaptParallelism.
type loadMonitor struct {
	isSingleThreaded atomic.Bool
	// The others cover the time since the last sample.
	hasSyncedLog, hasReadDisk atomic.Bool
	requestCount, latencySum  atomic.Int64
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
	// backgroundCount is the number of running flushes and compactions.
	backgroundCount int
	// hasLowLatency is false if no request completed.
	hasLowLatency bool
}

// parallelismPolicy chooses GOMAXPROCS.
type parallelismPolicy struct {
	current, maximum int
	// neededTime is when all current threads were last needed.
	neededTime, diskTime, lowLatencyTime time.Time
	// parallelTime is when a single thread was last ruled out, and attemptTime when one was last tried.
	parallelTime, attemptTime time.Time
	failedAttemptCount        int
}

func (p *parallelismPolicy) applySample(sample loadSample) {
	if sample.hasLowLatency {
		p.lowLatencyTime = sample.time
	}
	sample.hasLowLatency = sample.time.Sub(p.lowLatencyTime) < highLatencyDelay
	if sample.hasSyncedLog || sample.hasReadDisk && !sample.hasLowLatency {
		p.diskTime = sample.time
	}
	minimum, usesDisk := 1, sample.time.Sub(p.diskTime) < diskIdleDelay
	if usesDisk {
		minimum = diskParallelism
	}
	// The scheduler preempts only after 10 ms, and polls the network only as often while no thread is idle.
	if minimum += sample.backgroundCount; minimum >= p.current {
		p.neededTime = sample.time
	}
	allowsSingleThread := !usesDisk && sample.hasLowLatency
	if !allowsSingleThread || sample.coreUsage > maxSingleThreadUsage {
		p.parallelTime = sample.time
	}
	switch {
	case p.current > minimum && sample.time.Sub(p.parallelTime) >= shrinkDelay<<p.failedAttemptCount:
		p.current, p.attemptTime = minimum, sample.time
		p.failedAttemptCount = min(p.failedAttemptCount+1, maxFailedAttemptCount)
	case sample.coreUsage > highUtilization*float64(p.current) && (p.current > minimum || !allowsSingleThread):
		p.current, p.neededTime = p.current+max(1, p.current/2), sample.time
	case p.current == minimum && sample.time.Sub(p.attemptTime) >= shrinkDelay:
		p.failedAttemptCount = 0
	case sample.coreUsage > lowUtilization*float64(p.current-1):
		p.neededTime = sample.time
	case sample.time.Sub(p.neededTime) >= shrinkDelay:
		p.current, p.neededTime = p.current-1, sample.time
	}
	p.current = min(max(p.current, minimum), p.maximum)
}

// adaptParallelism keeps GOMAXPROCS just above the cores in use. With spare threads, the Go scheduler
// wakes one for nearly every request, which costs more than the request. An explicit GOMAXPROCS turns
// it off. See journal/batching.md and journal/read-cost.md.
func (n *Node) adaptParallelism() {
	load, policy := &n.loop.load, parallelismPolicy{current: diskParallelism, maximum: runtime.GOMAXPROCS(0)}
	load.isSingleThreaded.Store(policy.maximum == 1)
	if os.Getenv("GOMAXPROCS") != "" || policy.maximum == 1 {
		return
	}
	runtime.GOMAXPROCS(policy.current)
	sampleTime, cpuSeconds := time.Now(), metrics.GetCPUSeconds()
	for interval := busySampleInterval; n.sleepUnlessClosed(interval); {
		previousTime, previousSeconds, previous := sampleTime, cpuSeconds, policy.current
		sampleTime, cpuSeconds = time.Now(), metrics.GetCPUSeconds()
		sample := loadSample{
			time: sampleTime, coreUsage: (cpuSeconds - previousSeconds) / sampleTime.Sub(previousTime).Seconds(),
			hasSyncedLog: load.hasSyncedLog.Swap(false), hasReadDisk: load.hasReadDisk.Swap(false),
			backgroundCount: n.engine.GetBackgroundCount(),
			hasLowLatency:   load.latencySum.Swap(0) < load.requestCount.Swap(0)*int64(maxSingleThreadLatency),
		}
		if interval = busySampleInterval; sample.coreUsage < idleCoreUsage {
			interval = idleSampleInterval
		}
		if policy.applySample(sample); policy.current != previous {
			runtime.GOMAXPROCS(policy.current)
			load.isSingleThreaded.Store(policy.current == 1)
		}
	}
}
