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

func computeBufferLimits(memoryBudget int64) bufferLimits {
	flush := max(memoryBudget/4, 1)
	return bufferLimits{flush: flush, high: flush * 8 / 5, full: flush * 2}
}

// GetCacheSize returns the block cache's part of Options.MemoryBudget. With cgo it is not Go memory.
func GetCacheSize(memoryBudget int64) int64 {
	return memoryBudget / 8
}

// GetPressure returns the current pressure with one atomic load. Nothing reports a decrease, so a
// caller that has stopped must poll.
func (e *Engine) GetPressure() Pressure {
	if e.bufferedSize.Load() >= e.limits.high {
		return PressureHigh
	}
	return PressureNone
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
	engine       *Engine
	job          *background.Job
	stepSize     int64
	creditedSize atomic.Int64
	stop         chan struct{}
	timer        sync.WaitGroup
}

// startPacer starts pacing the flush of buffers with flushedSize bytes.
func (e *Engine) startPacer(flushedSize int64) *flushPacer {
	p := &flushPacer{engine: e, job: background.StartJob(e.lifetime, background.PriorityUrgent, nil), stop: make(chan struct{})}
	stepCredit := min(flushedSize, e.limits.full-e.limits.high) / 2 / creditStepCount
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

func (p *flushPacer) recordProgress(size int) {
	_ = p.job.AddRecord(size) // The flushes of Close continue without pacing.
	if p.stepSize += int64(size); p.stepSize < p.engine.options.flushStepSize {
		return
	}
	p.grantCredit(p.stepSize / 2)
	p.stepSize = 0
	p.engine.recordFlushProgress()
	if backlog := p.engine.store.GetBacklog(); backlog > 0 {
		p.job.SleepFor(time.Duration(backlog * backlog * float64(maxFlushStepDelay)))
	}
}

// revokeCredit ends the pacing.
func (p *flushPacer) revokeCredit() {
	p.job.Finish()
	close(p.stop)
	p.timer.Wait()
	p.engine.bufferedSize.Add(p.creditedSize.Load())
}
