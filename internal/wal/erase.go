package wal

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"syncset/internal/channels"
	"syncset/internal/timeutil"
)

const erasePollInterval = 10 * time.Millisecond

var errErasureWithoutSpace = errors.New("the disk has no space for a new log segment")

// EraseHistory returns once no file holds the bytes of an entry that had been flushed before the call.
// It deletes all current segments, whatever their retention. It waits for pins.
func (l *Log) EraseHistory(ctx context.Context) error {
	l.mutex.Lock()
	l.isErasureRequested = true
	l.mutex.Unlock()
	// Later calls raise l.erasedSequenceNumber, and this call does not wait for their segments.
	lastSequenceNumber := uint64(math.MaxUint64)
	for {
		channels.SendSignal(l.maintenanceWakeup)
		channels.SendSignal(l.writerWakeup)
		if !timeutil.SleepFor(ctx, erasePollInterval) {
			return ctx.Err()
		}
		l.mutex.Lock()
		if !l.isErasureRequested {
			lastSequenceNumber = min(lastSequenceNumber, l.erasedSequenceNumber)
		}
		isDone := len(l.segments) > 0 && cmp.Or(l.trimmingSequenceNumber, l.segments[0].getSequenceNumber()) > lastSequenceNumber
		err := l.failure
		if l.lacksSpace() {
			err = errErasureWithoutSpace
		}
		l.mutex.Unlock()
		if isDone || err != nil {
			return err
		}
	}
}

// startErasure runs on the maintenance goroutine, so no older file is being recycled.
func (l *Log) startErasure() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isErasureRequested {
		l.isErasureRequested, l.erasedSequenceNumber = false, l.retention.lastSequenceNumber
	}
}

// isErased requires l.mutex.
func (l *Log) isErased(source *segment) bool {
	return source.getSequenceNumber() <= l.erasedSequenceNumber
}

// skipErasedSegment moves the writer from an erased segment to the spare, once that is ready.
func (l *Log) skipErasedSegment() error {
	l.mutex.Lock()
	isDue := l.erasedSequenceNumber > 0 && (len(l.segments) == 0 || l.isErased(l.segments[len(l.segments)-1]))
	hasSpare := l.spare != nil
	l.isSpareNeeded = l.isSpareNeeded || isDue && !hasSpare
	l.mutex.Unlock()
	if !isDue || !hasSpare {
		return nil
	}
	if l.active != nil {
		if err := l.closeActiveSegment(); err != nil {
			return err
		}
	}
	return l.activateSpare(reservedSize)
}
