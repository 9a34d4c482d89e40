package frontend

import (
	"net"
	"sync/atomic"
)

const (
	// acceptsPerCPUPermit exceeds maxHandshakeCount, so that connections wait for a permit rather than in the
	// kernel's FIFO backlog.
	acceptsPerCPUPermit = 64
	// helloBufferSize holds a ClientHello with a post-quantum key share.
	helloBufferSize = 2048
)

// pacedListener lies below TLS, and keeps handshakes from delaying the node's other work. It takes CPU permits
// to accept connections, and one to answer each ClientHello. See journal/client-turns.md.
type pacedListener struct {
	net.Listener
	acquireCPUPermit func()
	permits          handshakePermits
	acceptCount      atomic.Uint64
}

// Accept implements net.Listener.
func (l *pacedListener) Accept() (net.Conn, error) {
	if l.acceptCount.Add(1)%acceptsPerCPUPermit == 0 {
		l.acquireCPUPermit()
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConnection{Conn: socket, listener: l}, nil
}

// pacedConnection paces the reads that precede its first write. It never holds a permit while it waits
// for the socket, so a slow client delays no other.
type pacedConnection struct {
	net.Conn
	listener              *pacedListener
	unreadInput           []byte
	hasPermit, hasWritten atomic.Bool
}

// Read implements net.Conn.
func (c *pacedConnection) Read(buffer []byte) (int, error) {
	if len(c.unreadInput) == 0 {
		if c.unreadInput = nil; c.hasWritten.Load() {
			return c.Conn.Read(buffer)
		}
		c.releasePermit()
		input := make([]byte, helloBufferSize)
		count, err := c.Conn.Read(input)
		if count == 0 {
			return 0, err
		}
		if err := c.listener.permits.acquirePermit(); err != nil {
			return 0, err
		}
		c.listener.acquireCPUPermit()
		c.hasPermit.Store(true)
		// A handshake costs as much as ten requests, and its client may have timed out during the wait.
		if socket, canCheck := c.Conn.(interface{ IsClosedByPeer() bool }); canCheck && socket.IsClosedByPeer() {
			c.releasePermit()
			return 0, net.ErrClosed
		}
		c.unreadInput = input[:count]
	}
	count := copy(buffer, c.unreadInput)
	c.unreadInput = c.unreadInput[count:]
	return count, nil
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *pacedConnection) NetConn() net.Conn {
	return c.Conn
}

// Write implements net.Conn.
func (c *pacedConnection) Write(buffer []byte) (int, error) {
	if !c.hasWritten.Swap(true) {
		c.releasePermit()
	}
	return c.Conn.Write(buffer)
}

// Close implements net.Conn. The reading goroutine must call it after a failed handshake.
func (c *pacedConnection) Close() error {
	c.releasePermit()
	return c.Conn.Close()
}

func (c *pacedConnection) releasePermit() {
	if c.hasPermit.Swap(false) {
		c.listener.permits.releasePermit()
	}
}
