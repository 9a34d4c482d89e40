package client

import (
	"context"
	"math/rand/v2"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	// maxRetryDelay bounds the random delay before a dial.
	maxRetryDelay = 2 * time.Second
	// slowDialDuration exceeds the TCP connect timeout, so a slower dial has reached the controller.
	slowDialDuration = time.Second
)

// dialer keeps one connection to a controller's address, whether or not that controller leads. A new
// leader therefore needs no TLS handshakes. See journal/handshake-storms.md.
type dialer struct {
	address string
	cancel  context.CancelFunc
	// wakeup ends the delay before the next dial.
	wakeup chan struct{}

	// The remaining fields belong to the goroutine of Client.runSessions.
	connection *connection
	// lastError is why connection is nil.
	lastError error
}

// connection carries leader queries, and one session at a time.
type connection struct {
	// ctx ends with the connection.
	ctx             context.Context
	closeConnection context.CancelFunc
	// releaseDialer makes the dialer open another connection, without closing this one.
	releaseDialer context.CancelFunc
	dialer        *dialer
	conn          *transport.Conn

	// The remaining fields belong to the goroutine of Client.runSessions.
	hasSession bool
	// sessionEndTimer closes the connection unless the controller ends a session that another has replaced.
	sessionEndTimer *time.Timer
	// queryTime is when the unanswered leader query was sent, or zero.
	queryTime time.Time
}

// event reports a failed dial if connection is nil. Otherwise it has a frame, the error that ended the
// connection, or neither for a new connection.
type event struct {
	dialer     *dialer
	connection *connection
	frame      *wire.LeaderFrame
	err        error
}

func (c *Client) startDialers(addresses []string) {
	for _, address := range addresses {
		if c.dialers[address] == nil {
			ctx, cancel := context.WithCancel(c.ctx)
			d := &dialer{address: address, cancel: cancel, wakeup: make(chan struct{}, 1)}
			c.dialers[address] = d
			go c.runDialer(ctx, d)
		}
	}
}

func (c *Client) runDialer(ctx context.Context, d *dialer) {
	for ctx.Err() == nil {
		startTime := time.Now()
		conn, err := c.options.Endpoint.Dial(ctx, d.address, transport.ServiceControl)
		dialDuration := time.Since(startTime)
		if err == nil {
			<-c.startConnection(ctx, d, conn)
		} else {
			c.postEvent(event{dialer: d, err: err})
		}
		delay := rand.N(maxRetryDelay)
		if searchStartTime := c.searchStartTime.Load(); searchStartTime != nil {
			delay = computeRetryDelay(dialDuration, time.Since(*searchStartTime))
		}
		select {
		case <-ctx.Done():
		case <-d.wakeup:
		case <-time.After(delay):
		}
	}
}

// computeRetryDelay spreads out the dials of a long search to a controller that is too busy to finish
// their handshakes. A dial that was refused, or did not reach the controller, has cost it nothing.
func computeRetryDelay(dialDuration, searchDuration time.Duration) time.Duration {
	if dialDuration < slowDialDuration {
		return retryInterval - dialDuration
	}
	return rand.N(min(max(searchDuration/2, retryInterval), maxRetryDelay))
}

// startConnection returns a channel that is closed when d must dial again.
func (c *Client) startConnection(ctx context.Context, d *dialer, conn *transport.Conn) <-chan struct{} {
	opened := &connection{dialer: d, conn: conn}
	opened.ctx, opened.closeConnection = context.WithCancel(ctx)
	ctx, opened.releaseDialer = context.WithCancel(opened.ctx)
	context.AfterFunc(opened.ctx, func() { conn.Close() })
	// It precedes any Hello, because an earlier release would take it for a heartbeat. The reader reports a broken connection.
	_ = conn.WriteMessage(c.buildProcessFrame())
	c.postEvent(event{dialer: d, connection: opened})
	go func() {
		for err := error(nil); err == nil; {
			frame := &wire.LeaderFrame{}
			if err = conn.ReadMessage(frame); err == nil && frame.Message.GetIsProbe() {
				c.active.Load().sendFrame(c.buildHeartbeat()) // Not through events, which wait for OnState.
			} else {
				c.postEvent(event{d, opened, frame, err})
			}
		}
	}()
	return ctx.Done()
}

func (c *Client) buildProcessFrame() *wire.NodeFrame {
	process := &protocol.Node{Id: c.options.Node.Id, MeshSessionId: c.options.Node.MeshSessionId}
	return &wire.NodeFrame{Process: process, Floor: c.voterReport.Load().GetFloor()}
}

// repeatProcessFrames shows the followers that the node still reaches them. A partition leaves idle connections open.
func (c *Client) repeatProcessFrames() {
	if protocol.IsGateway(c.options.Node.Id) || c.newestState == nil {
		return
	}
	for _, d := range c.dialers {
		if idle := d.connection; idle != nil && !idle.hasSession {
			idle.startWrite(c.buildProcessFrame())
		}
	}
}

func (c *Client) postEvent(posted event) {
	select {
	case c.events <- posted:
	case <-c.ctx.Done():
	}
}

// isAttached reports whether the dialer still uses the connection.
func (n *connection) isAttached() bool {
	return n.dialer.connection == n
}

// detachConnection makes the dialer replace the connection, which stays open.
func (n *connection) detachConnection(reason error) {
	if n.isAttached() {
		n.dialer.connection, n.dialer.lastError = nil, reason
	}
	n.releaseDialer()
}

func (n *connection) dropConnection(reason error) {
	n.detachConnection(reason)
	n.closeConnection()
}

func (n *connection) sendLeaderQuery(nodeName string, voterReport *wire.RecoveryReport) {
	n.queryTime = time.Now()
	n.startWrite(&wire.NodeFrame{IsLeaderQuery: true, NodeName: nodeName, VoterReport: voterReport})
}

func (n *connection) startWrite(frame *wire.NodeFrame) {
	go func() { _ = n.conn.WriteMessage(frame) }() // The reader reports a broken connection.
}
