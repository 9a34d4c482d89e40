package wal

import (
	"math/rand/v2"
	"slices"
	"time"

	"syncset/internal/resources"
)

const (
	// A process starts with a segment of initialSegmentSize, so that an idle node uses little disk
	// space. Each new segment is segmentGrowthFactor times larger, up to Options.SegmentSize.
	initialSegmentSize  = 256 << 10
	segmentGrowthFactor = 4
	// zeroingPause separates the writes that fill a segment, which would delay syncs if they came in one burst.
	zeroingPause = 20 * time.Millisecond
)

func (l *Log) runMaintenance() {
	defer close(l.maintenanceDone)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-l.writerDone:
			return
		case <-l.maintenanceWakeup:
		case <-timer.C:
		}
		delay, err := l.runMaintenanceStep()
		if err != nil {
			l.reportFailure(err)
			return
		}
		timer.Reset(delay)
	}
}

// runMaintenanceStep does a bounded amount of work, so that the writer never waits long for a
// spare, and returns the delay until the next step.
func (l *Log) runMaintenanceStep() (time.Duration, error) {
	releaseThread := resources.ReserveThread()
	defer func() { releaseThread() }()
	pauseZeroing := func() (hasPaused bool) {
		if hasPaused = l.canPauseZeroing(); hasPaused {
			releaseThread()
			time.Sleep(zeroingPause)
			releaseThread = resources.ReserveThread()
		}
		return hasPaused
	}
	l.startErasure()
	if err := l.removeDamagedFiles(); err != nil {
		return 0, err
	}
	delay, err := l.trimOldestSegment(pauseZeroing)
	if err != nil {
		return 0, err
	}
	if err = l.createSpareIfNeeded(pauseZeroing); isNoSpaceError(err) {
		return min(delay, noSpaceRetryInterval), nil
	} else if err != nil {
		return 0, err
	}
	isSaved, err := l.saveNextIndex(pauseZeroing)
	if isSaved {
		delay = 0
	}
	if isNoSpaceError(err) {
		return min(delay, noSpaceRetryInterval), nil // The index stays in memory, and recovery can rebuild it.
	}
	return delay, err
}

func (l *Log) createSpareIfNeeded(pause func() bool) error {
	l.mutex.Lock()
	isNeeded := l.isSpareNeeded
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	spare, err := l.directory.createSegment(l.getNextGeneration(), int(l.retention.nextSegmentSize), pause)
	if err == nil {
		l.retention.nextSegmentSize = min(l.retention.nextSegmentSize*segmentGrowthFactor, l.options.SegmentSize)
		l.publishSpare(spare)
	} else if isNoSpaceError(err) {
		l.retention.nextSegmentSize = min(initialSegmentSize, l.options.SegmentSize)
		l.mutex.Lock()
		l.lacksSpareSpace = true
		l.spareChanged.Broadcast()
		l.mutex.Unlock()
	}
	return err
}

// canPauseZeroing reports whether nothing waits for the spare, or for the trimming and erasure that follow it.
func (l *Log) canPauseZeroing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isErasing := l.isErasureRequested || l.trimmingSequenceNumber != 0 && l.trimmingSequenceNumber <= l.erasedSequenceNumber
	return !l.isSpareUrgent && !l.isClosing && !l.lacksSpace() && !isErasing && l.getTotalSize() <= l.maxSize
}

func (l *Log) getNextGeneration() uint64 {
	return (l.retention.lastSequenceNumber+1)<<32 | uint64(rand.Uint32())
}

func (l *Log) publishSpare(spare *segmentWriter) {
	l.retention.lastSequenceNumber = spare.segment.getSequenceNumber()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spare, l.isSpareNeeded, l.lacksSpareSpace = spare, false, false
	l.spareChanged.Broadcast()
}

// saveNextIndex moves the record locations of one closed segment from memory to its index file. pause is that of growFile.
func (l *Log) saveNextIndex(pause func() bool) (isSaved bool, err error) {
	l.mutex.Lock()
	segments := l.segments // Only this goroutine removes elements.
	index := slices.IndexFunc(segments, func(s *segment) bool { return !s.hasIndexFile && !s.closeTime.IsZero() })
	l.mutex.Unlock()
	if index < 0 {
		return false, nil
	}
	// Only this goroutine modifies a closed segment.
	closed := segments[index]
	if err := l.directory.overwriteOldBytes(closed, pause); err != nil {
		return false, err
	}
	encoded := encodeIndex(closed)
	if closed.fingerprints != nil {
		encoded = closed.fingerprints.appendEncoded(encoded)
	}
	if err := l.directory.writeFile(l.directory.getPath(closed.generation, indexSuffix), encoded); err != nil {
		return false, err
	}
	if err := l.directory.removeFile(closed.generation, previousSuffix); err != nil {
		return false, err
	}
	extents, err := decodeSummary(encoded[:getSummarySize(encoded)], closed.generation)
	if err != nil {
		return false, err
	}
	for copyID, stored := range extents {
		stored.retainedRecordNumber = closed.extents[copyID].retainedRecordNumber
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	closed.extents, closed.hasIndexFile, closed.fingerprints = extents, true, nil
	return true, nil
}
