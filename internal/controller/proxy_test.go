package controller

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/transport"
)

// proxy forwards loopback connections to a target. While it is silent, it discards all bytes and
// keeps the connections open.
type proxy struct {
	listener net.Listener
	target   atomic.Value // of string; "" closes new connections
	isSilent atomic.Bool
	// Locking replyMutex holds back the target's bytes. While losesRequests is set, only those to the target are discarded.
	replyMutex    sync.RWMutex
	losesRequests atomic.Bool
	// The first silentNodeConnectionCount of the plaintext ServiceControl connections are always silent.
	nodeConnectionCount, silentNodeConnectionCount atomic.Int64
	// Unless maxReadSize is zero, a larger read makes its connection discard all bytes to the target.
	maxReadSize atomic.Int64
	// maxNodeReplySize does the same for the target's bytes on a plaintext ServiceControl connection.
	maxNodeReplySize atomic.Int64
}

func startProxy(t testing.TB) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{listener: listener}
	p.setTarget("")
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardConnection(conn)
		}
	}()
	return p
}

func (p *proxy) getAddress() string { return p.listener.Addr().String() }

func (p *proxy) setTarget(address string) { p.target.Store(address) }

func (p *proxy) forwardConnection(source net.Conn) {
	defer source.Close()
	target := p.target.Load().(string)
	if target == "" {
		return
	}
	destination, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	const serviceOffset = 16 // In the handshake frame.
	reader, isSilent := bufio.NewReader(source), p.isSilent.Load
	isNodeConnection := false
	if header, err := reader.Peek(serviceOffset + 1); err == nil && transport.Service(header[serviceOffset]) == transport.ServiceControl {
		isNodeConnection = true
		number := p.nodeConnectionCount.Add(1)
		isSilent = func() bool { return p.isSilent.Load() || number <= p.silentNodeConnectionCount.Load() }
	}
	var group sync.WaitGroup
	group.Go(func() {
		copyBytes(destination, source, reader, func(size int) bool {
			maxSize := int(p.maxReadSize.Load())
			return isSilent() || p.losesRequests.Load() || maxSize > 0 && size > maxSize
		})
	})
	group.Go(func() {
		copyBytes(source, destination, destination, func(size int) bool {
			p.replyMutex.RLock()
			defer p.replyMutex.RUnlock()
			maxSize := int(p.maxNodeReplySize.Load())
			return isSilent() || isNodeConnection && maxSize > 0 && size > maxSize
		})
	})
	group.Wait()
}

func copyBytes(destination, source net.Conn, reader io.Reader, isSilent func(size int) bool) {
	buffer := make([]byte, 32<<10)
	hasLostBytes := false
	for {
		size, err := reader.Read(buffer)
		hasLostBytes = hasLostBytes || isSilent(size)
		if !hasLostBytes && size > 0 {
			_, _ = destination.Write(buffer[:size]) // The other direction reports a broken connection.
		}
		if err != nil {
			source.Close()
			if !hasLostBytes {
				destination.Close()
			}
			return
		}
	}
}
