package table

import (
	"context"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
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
