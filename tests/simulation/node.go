package simulation

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
)

// node is a storage machine, or a gateway.
type node struct {
	*machine
	world *world
	rack  string
	disk  *disk
	// image is an earlier state of disk, or nil.
	image         *disk
	isDiskStalled bool
	isDiskFull    bool
	// hasReportedFullDisk is never reset, since a leader can act on an old report.
	hasReportedFullDisk bool
	// wasRolledBack is never reset either: a copy of a deleted shard does not catch up.
	wasRolledBack bool
	costs
	// running is nil while the node is down.
	running *nodeProcess
}

// nodeProcess drives one Plane, and performs its effects.
type nodeProcess struct {
	*process
	world *world
	node  *node
	disk  *disk
	plane *dataplane.Plane
	cpu   processor

	// state is the latest one that the CopyManager has. It is nil before the registration.
	state       *cluster.State
	incarnation uint64
	client      controlClient
	isStopping  bool
	// queuedFrames have arrived since the last Flush.
	queuedFrames []*dataplane.Frame
	// taskOffset rotates the order of RunTasks.
	taskOffset int

	// wakeTime is the earliest pending wake-up on the process's clock, or zero.
	wakeTime                    time.Duration
	isFlushScheduled, isSyncing bool
	// The next fsync covers requestedBatch, which ends with record number requestedRecordCount.
	requestedBatch       uint64
	requestedRecordCount int
	// pendingMarks has the seq_nos that MarkCommitted has not made durable yet, or is nil.
	pendingMarks map[*storedCopy]uint64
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

// maxStripeCount is near the number of shards. Each process has its own count.
const maxStripeCount = 4

func (n *node) startNode() {
	w := n.world
	n.process = &process{scheduler: w.scheduler, clockOffset: w.drawDuration(time.Hour) - w.now}
	p := &nodeProcess{process: n.process, world: w, node: n, disk: n.disk}
	n.running = p
	options := w.options.plane
	options.StripeCount = 1 + int(uint64(n.process.clockOffset)%maxStripeCount)
	options.OnAttempt = w.checker.recordAttempt
	var storage dataplane.Storage
	if !p.isGateway() {
		storage = p
	}
	p.plane = dataplane.NewPlane(n.disk.nodeID, options, p, p, storage, n.disk.listRecoveredCopies(w.drawBool(0.5)))
	for _, stored := range n.disk.copies {
		if stored.isCorrupt {
			p.scheduleDamageDetection(stored.id)
		}
	}
	p.startClient()
	p.runEngineFlushes()
	p.runValidations()
	if w.options.maxRestoreDuration > 0 {
		p.runRestores(map[protocol.CopyID]bool{})
	}
}

// stopNode crashes the process. A prefix of its unsynced log records may survive.
func (n *node) stopNode(isSilent bool) {
	w, p := n.world, n.running
	if w.options.keepsUnsyncedPrefix {
		n.disk.syncRecords(w.random.IntN(len(n.disk.unsynced)+1), w.checker)
	}
	if !isSilent {
		p.closeSession()
		for _, peer := range w.listForwarders() {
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
		p.handleInput(func() { p.plane.HandlePeerDown(id) })
	})
}

func (p *nodeProcess) handleInput(input func()) {
	p.handleInputs(dataplane.Inputs{}, input)
}

// handleInputs steps the Plane, and then calls otherInput unless it is nil. Inputs that arrive before a
// delayed flush form one batch.
func (p *nodeProcess) handleInputs(inputs dataplane.Inputs, otherInput func()) {
	inputs.IsStorageBusy, inputs.IsShortOfCPU = p.node.isDiskFull, p.node.requestCPUTime > 0
	inputs.LeaderTimeMs = p.world.now.Milliseconds()
	if p.plane.Step(p.getTime(), &inputs); otherInput != nil {
		otherInput()
	}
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
	defer func() { p.queuedFrames = nil }()
	p.plane.Tick()
	if wakeTime, _ := p.plane.Flush(); p.wakeTime == 0 || wakeTime < p.wakeTime || p.wakeTime < p.getTime() {
		p.wakeTime = wakeTime
		p.scheduleEvent(max(0, wakeTime-p.getTime()), func() {
			if p.wakeTime == wakeTime {
				p.wakeTime = 0
				p.handleInput(nil)
			}
		})
	}
}

func (p *nodeProcess) CompleteRequest(request *dataplane.Request) {
	switch owner := request.Owner.(type) {
	case *operation:
		p.world.completeOperation(owner, request)
	case *feedRead:
		p.world.completeFeedRead(owner, request.Parts[0].ReadResult)
	case *catalogCheck:
		p.completeCatalogCheck(owner, request.Status == dataplane.StatusCompleted)
	}
}

func (p *nodeProcess) HasSession() bool {
	return p.client.isOpen
}

func (p *nodeProcess) InstallPeerState(state *cluster.State) {
	p.world.countEvent("state fetched from a node")
	incarnation := p.incarnation
	p.scheduleEvent(0, func() {
		if p.incarnation == incarnation {
			p.installState(state, incarnation, nil, true)
		}
	})
}

func (p *nodeProcess) RaiseAlarm(description string) {
	p.world.checker.checkAlarm(p, description)
}
