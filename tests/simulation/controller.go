package simulation

import (
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

// controller is a control-plane machine.
type controller struct {
	*machine
	world      *world
	voterIndex int
	disk       consensusDisk
	// image is an earlier state of disk.
	image      consensusDisk
	hasStarted bool
	// running is nil while the controller is down.
	running *controllerProcess
}

// controllerProcess drives a failover.Leader while its consensus role is leader.
type controllerProcess struct {
	*process
	consensus
	world      *world
	controller *controller
	disk       *consensusDisk
	state      *cluster.State

	// leader is nil until the first entry of this controller's term is applied.
	leader          *failover.Leader
	confirmedRound  uint64
	sessions        map[protocol.NodeID]*session
	registrations   map[uint64]*session
	isTickScheduled bool
	// fullDiskNodeIDs has the nodes whose latest heartbeat to this leader reported a full disk.
	fullDiskNodeIDs map[protocol.NodeID]bool
}

func (w *world) addController(name string) {
	c := &controller{machine: w.addMachine(name), world: w, voterIndex: len(w.controllers)}
	c.startProcess, c.stopProcess = c.startController, c.stopController
	w.controllers, w.controllerNames = append(w.controllers, c), append(w.controllerNames, name)
	w.initialMembership.voters = w.controllerNames
}

func (c *controller) isLeading() bool {
	return c.running != nil && c.running.leader != nil
}

func (c *controller) startController() {
	w := c.world
	c.process = &process{scheduler: w.scheduler}
	p := &controllerProcess{process: c.process, world: w, controller: c, disk: &c.disk}
	p.recovery = rejoin.New(rejoin.Options{ID: c.name, Nonce: w.allocateID(), Generations: c.disk.generations, IsNew: !c.hasStarted})
	// The first controller of a new cluster starts an election at once.
	if c.hasStarted || c.voterIndex > 0 {
		p.resetElectionDeadline()
	}
	c.running, c.hasStarted = p, true
	p.reportFloorAtStart()
	p.scheduleEvent(0, p.runRecovery)
	p.scheduleEvent(0, p.runConsensusTimer)
}

func (c *controller) stopController(isSilent bool) {
	if !isSilent {
		c.running.stepDown()
	}
	c.process.hasCrashed = true
	c.process, c.running = nil, nil
}

func (c *controllerProcess) stepDown() {
	if c.role == roleFollower {
		return
	}
	c.world.writeTrace("%s steps down in term %d", c.controller.name, c.disk.term)
	for _, s := range c.listSessions() {
		s.resetConnection()
	}
	c.role, c.leader, c.sessions, c.registrations = roleFollower, nil, nil, nil
	c.quorumRound, c.confirmedRound, c.announcedName = 0, 0, ""
	c.resetElectionDeadline()
}

func (c *controllerProcess) listSessions() (sessions []*session) {
	for _, id := range slices.Sorted(maps.Keys(c.sessions)) {
		sessions = append(sessions, c.sessions[id])
	}
	return sessions
}

func (c *controllerProcess) applyThrough(count int) {
	for c.appliedCount < count {
		entry := c.disk.log[c.appliedCount]
		c.world.checker.checkConsensusCommit(c.appliedCount, entry)
		c.state = entry.state
		c.appliedCount++
		if c.role == roleLeader && entry.term == c.disk.term {
			c.handleOwnEntry(entry)
		}
	}
}

func (c *controllerProcess) handleOwnEntry(entry *consensusEntry) {
	if entry.command == nil && c.leader != nil {
		return
	}
	if entry.command == nil {
		c.leader = failover.NewLeader(c.getTime(), c.world.options.leader, c.state, c)
		c.sessions, c.registrations = map[protocol.NodeID]*session{}, map[uint64]*session{}
		c.fullDiskNodeIDs = map[protocol.NodeID]bool{}
		c.runLeaderTicks(c.leader)
		if c.world.options.changesMembership {
			c.runMembership(entry.term)
		}
		return
	}
	if entry.delta != nil {
		c.leader.HandleState(c.getTime(), entry.state, entry.delta)
		for _, s := range c.listSessions() {
			c.sendState(s)
		}
	}
	c.leader.HandleProposalResult(c.getTime(), entry.proposalID, entry.results)
	c.scheduleLeaderTick()
}

func (c *controllerProcess) runLeaderTicks(leader *failover.Leader) {
	var tick func()
	tick = func() {
		if c.leader == leader {
			leader.Tick(c.getTime())
			c.scheduleEvent(c.world.options.plane.TickInterval, tick)
		}
	}
	c.scheduleEvent(0, tick)
}

// scheduleLeaderTick ticks the Leader after the inputs that arrive at the current time.
func (c *controllerProcess) scheduleLeaderTick() {
	if c.isTickScheduled {
		return
	}
	c.isTickScheduled = true
	c.scheduleEvent(0, func() {
		if c.isTickScheduled = false; c.leader != nil {
			c.leader.Tick(c.getTime())
		}
	})
}

// submitChange queues a change on a leading controller, and returns its request id.
func (c *controllerProcess) submitChange(change *protocol.Change) uint64 {
	requestID := c.world.allocateID()
	c.leader.SubmitRequest(c.getTime(), requestID, change)
	c.scheduleLeaderTick()
	return requestID
}

func (c *controllerProcess) handleRegistration(s *session) {
	if c.leader == nil {
		s.resetConnection()
		return
	}
	if s.client.isGateway() && s.incarnation != 0 {
		c.resumeGatewaySession(s)
		return
	}
	c.registrations[c.submitChange(&protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: s.record}})] = s
}

func (c *controllerProcess) CompleteRequest(requestID uint64, result *protocol.ChangeResult, _ uint64) {
	s, leader := c.registrations[requestID], c.leader
	if s == nil {
		return
	}
	delete(c.registrations, requestID)
	c.scheduleEvent(0, func() {
		if current := result.GetCurrentIncarnation(); current != 0 {
			s.repeatRegistration(current)
			return
		}
		if c.leader != leader || result.GetIncarnation() == 0 || (s.incarnation != 0 && s.incarnation != result.Incarnation) {
			s.resetConnection()
			return
		}
		s.incarnation, c.sessions[s.record.Id] = result.Incarnation, s
		if !s.client.isGateway() {
			leader.HandleSessionOpened(c.getTime(), s.record.Id, s.incarnation)
		}
		c.sendState(s)
	})
}

// stateUpdate is the body of a message that carries the committed log to a node.
type stateUpdate struct{}

func (c *controllerProcess) sendState(s *session) {
	entries, floor := c.disk.log[:c.appliedCount], c.buildFloor()
	s.sendToNode(stateUpdate{}, func(p *nodeProcess) {
		p.recordFloor(floor)
		p.handleCommittedEntries(s, entries)
	})
}

func (c *controllerProcess) SendToNode(node protocol.NodeID, message *protocol.ControllerMessage) {
	if s := c.sessions[node]; s != nil {
		s.sendToNode(message, func(p *nodeProcess) {
			if message.IsProbe {
				p.sendHeartbeat()
			} else if p.client.isOpen && message.PeerStamps != nil {
				p.disk.peerStamps = message.PeerStamps
			} else if p.client.isOpen {
				p.handleInput(func() { p.plane.HandleControllerMessage(message) })
			}
		})
	}
}
