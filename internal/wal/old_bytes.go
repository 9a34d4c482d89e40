package wal

import (
	"errors"
	"io/fs"
)

// overwriteOldBytes replaces what follows a closed segment's end record with filler. A reused file has the documents
// of an earlier generation there, which could otherwise survive every reuse. It precedes the segment's index file, so
// recovery repeats it after a crash. It runs on the maintenance goroutine, and pause is that of growFile.
func (d directory) overwriteOldBytes(closed *segment, pause func() bool) error {
	if closed.oldBytesOffset == 0 {
		return nil
	}
	info, err := d.fileSystem.Stat(d.getPath(closed.generation, segmentSuffix))
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() <= int64(closed.oldBytesOffset) {
		return nil
	} else if err != nil {
		return err
	}
	writer, err := d.openSegmentWriter(closed.generation)
	if err != nil {
		return err
	}
	writer.capacity, writer.fingerprints = closed.oldBytesOffset, closed.fingerprints
	if err := errors.Join(writer.growFile(int(info.Size()), pause), writer.file.Close()); err != nil {
		return err
	}
	if closed.oldBytesOffset = 0; closed.fingerprints != nil {
		closed.fingerprints = writer.fingerprints
	}
	return nil
}
