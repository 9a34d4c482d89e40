package transport

import (
	"errors"
	"net"
	"syscall"
)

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
	return connection, nil
}

// rawConnection adds the methods that an HTTP server needs.
type rawConnection struct {
	socket
}

func (c *rawConnection) CloseWrite() error {
	return c.Conn.(*net.TCPConn).CloseWrite()
}

// IsClosedByPeer reports whether a Read would fail now.
func (c *rawConnection) IsClosedByPeer() (isClosed bool) {
	_ = c.rawConn.Control(func(descriptor uintptr) {
		size, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		isClosed = size <= 0 && !errors.Is(err, syscall.EAGAIN)
	})
	return isClosed
}
