package background

import "time"

const (
	// recordStepSize bytes of records take about 0.1 ms to merge and compress.
	recordStepSize = 16 << 10
	// yieldCredit is how long a Yielder may spend in yields before its divisor applies.
	yieldCredit = 20 * time.Millisecond
)

// Yielder yields the core during a long computation. It is for code that runs between two steps of its
// caller's Job, where a second Job would wait for the first one's slot. The zero value is ready for use.
type Yielder struct {
	// size counts the bytes since the last step.
	size int
	// It may yield again from yieldTime on.
	yieldTime time.Time
	// yieldForTest, if set, replaces yieldCore.
	yieldForTest func()
}

// AddRecord yields after every recordStepSize bytes. It does nothing on a nil Yielder.
func (y *Yielder) AddRecord(size int) {
	if y != nil && y.countBytes(size) > 0 {
		y.yieldWithin(PriorityUrgent.yieldDivisor)
	}
}

// countBytes returns the size of the step that size completes, or zero.
func (y *Yielder) countBytes(size int) (stepSize int) {
	if y.size += size; y.size >= recordStepSize {
		stepSize, y.size = y.size, 0
	}
	return stepSize
}

// yieldWithin yields, unless yields have recently taken more than 1/divisor of the time.
func (y *Yielder) yieldWithin(divisor time.Duration) {
	now := time.Now()
	if now.Before(y.yieldTime) {
		return
	} else if y.yieldForTest != nil {
		y.yieldForTest()
	} else {
		yieldCore()
	}
	if earliest := now.Add(-yieldCredit); y.yieldTime.Before(earliest) {
		y.yieldTime = earliest
	}
	y.yieldTime = y.yieldTime.Add(divisor * time.Since(now))
}
