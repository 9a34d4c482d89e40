package rest

import (
	"net"
	"sync/atomic"
)

const (
	// maxHandshakeCount bounds the handshakes that have a CPU permit and have not used it. Otherwise they
	// accumulate behind a garbage collection, and then all run at once.
	maxHandshakeCount = 8
	// helloBufferSize holds a ClientHello with a post-quantum key share.
	helloBufferSize = 2048
)

// handshakeConnection lies below TLS, and takes a slot and a CPU permit after each read that precedes its first write. It never
// holds a slot while it waits for the socket, so a slow client delays no other.
type handshakeConnection struct {
	net.Conn
	admissions          *admissionListener
	unreadInput         []byte
	hasSlot, hasWritten atomic.Bool
}

// Read implements net.Conn.
func (c *handshakeConnection) Read(buffer []byte) (int, error) {
	if len(c.unreadInput) == 0 {
		if c.unreadInput = nil; c.hasWritten.Load() {
			return c.Conn.Read(buffer)
		}
		c.releaseSlot()
		input := make([]byte, helloBufferSize)
		count, err := c.Conn.Read(input)
		if count == 0 {
			return 0, err
		}
		c.admissions.handshakeSlots <- struct{}{}
		c.admissions.acquireCPUPermit()
		// A handshake costs as much as ten requests, and its client may have timed out in the kernel's backlog.
		if c.hasSlot.Store(true); isClosedByPeer(c.Conn) {
			c.releaseSlot()
			return 0, net.ErrClosed
		}
		c.unreadInput = input[:count]
	}
	count := copy(buffer, c.unreadInput)
	c.unreadInput = c.unreadInput[count:]
	return count, nil
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *handshakeConnection) NetConn() net.Conn {
	return c.Conn
}

// Write implements net.Conn.
func (c *handshakeConnection) Write(buffer []byte) (int, error) {
	if !c.hasWritten.Swap(true) {
		c.releaseSlot()
	}
	return c.Conn.Write(buffer)
}

// Close implements net.Conn. The reading goroutine must call it after a failed handshake.
func (c *handshakeConnection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

func (c *handshakeConnection) releaseSlot() {
	if c.hasSlot.Swap(false) {
		<-c.admissions.handshakeSlots
	}
}
