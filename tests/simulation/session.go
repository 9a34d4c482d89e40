package simulation

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// sessionTimeout is how long a node waits for any message of a session before it opens another.
const sessionTimeout = 350 * time.Millisecond

// session is a connection between a node's process and a controller. Its messages are datagrams, so
// they can be lost, repeated and reordered, which a real connection would not allow.
type session struct {
	client *nodeProcess
	target *controller
	record *protocol.Node
	// incarnation is set by the controller that opens the session.
	incarnation uint64
}

// controlClient is a node's side of its sessions.
type controlClient struct {
	session        *session
	isOpen         bool
	lastHeardTime  time.Duration
	registrationID uint64
	// startIncarnation is the one on the disk at the start, and expectedIncarnation the one in a leader's refusal.
	startIncarnation, expectedIncarnation uint64
	// received is the state after the first receivedCount entries of the consensus log.
	received      *cluster.State
	receivedCount int
}

func (p *nodeProcess) startClient() {
	p.loadStartStamp()
	p.client.registrationID = p.world.allocateID()
	p.openSession()
	p.runHeartbeats()
}

// openSession prefers a controller that considers itself the leader, as a redirect would.
func (p *nodeProcess) openSession() {
	w := p.world
	p.closeSession()
	target := drawElement(w.scheduler, w.controllers...)
	for _, other := range w.controllers {
		if !target.isLeading() && other.isLeading() {
			target = other
		}
	}
	s := &session{client: p, target: target, record: p.buildRegistration()}
	if p.isGateway() {
		s.incarnation = p.incarnation
	}
	p.client.session, p.client.isOpen, p.client.lastHeardTime = s, false, p.getTime()
	floor := w.floors.byNode[p.node]
	w.sendMessage(p.node.machine, target.machine, s.record, func() {
		target.running.recordFloor(floor)
		target.running.handleRegistration(s)
	})
}

func (p *nodeProcess) buildRegistration() *protocol.Node {
	return p.addStamp(&protocol.Node{
		Id: p.disk.nodeID, Name: p.node.name, Rack: p.node.rack, TransportAddress: p.node.name,
		RegistrationId: p.client.registrationID, MaxClusterVersion: cluster.LatestVersion,
	})
}

func (p *nodeProcess) closeSession() {
	if s := p.client.session; s != nil {
		s.sendToLeader(connectionReset{}, func(c *controllerProcess) {
			delete(c.sessions, s.record.Id)
			if !p.isGateway() {
				c.leader.HandleSessionClosed(c.getTime(), s.record.Id)
			}
		})
	}
	p.client.session, p.client.isOpen = nil, false
}

func (p *nodeProcess) runHeartbeats() {
	p.scheduleEvent(detector.HeartbeatInterval, func() {
		if p.client.session == nil || p.getTime()-p.client.lastHeardTime >= sessionTimeout {
			p.openSession()
		}
		if p.world.savesStatesPeriodically && p.state != nil && p.getTime()%stateSaveInterval < detector.HeartbeatInterval {
			p.disk.savedState = p.state
		}
		p.sendHeartbeat()
		p.runHeartbeats()
	})
}

func (p *nodeProcess) sendHeartbeat() {
	if !p.client.isOpen {
		return
	}
	s := p.client.session
	p.node.hasReportedFullDisk = p.node.hasReportedFullDisk || p.node.isDiskFull
	health := &protocol.NodeHealth{
		IsDiskStalled: p.node.isDiskStalled && p.isSyncing && p.world.options.reportsDiskStalls,
		IsDiskFull:    p.node.isDiskFull, IsStopping: p.isStopping, Stamp: p.getCurrentStamp(),
	}
	var stateVersion uint64
	if p.state != nil {
		stateVersion = p.state.Version
	}
	s.sendToLeader(health, func(c *controllerProcess) {
		if !p.isGateway() {
			c.fullDiskNodeIDs[s.record.Id] = health.IsDiskFull
			c.leader.HandleHeartbeat(c.getTime(), s.record.Id, health)
			c.leader.HandleStateVersion(s.record.Id, stateVersion)
		}
		c.sendState(s)
	})
}

// sendToLeader calls handle if s is still the node's session with a leader.
func (s *session) sendToLeader(body any, handle func(*controllerProcess)) {
	s.client.world.sendMessage(s.client.node.machine, s.target.machine, body, func() {
		if c := s.target.running; c.sessions[s.record.Id] == s {
			handle(c)
			c.scheduleLeaderTick()
		}
	})
}

// sendToNode calls handle if s is still the session of the process that opened it.
func (s *session) sendToNode(body any, handle func(*nodeProcess)) {
	p := s.client
	p.world.sendMessage(s.target.machine, p.node.machine, body, func() {
		if !p.hasCrashed && p.client.session == s {
			handle(p)
		}
	})
}

// resetConnection makes the node open another session at its next heartbeat.
func (s *session) resetConnection() {
	s.sendToNode(connectionReset{}, (*nodeProcess).closeSession)
}

func (p *nodeProcess) SendToController(message *protocol.NodeMessage) {
	p.world.checker.checkSealReplies(p, message.SealReplies)
	p.world.checker.recordLogStarts(p, message.Changes)
	if len(message.SealReplies)+len(message.Changes) > 0 {
		p.world.triggerFault(p.node)
	}
	if s := p.client.session; p.client.isOpen && p.isGateway() {
		s.sendToLeader(message, func(c *controllerProcess) { c.leader.HandleGatewayMessage(c.getTime(), s.record, nil, message) })
	} else if p.client.isOpen {
		s.sendToLeader(message, func(c *controllerProcess) { c.leader.HandleNodeMessage(c.getTime(), s.record.Id, message) })
	}
}

// handleCommittedEntries installs the states that follow the node's own. A new session skips to the
// latest one through a snapshot.
func (p *nodeProcess) handleCommittedEntries(s *session, entries []*consensusEntry) {
	client := &p.client
	if len(entries) < client.receivedCount {
		return
	}
	client.lastHeardTime = p.getTime()
	if !client.isOpen {
		client.isOpen = true
		p.applyDelta(s, entries[len(entries)-1].state.BuildSnapshot())
		p.sendHeartbeat()
	} else {
		for _, entry := range entries[client.receivedCount:] {
			if entry.delta != nil {
				p.applyDelta(s, entry.delta)
			}
		}
	}
	client.receivedCount = len(entries)
}

func (p *nodeProcess) applyDelta(s *session, delta *protocol.StateDelta) {
	client := &p.client
	if client.session != s {
		return
	}
	state, changed, err := cluster.ApplyDelta(client.received, delta)
	if err != nil {
		reportViolation("control plane", "node %s cannot apply a delta: %v", p.node.name, err)
	}
	client.received = state
	record := state.Nodes[p.disk.nodeID]
	if p.isGateway() {
		record = &protocol.Node{Incarnation: s.incarnation}
	}
	isReplaced := record == nil || record.IsReplaced
	if !isReplaced {
		p.installState(state, s.incarnation, changed, delta.BaseVersion == 0)
	}
	if isReplaced || record.Incarnation != s.incarnation {
		// A late registration of an earlier process has superseded this one.
		p.world.countEvent("registration superseded")
		client.registrationID = p.world.allocateID()
		p.openSession()
	}
}

// installState ignores a state that is older than one fetched from another node, and any state
// from another node after a recovery report.
func (p *nodeProcess) installState(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool) {
	if incarnation == 0 || p.state != nil && state.Version < p.state.Version {
		return
	}
	if p.world.trace != nil {
		p.world.writeTrace("%s installs state version=%d incarnation=%d", p.node.name, state.Version, incarnation)
	}
	if !p.isGateway() {
		p.acceptState(state)
	}
	p.state, p.incarnation = state, incarnation
	p.handleInput(func() { p.plane.ApplyState(state, incarnation, changed, isFull) })
}
