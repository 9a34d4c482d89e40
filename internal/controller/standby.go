package controller

import (
	"sync"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// standby runs a failover.Standby while the controller does not lead, and carries the frames of connections that have
// no session. See journal/leader-faults.md.
type standby struct {
	controller *Controller
	// startTime is also that of each leadership.
	startTime time.Time
	hasReport chan struct{}
	// connections maps the id of a node to the latest *nodeConnection on which it has announced itself.
	connections sync.Map

	// mutex precedes leadership.mutex. Either machine or leadership is nil.
	mutex      sync.Mutex
	machine    *failover.Standby
	leadership *leadership
}

func newStandby(c *Controller) *standby {
	s := &standby{controller: c, startTime: time.Now(), hasReport: make(chan struct{}, 1)}
	c.stateMachine.onRestored = func() { s.handleState(c.stateMachine.getState(), nil) }
	s.resume()
	return s
}

// resume makes the standby follow the states again after a leadership.
func (s *standby) resume() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leadership = nil
	s.resetMachine(s.controller.stateMachine.setObserver(s.handleState))
}

// resetMachine requires s.mutex.
func (s *standby) resetMachine(state *cluster.State) {
	s.machine = failover.NewStandby(time.Since(s.startTime), s.controller.options.Failover, state, s.sendToNode)
}

// handleState gets a nil delta after a snapshot.
func (s *standby) handleState(state *cluster.State, delta *protocol.StateDelta) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.machine == nil:
	case delta != nil && delta.BaseVersion == s.machine.GetStateVersion():
		s.machine.HandleState(time.Since(s.startTime), state, delta)
	default:
		s.resetMachine(state)
	}
}

// handOver gives l its machine, and returns that machine's state. Raft must have applied all entries of earlier terms.
func (s *standby) handOver(l *leadership) *cluster.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state = s.controller.stateMachine.setObserver(l.handleState)
	if l.state.Version != s.machine.GetStateVersion() {
		s.resetMachine(l.state) // A deposed leader can still be applying its successor's entries.
	}
	now := time.Since(s.startTime)
	l.machine = s.machine.TakeOver(now, l, func(id protocol.NodeID) bool { return s.getConnection(id) != nil })
	s.machine, s.leadership = nil, l
	l.publishHeartbeatInterval()
	l.machine.Tick(now) // The verdict is committed while the nodes open their sessions.
	return l.state
}

// addConnection ignores a second announcement, and a gateway's claim to be a node.
func (s *standby) addConnection(n *nodeConnection, announcement *protocol.Node) {
	switch {
	case n.sender != nil || len(announcement.Name) > maxGatewayNameSize:
	case protocol.IsGateway(announcement.Id):
		n.sender = buildGatewayRecord(announcement)
	case !n.conn.HasGatewayCertificate():
		n.sender = announcement
		s.connections.Store(announcement.Id, n)
	}
}

func (s *standby) removeConnection(n *nodeConnection) {
	s.connections.CompareAndDelete(n.sender.GetId(), n)
}

func (s *standby) getConnection(node protocol.NodeID) *nodeConnection {
	value, _ := s.connections.Load(node)
	n, _ := value.(*nodeConnection)
	return n
}

func (s *standby) sendToNode(node protocol.NodeID, message *protocol.ControllerMessage) {
	if n := s.getConnection(node); n != nil {
		channels.SendOrDrop(n.standbyMessages, message)
	}
}

func (s *standby) handleFrame(sender *protocol.Node, frame *wire.NodeFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.leadership; l != nil {
		l.updateMachine(func(now time.Duration) { l.machine.HandleSessionlessFrame(now, sender, frame.Health, frame.Message) })
		return
	}
	s.machine.HandleSessionlessFrame(time.Since(s.startTime), sender, frame.Health, frame.Message)
	channels.SendSignal(s.hasReport)
}

// runTicks returns when the controller stops.
func (s *standby) runTicks() {
	for ctx := s.controller.ctx; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.hasReport:
		}
		for s.tickMachine() && timeutil.SleepFor(ctx, detector.TickInterval/2) {
		}
	}
}

func (s *standby) tickMachine() (needsTicks bool) {
	needsLeader := false
	s.mutex.Lock()
	if s.machine != nil {
		needsLeader, needsTicks = s.machine.Tick(time.Since(s.startTime))
	}
	s.mutex.Unlock()
	if needsLeader {
		s.controller.checkLeader()
	}
	return needsTicks
}
