package transport

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// minMeasuredWait is the time since the previous read from which a read first asks how long its input has waited.
const minMeasuredWait = 100 * time.Millisecond

// NewRawListener makes the TCP connections of listener use the mesh's raw system calls. Each allows
// one reader and one writer at a time. See journal/transport.md.
func NewRawListener(listener net.Listener) net.Listener {
	return rawListener{listener}
}

type rawListener struct {
	net.Listener
}

func (l rawListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	tcpConn, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted, err
	}
	connection := &rawConnection{socket: socket{Conn: tcpConn}}
	if connection.enableRawCalls() != nil {
		return tcpConn, nil
	}
	readInput := connection.read.run
	connection.read.run = func(descriptor uintptr) bool {
		now := time.Now()
		if now.Sub(connection.readTime) >= minMeasuredWait {
			connection.inputWait.Store(int64(max(connection.GetInputWait(), getUnreadInputAge(descriptor))))
		}
		connection.readTime = now // If this read finds no input, none is older.
		return readInput(descriptor)
	}
	connection.write.run = func(descriptor uintptr) bool {
		connection.write.size, connection.write.err = writeDescriptor(descriptor, connection.write.buffer)
		return !errors.Is(connection.write.err, syscall.EAGAIN)
	}
	return connection, nil
}

// rawConnection is a socket whose Write blocks instead of queueing.
type rawConnection struct {
	socket
	readTime  time.Time
	inputWait atomic.Int64
}

// GetInputWait returns the longest time for which large input was unread while no more arrived, since the last Write.
// It is measured before a read, because the read opens the receive window and the rest of a large request then arrives.
func (c *rawConnection) GetInputWait() time.Duration {
	return time.Duration(c.inputWait.Load())
}

func (c *rawConnection) Write(data []byte) (writtenSize int, err error) {
	c.inputWait.Store(0)
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = c.write.executeCall(c.rawConn.Write, data[writtenSize:])
		writtenSize += size
	}
	return writtenSize, err
}

func (c *rawConnection) CloseWrite() error {
	return c.Conn.(*net.TCPConn).CloseWrite()
}

// SyscallConn implements syscall.Conn.
func (c *rawConnection) SyscallConn() (syscall.RawConn, error) {
	return c.rawConn, nil
}
