package jsonvalue

import "time"

const (
	// A step is the match of one character against one wildcard, or the scan of bytesPerStep bytes of JSON.
	bytesPerStep = 8
	// untimedStepCount steps, about 0.2 s, are allowed after the deadline, so that a request that has used its timeout
	// can still filter an ordinary response.
	untimedStepCount = 16 << 20
	// stepsPerClockRead steps take about a millisecond.
	stepsPerClockRead = 64 << 10
)

// Deadline bounds the time of all filtering for one request. A nil Deadline never expires.
type Deadline struct {
	Time time.Time

	stepCount int
	isExpired bool
}

// IsExpired reports whether filtering has been stopped, which leaves its output incomplete.
func (d *Deadline) IsExpired() bool {
	return d != nil && d.isExpired
}

// Expire stops the filtering.
func (d *Deadline) Expire() {
	d.isExpired = true
}

// AllowScan counts a scan of size bytes of JSON, and reports whether it may start.
func (d *Deadline) AllowScan(size int) bool {
	return d.allowSteps(1 + size/bytesPerStep)
}

func (d *Deadline) allowSteps(count int) bool {
	if d == nil {
		return true
	}
	if d.stepCount += count; d.stepCount > untimedStepCount {
		d.stepCount, d.isExpired = untimedStepCount-stepsPerClockRead, d.isExpired || time.Now().After(d.Time)
	}
	return !d.isExpired
}
