package rest

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/flowcontrol"
)

const (
	// suspendDelay is the idle time after which a connection gives up fasthttp's buffers and worker.
	suspendDelay = 2 * time.Second
	// idleTimeout is the idle time after which a connection is closed.
	idleTimeout = 10 * time.Minute
	// lingerTimeout bounds the discarding of a refused request's remaining bytes.
	lingerTimeout    = 2 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// suspendingListener hands a connection to fasthttp only while it has recent requests. fasthttp
// closes it after suspendDelay without one; that Close instead suspends the connection on a small
// goroutine, until its next byte makes Accept return it again. See journal/http-server.md.
type suspendingListener struct {
	net.Listener
	acquirePermit func()
	admissions    *admissionListener
	// tlsConfig is nil for plain HTTP.
	tlsConfig        *tls.Config
	readable         chan *connection
	closed           chan struct{}
	longTargetPath   string
	longTargetBudget flowcontrol.Budget

	mutex sync.Mutex
	// suspended is nil once the listener is closed.
	suspended map[net.Conn]struct{}
}

// newSuspendingListener serves the connections of inner, which wraps admissions.
func newSuspendingListener(inner net.Listener, admissions *admissionListener, tlsConfig *tls.Config, options *Options) *suspendingListener {
	listener := &suspendingListener{
		Listener: inner, admissions: admissions, tlsConfig: tlsConfig, acquirePermit: options.AcquirePermit,
		readable: make(chan *connection), closed: make(chan struct{}), suspended: map[net.Conn]struct{}{},
	}
	listener.longTargetPath, listener.longTargetBudget.TotalSize = options.LongTargetPath, cmp.Or(options.MemoryBudget, defaultMemoryBudget)/longTargetDivisor
	go listener.acceptConnections()
	return listener
}

func (l *suspendingListener) acceptConnections() {
	for {
		socket, err := l.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			_ = l.Close()
			return
		case err != nil: // Typically the file descriptor limit, which is transient.
			time.Sleep(acceptRetryDelay)
		default:
			if l.tlsConfig != nil {
				socket = tls.Server(&handshakeConnection{Conn: socket, admissions: l.admissions}, l.tlsConfig)
			}
			go l.waitForRequest(socket, l.admissions.acquireCPUPermit, l.admissions.lastWait)
		}
	}
}

func (l *suspendingListener) waitForRequest(socket net.Conn, acquirePermit func(), admissionWait time.Duration) {
	resumed := &connection{Conn: socket, listener: l, hasFirstByte: true, admissionWait: admissionWait}
	startTime := time.Now()
	resumed.longTarget.path, resumed.longTarget.budget = l.longTargetPath, &l.longTargetBudget
	if l.setSuspended(socket, true) && socket.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		_, err := io.ReadFull(socket, resumed.firstByte[:])
		if l.setSuspended(socket, false) && err == nil {
			resumed.requestTime = time.Now()
			acquirePermit() // It precedes the allocation of fasthttp's buffers, which costs more than a request.
			select {
			case l.readable <- resumed:
				return
			case <-l.closed:
			}
		} else if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted && !encrypted.ConnectionState().HandshakeComplete {
			l.admissions.pacer.observeFailedHandshake(time.Now(), admissionWait+time.Since(startTime))
		}
	}
	l.setSuspended(socket, false)
	_ = l.closeSocket(socket)
}

func (l *suspendingListener) setSuspended(socket net.Conn, isSuspended bool) (isOpen bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isSuspended && l.suspended != nil {
		l.suspended[socket] = struct{}{}
	} else {
		delete(l.suspended, socket)
	}
	return l.suspended != nil
}

func (l *suspendingListener) isClosed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.suspended == nil
}

func (l *suspendingListener) closeSocket(socket net.Conn) error {
	l.acquirePermit() // Closing costs as much as a request, and clients can disconnect all at once.
	l.admissions.connectionCount.Add(-1)
	return socket.Close()
}

// Accept returns the next connection that has request bytes.
func (l *suspendingListener) Accept() (net.Conn, error) {
	select {
	case resumed := <-l.readable:
		return resumed, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close also closes all suspended connections.
func (l *suspendingListener) Close() error {
	l.mutex.Lock()
	suspended := l.suspended
	l.suspended = nil
	l.mutex.Unlock()
	if suspended == nil {
		return nil
	}
	close(l.closed)
	for socket := range suspended {
		_ = socket.Close()
	}
	return l.Listener.Close()
}

// connection is one period of a socket between two suspensions.
type connection struct {
	net.Conn
	listener     *suspendingListener
	firstByte    [1]byte
	hasFirstByte bool
	longTarget   longTargetReader
	// requestTime is when the current request began to wait for its permit.
	requestTime time.Time
	// needsEarlyPermit means that it had a long wait. permitTime is the end of the latest acquireEarlyPermit.
	needsEarlyPermit bool
	permitTime       time.Time
	// admissionWait has preceded that, if this is the socket's first request.
	admissionWait time.Duration
	// responseTime precedes the last bytes of the previous response in this period, or is zero. It ignores a response with isAbandoned.
	responseTime time.Time
	// hasResponse is set once the current request's handler has returned. An earlier Write is typically a 100 Continue.
	hasResponse bool
	// earlyInputWait keeps the socket's GetInputWait across such a Write, which resets it.
	earlyInputWait time.Duration
	// isAbandoned means that the current request was refused because it had waited unread.
	isAbandoned bool
	// These are atomic because a shutdown calls Close from another goroutine.
	isIdle, hasReadTimedOut, isClosed atomic.Bool
}

// handleConnectionState is fasthttp's ConnState hook.
func handleConnectionState(conn net.Conn, state fasthttp.ConnState) {
	if c := conn.(*connection); state == fasthttp.StateIdle {
		c.hasResponse, c.earlyInputWait, c.isAbandoned = false, 0, false
		c.longTarget.endRequest()
		c.isIdle.Store(true)
	} else if state == fasthttp.StateActive && c.isIdle.Swap(false) { // waitForRequest has the first request's permit.
		c.longTarget.beginRequest()
		c.acquireRequestPermit()
	}
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	return c.longTarget.readInput(buffer, c.readSocket)
}

func (c *connection) readSocket(buffer []byte) (int, error) {
	if c.hasFirstByte && len(buffer) > 0 {
		c.hasFirstByte = false
		return copy(buffer, c.firstByte[:]), nil
	}
	if c.needsEarlyPermit && c.isIdle.Load() {
		c.acquireEarlyPermit()
	}
	count, err := c.Conn.Read(buffer)
	if err != nil && count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		c.hasReadTimedOut.Store(true)
	}
	return count, err
}

// Write implements net.Conn. It reads the clock first, because the next request can arrive during a pause right after it.
func (c *connection) Write(data []byte) (int, error) {
	if c.hasResponse {
		c.recordResponseTime()
	} else {
		c.earlyInputWait = c.getInputWait()
	}
	return c.Conn.Write(data)
}

// observeResponse ignores a request that has waited for an unavailable shard. Its client times out at any load, and
// needs a new connection for the other shards.
func (c *connection) observeResponse(call *Call) {
	if now := time.Now(); call.Status < http.StatusServiceUnavailable && !call.hasUnavailableItem || c.isAbandoned {
		c.listener.admissions.pacer.observeResponse(now, now.Sub(c.requestTime), c.admissionWait, c.Conn)
	}
}

func (c *connection) recordResponseTime() {
	if c.hasResponse = true; !c.isAbandoned {
		c.responseTime = time.Now()
	}
}

// Close suspends an idle connection. After a final response it discards further input for a while,
// because closing with unread input sends a reset, which can destroy the response in transit.
func (c *connection) Close() error {
	c.longTarget.releaseBudget()
	switch isIdle := c.isIdle.Load(); {
	case c.isClosed.Swap(true):
	case isIdle && c.hasReadTimedOut.Load():
		go c.listener.waitForRequest(c.Conn, c.listener.acquirePermit, 0)
	case isIdle || c.listener.isClosed(): // During a shutdown, fasthttp may still be reading.
		return c.listener.closeSocket(c.Conn)
	default:
		go c.listener.closeAfterLinger(c.Conn)
	}
	return nil
}

// closeAfterLinger must not retain the connection, whose long target is no longer charged.
func (l *suspendingListener) closeAfterLinger(socket net.Conn) {
	if halfCloser, canHalfClose := socket.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite()
	}
	if socket.SetDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
	_ = l.closeSocket(socket)
}
