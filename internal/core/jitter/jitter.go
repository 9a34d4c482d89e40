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
