package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/stateexchange"
	"syncset/internal/core/witness"
)

// idleTickInterval separates the ticks of a node without timers.
const idleTickInterval = 500 * time.Millisecond

// node is a storage machine.
type node struct {
	*machine
	world *world
	rack  string
	disk  *disk
	// image is an earlier state of disk, or nil.
	image         *disk
	isDiskStalled bool
	isDiskFull    bool
	// running is nil while the node is down.
	running *nodeProcess
}

// nodeProcess drives one Host and one Forwarder, and performs their effects.
type nodeProcess struct {
	*process
	world     *world
	node      *node
	disk      *disk
	host      *replication.Host
	forwarder *forwarding.Forwarder
	exchange  *stateexchange.Exchange
	verifier  *witness.Verifier

	// state is the latest one that the Host has. It is nil before the registration.
	state       *cluster.State
	incarnation uint64
	client      controlClient
	isStopping  bool
	// appendTerm is the term of the Append that the Host is handling, or zero.
	appendTerm uint64

	isFlushScheduled, isTickScheduled bool
	isSyncing                         bool
	// The next fsync covers requestedBatch, which ends with record number requestedRecordCount.
	requestedBatch       uint64
	requestedRecordCount int
}

func (w *world) addNode(name, rack string) {
	n := &node{machine: w.addMachine(name), world: w, rack: rack}
	n.startProcess, n.stopProcess = n.startNode, n.stopNode
	n.replaceDisk()
	w.nodes = append(w.nodes, n)
}

// replaceDisk gives a stopped node an empty data directory, and with it a new id.
func (n *node) replaceDisk() {
	n.disk, n.image = &disk{nodeID: n.world.allocateID()}, nil
	n.world.nodesByID[n.disk.nodeID] = n
}

func (n *node) startNode() {
	w := n.world
	n.process = &process{scheduler: w.scheduler, clockOffset: w.drawDuration(time.Hour) - w.now}
	p := &nodeProcess{process: n.process, world: w, node: n, disk: n.disk}
	n.running = p
	p.host = replication.NewHost(n.disk.nodeID, w.options.host, p, n.disk.listRecoveredCopies(w.drawBool(0.5)))
	p.forwarder = forwarding.NewForwarder(w.options.forwarder, p)
	p.exchange = stateexchange.NewExchange(n.disk.nodeID, p)
	p.verifier = witness.NewVerifier(n.disk.nodeID, p)
	for _, stored := range n.disk.copies {
		if stored.isCorrupt {
			p.scheduleDamageDetection(stored.id)
		}
	}
	p.startClient()
	p.runIdleTicks()
	p.runEngineFlushes()
}

// stopNode crashes the process. A prefix of its unsynced log records may survive.
func (n *node) stopNode(isSilent bool) {
	w, p := n.world, n.running
	if w.options.keepsUnsyncedPrefix {
		n.disk.syncRecords(w.random.IntN(len(n.disk.unsynced)+1), w.checker)
	}
	if !isSilent {
		p.closeSession()
		for _, peer := range w.nodes {
			if peer != n {
				n.resetConnectionTo(peer)
			}
		}
	}
	p.hasCrashed = true
	n.process, n.running, n.disk = nil, nil, n.disk.cloneDurableState()
}

// resetConnectionTo tells peer that its connection to n has ended.
func (n *node) resetConnectionTo(peer *node) {
	id := n.disk.nodeID
	n.world.sendMessage(n.machine, peer.machine, connectionReset{}, func() {
		p := peer.running
		p.handleInput(func() {
			p.host.HandlePeerDown(id)
			p.forwarder.HandlePeerDown(id)
		})
	})
}

// handleInput passes one input to the state machines. Inputs that arrive before a delayed flush form
// one batch.
func (p *nodeProcess) handleInput(input func()) {
	p.host.SetTime(p.getTime())
	p.host.SetBusy(p.node.isDiskFull)
	p.forwarder.SetTime(p.getTime())
	p.verifier.SetTime(p.getTime())
	input()
	switch {
	case p.isFlushScheduled:
	case p.world.drawBool(p.world.options.batchRate):
		p.isFlushScheduled = true
		p.scheduleEvent(p.world.drawDuration(2*time.Millisecond), p.flushOutputs)
	default:
		p.flushOutputs()
	}
}

func (p *nodeProcess) flushOutputs() {
	p.isFlushScheduled = false
	p.host.Flush()
	p.verifier.Flush()
	if !p.isTickScheduled && (p.host.HasTimers() || p.forwarder.HasTimers() || p.verifier.HasTimers()) {
		p.isTickScheduled = true
		p.scheduleEvent(p.world.options.tickInterval, func() {
			p.isTickScheduled = false
			p.fireTimers()
		})
	}
}

func (p *nodeProcess) fireTimers() {
	p.handleInput(func() {
		p.host.Tick()
		p.forwarder.Tick()
		p.verifier.Tick()
	})
}

func (p *nodeProcess) runIdleTicks() {
	p.scheduleEvent(idleTickInterval, func() {
		p.fireTimers()
		p.runIdleTicks()
	})
}

// sendToPeer delivers a message to whichever process of the node with that id runs at its arrival.
func (p *nodeProcess) sendToPeer(to protocol.NodeID, body any, handle func(receiver *nodeProcess)) {
	target := p.world.nodesByID[to]
	p.world.sendMessage(p.node.machine, target.machine, body, func() {
		if receiver := target.running; receiver.disk.nodeID == to {
			receiver.handleInput(func() { handle(receiver) })
		}
	})
}

func (p *nodeProcess) SendAppend(to protocol.NodeID, message *protocol.Append) {
	sent := *message
	sent.Entries = slices.Clone(sent.Entries)
	p.sendToPeer(to, &sent, func(receiver *nodeProcess) {
		receiver.appendTerm = sent.Term
		receiver.host.HandleAppend(p.disk.nodeID, &sent)
		receiver.appendTerm = 0
	})
}

func (p *nodeProcess) SendAppendReply(to protocol.NodeID, message *protocol.AppendReply) {
	sent := *message
	p.world.checker.checkAppendReply(p, &sent)
	p.sendToPeer(to, &sent, func(receiver *nodeProcess) { receiver.host.HandleAppendReply(&sent) })
}

func (p *nodeProcess) SendAttempt(to protocol.NodeID, message *protocol.Attempt) {
	sent := *message
	p.world.checker.recordAttempt(&sent)
	p.sendToPeer(to, &sent, func(receiver *nodeProcess) { receiver.host.HandleAttempt(p.disk.nodeID, &sent) })
}

func (p *nodeProcess) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	sent := *message
	p.sendToPeer(to, &sent, func(receiver *nodeProcess) { receiver.forwarder.HandleAttemptReply(&sent) })
}

func (p *nodeProcess) CompleteCall(call *forwarding.Call) {
	p.world.completeOperation(call.Owner.(*operation))
}

func (p *nodeProcess) RaiseAlarm(description string) {
	p.world.countEvent("alarm")
	if !p.world.checker.hasAcceptedDataLoss {
		reportViolation("P2", "node %s raised an alarm within the fault model: %s", p.node.name, description)
	}
}
