package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"syncset/internal/core/admission"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
	"syncset/internal/core/relay"
	"syncset/internal/core/replication"
	"syncset/internal/core/witness"
	"syncset/internal/engine"
)

const (
	tickInterval     = 10 * time.Millisecond
	idleTickInterval = time.Second
	// maxClockStep bounds how far one iteration advances the machines' clock while they wait for
	// something, so that a process that was paused or starved does not blame its peers.
	maxClockStep = 100 * time.Millisecond
)

// eventLoop owns the state machines. Everything but the inbox is confined to its goroutine.
type eventLoop struct {
	inbox
	node      *Node
	admission *admission.Controller
	host      *replication.Host
	forwarder *forwarding.Forwarder
	verifier  *witness.Verifier
	router    *relay.Router
	links     *linkTable
	gate      batchGate
	workers   *workerPool
	load      loadMonitor

	now      time.Duration
	wallTime time.Time

	// iterationStart is getUptime at the start of the running iteration, or zero between two.
	iterationStart atomic.Int64

	taken   inputs
	decoded protocol.Frame
	syncs   []pendingSync
}

type pendingSync struct {
	batch     uint64
	startTime time.Time
}

func newEventLoop(n *Node) *eventLoop {
	l := &eventLoop{node: n, wallTime: time.Now()}
	l.initialize()
	l.gate.maxInterval = n.options.MaxBatchInterval
	l.links, l.workers = newLinkTable(l), newWorkerPool(n)
	l.admission = admission.NewController(n.options.MaxQueueDelay, l)
	l.forwarder = forwarding.NewForwarder(forwarding.NewDefaultOptions(), l)
	l.verifier = witness.NewVerifier(n.GetNodeID(), l)
	l.router = relay.NewRouter(n.GetNodeID(), n.options.FailureTimeout, l)
	return l
}

func (l *eventLoop) recoverCopies(recovered []replication.RecoveredCopy) {
	nodeOptions, options := &l.node.options, replication.NewDefaultOptions()
	options.FailureTimeout, options.TombstoneRetention = nodeOptions.FailureTimeout, nodeOptions.TombstoneRetention
	options.MaxPendingSize = int(nodeOptions.MemoryBudget * pendingMemoryPercent / 100)
	options.MaxShardPendingSize = min(options.MaxShardPendingSize, options.MaxPendingSize/2)
	l.host = replication.NewHost(l.node.GetNodeID(), options, l, recovered)
}

// queryLoop runs query on the event loop and waits for its result. It returns the zero value if the
// node is closed first.
func queryLoop[Result any](l *eventLoop, query func() Result) (result Result) {
	results := make(chan Result, 1)
	l.postFunction(func() { results <- query() })
	select {
	case result = <-results:
	case <-l.node.ctx.Done():
	}
	return result
}

func (l *eventLoop) run() {
	ticker := time.NewTicker(idleTickInterval)
	defer ticker.Stop()
	gateTimer := time.NewTimer(0)
	defer gateTimer.Stop()
	hasTimers := false
	for {
		isTick := false
		select {
		case <-l.wakeup:
		case <-gateTimer.C:
		case <-ticker.C:
			isTick = true
		case <-l.node.ctx.Done():
			return
		}
		if l.load.isSingleThreaded.Load() {
			// A woken goroutine runs next. Yielding lets the other runnable ones add their inputs first.
			runtime.Gosched()
		}
		l.advanceClock(hasTimers)
		wasHolding := l.gate.isHolding()
		l.gate.beginIteration(l.now)
		l.processInputs()
		if isTick {
			l.fireTimers()
		}
		l.flushOutputs()
		l.iterationStart.Store(0)
		if isHolding := l.gate.isHolding(); isHolding && !wasHolding {
			gateTimer.Reset(l.gate.openTime - l.now)
		} else if wasHolding && !isHolding {
			gateTimer.Stop()
		}
		if l.gate.isHolding() {
			l.deferRequests()
		}

		needsTimers := l.host.HasTimers() || l.forwarder.HasTimers() || l.verifier.HasTimers() || l.admission.HasTimers()
		if needsTimers && !hasTimers {
			hasTimers = true
			ticker.Reset(tickInterval)
		} else if !needsTimers && hasTimers && isTick {
			hasTimers = false
			ticker.Reset(idleTickInterval)
		}
	}
}

func (l *eventLoop) advanceClock(hasTimers bool) {
	wallTime := time.Now()
	step := wallTime.Sub(l.wallTime)
	if hasTimers {
		step = min(step, maxClockStep)
	}
	l.now, l.wallTime = l.now+step, wallTime
	l.iterationStart.Store(getUptime(wallTime))
	l.admission.SetTime(l.now, l.node.turns.requests.getDelay())
	l.host.SetTime(l.now)
	l.forwarder.SetTime(l.now)
	l.verifier.SetTime(l.now)
	l.router.SetTime(l.now)
}

func (l *eventLoop) processInputs() {
	l.swapInputs(&l.taken)
	l.host.SetBusy(l.node.engine.GetPressure() != engine.PressureNone || l.node.health.isDiskFull.Load())
	if batch := l.taken.syncedBatch; batch != 0 {
		l.observeSync(batch)
		l.host.HandleLogSynced(batch)
	}
	for _, frame := range l.taken.frames {
		l.processFrame(frame.from, frame.payload)
		l.router.HandleFrame(frame.from, frame.relay, hasReplies(&l.decoded))
	}
	for _, function := range l.taken.functions {
		function()
	}
	for _, job := range l.taken.jobs {
		l.host.HandleJobDone(job)
	}
	for _, group := range l.taken.groups {
		l.admitGroup(group)
	}
	l.admission.Flush()
	l.releaseRequests()
	l.taken.reset()
}

func (l *eventLoop) observeSync(batch uint64) {
	duration := l.wallTime.Sub(l.syncs[0].startTime)
	for len(l.syncs) > 0 && l.syncs[0].batch <= batch {
		l.syncs = l.syncs[:copy(l.syncs, l.syncs[1:])]
	}
	l.node.options.Recorder.ObserveFsync(duration)
	if l.node.health.observeSync(l.wallTime, duration) {
		l.node.options.Logger.Warn("the disk is slow; reporting it as stalled", "sync_duration", duration)
		l.node.background.Go(l.node.probeSlowDisk)
	}
}

func (l *eventLoop) processFrame(from protocol.NodeID, payload []byte) {
	frame := &l.decoded
	if err := frame.Decode(payload); err != nil {
		l.node.options.Logger.Error("dropped a frame", "from", from, "error", err)
		return
	}
	for i := range frame.Appends {
		l.host.HandleAppend(from, &frame.Appends[i])
	}
	for i := range frame.AppendReplies {
		l.host.HandleAppendReply(&frame.AppendReplies[i])
	}
	for i := range frame.Attempts {
		l.gate.attempts = append(l.gate.attempts, heldAttempt{from, frame.Attempts[i]})
	}
	for i := range frame.AttemptReplies {
		l.forwarder.HandleAttemptReply(&frame.AttemptReplies[i])
	}
	for _, probe := range frame.CatalogProbes {
		l.verifier.HandleProbe(from, probe)
	}
}

func (l *eventLoop) fireTimers() {
	l.links.releaseIdleBuffers()
	l.router.Tick()
	l.host.Tick()
	l.tickForwarder()
	l.verifier.Tick()
}

// flushOutputs delivers this node's messages to itself until there are none, then sends one frame per
// peer and starts the jobs.
func (l *eventLoop) flushOutputs() {
	for isFlushed := false; ; isFlushed = true {
		hadJobs := l.workers.runCachedJobs()
		payload := l.links.takeLocalFrame()
		if payload == nil && !hadJobs && isFlushed {
			break
		}
		l.processFrame(l.links.nodeID, payload)
		l.admission.Flush()
		l.releaseRequests()
		l.host.Flush()
	}
	l.verifier.Flush()
	l.links.sendFrames()
	l.workers.dispatchJobs()
}
