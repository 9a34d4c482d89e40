// Package forwarding sends requests to their primaries and retries them, so that a client sees a
// failover as latency and each write is applied at most once. docs/protocol.md specifies it.
//
// A Forwarder is driven from one goroutine: SetTime, then input methods, then Flush, and Tick every few
// milliseconds while HasTimers is true.
package forwarding

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
)

// stalledCallAge is the age from which a call leads to Effects.CompareStates, and the interval of that.
const stalledCallAge = 200 * time.Millisecond

// Effects performs a Forwarder's I/O. No method may block or call back into the Forwarder.
type Effects interface {
	// CanSend reports whether the connection to node has space for an attempt of size bytes.
	CanSend(node protocol.NodeID, size int) bool
	// SendAttempt must copy what it keeps. The destination may be this node.
	SendAttempt(to protocol.NodeID, attempt *protocol.Attempt)
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
	// CompareStates reports the nodes of shards whose calls are stalled. The cause may be an outdated
	// cluster state, here or there. It takes ownership of nodes.
	CompareStates(nodes []protocol.NodeID)
	// CompleteCall reports that the call's results are final. The Forwarder no longer refers to it.
	CompleteCall(call *Call)
}

// Options holds a Forwarder's timeouts and limits. None of them affects safety.
type Options struct {
	// AttemptTimeout is how long the first attempt may stay unanswered. It doubles with each repetition.
	AttemptTimeout time.Duration
	// MinBackoff and MaxBackoff bound the exponential delay after a refusal.
	MinBackoff, MaxBackoff time.Duration
	// OverloadTimeout is how long a shard may refuse a call as overloaded before the call fails.
	OverloadTimeout time.Duration
	// MaxBatchSize bounds one attempt. A larger request is sent as consecutive batches.
	MaxBatchSize int
}

// NewDefaultOptions returns the production options.
func NewDefaultOptions() Options {
	return Options{
		AttemptTimeout: time.Second, MinBackoff: 2 * time.Millisecond, MaxBackoff: 64 * time.Millisecond,
		OverloadTimeout: 2 * time.Second, MaxBatchSize: 1 << 20,
	}
}

// Forwarder owns the requests that one node has received from clients.
type Forwarder struct {
	options         Options
	scheduler       *flowcontrol.Scheduler
	effects         Effects
	now, driverTime time.Duration
	state           *cluster.State
	isGateway       bool
	// handoffs is used only on a gateway.
	handoffs      map[protocol.ShardID]*handoff
	primaryProbes map[protocol.ShardID]*primaryProbe
	// confirmedIncarnations has the nodes that need no connection probe.
	confirmedIncarnations map[protocol.NodeID]uint64
	// sharedBackoffs has the shards that refuse large writes.
	sharedBackoffs map[protocol.ShardID]*sharedBackoff
	// origin is the process's first incarnation, and incarnation its current one.
	origin, incarnation uint64
	// lastNumber numbers both requests and attempts.
	lastNumber uint64

	calls []*Call
	// inFlight maps the numbers of a call's latest attempt and of its connection probe to the call.
	inFlight        map[uint64]*Call
	outgoingAttempt protocol.Attempt
	// unresponsiveNodes have left an attempt unanswered since the last report to the control plane.
	unresponsiveNodes  []protocol.NodeID
	nextReportTime     time.Duration
	nextComparisonTime time.Duration
}

// NewForwarder returns a Forwarder. ApplyState must precede the first Submit.
func NewForwarder(nodeID protocol.NodeID, options Options, scheduler *flowcontrol.Scheduler, effects Effects) *Forwarder {
	return &Forwarder{
		options: options, scheduler: scheduler, effects: effects, inFlight: map[uint64]*Call{}, primaryProbes: map[protocol.ShardID]*primaryProbe{},
		isGateway: protocol.IsGateway(nodeID), handoffs: map[protocol.ShardID]*handoff{}, confirmedIncarnations: map[protocol.NodeID]uint64{},
		sharedBackoffs: map[protocol.ShardID]*sharedBackoff{},
	}
}

// SetTime sets the monotonic time of the following inputs.
func (f *Forwarder) SetTime(now time.Duration) {
	f.now = now
	f.scheduler.SetTime(now)
}

// SetDriverTime sets the clock of Call.SendDeadline.
func (f *Forwarder) SetDriverTime(driverTime time.Duration) {
	f.driverTime = driverTime
}

// ApplyState installs a newer cluster state and retries the calls whose primary has changed.
func (f *Forwarder) ApplyState(state *cluster.State, incarnation uint64) {
	if f.state, f.incarnation = state, incarnation; f.origin == 0 {
		f.origin = incarnation
	}
	f.forgetRecordedHandoffs()
	f.deleteObsoleteProbes()
	f.redirectCalls()
}

func (f *Forwarder) redirectCalls() {
	f.visitCalls(func(call *Call) {
		if call.credit.IsQueued() {
			return
		}
		shard := f.resolveShard(call.Request.Shard)
		if shard.GetPrimaryTerm() != call.term || (call.attemptNumber == 0 && shard.GetConfigVersion() != call.configVersion) {
			f.abandonAttempt(call)
			call.backoff = 0
			f.sendAttempt(call)
		}
	})
}

// Submit starts a call, whose Request, Deadline and Class are set and whose other fields are zero.
func (f *Forwarder) Submit(call *Call) {
	call.index, call.submitTime, f.calls = len(f.calls), f.now, append(f.calls, call)
	call.credit = flowcontrol.Credit{Owner: call, Client: call.Request.ResultBudget, Deadline: call.Deadline, Shard: call.Request.Shard, Class: call.Class}
	if request := call.Request; request.Read == nil {
		request.WriteResults = append(request.WriteResults[:0], make([]protocol.WriteResult, len(request.Writes))...)
	}
	f.startNextBatch(call)
}

// Flush sends the attempts whose credits are available.
func (f *Forwarder) Flush() {
	f.scheduler.Flush((*schedulerEffects)(f))
}

// schedulerEffects implements flowcontrol.Effects.
type schedulerEffects Forwarder

func (e *schedulerEffects) GrantCredit(credit *flowcontrol.Credit) {
	(*Forwarder)(e).sendAttempt(credit.Owner.(*Call))
}

func (e *schedulerEffects) RefuseCredit(credit *flowcontrol.Credit) {
	call := credit.Owner.(*Call)
	call.IsRefused = call.requestNumber == 0
	(*Forwarder)(e).failCall(call, protocol.OutcomeOverloaded)
}

// HandleAttemptReply processes a primary's reply. It keeps the reply's results.
func (f *Forwarder) HandleAttemptReply(reply *protocol.AttemptReply) {
	call := f.inFlight[reply.Number]
	if reply.Origin != f.origin {
		return
	}
	if call == nil {
		f.handleProbeReply(reply)
		return
	}
	if reply.Status != protocol.AttemptInDoubt {
		f.confirmedIncarnations[call.node] = call.incarnation
	}
	if reply.Number == call.probeNumber {
		f.handleConnectionProbeReply(call, reply)
		return
	}
	if reply.Status == protocol.AttemptCompleted {
		f.scheduler.Complete(&call.credit)
		f.endSharedBackoff(call)
	}
	if reply.Status == protocol.AttemptInDoubt {
		delete(f.confirmedIncarnations, call.node)
		f.abandonAttempt(call)
	} else {
		f.endAttempt(call)
	}
	switch {
	case reply.Status != protocol.AttemptCompleted:
		f.handleRefusal(call, reply)
	case call.Request.Read != nil:
		call.Request.SetReadResult(reply.ReadResult)
		f.completeCall(call)
	default:
		f.completeBatch(call, reply.WriteResults)
	}
}

// HandlePeerDown reports that messages to or from node may have been lost.
func (f *Forwarder) HandlePeerDown(node protocol.NodeID) {
	delete(f.confirmedIncarnations, node)
	for _, call := range f.calls {
		if call.isAwaitingReply() && call.node == node {
			f.MarkUnresponsive(node)
			f.abandonAttempt(call)
			f.scheduleRetry(call)
		}
	}
}

// HasTimers reports whether any call or report is pending.
func (f *Forwarder) HasTimers() bool {
	return len(f.calls) > 0 || len(f.unresponsiveNodes) > 0
}

// Tick retries and expires the calls that are due.
func (f *Forwarder) Tick() {
	if len(f.handoffs) > 0 {
		f.redirectCalls() // It repeats the probes for calls that wait for a silent old primary.
	}
	f.scheduler.Tick((*schedulerEffects)(f))
	f.visitCalls(func(call *Call) {
		switch {
		case f.hasOverloadExpired(call):
			f.failCall(call, protocol.OutcomeOverloaded)
		case f.now >= call.Deadline || f.isAbandoned(call):
			f.failCall(call, protocol.OutcomeUnavailable)
		case f.now >= call.retryTime && call.isAwaitingReply():
			f.handleAttemptTimeout(call)
		case f.now >= call.retryTime && !call.credit.IsQueued():
			f.sendAttempt(call)
		}
	})
	f.reportStalledCalls()
	if len(f.unresponsiveNodes) > 0 && f.now >= f.nextReportTime {
		f.effects.SendToController(&protocol.NodeMessage{UnresponsiveNodeIds: f.unresponsiveNodes})
		f.unresponsiveNodes, f.nextReportTime = nil, f.now+f.options.AttemptTimeout
	}
}

// isAbandoned reports whether a call that is due for a retry has lost its client, whose memory it would hold until
// the deadline. It then ends as it would at the deadline.
func (f *Forwarder) isAbandoned(call *Call) bool {
	budget := call.Request.ResultBudget
	return f.now >= call.retryTime && call.Request.Age+f.now-call.submitTime >= protocol.MinAbandonedRequestAge && !call.credit.IsQueued() && budget != nil && budget.IsDisconnected()
}

// hasOverloadExpired ends a wait for credit or for an overloaded shard before the deadline if the refusal
// is certain. An attempt that the deadline cuts off would have an unknown outcome.
func (f *Forwarder) hasOverloadExpired(call *Call) bool {
	isQueued := call.credit.IsQueued()
	if f.now >= call.Deadline || call.attemptNumber != 0 || call.inDoubtSince != 0 {
		return f.now >= call.Deadline && (isQueued || call.isOverloaded)
	}
	return isQueued && 4*(call.Deadline-f.now) <= call.Deadline-call.submitTime ||
		call.isOverloaded && f.now-call.overloadTime >= f.options.OverloadTimeout
}

func (f *Forwarder) reportStalledCalls() {
	if f.now < f.nextComparisonTime {
		return
	}
	f.nextComparisonTime = f.now + stalledCallAge
	stalledShards := map[protocol.ShardID]bool{}
	var nodes []protocol.NodeID
	hasUnplacedShard := false
	for _, call := range f.calls {
		if id := call.Request.Shard; f.now-call.submitTime >= stalledCallAge && !stalledShards[id] {
			stalledShards[id] = true
			hasUnplacedShard = hasUnplacedShard || f.state.GetShard(id).GetPrimaryCopyId() == 0
			for listed := range f.state.GetShard(id).IterateCopies {
				nodes = append(nodes, listed.NodeId)
			}
		}
	}
	if hasUnplacedShard {
		nodes = slices.Collect(maps.Keys(f.state.Nodes))
	}
	if len(nodes) > 0 {
		slices.Sort(nodes)
		f.effects.CompareStates(slices.Compact(nodes))
	}
}

// MarkUnresponsive adds node to the next report to the control plane.
func (f *Forwarder) MarkUnresponsive(node protocol.NodeID) {
	if !slices.Contains(f.unresponsiveNodes, node) {
		f.unresponsiveNodes = append(f.unresponsiveNodes, node)
	}
}

// visitCalls lets visit complete the call that it is given.
func (f *Forwarder) visitCalls(visit func(*Call)) {
	for i := len(f.calls) - 1; i >= 0; i-- {
		visit(f.calls[i])
	}
}
