package simulation

import (
	"syncset/internal/core/detector"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

// standbyRole drives a failover.Standby while the controller has no failover.Leader. Its evidence does not shorten
// the election here; package election has its own model for that.
type standbyRole struct {
	// standby is nil while the controller has a Leader.
	standby *failover.Standby
	// hasOverdueProbe is the needsLeader of the standby's last Tick.
	hasOverdueProbe, isStandbyTickScheduled bool
}

func (c *controllerProcess) resetStandby() {
	c.standby, c.hasOverdueProbe = failover.NewStandby(c.getTime(), c.world.options.leader, c.state, c.sendWithoutSession), false
}

// updateStandby follows the application of entry. The first entry of a recovered cluster has a state but no delta.
func (c *controllerProcess) updateStandby(entry *consensusEntry) {
	switch {
	case c.standby == nil:
	case entry.delta != nil:
		c.standby.HandleState(c.getTime(), entry.state, entry.delta)
	case entry.state.Version != c.standby.GetStateVersion():
		c.resetStandby()
	}
}

// takeOver replaces the standby with a Leader that has its evidence.
func (c *controllerProcess) takeOver() {
	if c.hasOverdueProbe {
		c.world.countEvent("takeover with an overdue probe")
	}
	isAnnounced := func(id protocol.NodeID) bool { return c.findAnnouncedProcess(id) != nil }
	c.leader, c.standby = c.standby.TakeOver(c.getTime(), c, isAnnounced), nil
}

// findAnnouncedProcess returns the node's process if that has an idle connection to the controller, or nil.
func (c *controllerProcess) findAnnouncedProcess(id protocol.NodeID) *nodeProcess {
	if n := c.world.nodesByID[id]; c.world.options.hasIdleConnections && n != nil && n.running != nil && n.running.disk.nodeID == id {
		return n.running
	}
	return nil
}

// sendWithoutSession sends a probe or a request for a second opinion.
func (c *controllerProcess) sendWithoutSession(id protocol.NodeID, message *protocol.ControllerMessage) {
	p := c.findAnnouncedProcess(id)
	if p == nil {
		return
	}
	c.world.sendMessage(c.controller.machine, p.node.machine, message, func() {
		switch {
		case p.hasCrashed:
		case message.IsProbe:
			c.world.countEvent("probe answered without a session")
			p.sendSessionlessFrame(c.controller, nil)
		case p.state != nil:
			p.handleInput(func() { p.plane.HandleControllerMessage(message) })
		}
	})
}

// reportToStandbys sends suspicions to each controller with which the process has no session.
func (p *nodeProcess) reportToStandbys(suspicions []*protocol.Suspicion) {
	for _, target := range p.world.controllers {
		if p.world.options.hasIdleConnections && len(suspicions) > 0 && (p.client.session == nil || p.client.session.target != target) {
			p.sendSessionlessFrame(target, &protocol.NodeMessage{Suspicions: suspicions})
		}
	}
}

// sendSessionlessFrame answers a probe if message is nil.
func (p *nodeProcess) sendSessionlessFrame(target *controller, message *protocol.NodeMessage) {
	sender := p.buildRegistration()
	p.world.sendMessage(p.node.machine, target.machine, message, func() {
		if c := target.running; c.leader != nil {
			c.leader.HandleSessionlessFrame(c.getTime(), sender, nil, message)
			c.scheduleLeaderTick()
		} else {
			c.standby.HandleSessionlessFrame(c.getTime(), sender, nil, message)
			c.tickStandby()
		}
	})
}

func (c *controllerProcess) tickStandby() {
	if c.standby == nil || c.isStandbyTickScheduled {
		return
	}
	c.hasOverdueProbe, c.isStandbyTickScheduled = c.standby.Tick(c.getTime())
	if c.isStandbyTickScheduled {
		c.scheduleEvent(detector.TickInterval, func() {
			c.isStandbyTickScheduled = false
			c.tickStandby()
		})
	}
}
