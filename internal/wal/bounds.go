package wal

import (
	"bytes"
	"errors"
	"io/fs"
)

// rollbackSentinelGeneration names an empty index file, which exists while the range file does not. Earlier releases
// remove it as obsolete before they trim a segment, so it proves that the sync marker's range is current.
const rollbackSentinelGeneration = 0

// logBounds is what the files outside the log's directory require of its segments.
type logBounds struct {
	syncMarker
	// isMarkerLost means that a later marker may have existed. Without hasLazyMarker, a power loss tears a batch
	// or a marker, but never both, so every defect is then damage.
	isMarkerLost bool
	// hasFiller means that the newest segment's unused space is not zero.
	hasFiller bool
	// hasLazyMarker means that batches after the marker may have been reported.
	hasLazyMarker bool
}

// getMarkedSize returns the size of the segment's prefix that the sync marker proves durable.
func (b *logBounds) getMarkedSize(generation uint64) int {
	if generation != b.generation {
		return 0
	}
	return int(b.syncedSize)
}

// getSyncedSize returns the size of the newest segment's prefix in which a defect is no torn write.
func (b *logBounds) getSyncedSize(generation uint64, previous fingerprints, data []byte, records []scannedRecord) (size int) {
	size = b.getMarkedSize(generation)
	if b.hasLazyMarker {
		// A segment after the range has no reported batch, and its filler is complete only if it has a record.
		if generation>>32 <= b.last || b.isMarkerLost && len(records) > 0 {
			size = extendSyncedSize(generation, previous, data, records, size)
		}
	} else if b.isMarkerLost {
		size = max(size, roundUpToBlock(getEndOffset(records)))
		if b.hasFiller && isZeroSector(data[min(size, len(data)):]) {
			size += blockSize
		}
	}
	return size
}

func isZeroSector(data []byte) bool {
	return bytes.HasPrefix(data, make([]byte, markerSize))
}

// loadBounds reads the range file and the sync marker, either of which can replace the other. generations are those of the segments.
func (l *Log) loadBounds(generations []uint64) (*logBounds, error) {
	f := &l.rangeFile
	marker, validSlotCount, markerError := f.marker.readMarker()
	bounds := &logBounds{syncMarker: marker, isMarkerLost: validSlotCount < markerSlotCount, hasFiller: l.options.ExpectsSyncMarker, hasLazyMarker: l.options.HasLazyMarker}
	if errors.Is(markerError, fs.ErrNotExist) {
		bounds.isMarkerLost, markerError = l.options.ExpectsSyncMarker, nil
	}
	if validSlotCount > 0 && markerError == nil {
		if err := f.marker.openFile(); err != nil {
			return nil, err
		}
	}
	if err := f.openExistingFile(l.wrapWithRetries); err != nil {
		return nil, err
	}
	recorded, isRangeValid, rangeError := f.readRange()
	_, sentinelError := l.directory.fileSystem.Stat(l.directory.getPath(rollbackSentinelGeneration, indexSuffix))
	switch {
	case isRangeValid:
		bounds.segmentRange = segmentRange{recorded.first, max(recorded.last, marker.last)}
	case f.file == nil && !l.options.ExpectsSegmentRange && errors.Is(sentinelError, fs.ErrNotExist):
		bounds.segmentRange = segmentRange{} // The last process was of a release that records no range.
	case sentinelError != nil && !errors.Is(sentinelError, fs.ErrNotExist):
		return nil, sentinelError
	case markerError != nil || validSlotCount == 0 && rangeError != nil:
		return nil, errors.Join(markerError, rangeError)
	case validSlotCount == 0 && len(generations) > 0:
		// Nothing shows that the newest file is the newest segment.
		bounds.segmentRange = segmentRange{generations[0] >> 32, generations[len(generations)-1]>>32 + 1}
	}
	return bounds, nil
}

// saveBounds records the range of the recovered segments, and removes all other segments.
func (l *Log) saveBounds() error {
	f := &l.rangeFile
	present := segmentRange{first: l.retention.lastSequenceNumber + 1, last: l.retention.lastSequenceNumber}
	if len(l.segments) > 0 {
		present.first = l.segments[0].getSequenceNumber()
	}
	if err := f.updateRange(func(r *segmentRange) { *r = present }); err != nil {
		return err
	}
	if err := l.directory.removeObsoleteFiles(l.segments); err != nil || f.file != nil || f.marker.file == nil {
		return err
	}
	// Without the sentinel, the next start only detects less.
	if err := l.directory.writeFile(l.directory.getPath(rollbackSentinelGeneration, indexSuffix), nil); err != nil && !isNoSpaceError(err) {
		return err
	}
	return l.directory.syncDirectory()
}
