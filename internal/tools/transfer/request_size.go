package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// shiftPerTimeout reaches maxSizeShift within the three attempts that the default --retry-timeout allows.
	shiftPerTimeout = 3
	maxSizeShift    = 6
	// actionLineSize approximates a _bulk action line without its id and routing value.
	actionLineSize = 64
)

// requestSizeLimit adapts the size of an import's requests to a slow link.
type requestSizeLimit struct {
	timeout time.Duration // Of one request.
	// shift makes the limit maxBatchSize >> shift bytes, unless it is 0.
	shift atomic.Int32
}

// sendPrefix calls send with the leading records that fit in the limit, and at least one. It lowers the limit
// after a timeout, and doubles it after a response within an eighth of the timeout.
func (l *requestSizeLimit) sendPrefix(records []record, send func([]record) error) error {
	shift, size := l.shift.Load(), 0
	for i := 0; shift > 0 && i < len(records); i++ {
		size += actionLineSize + len(records[i].id) + len(records[i].routing) + len(records[i].origin) + len(records[i].source)
		if size > maxBatchSize>>shift {
			records = records[:max(i, 1)]
			break
		}
	}
	startTime := time.Now()
	err := send(records)
	if errors.Is(err, context.DeadlineExceeded) {
		l.shift.Store(min(shift+shiftPerTimeout, maxSizeShift))
	} else if err == nil && time.Since(startTime) < l.timeout/8 {
		l.shift.CompareAndSwap(shift, max(shift-1, 0))
	}
	return err
}
