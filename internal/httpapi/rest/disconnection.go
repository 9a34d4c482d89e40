package rest

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"syncset/internal/timeutil"
)

// disconnectionPollInterval applies while unread input hides the end of the stream.
const disconnectionPollInterval = 200 * time.Millisecond

// IsDisconnected reports whether the client has closed its connection, even if unread input precedes that. It does not
// block, and any goroutine may call it until the handler returns.
func (c *Call) IsDisconnected() bool {
	conn, isConnection := c.HTTP.Conn().(*connection)
	return isConnection && isClosedByPeer(conn.Conn)
}

func isClosedByPeer(conn net.Conn) bool {
	return readSocketStatus(findRawConn(conn)).isClosedByPeer
}

func readSocketStatus(rawConn syscall.RawConn) (status socketStatus) {
	if rawConn != nil {
		_ = rawConn.Control(func(descriptor uintptr) { status = readDescriptorStatus(descriptor) })
	}
	return status
}

// WatchDisconnection returns a context that ends when the client closes its connection. The handler must
// call stopWatching before it returns.
func (c *Call) WatchDisconnection() (ctx context.Context, stopWatching func()) {
	ctx, cancel := context.WithCancel(context.Background())
	watched, isConnection := c.HTTP.Conn().(*connection)
	if !isConnection {
		return ctx, cancel
	}
	// SetReadDeadline fails only on a closed socket, as does Read. fasthttp sets the next request's deadline.
	_ = watched.SetReadDeadline(time.Time{})
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		if !watched.hasFirstByte {
			byteCount, _ := watched.Conn.Read(watched.firstByte[:])
			watched.hasFirstByte = byteCount > 0
		}
		for watched.hasFirstByte && !c.IsDisconnected() && timeutil.SleepFor(ctx, disconnectionPollInterval) {
		}
	})
	return ctx, func() {
		_ = watched.SetReadDeadline(time.Now())
		cancel()
		reader.Wait()
	}
}
