package config

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxLogWait bounds the delay that a stalled output causes, once per stall.
	maxLogWait         = 20 * time.Millisecond
	maxQueuedLineCount = 4096
)

// logWriter keeps a full pipe or a hung disk from blocking the goroutines that log. Write normally waits
// for its line, so that the last lines before an exit are not lost. During a stall it queues, and then drops.
type logWriter struct {
	lines        chan logLine
	isStalled    atomic.Bool
	droppedCount atomic.Int64
}

type logLine struct {
	text      []byte
	isWritten chan struct{}
}

// NewLogWriter returns a writer to output that never blocks for long. It calls reportDrops after a stall that lost lines.
func NewLogWriter(output io.Writer, reportDrops func(lineCount int64)) io.Writer {
	w := &logWriter{lines: make(chan logLine, maxQueuedLineCount)}
	go func() {
		for line := range w.lines {
			_, _ = output.Write(line.text) // There is nowhere to report the error.
			if close(line.isWritten); len(w.lines) > 0 {
				continue
			}
			w.isStalled.Store(false)
			if lineCount := w.droppedCount.Swap(0); lineCount > 0 {
				go reportDrops(lineCount)
			}
		}
	}()
	return w
}

// Write implements io.Writer.
func (w *logWriter) Write(text []byte) (int, error) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
		return 0, fmt.Errorf("the log has %d unwritten lines", maxQueuedLineCount)
	}
	if !w.isStalled.Load() {
		select {
		case <-line.isWritten:
		case <-time.After(maxLogWait):
			w.isStalled.Store(true)
		}
	}
	return len(text), nil
}
