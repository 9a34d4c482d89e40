package controller

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	// sessionTimeout frees the session of a node that has been silent for long. The failover.Leader
	// has declared the node down much earlier. TCP keepalives free a connection without a session.
	sessionTimeout        = time.Minute
	deadlineRenewalPeriod = 20 // frames
)

// nodeConnection is a node's connection to this controller. It is idle while another controller leads,
// and outlives its sessions, so that an election causes no TLS handshakes.
type nodeConnection struct {
	// ctx ends with the connection.
	ctx             context.Context
	closeConnection context.CancelFunc
	controller      *Controller
	conn            *transport.Conn
	hasQuery        chan struct{}
	hellos          chan *wire.Hello
	session         atomic.Pointer[session]
}

func (c *Controller) serveNode(conn *transport.Conn) {
	n := &nodeConnection{controller: c, conn: conn, hasQuery: make(chan struct{}, 1), hellos: make(chan *wire.Hello, 1)}
	n.ctx, n.closeConnection = context.WithCancel(c.ctx)
	defer n.closeConnection()
	context.AfterFunc(n.ctx, func() { conn.Close() })
	defer c.collector.trackConnection(n)()
	go n.readFrames()

	// greeted is the leadership of the last greeting, or nil after a referral.
	var greeted *leadership
	_, leadershipChanged := c.getLeadership()
	awaitsLeader := false
	for err := error(nil); err == nil; {
		select {
		case <-n.ctx.Done():
			return
		case hello := <-n.hellos:
			if greeted != nil {
				n.serveSession(greeted, hello)
			}
			err = conn.WriteMessage(&wire.LeaderFrame{IsSessionEnd: true})
			continue
		case <-n.hasQuery:
		case <-leadershipChanged:
			// A new leader also greets the nodes that have not noticed the loss of the previous one.
			var current *leadership
			if current, leadershipChanged = c.getLeadership(); !awaitsLeader && current == nil {
				continue
			}
		}
		greeted, leadershipChanged = c.getLeadership()
		greeting := n.buildGreeting(greeted)
		if awaitsLeader = greeting.Name == ""; awaitsLeader {
			greeted = nil
		}
		err = conn.WriteMessage(&wire.LeaderFrame{Greeting: greeting})
	}
}

// buildGreeting returns referrals unless a quorum confirms l, which may be nil. They let a node find a
// leader that is missing from its addresses.
func (n *nodeConnection) buildGreeting(l *leadership) *wire.LeaderGreeting {
	if l != nil && !l.member.store.isAppendStalled() && l.quorum.confirmQuorum(l.ctx) {
		return &wire.LeaderGreeting{Name: n.controller.options.Name, Term: l.term}
	}
	greeting := &wire.LeaderGreeting{}
	if m := n.controller.getMember(); m != nil {
		greeting.Referrals = wire.ListAddresses(slices.Concat(m.getMembers()))
		if address, _ := m.raft.LeaderWithID(); address != "" {
			greeting.Referrals = append(greeting.Referrals, parseRaftAddress(address).Address)
		}
	} else {
		greeting.CollectionId = n.controller.collector.getAwaitedCollection(n)
	}
	return greeting
}

// setSession directs later frames to s, or discards them if s is nil.
func (n *nodeConnection) setSession(s *session) {
	n.session.Store(s)
	n.renewDeadline()
}

func (n *nodeConnection) renewDeadline() {
	var deadline time.Time
	if n.session.Load() != nil {
		deadline = time.Now().Add(sessionTimeout)
	}
	_ = n.conn.SetReadDeadline(deadline) // It fails only on a closed connection.
}

func (n *nodeConnection) readFrames() {
	defer n.closeConnection()
	defer n.controller.queryTimes.Delete(n)
	var frame wire.NodeFrame
	isGateway := n.conn.HasGatewayCertificate()
	for frameCount := 1; n.conn.ReadMessage(&frame) == nil; frameCount++ {
		if frameCount%deadlineRenewalPeriod == 0 {
			n.renewDeadline()
		}
		switch s := n.session.Load(); {
		case frame.Process != nil:
			if isGateway = isGateway || protocol.IsGateway(frame.Process.Id); !isGateway {
				n.controller.meshSessionIDs.Store(frame.Process.Id, frame.Process.MeshSessionId)
				n.controller.processFrameTimes.Store(frame.Process.Id, time.Now())
				n.controller.recordFloor(frame.Floor)
			}
		case frame.NeedsLeader:
			n.controller.checkLeader()
		case frame.IsLeaderQuery:
			if !isGateway {
				n.controller.queryTimes.Store(n, time.Now())
				n.controller.recordFloor(frame.VoterReport.GetFloor())
			}
			if m := n.controller.getMember(); m != nil && !n.conn.HasGatewayCertificate() {
				m.recordLeaderQuery(&frame, n.conn.GetPeerClusterID())
			}
			if !isGateway { // A gateway may lack a route to the leader for long. The nodes notice a silent one as early.
				n.controller.checkLeader()
			}
			channels.SendSignal(n.hasQuery)
		case frame.ReportResponse != nil:
			if err := n.controller.collector.recordReport(n, frame.ReportResponse); err != nil {
				n.controller.options.Logger.Warn("ignored a recovery report", "error", err)
			}
		case frame.Hello != nil:
			select {
			case n.hellos <- frame.Hello:
			default:
				return // A node sends no Hello before its previous session has ended.
			}
		case s != nil:
			s.handleFrame(&frame)
		}
	}
}
