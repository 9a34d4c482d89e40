package wal

import (
	"encoding/binary"
	"math"
	"time"

	"syncset/internal/core/protocol"
)

const (
	noTruncation = math.MaxUint64
	// An index file starts with a checksum of the rest of its summary, and the summary's size.
	indexPrefixSize = 8
)

// segment is the in-memory index of one segment file. Its mutable fields require Log.mutex.
type segment struct {
	// generation is a sequence number in the upper 32 bits, and random bits that keep stored keys
	// and documents from imitating a record header.
	generation uint64
	fileSize   int64
	// closeTime is zero while the segment is written.
	closeTime    time.Time
	hasIndexFile bool
	extents      map[protocol.CopyID]*extent
	// fingerprints is set from the writer's close until the index file has them.
	fingerprints fingerprints
	// oldBytesOffset, unless zero, starts the end of a closed file that can have the bytes of an earlier generation.
	oldBytesOffset int
}

// extent summarizes one copy's records in one segment.
type extent struct {
	shard     protocol.ShardID
	committed uint64
	// firstSeqNo and lastSeqNo bound the entries that no record of this segment discards. There
	// are none if firstSeqNo > lastSeqNo.
	firstSeqNo, lastSeqNo uint64
	// truncationSeqNo is the lowest seq_no from which this segment discards older entries.
	truncationSeqNo uint64
	// lastKind is the kind of the last record that is not kindRetain, or else kindRetain.
	lastKind uint64
	size     uint64

	// locations is the encoded list of records. It is nil once the index file holds it.
	locations                                         []byte
	locationsOffset, locationsSize, locationsChecksum uint64
	// retainedRecordNumber, if not zero, is the last record that repeats this extent's entries.
	retainedRecordNumber uint64
}

func newSegment(generation uint64, fileSize int64) *segment {
	return &segment{generation: generation, fileSize: fileSize, extents: map[protocol.CopyID]*extent{}}
}

func (s *segment) getSequenceNumber() uint64 {
	return s.generation >> 32
}

func (s *segment) addRecord(header *recordHeader, offset int) {
	if header.kind == kindEnd || header.copyID == paddingCopyID {
		return
	}
	target := s.extents[header.copyID]
	if target == nil {
		target = &extent{firstSeqNo: math.MaxUint64, truncationSeqNo: noTruncation}
		s.extents[header.copyID] = target
	}
	target.shard, target.committed = header.shard, max(target.committed, header.committed)
	target.size += uint64(header.getRecordSize())
	if header.kind != kindRetain {
		target.lastKind = header.kind
		target.truncationSeqNo = min(target.truncationSeqNo, header.firstSeqNo)
		target.lastSeqNo = limitSeqNo(target.lastSeqNo, header.firstSeqNo)
	}
	if header.kind == kindDrop {
		target.committed = 0
	}
	if header.entryCount > 0 {
		target.firstSeqNo = min(target.firstSeqNo, header.firstSeqNo)
		target.lastSeqNo = max(target.lastSeqNo, header.getLastSeqNo())
	}
	target.locations = protocol.AppendUvarints(target.locations, header.kind, uint64(offset), uint64(header.getRecordSize()),
		header.firstSeqNo, header.entryCount)
}

// limitSeqNo returns what remains of lastSeqNo after a truncation from truncationSeqNo on.
func limitSeqNo(lastSeqNo, truncationSeqNo uint64) uint64 {
	return min(lastSeqNo, max(truncationSeqNo, 1)-1)
}

func decodeLocations(encoded []byte) ([]recordLocation, error) {
	const typicalEncodedSize = 10
	locations := make([]recordLocation, 0, len(encoded)/typicalEncodedSize+1)
	input := protocol.Decoder{Remaining: encoded}
	for len(input.Remaining) > 0 {
		locations = append(locations, recordLocation{
			kind: input.ReadUvarint(), offset: input.ReadUvarint(), size: input.ReadUvarint(), firstSeqNo: input.ReadUvarint(), entryCount: input.ReadUvarint(),
		})
		if input.HasFailed {
			return nil, errCorrupt
		}
	}
	return locations, nil
}

// getStoredFields lists the fields of an extent in an index file's summary.
func (e *extent) getStoredFields() []*uint64 {
	return []*uint64{&e.shard, &e.committed, &e.firstSeqNo, &e.lastSeqNo, &e.truncationSeqNo, &e.lastKind, &e.size,
		&e.locationsSize, &e.locationsChecksum}
}

// encodeIndex returns the index file of a closed segment: the summary, then each extent's locations.
func encodeIndex(source *segment) []byte {
	encoded := protocol.AppendUvarints(make([]byte, indexPrefixSize), formatVersion, source.generation)
	var allLocations []byte
	for copyID, original := range source.extents {
		stored := *original
		stored.locationsSize, stored.locationsChecksum = uint64(len(stored.locations)), uint64(computeChecksum(stored.locations))
		allLocations = append(allLocations, stored.locations...)
		encoded = protocol.AppendUvarints(encoded, copyID)
		for _, field := range stored.getStoredFields() {
			encoded = protocol.AppendUvarints(encoded, *field)
		}
	}
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded, computeChecksum(encoded[4:]))
	return append(encoded, allLocations...)
}

// getSummarySize returns the summary's size, including the prefix, from an index file's prefix.
func getSummarySize(prefix []byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(prefix[4:]))
}

func decodeSummary(summary []byte, generation uint64) (map[protocol.CopyID]*extent, error) {
	if len(summary) < indexPrefixSize || binary.LittleEndian.Uint32(summary) != computeChecksum(summary[4:]) {
		return nil, errCorrupt
	}
	input := protocol.Decoder{Remaining: summary[indexPrefixSize:]}
	version, storedGeneration := input.ReadUvarint(), input.ReadUvarint()
	if input.HasFailed || version != formatVersion || storedGeneration != generation {
		return nil, errCorrupt
	}
	extents := map[protocol.CopyID]*extent{}
	for offset := uint64(len(summary)); len(input.Remaining) > 0; {
		copyID, stored := input.ReadUvarint(), &extent{locationsOffset: offset}
		for _, field := range stored.getStoredFields() {
			*field = input.ReadUvarint()
		}
		if input.HasFailed {
			return nil, errCorrupt
		}
		extents[copyID] = stored
		offset += stored.locationsSize
	}
	return extents, nil
}
