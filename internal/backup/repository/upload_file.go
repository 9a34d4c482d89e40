package repository

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"

	"syncset/internal/background"
	"syncset/internal/resources"
)

// uploadFile stores the output of writeFile, which must be the same on each call, and returns file with its Size.
// It needs no buffer for a part, because it reads the source twice: for the checksums, which a request needs in
// its header, and for the body. If writeFile fails, the last part is not stored.
func (t *Transfer) uploadFile(ctx context.Context, file File, writeFile func(io.Writer) error) (File, error) {
	checksumSource, bodySource := startSource(writeFile), startSource(writeFile)
	defer func() { _, _ = checksumSource.stopSource(), bodySource.stopSource() }() // Their reads have returned any error.
	for {
		name := t.getPartPath(file, file.Size)
		checksum, crc := newChecksum(name), crc32.New(crcTable)
		checksumJob := background.StartJob(ctx, background.PriorityNormal, nil)
		size, err := copyInSteps(io.MultiWriter(checksum, crc), paceReader(checksumJob, io.LimitReader(checksumSource, file.getPartSize())))
		checksumJob.Finish()
		if err != nil || size == 0 {
			return file, err
		}
		trailer := binary.LittleEndian.AppendUint64(nil, checksum.Sum64())
		content := objectContent{size: size + checksumSize, crc: crc32.Update(crc.Sum32(), crcTable, trailer)}
		isUnread := bodySource.offset.Load() == file.Size
		var sourceError error
		err = t.Repository.retryRequest(ctx, t.Repository.timeouts.partRetry, func() error {
			// The store may still be reading the source of a failed request, or of one whose object existed.
			if !isUnread {
				_ = bodySource.stopSource()
				bodySource = startSource(writeFile)
				if _, sourceError = copyInSteps(io.Discard, io.LimitReader(bodySource, file.Size)); sourceError != nil {
					return nil
				}
			}
			isUnread = false
			job := background.StartJob(ctx, background.PriorityNormal, t.Limiter)
			defer job.Finish()
			content.Reader = appendTrailer(paceReader(job, io.LimitReader(bodySource, size)), crc.Sum32(), trailer)
			err := t.Repository.sendObject(ctx, name, content)
			if err != nil || bodySource.offset.Load() != file.Size+size {
				sourceError = bodySource.stopSource()
			}
			if sourceError != nil {
				return nil
			}
			return err
		})
		if sourceError != nil {
			return file, sourceError
		} else if err != nil {
			return file, fmt.Errorf("write %s: %w", name, err)
		}
		resources.IOBackup.CountBytes(int(size))
		file.Size += size
	}
}

var errSourceChanged = errors.New("two reads of the file gave different bytes")

// appendTrailer fails before the trailer unless body has expectedCRC, so that no store completes a wrong object.
func appendTrailer(body io.Reader, expectedCRC uint32, trailer []byte) io.Reader {
	crc := crc32.New(crcTable)
	checkBody := readerFunc(func([]byte) (int, error) {
		if crc.Sum32() != expectedCRC {
			return 0, errSourceChanged
		}
		return 0, io.EOF
	})
	return io.MultiReader(io.TeeReader(body, crc), checkBody, bytes.NewReader(trailer))
}

func paceReader(job *background.Job, input io.Reader) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		size, err := input.Read(buffer[:min(len(buffer), stepSize)])
		if err == nil {
			err = job.TakeStep(size)
		}
		return size, err
	})
}

// sourceReader reads what a function writes. Read is safe during and after stopSource.
type sourceReader struct {
	pipe   *io.PipeReader
	offset atomic.Int64
	// writeError is set when finished is closed.
	finished   chan struct{}
	writeError error
}

func startSource(writeFile func(io.Writer) error) *sourceReader {
	pipe, output := io.Pipe()
	s := &sourceReader{pipe: pipe, finished: make(chan struct{})}
	go func() {
		defer close(s.finished)
		s.writeError = writeFile(output)
		output.CloseWithError(s.writeError)
	}()
	return s
}

func (s *sourceReader) Read(buffer []byte) (int, error) {
	size, err := s.pipe.Read(buffer)
	s.offset.Add(int64(size))
	return size, err
}

// stopSource waits for the function, and returns any error of its own.
func (s *sourceReader) stopSource() error {
	_ = s.pipe.Close() // It never fails.
	<-s.finished
	if errors.Is(s.writeError, io.ErrClosedPipe) {
		return nil
	}
	return s.writeError
}
