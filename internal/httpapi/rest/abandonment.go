package rest

import (
	"net"
	"net/http"
	"syscall"
	"time"
)

// A request can wait in the socket buffer of a paused node for any time. Its client has then retried it elsewhere, and
// executing it would undo what followed, such as a deletion. The kernel knows when the request arrived.

// maxDisconnectedWait is how long a change may have waited if its client has closed the connection. It is not zero,
// because a client may close only its sending half and read the response.
const maxDisconnectedWait = 500 * time.Millisecond

// socketStatus is zero where the kernel does not report it.
type socketStatus struct {
	// inputAge is the time since the last bytes arrived.
	inputAge       time.Duration
	isClosedByPeer bool
}

// findRawConn returns the socket below TLS and other wrappers, or nil.
func findRawConn(conn net.Conn) syscall.RawConn {
	for {
		switch layer := conn.(type) {
		case syscall.Conn:
			rawConn, _ := layer.SyscallConn()
			return rawConn
		case interface{ NetConn() net.Conn }:
			conn = layer.NetConn()
		default:
			return nil
		}
	}
}

// getChangeStatus returns the socket status of a request that may change something. A pipelined request waits only
// from the previous response on.
func (c *Call) getChangeStatus() socketStatus {
	conn, isConnection := c.HTTP.Conn().(*connection)
	if !isConnection || c.Route.Role != RoleWrite && c.Route.Role != RoleAdmin || c.HTTP.IsGet() || c.HTTP.IsHead() {
		return socketStatus{}
	}
	maxAge := time.Since(conn.responseTime)
	if maxAge < minTimeout {
		return socketStatus{}
	}
	status := readSocketStatus(findRawConn(conn.Conn))
	status.inputAge = min(status.inputAge, maxAge)
	return status
}

// readBodyUnlessAbandoned also checks before it reads a large body, whose end arrives only once its start has been read.
func (c *Call) readBodyUnlessAbandoned() error {
	var earlier socketStatus
	if size := c.HTTP.Request.Header.ContentLength(); size < 0 || size > maxHeaderSize {
		earlier = c.getChangeStatus()
	}
	if err := c.readBody(); err != nil {
		return err
	}
	status := c.getChangeStatus()
	if age := max(earlier.inputAge, status.inputAge); age >= minTimeout && (age >= c.GetTimeout() || status.isClosedByPeer && age >= maxDisconnectedWait) {
		return NewError(http.StatusServiceUnavailable, "timeout_exception", "the request waited %v before this node could start it; it was not applied", age)
	}
	return nil
}
