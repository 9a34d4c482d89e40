package repository

import (
	"context"
	"io"
	"path"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// stepSize bounds the bytes that a transfer moves at once. A larger burst would delay replication.
	stepSize = 128 << 10
	// maxFileConcurrency bounds the files of one shard in transit, which are the ones that a crash repeats.
	maxFileConcurrency = 2
)

var stepBuffers = sync.Pool{New: func() any { return new([stepSize]byte) }}

func copyInSteps(output io.Writer, input io.Reader) (int64, error) {
	buffer := stepBuffers.Get().(*[stepSize]byte)
	defer stepBuffers.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, which would allocate another buffer.
	return io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{input}, buffer[:])
}

// Transfer moves the files of one shard. It streams them, so its memory does not depend on the size of a part.
type Transfer struct {
	Repository *Repository
	Shard      Shard
	// FileSlots bounds the files that all transfers with the same slots move at once.
	FileSlots *semaphore.Weighted
	// Limiter, if set, bounds the bytes per second to or from the repository.
	Limiter *rate.Limiter
	// CheckDownloadStep, if set, precedes each read from the repository, and may end the transfer. It is called concurrently.
	CheckDownloadStep func(size int) error
}

func (t *Transfer) getPartPath(file File, offset int64) string {
	return path.Join(t.Shard.getDirectory(), file.getPartName(offset))
}

// visitFiles calls visit concurrently, within the transfer's limits. It stops at the first error.
func visitFiles[Element any](ctx context.Context, t *Transfer, elements []Element, visit func(context.Context, Element) error) error {
	return visitWithLimit(ctx, maxFileConcurrency, elements, func(ctx context.Context, _ int, element Element) error {
		if err := t.FileSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.FileSlots.Release(1)
		return visit(ctx, element)
	})
}
