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

// findLayer returns the first connection below TLS and other wrappers that implements Layer.
func findLayer[Layer any](conn net.Conn) (layer Layer, isFound bool) {
	for {
		layer, isFound = conn.(Layer)
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if isFound || !isWrapper {
			return layer, isFound
		}
		conn = wrapper.NetConn()
	}
}

// findRawConn returns the socket of conn, or nil.
func findRawConn(conn net.Conn) (rawConn syscall.RawConn) {
	if socket, isFound := findLayer[syscall.Conn](conn); isFound {
		rawConn, _ = socket.SyscallConn()
	}
	return rawConn
}

// getChangeStatus returns the socket status of a request that may change something. A pipelined request waits only
// from the previous response on, unless that was a refusal for the same wait.
func (c *Call) getChangeStatus() socketStatus {
	conn, isConnection := c.HTTP.Conn().(*connection)
	if !isConnection || c.Route.Role != RoleWrite && c.Route.Role != RoleAdmin || c.HTTP.IsGet() || c.HTTP.IsHead() {
		return socketStatus{}
	}
	maxAge := time.Since(conn.responseTime)
	if maxAge < minTimeout || maxAge < min(maxDisconnectedWait, c.GetTimeout()) { // That saves a system call.
		return socketStatus{}
	}
	status := readSocketStatus(findRawConn(conn.Conn))
	status.inputAge = min(max(status.inputAge, conn.getInputWait()), maxAge)
	return status
}

// getInputWait returns how long the start of a large request was unread, or zero if the socket does not measure that.
func (c *connection) getInputWait() time.Duration {
	if socket, isFound := findLayer[interface{ GetInputWait() time.Duration }](c.Conn); isFound {
		return max(c.earlyInputWait, socket.GetInputWait())
	}
	return 0
}

func (c *Call) readBodyUnlessAbandoned() error {
	if err := c.readBody(); err != nil {
		return err
	}
	c.startTime = time.Now() // A pause counts either toward the wait or toward the timeout.
	status := c.getChangeStatus()
	if age := status.inputAge; age >= minTimeout && (age >= c.GetTimeout() || status.isClosedByPeer && age >= maxDisconnectedWait) {
		c.HTTP.Conn().(*connection).isAbandoned = true
		return NewError(http.StatusServiceUnavailable, "timeout_exception", "the request waited %v before this node could start it; it was not applied", age)
	}
	return nil
}
