package simulation

import (
	"slices"
	"strconv"
	"time"

	"syncset/internal/core/protocol"
)

// gatewaySeedInterval selects the seeds that have gateways. It has no common factor with recoverySeedInterval.
const gatewaySeedInterval = 3

// addGateways adds machines named g1, g2, after the controllers. Each is a node that gets a new id and
// an unused disk at every start.
func (w *world) addGateways(count int) {
	for i := range count {
		name := "g" + strconv.Itoa(i+1)
		n := &node{machine: w.addMachine(name), world: w, rack: name}
		n.stopProcess = n.stopNode
		n.startProcess = func() {
			n.disk = &disk{nodeID: w.allocateID() | protocol.GatewayIDFlag}
			w.gatewaysByID[n.disk.nodeID] = n
			n.startNode()
		}
		w.gateways = append(w.gateways, n)
	}
}

func (p *nodeProcess) isGateway() bool {
	return protocol.IsGateway(p.disk.nodeID)
}

// listForwarders returns the machines that accept client requests.
func (w *world) listForwarders() []*node {
	return slices.Concat(w.nodes, w.gateways)
}

func (w *world) findForwarder(id protocol.NodeID) *node {
	if protocol.IsGateway(id) {
		return w.gatewaysByID[id]
	}
	return w.nodesByID[id]
}

func (w *world) listControllerMachines() []*machine {
	return w.machines[len(w.nodes) : len(w.nodes)+len(w.controllers)]
}

// injectGatewayFault ignores the target node, except as the other end of a link.
func (w *world) injectGatewayFault(target *node) {
	gateway := drawElement(w.scheduler, w.gateways...)
	switch w.random.IntN(7) {
	case 0:
		w.restartMachine(gateway.machine, nil)
	case 1:
		w.pauseMachine(gateway.machine)
	case 2:
		w.partitionMachine(gateway.machine, w.listControllerMachines())
	case 3:
		w.partitionMachine(gateway.machine, w.machines)
	case 4:
		w.partitionMachine(gateway.machine, []*machine{target.machine})
	case 5:
		w.delayLinks(gateway)
	default:
		w.resetConnections(gateway)
	}
}

// resumeGatewaySession opens the session of a gateway that has an incarnation, without an entry. The real
// leader also refuses a gateway that is ahead of it; here the gateway ignores such a leader's states.
func (c *controllerProcess) resumeGatewaySession(s *session) {
	c.sessions[s.record.Id] = s
	c.sendState(s)
}

// findGatewayProblem returns why a gateway is not idle with the latest state, or "".
func (w *world) findGatewayProblem() string {
	for _, n := range w.gateways {
		if p := n.running; p.state == nil || p.state.Version != w.checker.state.Version || p.plane.HasTimers() {
			return "gateway " + n.name + " is not idle, or lacks the latest state"
		}
	}
	return ""
}

// countStateOnlyOnGateways records that a gateway knows of a planned handoff that no node knows of.
func (w *world) countStateOnlyOnGateways() {
	for shard := range w.checker.state.IterateShards {
		hasHandoff := func(n *node) bool {
			return n.running.state.GetShard(shard.Id).GetConfigVersion() == shard.ConfigVersion && shard.SuccessorCopyId != 0
		}
		if slices.ContainsFunc(w.gateways, hasHandoff) && !slices.ContainsFunc(w.nodes, hasHandoff) {
			w.countEvent("handoff known only to gateways")
		}
	}
}

// loseStatesFromNextHandoff runs until a planned handoff commits, for at most a second. From then on the
// controllers reach only some gateways, and often no node.
func (w *world) loseStatesFromNextHandoff() {
	w.onHandoff = func() {
		w.onHandoff = nil
		allNodes := uint32(1)<<len(w.nodes) - 1
		mask := drawElement(w.scheduler, allNodes, w.random.Uint32N(allNodes)) | drawElement(w.scheduler, uint32(0), 0, 1)<<w.gateways[0].index
		for _, m := range w.listControllerMachines() {
			m.blockedTargets = mask
		}
	}
	for deadline := w.now + time.Second; w.onHandoff != nil && w.now < deadline; {
		w.runFor(w.latency)
	}
	w.onHandoff = nil
}

// putGatewayWritesInDoubt loses a gateway's first attempts or their replies, and requires that its retries succeed.
func (w *world) putGatewayWritesInDoubt() {
	if len(w.gateways) == 0 || w.drawBool(0.5) {
		return
	}
	gateway := drawElement(w.scheduler, w.gateways...)
	w.partitionSides([]*machine{gateway.machine}, w.machines[:len(w.nodes)], time.Hour)
	w.scheduleEvent(w.drawDuration(maxStateLossDuration), nil, func() {
		gateway.blockedTargets = 0
		for _, n := range w.nodes {
			n.blockedTargets = 0
			n.resetConnectionTo(gateway)
		}
	})
	if problem := w.probeShards([]*node{gateway}); problem != "" {
		reportViolation("P5", "without a controller majority, after lost messages: %s", problem)
	}
}
