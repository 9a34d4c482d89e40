package wal

import (
	"slices"

	"syncset/internal/core/protocol"
)

// loadedLog is the index of an existing log. A gap is a range of synced records whose headers are
// unreadable, so that they may have added or discarded entries of any copy.
type loadedLog struct {
	// segments indexes the records after the last gap.
	segments []*segment
	hasGap   bool
	// segmentsBeforeGap indexes the records before the first gap.
	segmentsBeforeGap []*segment
	// shards has every copy that any readable record names.
	shards map[protocol.CopyID]protocol.ShardID
	// saveTornEntries is Options.SaveTornEntries.
	saveTornEntries func([]TornEntries) error
}

func (l *loadedLog) addGap() {
	if !l.hasGap {
		l.hasGap, l.segmentsBeforeGap = true, l.segments
	}
	l.segments = nil
}

// loadLog indexes all segments. It scans only those without a usable index file. It extends
// bounds to the records that it keeps of the newest segment.
func (d directory) loadLog(flushed map[protocol.CopyID]uint64, bounds *logBounds, saveTornEntries func([]TornEntries) error) (*loadedLog, error) {
	required := bounds.segmentRange
	generations, err := d.listGenerations(segmentSuffix)
	if err != nil {
		return nil, err
	}
	if generations, err = d.removeEmptySegments(generations, required); err != nil {
		return nil, err
	}
	loaded := &loadedLog{shards: map[protocol.CopyID]protocol.ShardID{}, saveTornEntries: saveTornEntries}
	var lastSequenceNumber uint64
	for index, generation := range generations {
		if index > 0 && generation>>32 != lastSequenceNumber+1 || index == 0 && !required.isEmpty() && generation>>32 > required.first {
			loaded.addGap()
		}
		lastSequenceNumber = generation >> 32
		if err := d.loadSegment(loaded, generation, index == len(generations)-1, flushed, bounds); err != nil {
			return nil, err
		}
	}
	if !required.isEmpty() && lastSequenceNumber < required.last {
		loaded.addGap()
	}
	delete(loaded.shards, paddingCopyID)
	return loaded, nil
}

// removeEmptySegments removes the trailing segments that were prepared and never written. One segment
// remains, so that a log without any is known to be lost, unless required shows that this one has lost its records.
func (d directory) removeEmptySegments(generations []uint64, required segmentRange) ([]uint64, error) {
	for ; len(generations) > 1 || len(generations) == 1 && !required.isEmpty(); generations = generations[:len(generations)-1] {
		newest := generations[len(generations)-1]
		if _, err := d.readSummary(newest); err == nil {
			break
		}
		if _, records, err := d.scanFile(newest, segmentSuffix); err != nil || len(records) > 0 {
			return generations, err
		}
		if err := d.removeSegment(newest); err != nil {
			return nil, err
		}
	}
	return generations, nil
}

// scanFile returns a file's contents and its records.
func (d directory) scanFile(generation uint64, suffix string) ([]byte, []scannedRecord, error) {
	data, err := d.readFile(generation, suffix)
	if err != nil {
		return nil, nil, err
	}
	records, err := scanRecords(data, generation)
	return data, records, err
}

func (d directory) loadSegment(loaded *loadedLog, generation uint64, isNewest bool, flushed map[protocol.CopyID]uint64, bounds *logBounds) error {
	info, err := d.fileSystem.Stat(d.getPath(generation, segmentSuffix))
	if err != nil {
		return err
	}
	fileSize := info.Size()
	addSegment := func() *segment {
		added := newSegment(generation, fileSize)
		added.closeTime = info.ModTime()
		loaded.segments = append(loaded.segments, added)
		return added
	}
	current := addSegment()
	extents, err := d.readVerifiedSummary(generation, flushed)
	if err == nil {
		current.extents, current.hasIndexFile = extents, true
		for copyID, stored := range extents {
			loaded.shards[copyID] = stored.shard
		}
		return nil
	}

	data, records, err := d.scanFile(generation, segmentSuffix)
	var previous fingerprints
	if err == nil && isNewest {
		previous, err = d.readFingerprints(generation, previousSuffix)
	}
	if err == nil && isNewest {
		var closedSize int
		syncedSize := bounds.getSyncedSize(generation, previous, data, records)
		records, closedSize, err = d.closeNewestSegment(generation, data, records, syncedSize, bounds.getMarkedSize(generation), loaded.saveTornEntries)
		bounds.generation, bounds.syncedSize = generation, uint64(records[len(records)-1].offset)
		fileSize = int64(closedSize)
		current.fileSize = fileSize
	}
	var oldBytesOffset int
	if hasEndRecord(records) {
		oldBytesOffset = roundUpToBlock(getEndOffset(records))
	} else {
		records = append(records, newEndRecord(0, 1))
	}
	for index := range records {
		record := &records[index]
		if record.gapSize > 0 {
			loaded.addGap()
			current = addSegment()
		}
		if record.kind != kindEnd {
			current.addRecord(&record.recordHeader, record.offset)
			loaded.shards[record.copyID] = record.shard
		}
	}
	current.oldBytesOffset = oldBytesOffset
	return err
}

// readVerifiedSummary also verifies the locations of unflushed entries, which recovery depends on.
func (d directory) readVerifiedSummary(generation uint64, flushed map[protocol.CopyID]uint64) (map[protocol.CopyID]*extent, error) {
	extents, err := d.readSummary(generation)
	for copyID, stored := range extents {
		if err == nil && stored.lastSeqNo > flushed[copyID] {
			_, err = d.readLocations(generation, stored)
		}
	}
	return extents, err
}

// removeObsoleteFiles removes the files that precede the oldest of segments, oldest first.
func (d directory) removeObsoleteFiles(segments []*segment) error {
	for _, suffix := range []string{segmentSuffix, indexSuffix, previousSuffix} {
		generations, err := d.listGenerations(suffix)
		if err != nil {
			return err
		}
		if len(segments) > 0 {
			count, _ := slices.BinarySearch(generations, segments[0].generation)
			generations = generations[:count]
		}
		for _, generation := range generations {
			if err := d.removeSegment(generation); err != nil {
				return err
			}
		}
	}
	return nil
}
