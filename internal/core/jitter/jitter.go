// Package jitter tracks how late a process or link has recently been, so that timeouts can scale with it.
package jitter

import (
	"math"
	"time"
)

const (
	// halfLife is how long a sample takes to lose half of its weight.
	halfLife = 3 * time.Second
	// maxSample limits how long one pause keeps the timeouts high.
	maxSample = 400 * time.Millisecond
)

// Peak is the exponentially decaying maximum of delay samples. The zero value has no samples.
type Peak struct {
	value, sampleTime time.Duration
}

// AddSample records a delay that was measured at the monotonic time now.
func (p *Peak) AddSample(now, delay time.Duration) {
	if delay = min(delay, maxSample); delay > 0 && delay > p.GetValue(now) {
		p.value, p.sampleTime = delay, now
	}
}

// GetValue returns the peak at the monotonic time now.
func (p *Peak) GetValue(now time.Duration) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(float64(p.sampleTime-now)/float64(halfLife)))
}

const (
	// A process is short of CPU time while the mean of about meanSampleCount scheduling delays exceeds
	// shortageDelay, and for shortageDuration afterwards. Clipping keeps one long pause from counting as that.
	shortageDelay    = 2 * time.Millisecond
	maxClippedDelay  = 10 * time.Millisecond
	meanSampleCount  = 32
	shortageDuration = 30 * time.Second
)

// SchedulingDelay summarizes how late a process runs its timers. The zero value has no samples.
type SchedulingDelay struct {
	Peak
	mean, shortageEndTime time.Duration
}

// AddSample records the lateness of a timer at the monotonic time now.
func (s *SchedulingDelay) AddSample(now, delay time.Duration) {
	s.Peak.AddSample(now, delay)
	s.mean += (min(delay, maxClippedDelay) - s.mean) / meanSampleCount
	if s.mean > shortageDelay {
		s.shortageEndTime = now + shortageDuration
	}
}

// IsShortOfCPU reports whether the timers have recently been late throughout.
func (s *SchedulingDelay) IsShortOfCPU(now time.Duration) bool {
	return now < s.shortageEndTime
}
