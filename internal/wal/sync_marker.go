package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

const (
	// markerSuffix extends the directory's path, like rangeSuffix.
	markerSuffix = ".synced"
	// The slots are blocks that are overwritten alternately, so that a torn write leaves the previous marker.
	markerSlotCount = 2
	// markerSize bytes at the start of a slot, one sector, hold a checksum of the rest and the uvarint fields.
	markerSize = 512
)

// syncMarker says how far the log was synced, so a defect before it is damage. It becomes durable after a batch and,
// unless it is lazy, before that batch is reported as synced.
type syncMarker struct {
	segmentRange
	// The first syncedSize bytes of the segment with this generation were synced.
	generation, syncedSize uint64
}

// markerFile stores the syncMarker. Releases before cluster version 4 leave it unchanged.
type markerFile struct {
	directory directory
	wrapFile  func(vfs.File) vfs.File
	// file is nil while no file with a valid slot exists.
	file vfs.File
	// writeNumber is that of the newest valid slot.
	writeNumber uint64
	block       []byte
}

func (f *markerFile) getPath() string {
	return f.directory.path + markerSuffix
}

// readMarker returns the newest valid marker. The error is fs.ErrNotExist for a missing file.
func (f *markerFile) readMarker() (marker syncMarker, validSlotCount int, err error) {
	file, err := f.directory.fileSystem.Open(f.getPath())
	if err != nil {
		return marker, 0, err
	}
	defer file.Close()
	for slot := range uint64(markerSlotCount) {
		data := make([]byte, markerSize)
		if readError := readFull(file, data, slot*blockSize); !errors.Is(readError, errCorrupt) {
			err = errors.Join(err, readError)
		}
		input := protocol.Decoder{Remaining: data[4:]}
		if binary.LittleEndian.Uint32(data) != computeChecksum(data[4:]) || input.ReadUvarint() != formatVersion {
			continue
		}
		validSlotCount++
		if writeNumber := input.ReadUvarint(); writeNumber > f.writeNumber {
			f.writeNumber = writeNumber
			marker = syncMarker{segmentRange{input.ReadUvarint(), input.ReadUvarint()}, input.ReadUvarint(), input.ReadUvarint()}
		}
	}
	return marker, validSlotCount, err
}

func (f *markerFile) openFile() error {
	file, err := f.directory.fileSystem.OpenReadWrite(f.getPath(), writeCategory)
	if err == nil {
		enableDirectWrites(file)
		f.file = f.wrapFile(file)
	}
	return err
}

// writeMarker returns once marker is durable. If the disk has no space to create the file, the next call tries again.
func (f *markerFile) writeMarker(marker syncMarker) error {
	if f.block == nil {
		f.block = newAlignedBuffer(blockSize)
	}
	f.writeNumber++
	clear(f.block[:markerSize])
	protocol.AppendUvarints(f.block[:4], formatVersion, f.writeNumber, marker.first, marker.last, marker.generation, marker.syncedSize)
	binary.LittleEndian.PutUint32(f.block, computeChecksum(f.block[4:markerSize]))
	if f.file == nil {
		return f.createFile()
	}
	if _, err := f.file.WriteAt(f.block, int64(f.writeNumber%markerSlotCount*blockSize)); err != nil {
		return err
	}
	return f.file.SyncData()
}

// createFile atomically creates the file, with f.block in each slot.
func (f *markerFile) createFile() error {
	parent := f.directory.getParent()
	err := parent.replacePath(f.getPath()+".tmp", f.getPath(), slices.Repeat(f.block, markerSlotCount))
	if err == nil {
		return f.openFile()
	}
	if _, statError := parent.fileSystem.Stat(f.getPath()); isNoSpaceError(err) && errors.Is(statError, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *markerFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
