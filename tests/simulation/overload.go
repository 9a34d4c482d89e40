package simulation

import (
	"time"

	"syncset/internal/core/dataplane"
)

const (
	// bytesPerCPUUnit of a received frame cost as much CPU time as one client request.
	bytesPerCPUUnit = 256
	// maxFloodLength bounds the requests of one overload fault, which keeps a seed cheap.
	maxFloodLength = 200
)

// costs limit a node's throughput. The zero value is a node of unlimited capacity.
type costs struct {
	// requestCPUTime is spent on each client request, whether it is served or refused.
	requestCPUTime time.Duration
	// frameByteTime is how long each byte of a received frame occupies the node's link.
	frameByteTime time.Duration
	// entryDiskTime is added to an fsync for each entry that it writes.
	entryDiskTime time.Duration
	// syncDelay is added to each fsync.
	syncDelay time.Duration
	// retransmissionPpm is what the heartbeats report. It delays nothing.
	retransmissionPpm uint32
}

// processor is a process's only CPU.
type processor struct {
	// idleTime is when all work so far is done.
	idleTime time.Duration
	// unparsed holds client requests. The first one is on the CPU.
	unparsed []*dataplane.Request
}

// spendCPUTime calls run after the earlier work and cost.
func (p *nodeProcess) spendCPUTime(cost time.Duration, run func()) {
	now := p.world.now
	if p.cpu.idleTime = max(p.cpu.idleTime, now) + cost; p.cpu.idleTime == now {
		run()
	} else {
		p.scheduleEvent(p.cpu.idleTime-now, run)
	}
}

// submitRequest puts one request at a time on the CPU, so that frames pass waiting clients. A real node
// does that with its parsing permits.
func (p *nodeProcess) submitRequest(request *dataplane.Request) {
	p.dispatchEvent(func() {
		if p.cpu.unparsed = append(p.cpu.unparsed, request); len(p.cpu.unparsed) == 1 {
			p.parseNextRequest()
		}
	})
}

func (p *nodeProcess) parseNextRequest() {
	p.spendCPUTime(p.node.requestCPUTime, func() {
		p.handleInputs(dataplane.Inputs{Requests: p.cpu.unparsed[:1]}, nil)
		if p.cpu.unparsed = p.cpu.unparsed[1:]; len(p.cpu.unparsed) > 0 {
			p.parseNextRequest()
		}
	})
}

func (p *nodeProcess) getFrameCost(encoded []byte) time.Duration {
	return p.node.requestCPUTime*time.Duration(len(encoded))/bytesPerCPUUnit + p.node.frameByteTime*time.Duration(len(encoded))
}

// getSyncCost covers the entries that are not fsynced yet.
func (p *nodeProcess) getSyncCost() (cost time.Duration) {
	for _, record := range p.disk.unsynced {
		cost += p.node.entryDiskTime * time.Duration(len(record.entries))
	}
	return cost + p.node.syncDelay
}

// overloadNodes slows the CPU and the disk of target, or of every node, and offers more requests than
// they can then serve.
func (w *world) overloadNodes(target *node) {
	nodes, duration := drawElement(w.scheduler, []*node{target}, w.nodes), w.drawFaultDuration()
	slow := costs{requestCPUTime: w.drawSkewedDuration(10 * time.Millisecond), entryDiskTime: w.drawDuration(20 * time.Millisecond)}
	for _, n := range nodes {
		n.costs = slow
		w.scheduleRepair(duration, func() { n.costs = costs{} })
	}
	for range w.random.IntN(maxFloodLength) {
		w.scheduleEvent(w.drawDuration(duration/2), nil, func() {
			if w.isInjectingFaults {
				w.startRandomOperation(drawElement(w.scheduler, target, target, drawElement(w.scheduler, w.nodes...)))
			}
		})
	}
	w.countEvent("overload")
}
