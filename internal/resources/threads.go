package resources

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

var threads struct {
	sync.Mutex
	// count is zero until SetThreadCount.
	count, reservedCount int
}

// SetThreadCount sets GOMAXPROCS to count, or higher while ReserveThread requires it.
func SetThreadCount(count int) {
	updateThreads(func() { threads.count = count })
}

// ReserveThread keeps one processor available to other goroutines while the caller blocks in system calls
// or computes. The runtime would take up to 20 ms to preempt it. It has no effect before SetThreadCount.
func ReserveThread() (releaseThread func()) {
	updateThreads(func() { threads.reservedCount++ })
	return func() { updateThreads(func() { threads.reservedCount-- }) }
}

func updateThreads(update func()) {
	threads.Lock()
	defer threads.Unlock()
	if update(); threads.count > 0 {
		runtime.GOMAXPROCS(max(threads.count, 1+threads.reservedCount))
	}
}

// HasWaitingGoroutines reports whether all processors are busy at this instant, and more goroutines than processors are runnable.
func HasWaitingGoroutines() bool {
	samples := [...]metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples[:])
	processorCount := samples[0].Value.Uint64()
	return samples[1].Value.Uint64() >= processorCount && samples[2].Value.Uint64() > processorCount
}
