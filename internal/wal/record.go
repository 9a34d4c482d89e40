package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"syncset/internal/core/protocol"
)

// formatVersion applies to records and index files.
const formatVersion = 1

// Offsets of the fixed-size fields of a record. The uvarint fields and the payload follow.
const (
	generationOffset      = 0
	headerChecksumOffset  = 8
	payloadChecksumOffset = 12
	payloadSizeOffset     = 16
	syncedSizeOffset      = 20
	versionOffset         = 24
	fixedHeaderSize       = 25
	// endRecordSize is the size of a kindEnd record and of a padding record's header, whose uvarint
	// fields have one byte each.
	endRecordSize  = fixedHeaderSize + 6
	minPaddingSize = endRecordSize + sectorSize
)

// paddingCopyID is no copy's id. A kindDrop record for it fills the rest of a batch's last block.
const paddingCopyID = 0

var (
	errCorrupt      = errors.New("log data is corrupt")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// Record kinds. The values are stored on disk.
const (
	// kindRetain repeats entries of an older segment. It discards nothing.
	kindRetain uint64 = iota
	// kindReplace discards the copy's entries from firstSeqNo on, and adds its own.
	kindReplace
	// kindDamage records that the copy's entries from firstSeqNo on were lost.
	kindDamage
	// kindDrop discards all of the copy's entries.
	kindDrop
	// kindEnd is the last record of a closed segment.
	kindEnd
)

// recordLocation is what the index stores about a record.
type recordLocation struct {
	kind                   uint64
	offset, size           uint64
	firstSeqNo, entryCount uint64
}

type recordHeader struct {
	kind                   uint64
	shard                  protocol.ShardID
	copyID                 protocol.CopyID
	firstSeqNo, entryCount uint64
	committed              uint64

	headerSize, payloadSize int
	// syncedSize is the length of the segment's prefix that was durable before this record's batch.
	syncedSize int
}

func (h *recordHeader) getLastSeqNo() uint64 {
	return h.firstSeqNo + h.entryCount - 1
}

func (h *recordHeader) getRecordSize() int {
	return h.headerSize + h.payloadSize
}

// appendRecord encodes a record, except for the fields that sealRecord sets.
func appendRecord(buffer []byte, header recordHeader, entries []protocol.Entry) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, fixedHeaderSize)...)
	buffer[start+versionOffset] = formatVersion
	buffer = protocol.AppendUvarints(buffer, header.kind, header.shard, header.copyID, header.firstSeqNo, header.entryCount,
		header.committed)
	if len(entries) > 0 {
		payloadStart := len(buffer)
		buffer = protocol.AppendEntries(buffer, entries)
		binary.LittleEndian.PutUint32(buffer[start+payloadSizeOffset:], uint32(len(buffer)-payloadStart))
	}
	return buffer
}

// appendPadding appends the sealed record that extends a batch from offset to a block boundary, and fills at least its last
// sector. Zeros would not do, because recovery takes bytes between records for lost records.
func appendPadding(buffer []byte, generation uint64, offset, syncedSize int) []byte {
	header := recordHeader{kind: kindDrop, copyID: paddingCopyID, headerSize: endRecordSize}
	header.payloadSize = roundUpToBlock(offset+minPaddingSize) - offset - endRecordSize
	start := len(buffer)
	buffer = appendPaddingWords(appendRecord(buffer, header, nil), header.payloadSize, generation, offset+header.getRecordSize())
	binary.LittleEndian.PutUint32(buffer[start+payloadSizeOffset:], uint32(header.payloadSize))
	sealRecord(buffer[start:], &header, generation, offset, syncedSize)
	return buffer
}

// sealRecord binds the record at the start of data to its segment and offset.
func sealRecord(data []byte, header *recordHeader, generation uint64, offset, syncedSize int) {
	binary.LittleEndian.PutUint64(data[generationOffset:], generation)
	binary.LittleEndian.PutUint32(data[syncedSizeOffset:], uint32(syncedSize))
	binary.LittleEndian.PutUint32(data[payloadChecksumOffset:], computeChecksum(data[header.headerSize:header.getRecordSize()]))
	binary.LittleEndian.PutUint32(data[headerChecksumOffset:], computeHeaderChecksum(data, header, offset))
}

// parseHeader decodes the header at the start of data without verifying it.
func parseHeader(data []byte) (header recordHeader, ok bool) {
	if len(data) < fixedHeaderSize {
		return header, false
	}
	input := protocol.Decoder{Remaining: data[fixedHeaderSize:]}
	header.kind, header.shard, header.copyID = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	header.firstSeqNo, header.entryCount, header.committed = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	header.headerSize = len(data) - len(input.Remaining)
	header.payloadSize = int(binary.LittleEndian.Uint32(data[payloadSizeOffset:]))
	header.syncedSize = int(binary.LittleEndian.Uint32(data[syncedSizeOffset:]))
	return header, !input.HasFailed
}

// verifyHeader decodes the header at the start of data, which was read at offset. It returns
// errCorrupt unless that header was written at this offset of this generation.
func verifyHeader(data []byte, generation uint64, offset int) (recordHeader, error) {
	header, ok := parseHeader(data)
	if !ok || binary.LittleEndian.Uint64(data[generationOffset:]) != generation ||
		binary.LittleEndian.Uint32(data[headerChecksumOffset:]) != computeHeaderChecksum(data, &header, offset) {
		return header, errCorrupt
	}
	if data[versionOffset] != formatVersion || header.kind > kindEnd {
		return header, fmt.Errorf("log record has format version %d and kind %d, expected version %d",
			data[versionOffset], header.kind, formatVersion)
	}
	return header, nil
}

func isPayloadValid(data []byte, header *recordHeader) bool {
	return header.getRecordSize() <= len(data) &&
		binary.LittleEndian.Uint32(data[payloadChecksumOffset:]) == computeChecksum(data[header.headerSize:header.getRecordSize()])
}

// decodeRecord verifies a record and appends its entries, which refer to data, to destination.
func decodeRecord(destination []protocol.Entry, data []byte, generation uint64, location recordLocation) ([]protocol.Entry, error) {
	header, err := verifyHeader(data, generation, int(location.offset))
	if err != nil {
		return destination, err
	}
	if !isPayloadValid(data, &header) {
		return destination, errCorrupt
	}
	entries, err := protocol.DecodeEntries(destination, data[header.headerSize:header.getRecordSize()])
	if err != nil || uint64(len(entries)-len(destination)) != location.entryCount {
		return destination, errCorrupt
	}
	return entries, nil
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

func computeHeaderChecksum(data []byte, header *recordHeader, offset int) uint32 {
	return crc32.Update(uint32(offset), castagnoliTable, data[payloadChecksumOffset:header.headerSize])
}
