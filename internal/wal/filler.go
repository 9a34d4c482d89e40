package wal

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A new segment is filled and synced before its first batch. A synced batch has overwritten all of its filler, so a batch
// that contains a filler word was never reported. Bit flips, zeros, misdirected blocks and truncation produce no such
// word, because it depends on the generation and the offset. See journal/one-sync.md.

const (
	fillerWordSize = 8
	// The multipliers are odd, so that no two words of a segment are equal.
	generationMultiplier = 0x9E3779B97F4A7C15
	offsetMultiplier     = 0xBF58476D1CE4E5B9
	// batchHeaderSize is the size of the record that starts a batch. Its payload is the batch's padded size, and padding.
	batchHeaderSize = sectorSize
	// batchHeaderShardID distinguishes a batch header from padding. Releases before 0.5.0 ignore both.
	batchHeaderShardID = 1
)

// computeFillerWord returns the content of the unused word at offset of the segment with this generation.
func computeFillerWord(generation uint64, offset int) uint64 {
	return (generation*generationMultiplier + uint64(offset)) * offsetMultiplier
}

// encodeFiller relies on a constant difference between adjacent words.
func encodeFiller(buffer []byte, generation uint64, startOffset int) {
	word := computeFillerWord(generation, startOffset)
	step := computeFillerWord(generation, startOffset+fillerWordSize) - word
	for ; len(buffer) >= 4*fillerWordSize; buffer, word = buffer[4*fillerWordSize:], word+4*step {
		binary.LittleEndian.PutUint64(buffer, word)
		binary.LittleEndian.PutUint64(buffer[fillerWordSize:], word+step)
		binary.LittleEndian.PutUint64(buffer[2*fillerWordSize:], word+2*step)
		binary.LittleEndian.PutUint64(buffer[3*fillerWordSize:], word+3*step)
	}
	for ; len(buffer) > 0; buffer, word = buffer[fillerWordSize:], word+step {
		binary.LittleEndian.PutUint64(buffer, word)
	}
}

// appendPaddingWords appends size bytes that end at the aligned endOffset. They differ from the filler, and from the padding of every other generation.
func appendPaddingWords(buffer []byte, size int, generation uint64, endOffset int) []byte {
	buffer, size = append(buffer, make([]byte, size)...), size&^(fillerWordSize-1)
	encodeFiller(buffer[len(buffer)-size:], ^generation, endOffset-size)
	return buffer
}

// endsWithPadding reports whether the last word of a segment's prefix is that of appendPaddingWords.
func endsWithPadding(prefix []byte, generation uint64) bool {
	return containsFiller(prefix, ^generation, len(prefix)-fillerWordSize, len(prefix))
}

func containsFiller(data []byte, generation uint64, startOffset, endOffset int) bool {
	for offset := startOffset; offset+fillerWordSize <= min(endOffset, len(data)); offset += fillerWordSize {
		if binary.LittleEndian.Uint64(data[offset:]) == computeFillerWord(generation, offset) {
			return true
		}
	}
	return false
}

// TrimUnusedSpace returns a file's content through a segment's last record that is no padding, or else without the filler and the zeros at its end.
func TrimUnusedSpace(content []byte) []byte {
	if len(content) >= fillerWordSize {
		records, _ := scanRecords(content, binary.LittleEndian.Uint64(content)) // Any other file has no records.
		if records = slices.DeleteFunc(records, func(r scannedRecord) bool { return r.kind == kindDrop && r.copyID == paddingCopyID }); len(records) > 0 {
			return content[:min(getEndOffset(records), len(content))]
		}
	}
	// Consecutive filler words have the same difference in every generation.
	wordDifference, size := computeFillerWord(0, fillerWordSize), len(content)
	readWordBefore := func(offset int) uint64 { return binary.LittleEndian.Uint64(content[offset-fillerWordSize:]) }
	for size >= 2*fillerWordSize && readWordBefore(size)-readWordBefore(size-fillerWordSize) == wordDifference {
		size -= fillerWordSize
	}
	if size < len(content) {
		size -= fillerWordSize
	}
	return bytes.TrimRight(content[:size], "\x00")
}

// appendBatchHeader appends the sealed header of a batch that has batchSize bytes, including this header and the padding.
func appendBatchHeader(buffer []byte, generation uint64, offset, batchSize int) []byte {
	header := recordHeader{kind: kindDrop, shard: batchHeaderShardID, copyID: paddingCopyID, headerSize: endRecordSize, payloadSize: batchHeaderSize - endRecordSize}
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(appendRecord(buffer, header, nil), uint32(batchSize))
	buffer = appendPaddingWords(buffer, start+batchHeaderSize-len(buffer), generation, offset+batchHeaderSize)
	binary.LittleEndian.PutUint32(buffer[start+payloadSizeOffset:], uint32(header.payloadSize))
	sealRecord(buffer[start:], &header, generation, offset, offset)
	return buffer
}

// readBatchSize returns zero unless a valid batch header is at offset.
func readBatchSize(data []byte, generation uint64, offset int) int {
	record := data[min(offset, len(data)):]
	header, err := verifyHeader(record, generation, offset)
	if err != nil || header.copyID != paddingCopyID || header.shard != batchHeaderShardID || !isPayloadValid(record, &header) {
		return 0
	}
	return int(binary.LittleEndian.Uint32(record[header.headerSize:]))
}

// extendSyncedSize raises syncedSize over each batch that contains neither a filler word nor a part that previous
// describes, because it may have been reported.
func extendSyncedSize(generation uint64, previous fingerprints, data []byte, records []scannedRecord, syncedSize int) int {
	if hasEndRecord(records) {
		return syncedSize // That record proves all earlier batches.
	}
	if len(records) > 0 {
		syncedSize = max(syncedSize, records[len(records)-1].syncedSize)
	}
	for {
		batchSize := readBatchSize(data, generation, syncedSize)
		endOffset := syncedSize + max(batchSize, blockSize)
		if containsFiller(data, generation, syncedSize, endOffset) || previous.containsOldPart(data, generation, syncedSize, endOffset) {
			return syncedSize
		}
		if batchSize == 0 {
			return syncedSize + blockSize
		}
		syncedSize += batchSize
	}
}
