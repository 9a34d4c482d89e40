package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"syncset/internal/tools/transfer"
)

// pipeDrainTimeout bounds the time for which an import continues after a signal.
const pipeDrainTimeout = 10 * time.Second

// importFromPipe continues after ctx has ended, until the pipe ends. Its writer usually gets the same signal, and may
// count the lines in the pipe as delivered, as `syncset changes` does. A second signal ends the process.
func importFromPipe(ctx context.Context, options transfer.ImportOptions, input io.Reader) (transfer.ImportResult, error) {
	var result transfer.ImportResult
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = transfer.Import(context.WithoutCancel(ctx), options, input)
		done <- err
	}()
	select {
	case err := <-done:
		return result, errors.Join(err, context.Cause(ctx))
	case <-ctx.Done():
		signal.Reset(os.Interrupt, syscall.SIGTERM)
	}
	select {
	case err := <-done:
		return result, errors.Join(err, context.Cause(ctx))
	case <-time.After(pipeDrainTimeout):
		return transfer.ImportResult{}, fmt.Errorf("%w, and the input has not ended within %s, so its last lines may not be imported", context.Cause(ctx), pipeDrainTimeout)
	}
}
