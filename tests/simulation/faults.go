package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// maxFaultDuration bounds one outage, partition or stall.
const maxFaultDuration = 4 * time.Second

// fault is one kind of injected failure. A fault on the control plane ignores the target node.
type fault struct {
	name   string
	inject func(w *world, target *node)
}

// restartFaults together produce messages that outlive their sender's incarnation.
var restartFaults = []fault{
	{"node crash", func(w *world, n *node) { w.restartMachine(n.machine, nil) }},
	{"old disk", (*world).rollBackNode},
	{"slow links", (*world).delayLinks},
}

var indexDeletionFault = fault{"index deletion", func(w *world, _ *node) { w.operator.indexGeneration++ }}

var allFaults = slices.Concat(restartFaults, []fault{
	{"crash of all nodes", (*world).crashAllNodes},
	{"graceful stop", (*world).stopGracefully},
	{"node pause", func(w *world, n *node) { w.pauseMachine(n.machine) }},
	{"clock jump", func(w *world, _ *node) { w.advanceClock(drawElement(w.scheduler, w.machines...)) }},
	{"node partition", func(w *world, n *node) { w.partitionMachine(n.machine, w.machines) }},
	{"partition from nodes", func(w *world, n *node) { w.partitionMachine(n.machine, w.machines[:len(w.nodes)]) }},
	{"partition from controllers", func(w *world, n *node) { w.partitionMachine(n.machine, w.listControllerMachines()) }},
	{"link failure", func(w *world, n *node) {
		w.partitionMachine(n.machine, []*machine{drawElement(w.scheduler, w.nodes...).machine})
	}},
	{"network split", (*world).splitNetwork},
	{"partition with the leader", (*world).partitionWithLeader},
	{"connection reset", (*world).resetConnections},
	{"overload", (*world).overloadNodes},
	{"disk stall", func(w *world, n *node) { w.setTemporarily(&n.isDiskStalled) }},
	{"disk full", func(w *world, n *node) { w.setTemporarily(&n.isDiskFull) }},
	{"empty disk", func(w *world, n *node) { w.restartMachine(n.machine, n.replaceDisk) }},
	{"damaged copy", (*world).corruptCopy},
	{"read errors", (*world).failReadsTemporarily},
	{"controller crash", func(w *world, _ *node) { w.restartMachine(w.drawController().machine, nil) }},
	{"controller pause", func(w *world, _ *node) { w.pauseMachine(w.drawController().machine) }},
	{"controller partition", func(w *world, _ *node) { w.partitionMachine(w.drawController().machine, w.listControllerMachines()) }},
	{"controller majority loss", (*world).crashControllerMajority},
	{"old controller disk", func(w *world, _ *node) { w.rollBackController(drawElement(w.scheduler, w.controllers...)) }},
	{"drain", func(w *world, n *node) { w.operator.drainedNode = drawElement(w.scheduler, n, n, nil) }},
	{"replica count change", func(w *world, _ *node) { w.operator.replicaCount = w.options.drawReplicaCount(w.scheduler) }},
	{"retention change", func(w *world, _ *node) { w.operator.retention = drawRetention(w.scheduler) }},
	{"upgrade finalization", func(w *world, _ *node) { w.operator.finalizesUpgrade = true }},
	indexDeletionFault,
})

func (w *world) runFaults() {
	w.scheduleEvent(w.drawDuration(2*w.options.faultInterval), nil, func() {
		if w.isInjectingFaults {
			w.injectFault(w.drawTarget())
			w.runFaults()
		}
	})
}

// drawTarget prefers a node that holds a primary.
func (w *world) drawTarget() *node {
	for shard := range w.checker.state.IterateShards {
		if primary := shard.GetPrimary(); primary != nil && w.drawBool(0.3) {
			return w.nodesByID[primary.NodeId]
		}
	}
	return drawElement(w.scheduler, w.nodes...)
}

func (w *world) injectFault(target *node) {
	if !w.isInjectingFaults || len(w.options.faults) == 0 {
		return
	}
	w.saveImages()
	w.lastFaultTime = w.now
	chosen := drawElement(w.scheduler, w.options.faults...)
	w.writeTrace("FAULT %s target=%s", chosen.name, target.name)
	chosen.inject(w, target)
}

// triggerFault may inject a fault right after a membership step of source, where uniformly timed
// faults rarely land.
func (w *world) triggerFault(source *node) {
	if w.isInjectingFaults && w.drawBool(w.options.triggerRate) {
		target := drawElement(w.scheduler, source, drawElement(w.scheduler, w.nodes...))
		w.scheduleEvent(w.drawSkewedDuration(50*time.Millisecond), nil, func() { w.injectFault(target) })
	}
}

// triggerControllerFault may roll back or isolate a controller right after it voted or proposed.
func (w *world) triggerControllerFault(source *controller) {
	if !w.isInjectingFaults || !w.drawBool(w.options.controllerTriggerRate) {
		return
	}
	w.scheduleEvent(w.drawDuration(3*w.latency), nil, func() {
		if !w.isInjectingFaults {
			return
		}
		if w.drawBool(0.5) {
			w.partitionMachine(source.machine, w.listControllerMachines())
		}
		w.rollBackController(drawElement(w.scheduler, source, drawElement(w.scheduler, w.controllers...)))
	})
}

// saveImages renews some of the disk images that rollbacks restore.
func (w *world) saveImages() {
	const renewalRate = 0.2
	for _, n := range w.nodes {
		if n.image == nil || w.drawBool(renewalRate) {
			n.image = n.disk.cloneDurableState()
		}
	}
	for _, c := range w.controllers {
		if w.drawBool(renewalRate) {
			c.image = c.disk
		}
	}
}

func (w *world) drawFaultDuration() time.Duration {
	if w.drawBool(w.options.shortFaultRate) {
		return w.drawSkewedDuration(maxFaultDuration / 8)
	}
	return w.drawDuration(maxFaultDuration >> w.random.IntN(3))
}

// drawController prefers the leader.
func (w *world) drawController() *controller {
	if leader := w.findLeader(); leader != nil && w.drawBool(0.7) {
		return leader.controller
	}
	return drawElement(w.scheduler, w.controllers...)
}

func (w *world) startMachine(m *machine) {
	if m.process == nil {
		w.writeTrace("%s starts", m.name)
		m.startProcess()
	}
}

func (w *world) stopMachine(m *machine, isSilent bool) {
	if m.process != nil {
		w.writeTrace("%s crashes silently=%t", m.name, isSilent)
		m.stopProcess(isSilent)
	}
}

// restartMachine crashes the machine, calls changeDisk if it is not nil, and starts the machine later.
func (w *world) restartMachine(m *machine, changeDisk func()) {
	w.stopMachine(m, w.drawBool(0.4))
	if changeDisk != nil {
		changeDisk()
	}
	w.scheduleRepair(w.drawFaultDuration(), func() { w.startMachine(m) })
}

func (w *world) crashAllNodes(*node) {
	for _, n := range w.nodes {
		w.restartMachine(n.machine, nil)
	}
}

func (w *world) crashControllerMajority(*node) {
	for _, index := range w.random.Perm(len(w.controllers))[:len(w.controllers)/2+1] {
		w.restartMachine(w.controllers[index].machine, nil)
	}
}

func (w *world) stopGracefully(n *node) {
	if p := n.running; p != nil {
		p.isStopping = true
		w.scheduleEvent(w.drawDuration(time.Second), nil, func() {
			if !p.hasCrashed {
				w.restartMachine(n.machine, nil)
			}
		})
	}
}

func (w *world) pauseMachine(m *machine) {
	if p := m.process; p != nil {
		w.writeTrace("%s pauses", m.name)
		p.isPaused = true
		w.scheduleEvent(w.drawFaultDuration(), nil, func() {
			w.writeTrace("%s resumes", m.name)
			p.resumeEvents()
		})
	}
}

func (w *world) advanceClock(m *machine) {
	if m.process != nil {
		const year = 365 * 24 * time.Hour
		w.jumpClock(m, w.drawSkewedDuration(drawElement(w.scheduler, time.Minute, time.Minute, year)))
	}
}

func (w *world) jumpClock(m *machine, jump time.Duration) {
	if m.process.clockOffset += jump; jump > 0 && jump <= maxUndetectableClockJump {
		w.checker.undetectableJumpTotal += jump
	} else if jump > 0 && m.index < len(w.nodes) {
		if jump > maxUndetectableNodeJump {
			jump = w.options.plane.MaxClockStep // A node with timers shortens the step to this.
		}
		w.checker.nodeJumpTotal += jump
	}
}

func (w *world) setTemporarily(flag *bool) {
	*flag = true
	w.scheduleRepair(w.drawFaultDuration(), func() { *flag = false })
}

// scheduleRepair ends a temporary fault, unless stopFaults has ended it first. A later repair would
// undo part of a permanent fault.
func (w *world) scheduleRepair(delay time.Duration, repair func()) {
	w.scheduleEvent(delay, nil, func() {
		if w.isInjectingFaults {
			repair()
		}
	})
}

// blockLinks loses all messages from sources to targets for duration.
func (w *world) blockLinks(sources, targets []*machine, duration time.Duration) {
	var mask uint32
	for _, target := range targets {
		mask |= 1 << target.index
	}
	for _, source := range sources {
		w.writeTrace("%s cannot reach machines %b for %v", source.name, mask, duration)
		source.blockedTargets |= mask
		w.scheduleRepair(duration, func() { source.blockedTargets &^= mask })
	}
}

// partitionSides separates two sets of machines, in one direction or in both.
func (w *world) partitionSides(first, second []*machine, duration time.Duration) {
	direction := w.random.IntN(4)
	if direction != 0 {
		w.blockLinks(first, second, duration)
	}
	if direction != 1 {
		w.blockLinks(second, first, duration)
	}
}

func (w *world) partitionMachine(m *machine, others []*machine) {
	w.partitionSides([]*machine{m}, others, w.drawFaultDuration())
}

func (w *world) splitNetwork(*node) {
	machines := slices.Clone(w.machines)
	w.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	boundary := 1 + w.random.IntN(len(machines)-1)
	w.partitionSides(machines[:boundary], machines[boundary:], w.drawFaultDuration())
}

// partitionWithLeader leaves a node with only a controller that is about to be deposed.
func (w *world) partitionWithLeader(n *node) {
	isolated := []*machine{n.machine, w.drawController().machine}
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(isolated, m) })
	w.partitionSides(isolated, others, w.drawFaultDuration())
}

// delayLinks delays all messages from the node, or from a controller, to a random set of machines.
func (w *world) delayLinks(n *node) {
	source := drawElement(w.scheduler, n.machine, n.machine, w.drawController().machine)
	source.slowTargets, source.extraDelay = w.random.Uint32(), w.drawDuration(maxLateDelay>>w.random.IntN(5))
	w.writeTrace("%s reaches machines %b after %v", source.name, source.slowTargets%(1<<len(w.machines)), source.extraDelay)
	w.scheduleEvent(w.drawDuration(time.Second), nil, func() { source.slowTargets = 0 })
}

func (w *world) resetConnections(n *node) {
	if p := n.running; p != nil && !p.isPaused && w.drawBool(0.3) {
		p.openSession()
	}
	for _, peer := range w.listForwarders() {
		if peer != n && w.drawBool(0.5) {
			n.resetConnectionTo(peer)
			peer.resetConnectionTo(n)
		}
	}
}

func (w *world) corruptCopy(n *node) {
	if len(n.disk.copies) == 0 {
		return
	}
	n.markCorrupt(drawElement(w.scheduler, n.disk.copies...))
}

func (n *node) corruptAllCopies() {
	for _, stored := range n.disk.copies {
		n.markCorrupt(stored)
	}
}

func (n *node) markCorrupt(stored *storedCopy) {
	n.world.writeTrace("copy %d on %s is corrupt", stored.id, n.name)
	stored.isCorrupt, stored.isRepairable = true, false
	if n.running != nil {
		n.running.scheduleDamageDetection(stored.id)
	}
}

// failReadsTemporarily makes the intact copies of one node, or of all, count as damaged for a while.
func (w *world) failReadsTemporarily(n *node) {
	for _, affected := range drawElement(w.scheduler, []*node{n}, w.nodes) {
		affected.failReads()
		w.scheduleEvent(w.drawDuration(3*time.Second), nil, affected.endReadErrors)
	}
}

func (n *node) failReads() {
	n.world.writeTrace("reads on %s fail", n.name)
	for _, stored := range n.disk.copies {
		if !stored.isCorrupt && stored.getLastDurable().SeqNo > 0 {
			if stored.isCorrupt, stored.isRepairable = true, true; n.running != nil {
				n.running.scheduleDamageDetection(stored.id)
			}
		}
	}
}

func (n *node) endReadErrors() {
	for _, stored := range n.disk.copies {
		stored.isCorrupt = stored.isCorrupt && !stored.isRepairable
	}
}

// rollBackNode restores the node's image, unless one of its shards has another old disk or
// the index may have a single copy. Both are outside the fault model.
func (w *world) rollBackNode(n *node) {
	others := slices.DeleteFunc(slices.Clone(w.oldNodes), func(old *node) bool { return old == n || w.areMembersVerified(old) })
	if w.options.minReplicaCount == 0 || slices.ContainsFunc(others, func(old *node) bool { return w.sharesUnverifiedShard(old, n) }) {
		w.restartMachine(n.machine, nil)
		return
	}
	if w.oldNodes = append(others, n); slices.ContainsFunc(others, w.hasAnyCopy) && w.hasAnyCopy(n) {
		w.countEvent("old disks in different shards")
	}
	n.wasRolledBack = true
	w.countEvent("node rolled back")
	w.writeTrace("%s gets an old disk", n.name)
	w.restartMachine(n.machine, func() { n.disk = n.image.cloneDurableState() })
}

// areMembersVerified reports whether the node's current process has had all of its members verified.
func (w *world) areMembersVerified(n *node) bool {
	return n.isRegistered() && !w.hasShard(n.hasUnverifiedCopy)
}

func (w *world) sharesUnverifiedShard(old, other *node) bool {
	return w.hasShard(func(shard *protocol.Shard) bool { return old.hasUnverifiedCopy(shard) && other.hasCopy(shard) })
}

func (w *world) hasAnyCopy(n *node) bool {
	return w.hasShard(n.hasCopy)
}

func (w *world) hasShard(condition func(*protocol.Shard) bool) bool {
	return slices.ContainsFunc(slices.Collect(w.checker.state.IterateShards), condition)
}

func (n *node) isRegistered() bool {
	return n.running != nil && n.running.state != nil
}

// hasCopy includes an unlisted copy, which a cluster recovery can use.
func (n *node) hasCopy(shard *protocol.Shard) bool {
	return slices.ContainsFunc(slices.Concat(shard.InSync, shard.Recovering), func(listed *protocol.Copy) bool { return listed.NodeId == n.disk.nodeID }) ||
		slices.ContainsFunc(n.disk.copies, func(stored *storedCopy) bool { return stored.shard == shard.Id })
}

// hasUnverifiedCopy counts every copy until the node's process has registered, because an addition of an earlier one can still commit.
func (n *node) hasUnverifiedCopy(shard *protocol.Shard) bool {
	if !n.isRegistered() {
		return n.hasCopy(shard)
	}
	return slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return member.NodeId == n.disk.nodeID && n.world.checker.findProcess(member.NodeId, member.VerifiedIncarnation) == nil
	})
}

// rollBackController restores the controller's image, unless it is the only controller or another one
// has not caught up from its own.
func (w *world) rollBackController(c *controller) {
	old := w.oldController
	if len(w.controllers) == 1 || (old != nil && old != c && !old.isCaughtUp()) || w.hasSeveralOldControllers() {
		w.restartMachine(c.machine, nil)
		return
	}
	w.oldController = c
	w.countEvent("controller rolled back")
	w.writeTrace("%s gets an old disk", c.name)
	w.restartMachine(c.machine, func() { c.disk = c.image })
}

// stopFaults ends every fault. Messages that are already late stay in flight.
func (w *world) stopFaults() {
	w.writeTrace("FAULTS STOP")
	w.isInjectingFaults, w.networkFaults = false, networkFaults{}
	w.healPartitions()
	for _, n := range w.nodes {
		n.isDiskStalled, n.isDiskFull, n.costs = false, false, costs{}
		if n.running != nil && n.running.isStopping {
			w.stopMachine(n.machine, false)
		}
	}
	for _, m := range w.machines {
		w.startMachine(m)
		m.process.resumeEvents()
	}
	// A drain can finish only if the other nodes can hold all copies in distinct racks.
	if w.options.rackCount < len(w.nodes) || len(w.nodes) <= w.operator.replicaCount+1 {
		w.operator.drainedNode = nil
	}
	w.operator.acceptsDataLoss = true
}
