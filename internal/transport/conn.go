package transport

import (
	"bufio"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// readBufferSize is small because a node has up to 1,000 connections. Larger payloads are read
// directly into their own slice.
const readBufferSize = 8 << 10

// batchBufferSize is the largest TLS record.
const batchBufferSize = 16 << 10

var batchWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBufferSize) }}

// Conn is a connection that has completed its handshake. One goroutine may read while any number
// write. After an error or a timeout the stream position is unknown, and the caller must close it.
type Conn struct {
	endpoint *Endpoint
	socket   *socket
	// stream is socket, or the TLS connection on top of it.
	stream        net.Conn
	reader        *bufio.Reader
	wireVersion   uint16
	peerClusterID string
	writeMutex    sync.Mutex
	closeOnce     sync.Once
}

// WriteFrame sends payload, which the caller may reuse on return.
func (c *Conn) WriteFrame(payload []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return writeFrame(c.stream, payload)
}

// WriteFrames sends payloads in order. Small ones share a system call and a packet.
func (c *Conn) WriteFrames(payloads [][]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	writer := batchWriterPool.Get().(*bufio.Writer)
	defer batchWriterPool.Put(writer)
	writer.Reset(c.stream)
	for _, payload := range payloads {
		if err := writeFrame(writer, payload); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// ReadFrame returns the next payload in a new slice, or io.EOF after the peer's last frame.
func (c *Conn) ReadFrame() ([]byte, error) {
	return readFrame(c.reader, MaxFrameSize)
}

// ReadFrameInto is ReadFrame, but returns the payload in buffer if it fits.
func (c *Conn) ReadFrameInto(buffer []byte) ([]byte, error) {
	return readFrameInto(c.reader, MaxFrameSize, buffer)
}

// WriteMessage sends message as one frame.
func (c *Conn) WriteMessage(message proto.Message) error {
	payload, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	return c.WriteFrame(payload)
}

// ReadMessage replaces message with the content of the next frame.
func (c *Conn) ReadMessage(message proto.Message) error {
	payload, err := c.ReadFrame()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(payload, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}

// SetDeadline sets the read and write deadlines, as in net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.socket.SetDeadline(deadline) }

// SetReadDeadline sets the read deadline, as in net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.socket.SetReadDeadline(deadline) }

// SetWriteDeadline sets the write deadline, as in net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.socket.SetWriteDeadline(deadline) }

// GetRemoteAddress returns the peer's host:port.
func (c *Conn) GetRemoteAddress() string { return c.socket.RemoteAddr().String() }

// GetWireVersion returns the negotiated wire version.
func (c *Conn) GetWireVersion() int { return int(c.wireVersion) }

// GetPeerClusterID returns the cluster id in the peer's handshake, or "" if it belongs to no cluster yet.
func (c *Conn) GetPeerClusterID() string { return c.peerClusterID }

// Close interrupts pending reads and writes. It never waits for the peer and may be repeated.
func (c *Conn) Close() error {
	var err error
	c.closeOnce.Do(func() {
		// The TLS close alert is omitted: sending it can block, and frames reveal truncation.
		err = c.socket.Close()
		c.endpoint.removeConn(c)
	})
	return err
}
