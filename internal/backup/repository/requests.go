package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"syncset/internal/timeutil"
)

// timeouts bound the requests of a Repository.
type timeouts struct {
	// A request is repeated for metadataRetry, or for partRetry if it transfers a part. A client may be waiting for the former.
	metadataRetry, partRetry time.Duration
	// The delay before a repetition doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay time.Duration
	// stall ends a request that has waited for the store without any progress.
	stall time.Duration
}

var defaultTimeouts = timeouts{
	metadataRetry: 10 * time.Second, partRetry: 5 * time.Minute, minRetryDelay: 20 * time.Millisecond, maxRetryDelay: 5 * time.Second, stall: time.Minute,
}

var errStalled = fmt.Errorf("%w: a request has made no progress", ErrUnavailable)

// retryRequest repeats attempt while it returns ErrUnavailable, until timeout has passed since the first failure.
// The S3 library's own retries do not cover a streamed body, a truncated response or a 409, and end within seconds.
func (r *Repository) retryRequest(ctx context.Context, timeout time.Duration, attempt func() error) error {
	err := attempt()
	deadline := time.Now().Add(timeout)
	for delay := r.timeouts.minRetryDelay; errors.Is(err, ErrUnavailable) && time.Now().Before(deadline); delay = min(2*delay, r.timeouts.maxRetryDelay) {
		if !timeutil.SleepFor(ctx, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%w; last result: %w", context.Cause(ctx), err)
		}
		err = attempt()
	}
	return err
}

// callStore returns the result of call, unless ctx ends first or stallTimer expires. It then abandons the call,
// because nothing interrupts a system call on a hung mount.
func callStore[Result any](ctx context.Context, stallTimeout time.Duration, call func(ctx context.Context, stallTimer *time.Timer) (Result, error)) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	var zero Result
	if ctx.Err() != nil {
		return zero, context.Cause(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()
	outcomes := make(chan outcome, 1)
	go func() {
		result, err := call(ctx, stallTimer)
		outcomes <- outcome{result, err}
	}()
	select {
	case <-ctx.Done():
	case outcome := <-outcomes:
		if outcome.err == nil || ctx.Err() == nil {
			return outcome.result, outcome.err
		}
	}
	return zero, context.Cause(ctx)
}

// CreateLocation creates the directory of a repository of type fs. No other method does, because a missing
// directory more often means a missing mount.
func (r *Repository) CreateLocation(ctx context.Context) error {
	_, err := callStore(ctx, r.timeouts.stall, func(context.Context, *time.Timer) (any, error) { return nil, r.store.createLocation() })
	return err
}

func (r *Repository) listDirectory(ctx context.Context, directory, prefix string) (objects objectList, err error) {
	err = r.retryRequest(ctx, r.timeouts.metadataRetry, func() (err error) {
		objects, err = callStore(ctx, r.timeouts.stall, func(ctx context.Context, stallTimer *time.Timer) (objectList, error) {
			listed := objectList{}
			return listed, r.store.listObjects(ctx, directory, prefix, func(name string, object objectInfo) {
				listed[name] = object
				stallTimer.Reset(r.timeouts.stall)
			})
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	return objects, nil
}

// listObjects returns the sizes of the objects and subdirectories in directory, by base name.
func (r *Repository) listObjects(ctx context.Context, directory, prefix string) (map[string]int64, error) {
	objects, err := r.listDirectory(ctx, directory, prefix)
	sizes := make(map[string]int64, len(objects))
	for name, object := range objects {
		sizes[name] = object.size
	}
	return sizes, err
}

// deleteObjects removes the objects of directory with these base names.
func (r *Repository) deleteObjects(ctx context.Context, directory string, names []string) error {
	const maxBatchSize = 1000 // That of an S3 request.
	for ; len(names) > 0; names = names[min(len(names), maxBatchSize):] {
		batch := names[:min(len(names), maxBatchSize)]
		err := r.retryRequest(ctx, r.timeouts.metadataRetry, func() error {
			_, err := callStore(ctx, r.timeouts.stall, func(ctx context.Context, _ *time.Timer) (any, error) {
				return nil, r.store.deleteObjects(ctx, directory, batch)
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("delete from %s: %w", directory, err)
		}
	}
	return nil
}

// sendObject makes one attempt to create an object. The store may read content even after it has returned.
func (r *Repository) sendObject(ctx context.Context, name string, content objectContent) error {
	_, err := callStore(ctx, r.timeouts.stall, func(ctx context.Context, stallTimer *time.Timer) (any, error) {
		source := content.Reader
		content.Reader = readerFunc(func(buffer []byte) (int, error) {
			stallTimer.Stop() // The source may wait for the rate limit.
			defer stallTimer.Reset(r.timeouts.stall)
			return source.Read(buffer)
		})
		return nil, r.store.createObject(ctx, name, content)
	})
	return err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) {
	return f(buffer)
}

// objectReader streams one object. After a failure it requests only the bytes from offset on.
type objectReader struct {
	*Repository
	ctx          context.Context
	name         string
	retryTimeout time.Duration
	// expectedSize, unless zero, exposes a response that ends early without an error.
	expectedSize int64
	// The running request started at requestOffset, and writes to response until cancelRequest.
	offset, requestOffset int64
	response              *io.PipeReader
	cancelRequest         context.CancelCauseFunc
}

func (o *objectReader) Read(buffer []byte) (size int, err error) {
	err = o.retryRequest(o.ctx, o.retryTimeout, func() (err error) {
		if o.response == nil {
			o.startRequest()
		}
		cancelRequest := o.cancelRequest
		stallTimer := time.AfterFunc(o.timeouts.stall, func() { cancelRequest(errStalled) })
		size, err = o.response.Read(buffer)
		stallTimer.Stop()
		o.offset += int64(size)
		if err == nil {
			return nil
		}
		o.closeRequest()
		if errors.Is(err, io.EOF) && o.offset < o.expectedSize && o.offset > o.requestOffset {
			return fmt.Errorf("%w: the response ended after %d of %d bytes", ErrUnavailable, o.offset, o.expectedSize)
		}
		return err
	})
	return size, err
}

func (o *objectReader) startRequest() {
	ctx, cancel := context.WithCancelCause(o.ctx)
	response, output := io.Pipe()
	context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })
	go func(offset int64) {
		if err := o.store.readObject(ctx, o.name, offset, output); ctx.Err() == nil {
			output.CloseWithError(err)
		}
	}(o.offset)
	o.requestOffset, o.response, o.cancelRequest = o.offset, response, cancel
}

func (o *objectReader) closeRequest() {
	if o.response != nil {
		o.cancelRequest(nil)
		o.response = nil
	}
}
