package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const (
	// headSize is the number of a file's first bytes that Info.HeadHash covers.
	headSize = 4 << 10
	// maxHashedSize is the size up to which a file without Info.HeadHash is compared with Info.Hash when it is opened.
	maxHashedSize = 1 << 20
)

// checkIdentity returns ErrHashMismatch if file is another table than info describes. The checksums of the blocks
// cannot show that, because they do not depend on the file.
func checkIdentity(file objstorage.Readable, info *Info) error {
	if file.Size() != info.Size {
		return fmt.Errorf("%w: size=%d, expected Size=%d", ErrHashMismatch, file.Size(), info.Size)
	}
	if info.HeadHash == 0 {
		if info.Size > maxHashedSize {
			return nil
		}
		return CopyFile(io.Discard, io.NewSectionReader(readerAt{file}, 0, info.Size), info)
	}
	head := make([]byte, min(headSize, info.Size))
	if err := file.ReadAt(context.Background(), head, 0); err != nil {
		return err
	}
	if hash := xxh3.Hash(head); hash != info.HeadHash {
		return fmt.Errorf("%w: the first %d bytes have hash=%d, expected HeadHash=%d", ErrHashMismatch, len(head), hash, info.HeadHash)
	}
	return nil
}

// readerAt implements io.ReaderAt for ranges within the file.
type readerAt struct{ file objstorage.Readable }

func (r readerAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.ReadAt(context.Background(), buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// IsMisplaced reports whether the file at path is an intact table, but not the one that info describes. It is false for a
// corrupted file, whose other blocks are still the copy's own.
func IsMisplaced(fileSystem vfs.FS, path string, info *Info) bool {
	file, _, err := openFile(fileSystem, path, vfs.SequentialReadsOption)
	if err != nil {
		return false
	}
	isMismatch := errors.Is(checkIdentity(file, info), ErrHashMismatch) && hasIntactFooter(file)
	if err := file.Close(); err != nil || !isMismatch {
		return false
	}
	reader, err := openSSTable(fileSystem, path, comparer)
	if err != nil {
		return false
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums() == nil
}

// hasIntactFooter checks the bytes of the footer whose corruption the checksums of the blocks would not show.
func hasIntactFooter(file objstorage.Readable) bool {
	footer := make([]byte, footerSize)
	if file.Size() < footerSize || file.ReadAt(context.Background(), footer, file.Size()-footerSize) != nil {
		return false
	}
	expected := []byte{footer[0]}
	for range 4 { // The offsets and lengths of two handles.
		value, _ := binary.Uvarint(footer[len(expected):])
		expected = binary.AppendUvarint(expected, value)
	}
	magic, version := sstable.TableFormatPebblev4.AsTuple()
	expected = append(expected, make([]byte, footerSize-len(expected)-4-len(magic))...)
	return bytes.Equal(footer, append(binary.LittleEndian.AppendUint32(expected, version), magic...))
}
