package transport

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedSize bounds the unsent bytes for one peer.
	maxQueuedSize = 128 << 20
	// stallTimeout resets a mesh connection whose peer acknowledges no data. Without it, TCP's
	// exponential backoff would leave the connection silent long after a partition has healed.
	stallTimeout = 3 * time.Second
	// meshKeepAliveDelay replaces Go's 15 s, at which 1,000 idle connections cost over 100 packets a second.
	meshKeepAliveDelay = 2 * time.Minute
	// outdatedGatewayKeepAliveDelay applies to a connection that blocks the finalization of an upgrade. With the 15 s until
	// the next probe, it equals the timeout of the gateway's session with the leader.
	outdatedGatewayKeepAliveDelay = 45 * time.Second
)

var errQueueFull = errors.New("send queue is full")

// socket is the TCP connection below TLS and framing. After enableQueueing its Write never blocks:
// it writes on the caller's goroutine as much as the kernel accepts, and queues the rest for a
// goroutine that exists only while the queue is not empty.
type socket struct {
	net.Conn
	connectTime time.Time
	// releasePermit is set if the handshake of an accepted connection has taken a permit.
	releasePermit func()

	rawConn syscall.RawConn // nil before enableQueueing
	read    systemCall
	// progress is nil unless the frames' progress is reported.
	progress *frameProgress

	mutex sync.Mutex
	write systemCall
	// collected, unless nil, receives the writes of a recordWriter.
	collected *[]byte
	queue     net.Buffers
	// queuedSize includes the bytes that drainQueue is writing, so it is zero only when that
	// goroutine has no more to write.
	queuedSize int
}

// systemCall holds the arguments and results of a syscall.RawConn callback, so that a call does
// not allocate a closure.
type systemCall struct {
	run    func(descriptor uintptr) (isDone bool)
	buffer []byte
	size   int
	err    error
}

// enableQueueing must not run concurrently with Read or Write.
func (s *socket) enableQueueing() error {
	if err := s.enableRawCalls(); err != nil {
		return err
	}
	if err := s.Conn.(*net.TCPConn).SetKeepAlivePeriod(meshKeepAliveDelay); err != nil {
		return err
	}
	avoidBBR(s.rawConn)
	return setStallTimeout(s.rawConn, stallTimeout)
}

func (s *socket) enableRawCalls() error {
	rawConn, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	s.read.run = func(descriptor uintptr) bool {
		s.read.size, s.read.err = readDescriptor(descriptor, s.read.buffer)
		return !errors.Is(s.read.err, syscall.EAGAIN)
	}
	s.write.run = func(descriptor uintptr) bool {
		s.write.size, s.write.err = writeDescriptor(descriptor, s.write.buffer)
		return true
	}
	s.rawConn = rawConn
	return nil
}

func (c *systemCall) executeCall(invoke func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.buffer = buffer
	err := invoke(c.run)
	c.buffer = nil
	if err == nil {
		err = c.err
	}
	if err != nil {
		return 0, err
	}
	return c.size, nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.rawConn == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	size, err := s.read.executeCall(s.rawConn.Read, buffer)
	if size == 0 && err == nil {
		err = io.EOF
	} else if size > 0 && s.progress != nil {
		s.progress.recordRead(size)
	}
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.rawConn == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collected != nil {
		*s.collected = append(*s.collected, data...)
		return len(data), nil
	}
	return s.writeOrQueue(data)
}

// writeOrQueue requires s.mutex.
func (s *socket) writeOrQueue(data []byte) (int, error) {
	remaining := data
	if s.queuedSize == 0 {
		size, err := s.write.executeCall(s.rawConn.Write, data)
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			return 0, err
		}
		if remaining = data[size:]; len(remaining) == 0 {
			return size, nil
		}
		go s.drainQueue()
	}
	if s.queuedSize+len(remaining) > maxQueuedSize {
		return 0, errQueueFull
	}
	s.queue = append(s.queue, slices.Clone(remaining))
	s.queuedSize += len(remaining)
	return len(data), nil
}

func (s *socket) drainQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		buffers := s.queue
		s.queue = nil
		s.mutex.Unlock()
		size, err := buffers.WriteTo(s.Conn)
		if err != nil {
			s.Close() // The reader observes this and reports the failure.
		}
		s.mutex.Lock()
		if err != nil {
			return // queuedSize stays above zero, so no write can follow the gap.
		}
		s.queuedSize -= int(size)
	}
}
