package rest

import (
	"context"
	"sync"
	"time"
)

// WatchDisconnection returns a context that ends when the client closes its connection. The handler must
// call stopWatching before it returns. A pipelined request ends the watch, but not the context.
func (c *Call) WatchDisconnection() (ctx context.Context, stopWatching func()) {
	ctx, cancel := context.WithCancel(context.Background())
	watched, isConnection := c.HTTP.Conn().(*connection)
	if !isConnection || watched.hasFirstByte {
		return ctx, cancel
	}
	// SetReadDeadline fails only on a closed socket, as does Read. fasthttp sets the next request's deadline.
	_ = watched.SetReadDeadline(time.Time{})
	var reader sync.WaitGroup
	reader.Go(func() {
		byteCount, _ := watched.Conn.Read(watched.firstByte[:])
		if watched.hasFirstByte = byteCount > 0; !watched.hasFirstByte {
			cancel()
		}
	})
	return ctx, func() {
		_ = watched.SetReadDeadline(time.Now())
		reader.Wait()
		cancel()
	}
}
