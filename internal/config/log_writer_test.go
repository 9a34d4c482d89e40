package config

import (
	"io"
	"testing"
)

func TestBlockedOutputDoesNotBlockLogging(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	droppedCounts := make(chan int64, 1)
	output := NewLogWriter(writer, func(lineCount int64) { droppedCounts <- lineCount })
	acceptedCount := 0
	for range 2 * maxQueuedLineCount {
		size, _ := output.Write([]byte("\n"))
		acceptedCount += size
	}
	if _, err := io.ReadFull(reader, make([]byte, acceptedCount)); err != nil {
		t.Fatal(err)
	}
	if droppedCount := int(<-droppedCounts); acceptedCount < maxQueuedLineCount || acceptedCount+droppedCount != 2*maxQueuedLineCount {
		t.Errorf("%d lines were written and %d reported as dropped, expected %d in total", acceptedCount, droppedCount, 2*maxQueuedLineCount)
	}
}
