package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

type scannedRecord struct {
	recordHeader
	offset int
	// gapSize is the number of unreadable bytes before the record.
	gapSize        int
	isPayloadValid bool
}

// scanRecords returns every record of this generation that has a valid header, through the first
// end record.
func scanRecords(data []byte, generation uint64) ([]scannedRecord, error) {
	var records []scannedRecord
	pattern := binary.LittleEndian.AppendUint64(nil, generation)
	for offset, previousEnd := 0, 0; offset < len(data); {
		distance := bytes.Index(data[offset:], pattern)
		if distance < 0 {
			break
		}
		offset += distance
		header, err := verifyHeader(data[offset:], generation, offset)
		if errors.Is(err, errCorrupt) {
			offset++
			continue
		} else if err != nil {
			return nil, err
		}
		records = append(records, scannedRecord{header, offset, offset - previousEnd, isPayloadValid(data[offset:], &header)})
		if header.kind == kindEnd {
			break
		}
		offset += header.getRecordSize()
		previousEnd = offset
	}
	return records, nil
}

// removeTornTail cuts the records of the newest segment at the first defect in a batch that may not
// have been synced. Any pages of such a batch can be missing, so valid records can follow the
// defect; only syncedSize or a record of a later batch proves that a batch was synced.
func removeTornTail(records []scannedRecord, syncedSize int) []scannedRecord {
	if len(records) > 0 {
		syncedSize = max(syncedSize, records[len(records)-1].syncedSize)
	}
	if index := slices.IndexFunc(records, func(record scannedRecord) bool {
		return record.offset >= syncedSize && (!record.isPayloadValid || (record.gapSize > 0 && record.offset > syncedSize))
	}); index >= 0 {
		records = records[:index]
	}
	// If the last synced bytes are unreadable, the gap must stay visible.
	if endOffset := getEndOffset(records); endOffset < syncedSize && !hasEndRecord(records) {
		return append(slices.Clip(records), newEndRecord(syncedSize, syncedSize-endOffset))
	}
	return records
}

func newEndRecord(offset, gapSize int) scannedRecord {
	header := recordHeader{kind: kindEnd, headerSize: endRecordSize, syncedSize: offset}
	return scannedRecord{recordHeader: header, offset: offset, gapSize: gapSize, isPayloadValid: true}
}

func getEndOffset(records []scannedRecord) int {
	if len(records) == 0 {
		return 0
	}
	last := &records[len(records)-1]
	return last.offset + last.getRecordSize()
}

func hasEndRecord(records []scannedRecord) bool {
	return len(records) > 0 && records[len(records)-1].kind == kindEnd
}

// closeNewestSegment replaces a segment by a copy that ends with an end record instead of a torn tail, and
// returns its records. It writes a new file for two reasons: the last block of the old one can hold
// acknowledged writes, and after a failed fsync the page cache can hold pages that the disk lacks.
// Without the space for that, it closes the segment in place. It also returns the file's size.
func (d directory) closeNewestSegment(generation uint64, data []byte, scanned []scannedRecord, syncedSize, markedSize int, saveTorn func([]TornEntries) error) ([]scannedRecord, int, error) {
	fileSize := len(data)
	// A segment's size is synced before its first batch, and includes the end record. No power loss shortens it.
	if minSize := getEndOffset(scanned) + endRecordSize; len(scanned) > 0 && !hasEndRecord(scanned) && len(data) < minSize {
		syncedSize = max(syncedSize, minSize)
	}
	records := removeTornTail(scanned, syncedSize)
	if !hasEndRecord(records) {
		records = append(slices.Clip(records), newEndRecord(getEndOffset(records), 0))
	}
	end := &records[len(records)-1]
	if err := saveTornEntries(data, scanned, end.offset, saveTorn); err != nil {
		return records, 0, err
	}
	data = append(data, make([]byte, max(end.offset-len(data), 0))...) // The file may have been truncated.
	data = appendRecord(data[:end.offset], end.recordHeader, nil)
	sealRecord(data[end.offset:], &end.recordHeader, generation, end.offset, end.offset)
	if err := d.replaceFile(generation, segmentSuffix, data); !isNoSpaceError(err) {
		return records, len(data), err
	}
	durableSize := markedSize
	if len(scanned) > 0 {
		durableSize = max(durableSize, scanned[len(scanned)-1].syncedSize)
	}
	return records, max(fileSize, len(data)), d.closeInPlace(generation, data, min(durableSize, end.offset), end.offset)
}

// closeInPlace gives a segment the content data, which ends with an end record at endOffset, and needs no new block or inode.
// It first repeats the write of the records after durableSize, because the end record declares them durable.
// The bytes after that record remain until overwriteOldBytes.
func (d directory) closeInPlace(generation uint64, data []byte, durableSize, endOffset int) error {
	file, err := d.fileSystem.OpenReadWrite(d.getPath(generation, segmentSuffix), writeCategory)
	if err != nil {
		return err
	}
	writeRange := func(startOffset, endOffset int) error {
		if _, err := file.WriteAt(data[startOffset:endOffset], int64(startOffset)); err != nil {
			return err
		}
		return newSyncError(file.SyncData())
	}
	if err = writeRange(durableSize, endOffset); err == nil {
		err = writeRange(endOffset, len(data))
	}
	return errors.Join(err, file.Close())
}
