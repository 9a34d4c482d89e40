package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/background"
)

// Pressure tells the node how far flushing lags behind Apply.
type Pressure uint8

const (
	// PressureNone needs no action.
	PressureNone Pressure = iota
	// PressureHigh means that the node must refuse new writes.
	PressureHigh
)

// bufferLimits are thresholds for the total size of the write buffers, in bytes. The range
// from high to full is the allowance for writes that were admitted before PressureHigh.
type bufferLimits struct{ flush, high, full int64 }

// These bound the shares of a large budget. journal/twenty-machines.md has the measurements.
const (
	// The log's retention, the buffers' age or a closed partition would flush gigabytes at once without
	// maxFlushLimit. The rest of the buffers' share absorbs a slow flush.
	maxFlushLimit = 384 << 20
	// The caches are linked lists, which the collector follows while requests wait: 300 ms for a gigabyte. What
	// they do not hold is in the page cache.
	maxBlockCacheSize = 128 << 20
	maxRowCacheSize   = 256 << 20
)

func computeBufferLimits(memoryBudget int64) bufferLimits {
	quarter := max(memoryBudget/4, 1)
	return bufferLimits{flush: min(quarter, maxFlushLimit), high: quarter * 8 / 5, full: quarter * 2}
}

// GetCacheSize returns the block cache's part of Options.MemoryBudget. With cgo it is not Go memory.
func GetCacheSize(memoryBudget int64) int64 {
	return min(memoryBudget/8, maxBlockCacheSize)
}

// GetPressure returns the current pressure with one atomic load. Nothing reports a decrease, so a
// caller that has stopped must poll.
func (e *Engine) GetPressure() Pressure {
	if e.bufferedSize.Load() >= e.getLimits().high {
		return PressureHigh
	}
	return PressureNone
}

// getFlushWriterCount rises from one at the flush limit to its maximum a quarter above it. More
// writers than the flush needs would only delay the log's fsyncs.
func (e *Engine) getFlushWriterCount() int {
	lag := float64(e.bufferedSize.Load())/float64(e.getLimits().flush) - 1
	return min(max(1+int(4*lag*float64(e.options.maxFlushWriterCount)), 1), e.options.maxFlushWriterCount)
}

const (
	// maxFlushStepDelay slows flushes to 5 MiB/s at the highest merge backlog.
	maxFlushStepDelay = 50 * time.Millisecond
	// The credit by time is spread over creditStepCount intervals.
	creditInterval  = 10 * time.Millisecond
	creditStepCount = 300
)

// flushPacer turns stalls into pacing. A buffer's memory is freed only when its flush commits, so
// writes would stop for a whole flush at PressureHigh. Instead, part of that memory is credited in
// advance, in small steps: half of what has been written, and a smaller amount by time, which
// covers sorting and fsync. A merge backlog slows the writing down.
type flushPacer struct {
	engine   *Engine
	stepSize atomic.Int64
	// sleepMutex makes the writers' delays add up.
	sleepMutex   sync.Mutex
	creditedSize atomic.Int64
	stop         chan struct{}
	timer        sync.WaitGroup
}

// startPacer starts pacing the flush of buffers with flushedSize bytes.
func (e *Engine) startPacer(flushedSize int64) *flushPacer {
	p := &flushPacer{engine: e, stop: make(chan struct{})}
	stepCredit := min(flushedSize, e.getLimits().full-e.getLimits().high) / 2 / creditStepCount
	p.timer.Go(func() {
		for range creditStepCount {
			select {
			case <-time.After(creditInterval):
				p.grantCredit(stepCredit)
			case <-p.stop:
				return
			}
		}
	})
	return p
}

func (p *flushPacer) grantCredit(size int64) {
	p.engine.bufferedSize.Add(-size)
	p.creditedSize.Add(size)
}

// recordProgress is called concurrently, by each writer with its own job.
func (p *flushPacer) recordProgress(job *background.Job, size int) {
	_ = job.AddRecord(size) // The flushes of Close continue without pacing.
	if p.stepSize.Add(int64(size)) < p.engine.options.flushStepSize {
		return
	}
	p.grantCredit(p.stepSize.Swap(0) / 2)
	p.engine.recordFlushProgress()
	if backlog := p.engine.store.GetBacklog(); backlog > 0 {
		p.sleepMutex.Lock()
		defer p.sleepMutex.Unlock()
		job.SleepFor(time.Duration(backlog * backlog * float64(maxFlushStepDelay)))
	}
}

// revokeCredit ends the pacing.
func (p *flushPacer) revokeCredit() {
	close(p.stop)
	p.timer.Wait()
	p.engine.bufferedSize.Add(p.creditedSize.Load())
}
