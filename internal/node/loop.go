package node

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"syncset/internal/background"
	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
	"syncset/internal/resources"
	"syncset/internal/service/feedwatch"
	"syncset/internal/transport"
)

// overloadDuration bridges the gaps in a backlog of requests, which arrive in bursts.
const overloadDuration = time.Second

var processStartTime = time.Now()

// getUptime converts now to nanoseconds on the monotonic clock, which a clock jump does not affect.
func getUptime(now time.Time) int64 {
	return int64(now.Sub(processStartTime))
}

// iterationObserver runs on the event loop, before and after each iteration.
type iterationObserver interface {
	// beginIteration may complete inputs.
	beginIteration(now time.Time, inputs *dataplane.Inputs)
	endIteration()
}

// eventLoop drives a Plane, and implements dataplane.Driver. plane and taken are confined to its goroutine.
type eventLoop struct {
	environment
	plane    *dataplane.Plane
	mesh     *transport.Mesh
	control  *client.Client
	permits  *permitScheduler
	observer iterationObserver
	watchers *feedwatch.Registry

	taken            inputs
	snapshots        snapshotCache
	replicationPeers atomic.Pointer[[]protocol.NodeID]
	// overloadEndTime is the uptime until which IsOverloaded holds.
	overloadEndTime atomic.Int64
}

func (l *eventLoop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for timerTime := time.Duration(0); ; {
		select {
		case <-l.inbox.wakeup:
		case <-timer.C:
			timerTime = 0
		case <-l.tasks.ctx.Done():
			return
		}
		if l.load.isSingleThreaded.Load() {
			// A woken goroutine runs next. Yielding lets the other runnable ones add their inputs first.
			runtime.Gosched()
		}
		wakeTime := l.runIteration()
		if wakeTime != timerTime {
			timerTime = wakeTime
			timer.Reset(wakeTime - time.Duration(getUptime(time.Now())))
		}
	}
}

// runIteration returns the uptime at which the next iteration is due without any input.
func (l *eventLoop) runIteration() time.Duration {
	l.inbox.swapInputs(&l.taken)
	l.taken.IsShortOfCPU = l.control.IsShortOfCPU()
	l.taken.HasRequestBacklog = l.permits.hasRequestBacklog()
	now := time.Now() // No input that followed a pause may get a time from before it.
	l.taken.LeaderTimeMs = l.control.GetLeaderTime(now).UnixMilli()
	l.observer.beginIteration(now, &l.taken.Inputs)
	l.plane.Step(time.Duration(getUptime(now)), &l.taken.Inputs)
	for _, function := range l.taken.functions {
		function(l.plane)
	}
	l.plane.Tick()
	wakeTime, defersRequests := l.plane.Flush()
	if l.taken.HasRequestBacklog || l.plane.IsLimited() {
		l.overloadEndTime.Store(getUptime(now.Add(overloadDuration)))
	}
	l.taken.reset()
	l.observer.endIteration()
	if defersRequests {
		l.inbox.deferRequests()
	}
	return wakeTime
}

// IsOverloaded implements service.Backend.
func (n *Node) IsOverloaded() bool {
	return getUptime(time.Now()) < n.loop.overloadEndTime.Load()
}

// applyState publishes state and applies it to the copies in one step. Other goroutines call it, and wait for that.
func (l *eventLoop) applyState(state *cluster.State, incarnation uint64, changed []protocol.ShardID, isFull bool) {
	queryPlane(l.inbox, func(plane *dataplane.Plane) bool {
		l.states.publishState(state)
		plane.ApplyState(state, incarnation, changed, isFull)
		l.replicationPeers.Store(new(plane.Copies.ListPeerNodes()))
		return true
	})
}

// isReplicationPeer selects the dials that must not wait behind those for forwarding, since a delay
// of the failure timeout would remove a copy.
func (l *eventLoop) isReplicationPeer(id protocol.NodeID) bool {
	peers := l.replicationPeers.Load()
	return peers != nil && slices.Contains(*peers, id)
}

func (l *eventLoop) CompleteRequest(request *dataplane.Request) {
	if request.Status == dataplane.StatusCompleted {
		l.load.observeLatency(request.Latency)
	}
	request.Owner.(chan struct{}) <- struct{}{}
}

func (l *eventLoop) SendToController(message *protocol.NodeMessage) {
	if report := message.LatencyReport; len(report.GetPeers()) > 0 {
		background.ObserveLogSize(resources.IOLog.GetTotalSize())
		background.ObserveWriteLatency(linkmonitor.GetWriteLatency(report, l.plane.GetNodeID()), l.options.MaxQueueDelay)
	}
	l.control.Send(message)
}

func (l *eventLoop) ReportShardChange(shard protocol.ShardID) {
	l.watchers.ReportChange(shard)
}

func (l *eventLoop) ReportMalformedFrame(from protocol.NodeID, err error) {
	l.options.Logger.Error("dropped a frame", "from", from, "error", err)
}
