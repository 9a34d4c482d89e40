package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/engine"
)

// eventLoop drives the node's Plane. Everything but the inbox, snapshots and watchers is confined to its goroutine.
type eventLoop struct {
	inbox
	node      *Node
	plane     *dataplane.Plane
	workers   *workerPool
	load      loadMonitor
	snapshots snapshotCache
	watchers  shardWatchers

	// wallTime is the start of the running iteration.
	wallTime time.Time
	// iterationStart is getUptime of wallTime, or zero between two iterations.
	iterationStart atomic.Int64

	taken inputs
	syncs []pendingSync

	poller pollerProbe
	// While defersSync is set, SyncLog only records its batch in deferredBatch.
	defersSync    bool
	deferredBatch uint64
}

type pendingSync struct {
	batch     uint64
	startTime time.Time
}

func newEventLoop(n *Node) *eventLoop {
	l := &eventLoop{node: n, workers: newWorkerPool(n)}
	l.initialize()
	return l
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
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer l.poller.closePipe()
	for timerTime := time.Duration(0); ; {
		select {
		case <-l.wakeup:
		case <-timer.C:
			timerTime = 0
		case <-l.node.ctx.Done():
			return
		}
		if l.load.isPolling.Load() {
			l.pollPeriodically()
			l.defersSync = false
			l.startDeferredSync()
		}
		if l.load.isSingleThreaded.Load() {
			// A woken goroutine runs next. Yielding lets the other runnable ones add their inputs first.
			runtime.Gosched()
		}
		if wakeTime := l.runIteration(); wakeTime != timerTime {
			timerTime = wakeTime
			timer.Reset(wakeTime - time.Duration(getUptime(time.Now())))
		}
	}
}

// runIteration returns the uptime at which the next iteration is due without any input.
func (l *eventLoop) runIteration() time.Duration {
	l.wallTime = time.Now()
	uptime := getUptime(l.wallTime)
	l.iterationStart.Store(uptime)
	defer l.iterationStart.Store(0)

	l.swapInputs(&l.taken)
	l.taken.IsStorageBusy = !l.node.isGateway() && l.node.engine.GetPressure() != engine.PressureNone || l.node.health.isDiskFull.Load()
	l.taken.IsBatched = l.defersSync
	l.taken.IsShortOfCPU = l.node.control.IsShortOfCPU()
	if l.taken.SyncedBatch != 0 {
		l.observeSync(l.taken.SyncedBatch)
	}
	l.plane.Step(time.Duration(uptime), &l.taken.Inputs)
	for _, function := range l.taken.functions {
		function()
	}
	l.taken.reset()
	l.plane.Tick()
	wakeTime, defersRequests := l.plane.Flush()
	l.workers.dispatchJobs()
	if defersRequests {
		l.deferRequests()
	}
	return wakeTime
}

// startDeferredSync reports whether a sync was waiting.
func (l *eventLoop) startDeferredSync() bool {
	if l.deferredBatch == 0 {
		return false
	}
	l.syncs = append(l.syncs, pendingSync{l.deferredBatch, l.wallTime})
	l.load.hasSyncedLog.Store(true)
	l.node.log.Load().Sync(l.deferredBatch)
	l.deferredBatch = 0
	return true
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
