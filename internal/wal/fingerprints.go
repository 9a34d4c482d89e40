package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// A recycled segment keeps its old bytes, because a refill would double the log's writes. Their fingerprints take the
// role of the filler: a batch that still has an old part was never reported. The writer makes that true, by waiting for
// the sync marker after the rare batch in which a part stays equal, or replaces bytes that a disk fault could produce.
// See journal/segment-reuse.md.

const (
	sectorSize      = 512
	sectorsPerBlock = blockSize / sectorSize
	checksumSize    = 4
	// blockFingerprintSize is that of the encoded form. All are followed by their total size and their checksum.
	blockFingerprintSize   = (sectorsPerBlock + 1) * checksumSize
	fingerprintTrailerSize = 2 * checksumSize
)

// blockFingerprint has checksums. Its fields are exported for package binary.
type blockFingerprint struct {
	Sectors [sectorsPerBlock]uint32
	// FirstWord reveals a write that was torn inside a batch's header. A batch's last sector has only padding, and needs no such proof.
	FirstWord uint32
}

// fingerprints describes a segment file's blocks.
type fingerprints []blockFingerprint

func computeFingerprint(block []byte) (fingerprint blockFingerprint) {
	for sector := range fingerprint.Sectors {
		fingerprint.Sectors[sector] = computeChecksum(block[sector*sectorSize:][:sectorSize])
	}
	fingerprint.FirstWord = computeChecksum(block[:fillerWordSize])
	return fingerprint
}

func (f *blockFingerprint) hasEqualSector(other blockFingerprint) bool {
	for sector, checksum := range f.Sectors {
		if checksum == other.Sectors[sector] {
			return true
		}
	}
	return false
}

// listAmbiguousChecksums returns those of the parts that a disk fault could produce: zeros, 0xFF, and the sectors that
// a misdirected access finds at another offset of the file.
func (f fingerprints) listAmbiguousChecksums() map[uint32]bool {
	ambiguous, checksums := map[uint32]bool{}, make([]uint32, 0, len(f)*sectorsPerBlock)
	for _, value := range []byte{0, 0xFF} {
		fault := computeFingerprint(bytes.Repeat([]byte{value}, blockSize))
		ambiguous[fault.Sectors[0]], ambiguous[fault.FirstWord] = true, true
	}
	for index := range f {
		checksums = append(checksums, f[index].Sectors[:]...)
	}
	slices.Sort(checksums)
	for index := 1; index < len(checksums); index++ {
		if checksums[index] == checksums[index-1] {
			ambiguous[checksums[index]] = true
		}
	}
	return ambiguous
}

// appendBlocks describes data, which extends the file.
func (f fingerprints) appendBlocks(data []byte) fingerprints {
	for block := range slices.Chunk(data, blockSize) {
		f = append(f, computeFingerprint(block))
	}
	return f
}

// replaceBlocks describes data, which is written at offset. It reports whether recovery could take data for a torn write although it is synced.
func (f fingerprints) replaceBlocks(data []byte, offset int, ambiguous map[uint32]bool) (isAmbiguous bool) {
	isAmbiguous = ambiguous[f[offset/blockSize].FirstWord]
	for block := range slices.Chunk(data, blockSize) {
		old, next := &f[offset/blockSize], computeFingerprint(block)
		isAmbiguous = isAmbiguous || old.hasEqualSector(next) || slices.ContainsFunc(old.Sectors[:], func(checksum uint32) bool { return ambiguous[checksum] })
		*old, offset = next, offset+blockSize
	}
	return isAmbiguous
}

// containsOldPart reports whether a part of the batch from startOffset to endOffset of data is still what f describes.
func (f fingerprints) containsOldPart(data []byte, generation uint64, startOffset, endOffset int) bool {
	for offset := roundUpToBlock(startOffset); offset+blockSize <= min(endOffset, len(data), len(f)*blockSize); offset += blockSize {
		old, current := &f[offset/blockSize], computeFingerprint(data[offset:])
		// One word also occurs at other offsets, so the header's end must be new.
		if old.hasEqualSector(current) || offset == startOffset && old.FirstWord == current.FirstWord && endsWithPadding(data[:offset+batchHeaderSize], generation) {
			return true
		}
	}
	return false
}

// appendEncoded appends the form that ends an index file.
func (f fingerprints) appendEncoded(buffer []byte) []byte {
	start := len(buffer)
	buffer, _ = binary.Append(buffer, binary.LittleEndian, []blockFingerprint(f)) // The type has a fixed size.
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(buffer)-start))
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// readFingerprints returns those at the end of a file, or nil if it is missing or corrupt, or has none.
func (d directory) readFingerprints(generation uint64, suffix string) (fingerprints, error) {
	data, err := d.readFile(generation, suffix)
	if errors.Is(classifyReadError(err), errCorrupt) || err == nil && len(data) < fingerprintTrailerSize {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - fingerprintTrailerSize
	size, checksum := int(binary.LittleEndian.Uint32(data[end:])), binary.LittleEndian.Uint32(data[end+checksumSize:])
	if size == 0 || size > end || size%blockFingerprintSize != 0 || computeChecksum(data[end-size:end+checksumSize]) != checksum {
		return nil, nil
	}
	decoded := make([]blockFingerprint, size/blockFingerprintSize)
	_, err = binary.Decode(data[end-size:end], binary.LittleEndian, decoded)
	return decoded, err
}
