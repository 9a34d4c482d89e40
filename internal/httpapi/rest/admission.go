package rest

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/resources"
)

const (
	maxConnectionCount = 100_000
	// maxCollectedCount connections are accepted between two admissions, so that a flood does not stop these.
	maxCollectedCount = 1024
	// One of admissionsPerOldest admissions takes the oldest connection, and the others the newest.
	admissionsPerOldest = 4
	// minAbandonedWait is the wait from which a closed connection counts as a timeout. Below it, the check's system
	// call is saved, and a client that closes only its sending half gets its response.
	minAbandonedWait = 100 * time.Millisecond
)

// admissionListener decides when a new connection is served, and which one.
//
// A client that times out closes its connection, so the rate of admissions bounds the work that is wasted on such
// clients. While requests queue and are abandoned, that rate is low. The excess clients then time out here, where they
// cost three system calls, and the admitted ones get their responses in time. See journal/connection-admission.md.
type admissionListener struct {
	net.Listener
	// rawListener is nil if the listener is no socket.
	rawListener      syscall.RawConn
	acquireCPUPermit func()
	// handshakeSlots has one element per TLS handshake that may use the CPU.
	handshakeSlots chan struct{}
	pacer          admissionPacer
	logger         *slog.Logger
	warningLimiter rate.Sometimes
	// connectionCount includes waiters. Whoever closes an admitted connection decrements it.
	connectionCount atomic.Int64
	connectionLimit int64

	// waiters begins with the oldest. It and the other fields are confined to the goroutine that calls Accept.
	waiters        []waitingSocket
	admissionCount int
	// lastWait is how long the connection that Accept has last returned had waited.
	lastWait time.Duration
}

// waitingSocket has conn, or else a descriptor that has neither a goroutine nor an entry in the runtime's poller.
type waitingSocket struct {
	conn       net.Conn
	descriptor int
	acceptTime time.Time
}

func newAdmissionListener(inner net.Listener, options *Options) *admissionListener {
	l := &admissionListener{
		Listener: inner, acquireCPUPermit: options.AcquireConnectionPermit, handshakeSlots: make(chan struct{}, maxHandshakeCount),
		pacer: admissionPacer{isOverloaded: options.IsOverloaded}, logger: options.Logger, warningLimiter: rate.Sometimes{Interval: time.Minute},
		// The other half of the descriptors is for files and peers: a node exits if it cannot open a log segment.
		connectionLimit: int64(min(maxConnectionCount, resources.GetDescriptorLimit()/2)),
	}
	if socket, isSocket := inner.(syscall.Conn); isSocket {
		l.rawListener, _ = socket.SyscallConn()
	}
	return l
}

// Accept implements net.Listener.
func (l *admissionListener) Accept() (net.Conn, error) {
	for {
		if err := l.collectWaiters(); err != nil {
			l.dropOldestWhile(func(waitingSocket) bool { return true })
			return nil, err
		}
		if l.dropOldestWhile(waitingSocket.isAbandoned); len(l.waiters) == 0 {
			continue
		}
		if !l.pacer.takeAdmission(time.Now()) {
			time.Sleep(pacingInterval)
			continue
		}
		// Both queues are in order of arrival. Passing them keeps them short, so that connections wait here.
		l.handshakeSlots <- struct{}{}
		<-l.handshakeSlots
		l.acquireCPUPermit()
		conn, err := l.removeNextWaiter().openConn()
		if err != nil {
			l.connectionCount.Add(-1)
		}
		return conn, err
	}
}

// collectWaiters empties the kernel's backlog, which has no other order than that of arrival, and drops connections once
// it is full. It blocks while no connection waits.
func (l *admissionListener) collectWaiters() error {
	if len(l.waiters) == 0 {
		conn, err := l.Listener.Accept()
		if err != nil {
			return err
		}
		l.addWaiter(waitingSocket{conn: conn})
	}
	if l.rawListener == nil {
		return nil
	}
	err := l.rawListener.Control(func(listenerDescriptor uintptr) {
		for range maxCollectedCount {
			descriptor, isAccepted := acceptDescriptor(listenerDescriptor)
			if !isAccepted {
				return
			}
			l.addWaiter(waitingSocket{descriptor: descriptor})
		}
	})
	if err != nil {
		return errors.Join(net.ErrClosed, err)
	}
	return nil
}

func (l *admissionListener) addWaiter(waiter waitingSocket) {
	if l.connectionCount.Add(1) <= l.connectionLimit {
		waiter.acceptTime = time.Now()
		l.waiters = append(l.waiters, waiter)
		return
	}
	l.warningLimiter.Do(func() {
		l.logger.Warn("refusing client connections; the limit is half of RLIMIT_NOFILE, and at most 100000", "limit", l.connectionLimit)
	})
	l.dropWaiter(waiter)
}

func (l *admissionListener) dropOldestWhile(isDropped func(waitingSocket) bool) {
	for len(l.waiters) > 0 && isDropped(l.waiters[0]) {
		l.dropWaiter(l.waiters[0])
		l.waiters = l.waiters[1:]
	}
}

func (l *admissionListener) dropWaiter(waiter waitingSocket) {
	if l.connectionCount.Add(-1); waiter.conn != nil {
		_ = waiter.conn.Close()
	} else {
		closeDescriptor(waiter.descriptor)
	}
}

// removeNextWaiter prefers the newest connection, whose client has the most time left. The oldest gets a share too. So no
// connection starves, and a health check is admitted once the clients before it have timed out.
func (l *admissionListener) removeNextWaiter() (next waitingSocket) {
	if l.admissionCount++; l.admissionCount%admissionsPerOldest == 0 {
		next, l.waiters = l.waiters[0], l.waiters[1:]
	} else {
		next, l.waiters = l.waiters[len(l.waiters)-1], l.waiters[:len(l.waiters)-1]
	}
	l.lastWait = time.Since(next.acceptTime)
	return next
}

func (s waitingSocket) isAbandoned() bool {
	switch {
	case time.Since(s.acceptTime) < minAbandonedWait:
		return false
	case s.conn != nil:
		return isClosedByPeer(s.conn)
	}
	return readDescriptorStatus(uintptr(s.descriptor)).isClosedByPeer
}

func (s waitingSocket) openConn() (net.Conn, error) {
	if s.conn != nil {
		return s.conn, nil
	}
	file := os.NewFile(uintptr(s.descriptor), "client")
	defer file.Close()
	return net.FileConn(file)
}
