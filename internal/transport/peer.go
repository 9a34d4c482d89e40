package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
)

const (
	// The time between dials doubles from redialInterval to maxRedialInterval while they fail.
	redialInterval    = 20 * time.Millisecond
	maxRedialInterval = 4 * redialInterval
)

var errAddressUnknown = errors.New("node address is unknown")

// peer is a Mesh's state for one other node: idle, dialing or connected.
//
// If both nodes dial at once, the dial of the lower node id wins. No frame is written before the
// handshake has decided this, so the losing dial loses nothing. Its handshake can still arrive
// after the winner is established, where it would look like a reconnect. Each handshake therefore
// names its sender's last dial, and dials up to that one are refused from then on.
type peer struct {
	mesh *Mesh
	id   protocol.NodeID
	// handshakeStartTime is set while a dial has its TCP connection and is not complete.
	handshakeStartTime atomic.Pointer[time.Time]
	// grants belongs to the connection whose frames are being delivered.
	grants atomic.Pointer[access.Grants]

	mutex sync.Mutex
	conn  *Conn
	// isForgotten means that the Mesh no longer lists this record.
	isForgotten bool
	// cancelDial is not nil while dialing. pendingFrames wait for that dial.
	cancelDial     context.CancelFunc
	pendingFrames  [][]byte
	pendingSize    int
	nextDialTime   time.Time
	dialInterval   time.Duration
	dialCount      uint64
	lastRemoteDial dialID
	// callbacksDone is closed when the most recently scheduled callbacks have returned.
	callbacksDone chan struct{}
}

func (p *peer) sendFrame(frame []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn != nil {
		p.writeFrame(frame)
		return
	}
	if p.startDial(); p.cancelDial == nil {
		return // The mesh is closed, or the peer is a gateway.
	}
	if p.pendingSize += frameHeaderSize + len(frame); p.pendingSize > maxQueuedSize {
		p.failDial(errQueueFull)
		return
	}
	p.pendingFrames = append(p.pendingFrames, slices.Clone(frame))
}

func (p *peer) dropConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeConn()
	if p.cancelDial != nil {
		p.failDial(context.Canceled)
	}
}

// acceptConn answers remote. If conn becomes the peer's connection, the caller must run receiveFrames.
func (p *peer) acceptConn(conn *Conn, local, remote *handshake) (receiveFrames func(), err error) {
	if err := conn.socket.enableQueueing(); err != nil {
		return nil, err
	}
	if protocol.IsGateway(p.id) && conn.wireVersion < MaxWireVersion {
		if err := conn.socket.Conn.(*net.TCPConn).SetKeepAlivePeriod(outdatedGatewayKeepAliveDelay); err != nil {
			return nil, err
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.mesh.isClosed.Load() || p.isForgotten {
		return nil, net.ErrClosed
	}
	isStale := remote.LastDial.Session == p.lastRemoteDial.Session && remote.LastDial.Number <= p.lastRemoteDial.Number
	if isStale || (p.cancelDial != nil && p.mesh.options.NodeID < p.id) {
		local.Status = statusDialSuperseded
	}
	local.LastDial = dialID{p.mesh.session, p.dialCount}
	if err := conn.WriteFrame(local.encodePayload()); err != nil || local.Status != statusAccepted {
		return nil, err
	}
	return p.adoptConn(conn, remote), nil
}

// runDial dials until a connection in either direction is established or the dial fails. ctx is
// canceled only under the mutex, so while it is not canceled this is the peer's current dial.
func (p *peer) runDial(ctx context.Context, delay time.Duration) {
	deadline := time.Now().Add(handshakeTimeout)
	for ; ; delay = redialInterval {
		time.Sleep(delay)
		conn, remote, err := p.dialOnce(ctx)
		var receiveFrames func()
		p.mutex.Lock()
		switch {
		case ctx.Err() != nil:
		case err == nil:
			receiveFrames = p.adoptConn(conn, remote)
		case errors.Is(err, errDialSuperseded) && time.Now().Before(deadline):
			p.mutex.Unlock()
			continue // The peer's own dial normally arrives before the retry.
		default:
			p.failDial(err)
		}
		p.mutex.Unlock()
		if receiveFrames != nil {
			go receiveFrames() // A new goroutine releases the stack that the TLS handshake has grown.
		} else if conn != nil {
			conn.Close()
		}
		return
	}
}

func (p *peer) dialOnce(ctx context.Context) (*Conn, *handshake, error) {
	local := p.mesh.endpoint.newHandshake(ServiceData)
	local.SenderID, local.ReceiverID = p.mesh.options.NodeID, p.id
	p.mutex.Lock()
	err := ctx.Err()
	if err == nil {
		p.dialCount++
		p.dialInterval = min(max(2*p.dialInterval, redialInterval), maxRedialInterval)
		p.nextDialTime = time.Now().Add(p.dialInterval)
		local.LastDial = dialID{p.mesh.session, p.dialCount}
	}
	p.mutex.Unlock()
	if err != nil {
		return nil, nil, err
	}
	address := p.mesh.options.ResolveAddress(p.id)
	if address == "" {
		return nil, nil, errAddressUnknown
	}
	tcpConn, err := p.mesh.endpoint.dialTCP(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	p.handshakeStartTime.Store(new(time.Now()))
	defer p.handshakeStartTime.Store(nil)
	// The permit is taken after the TCP handshake, so that unreachable nodes hold none.
	hasPriority := p.mesh.options.HasPriority != nil && p.mesh.options.HasPriority(p.id)
	if !hasPriority && p.mesh.endpoint.tlsConfig != nil {
		releasePermit, err := p.mesh.dialLimiter.acquirePermit(ctx, time.Now())
		if err != nil {
			tcpConn.Close()
			return nil, nil, err
		}
		defer releasePermit()
	}
	conn, remote, err := p.mesh.endpoint.completeDial(ctx, tcpConn, address, local, hasPriority)
	if err == nil {
		err = conn.socket.enableQueueing()
	}
	return conn, remote, err
}

// receiveFrames delivers the frames of conn until it ends.
func (p *peer) receiveFrames(conn *Conn) {
	p.grants.Store(new(conn.GetGrants()))
	progress := &frameProgress{reportProgress: func(rate uint64) { p.mesh.options.OnFrameProgress(p.id, rate) }}
	if p.mesh.options.OnFrameProgress != nil {
		conn.socket.progress = progress
	}
	for {
		progress.readCount = 0
		frame, err := conn.ReadFrame()
		if err != nil || p.mesh.isClosed.Load() {
			p.logFailure("connection to a node ended", err)
			break
		}
		p.mesh.options.OnFrame(p.id, frame)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn == conn {
		p.closeConn()
	}
}

// logFailure warns about errors that need an operator. The caller of the Mesh logs unreachable nodes.
func (p *peer) logFailure(message string, err error) {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	needsOperator := isCertificateError || slices.ContainsFunc(
		[]error{ErrChecksumMismatch, ErrFrameTooLarge, ErrMalformedHandshake, ErrUnsupportedVersion, ErrClusterMismatch, errQueueFull},
		func(target error) bool { return errors.Is(err, target) })
	if needsOperator {
		p.mesh.endpoint.logWarning(message, "node_id", p.id, "error", err)
	} else {
		p.mesh.endpoint.logger.Debug(message, "node_id", p.id, "error", err)
	}
}

// The methods below require p.mutex.

func (p *peer) writeFrame(frame []byte) {
	if err := writeFrame(recordWriter{p.conn}, frame); err != nil {
		p.logFailure("cannot send to a node", err)
		p.closeConn()
	}
}

// closeConn makes the connection's reader report the peer down.
func (p *peer) closeConn() {
	if p.conn != nil {
		go p.conn.Close() // Close waits until the reader has left its system call.
		p.conn = nil
		p.mesh.connectedCount.Add(-1)
	}
}

func (p *peer) startDial() {
	if p.cancelDial == nil && !p.mesh.isClosed.Load() && !protocol.IsGateway(p.id) {
		var ctx context.Context
		ctx, p.cancelDial = context.WithCancel(context.Background())
		go p.runDial(ctx, time.Until(p.nextDialTime))
	}
}

func (p *peer) endDial() (pendingFrames [][]byte) {
	if p.cancelDial != nil {
		p.cancelDial()
	}
	pendingFrames = p.pendingFrames
	p.cancelDial, p.pendingFrames, p.pendingSize = nil, nil, 0
	return pendingFrames
}

func (p *peer) failDial(err error) {
	p.logFailure("cannot connect to a node", err)
	p.endDial()
	go p.scheduleCallbacks(nil)()
}

func (p *peer) adoptConn(conn *Conn, remote *handshake) (receiveFrames func()) {
	p.closeConn()
	p.conn, p.lastRemoteDial, p.dialInterval = conn, remote.LastDial, 0
	p.mesh.connectedCount.Add(1)
	for _, frame := range p.endDial() {
		if p.conn != nil {
			p.writeFrame(frame)
		}
	}
	return p.scheduleCallbacks(conn)
}

// scheduleCallbacks returns a function that waits for all previously scheduled callbacks, delivers
// the frames of conn unless it is nil, and then reports the peer down.
func (p *peer) scheduleCallbacks(conn *Conn) func() {
	previousDone, done := p.callbacksDone, make(chan struct{})
	p.callbacksDone = done
	return func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		if conn != nil {
			p.receiveFrames(conn)
		}
		if !p.mesh.isClosed.Load() {
			p.mesh.options.OnPeerDown(p.id)
		}
	}
}
