package forwarding

import (
	"slices"
	"time"

	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
)

const (
	// updateSizeEstimate is what an update counts toward MaxBatchSize for the stored document that the
	// primary has to load.
	updateSizeEstimate = 8 << 10
	// maxTimeoutShift bounds the doubling of AttemptTimeout.
	maxTimeoutShift = 3
)

// Call is one request in progress.
type Call struct {
	Request  *protocol.Request
	Deadline time.Duration
	// SendDeadline, unless zero, is the deadline on the driver's clock, which includes pauses. No attempt of a write is sent after it.
	SendDeadline time.Duration
	Class        flowcontrol.Class
	// IsRefused is set if the call ended while it waited for its first credit.
	IsRefused bool
	// Owner is for the driver's use.
	Owner any

	index int
	// The current batch is Request.Writes[batchStart:batchEnd].
	batchStart, batchEnd int
	requestNumber        uint64
	credit               flowcontrol.Credit
	// isLargeWrite means that the current batch has at least minLargeWriteSize bytes.
	isLargeWrite bool
	// sharesBackoff means that the call waits in the sharedBackoff of its shard.
	sharesBackoff bool
	// returnedSize is the size of the results' sources.
	returnedSize int
	// inDoubtSince is the config_version of the batch's first attempt that may have been executed.
	inDoubtSince uint64

	// attemptNumber is zero while no attempt is in flight, and probeNumber while no connection probe is.
	attemptNumber, probeNumber       uint64
	node                             protocol.NodeID
	incarnation, term, configVersion uint64

	retryTime, backoff       time.Duration
	timeoutCount             int
	isOverloaded             bool
	overloadTime, submitTime time.Duration
}

// startNextBatch sends the next writes. Batches are consecutive, which keeps each key's writes in order.
func (f *Forwarder) startNextBatch(call *Call) {
	if call.Request.Read == nil {
		call.batchStart, call.inDoubtSince = call.batchEnd, 0
		call.backoff, call.timeoutCount, call.isOverloaded = 0, 0, false
		if call.batchStart == len(call.Request.Writes) {
			f.completeCall(call)
			return
		}
		f.selectBatch(call)
	}
	f.sendAttempt(call)
}

// selectBatch extends the empty current batch to its size limit, and then to the end of an atomic group.
func (f *Forwarder) selectBatch(call *Call) {
	writes, maxSize := call.Request.Writes, f.options.MaxBatchSize
	if call.Class == flowcontrol.ClassUpload {
		maxSize = min(maxSize, f.scheduler.GetUploadBatchSize())
	}
	for size := 0; call.batchEnd < len(writes) && size < maxSize; call.batchEnd++ {
		if size += writes[call.batchEnd].GetSize(); writes[call.batchEnd].Action == protocol.ActionUpdate {
			size += updateSizeEstimate
		}
	}
	for writes[call.batchEnd-1].ContinuesGroup() {
		call.batchEnd++
	}
}

func (f *Forwarder) sendAttempt(call *Call) {
	shard := f.resolveShard(call.Request.Shard)
	if shard == nil {
		f.failCall(call, protocol.OutcomeIndexDeleted)
		return
	}
	// The client may have repeated the write elsewhere during a pause, and deleted the document since.
	if call.SendDeadline != 0 && f.driverTime >= call.SendDeadline && call.Request.Read == nil {
		if call.isOverloaded {
			f.failCall(call, protocol.OutcomeOverloaded)
		} else {
			f.failCall(call, protocol.OutcomeUnavailable)
		}
		return
	}
	call.term, call.configVersion = shard.PrimaryTerm, shard.ConfigVersion
	node := f.state.FindPrimaryNode(shard)
	writes, size := call.Request.Writes[call.batchStart:call.batchEnd], call.Request.Read.GetSize()
	for i := range writes {
		size += writes[i].GetSize()
	}
	// A state from another node can list this node as down while it is still a primary.
	if node == nil || !node.IsAlive && node.Incarnation != f.incarnation && !f.probeDownPrimary(call, shard, node) || !f.effects.CanSend(node.Id, size) {
		f.scheduler.Release(&call.credit)
		call.isOverloaded = false
		f.scheduleRetry(call)
		return
	}
	if call.node, call.incarnation = node.Id, node.Incarnation; !f.isConfirmed(node) {
		f.scheduler.Release(&call.credit)
		call.isOverloaded = false
		f.probeConnection(call)
		return
	}
	if call.isLargeWrite = len(writes) > 0 && size >= minLargeWriteSize; f.awaitsSharedBackoff(call) {
		f.scheduler.Release(&call.credit)
		f.scheduleRetry(call)
		return
	}
	call.credit.IsInDoubt, call.credit.IsContinuation = call.inDoubtSince != 0, call.batchStart > 0
	if !f.scheduler.Acquire(&call.credit, size, call.countOperations()) {
		return // Flush sends it.
	}
	f.lastNumber++
	call.attemptNumber = f.lastNumber
	// A primary that has forgotten a higher request number cannot answer a retry, so a batch takes a new number unless an
	// earlier attempt may have been executed. A read keeps its first, so that a retry can join a running scan.
	if call.requestNumber == 0 || call.Request.Read == nil && call.inDoubtSince == 0 {
		call.requestNumber = call.attemptNumber
	}
	f.startAttemptTimer(call)
	f.advanceSharedBackoff(call)
	f.inFlight[call.attemptNumber] = call
	f.outgoingAttempt = protocol.Attempt{
		Request: protocol.RequestID{Origin: f.origin, Number: call.requestNumber},
		Number:  call.attemptNumber, Shard: shard.Id, Term: call.term,
		PrimaryIncarnation: node.Incarnation, InDoubtSince: call.inDoubtSince,
		Writes: writes, Read: f.addReadTimeout(call),
	}
	f.effects.SendAttempt(node.Id, &f.outgoingAttempt)
}

// GetCreditWait returns how long the call's attempts have waited for the scheduler.
func (c *Call) GetCreditWait() time.Duration {
	return c.credit.GetTotalWait()
}

// countOperations returns the number of operations in the current batch.
func (c *Call) countOperations() int {
	if read := c.Request.Read; read != nil {
		return max(1, len(read.Keys))
	}
	return c.batchEnd - c.batchStart
}

func (f *Forwarder) startAttemptTimer(call *Call) {
	call.retryTime = f.now + f.options.AttemptTimeout<<min(call.timeoutCount, maxTimeoutShift)
}

func (c *Call) isAwaitingReply() bool {
	return c.attemptNumber != 0 || c.probeNumber != 0
}

func (f *Forwarder) endAttempt(call *Call) {
	delete(f.inFlight, call.attemptNumber)
	delete(f.inFlight, call.probeNumber)
	call.attemptNumber, call.probeNumber = 0, 0
	f.scheduler.Release(&call.credit)
}

// abandonAttempt stops waiting for the probe and the attempt in flight, if any. The attempt may still be executed.
func (f *Forwarder) abandonAttempt(call *Call) {
	if call.attemptNumber != 0 && call.inDoubtSince == 0 && call.Request.Read == nil {
		call.inDoubtSince = call.configVersion
	}
	if call.isAwaitingReply() {
		f.endAttempt(call)
	}
}

func (f *Forwarder) handleRefusal(call *Call, reply *protocol.AttemptReply) {
	if reply.IsFenced {
		call.inDoubtSince = 0
	}
	if !call.isOverloaded {
		call.overloadTime = f.now
	}
	call.isOverloaded = reply.Status == protocol.AttemptOverloaded
	f.scheduleRetry(call)
	f.joinSharedBackoff(call)
}

func (f *Forwarder) scheduleRetry(call *Call) {
	call.backoff = min(max(2*call.backoff, f.options.MinBackoff), f.options.MaxBackoff)
	call.retryTime = f.now + call.backoff
	// A refusal that is certain is worth more than a last attempt that the deadline would cut off.
	if call.Deadline-call.retryTime < f.options.MaxBackoff && call.inDoubtSince == 0 {
		call.retryTime = call.Deadline
	}
}

// completeBatch stores a batch's results. Nothing is sent after an unknown outcome, since that write
// could not be ordered with later ones.
func (f *Forwarder) completeBatch(call *Call, results []protocol.WriteResult) {
	for i := range results {
		results[i].LimitSource(&call.returnedSize)
		if !call.Request.ReserveResult(2 * len(results[i].Source)) { // The response holds a second copy.
			results[i].Source = nil
		}
	}
	copy(call.Request.WriteResults[call.batchStart:call.batchEnd], results)
	if slices.ContainsFunc(results, func(result protocol.WriteResult) bool { return result.Outcome == protocol.OutcomeUnknown }) {
		call.batchStart = call.batchEnd
		f.failCall(call, protocol.OutcomeUnavailable)
		return
	}
	f.startNextBatch(call)
}

// failCall gives outcome to all unfinished writes, except those of a batch that may be applied.
func (f *Forwarder) failCall(call *Call, outcome protocol.Outcome) {
	f.scheduler.Release(&call.credit)
	f.abandonAttempt(call)
	call.Request.ReadResult = protocol.ReadResult{Outcome: outcome}
	first := call.batchStart
	if call.inDoubtSince != 0 {
		first = call.batchEnd
	}
	for i := first; i < len(call.Request.Writes); i++ {
		call.Request.WriteResults[i].Outcome = outcome
	}
	f.completeCall(call)
}

func (f *Forwarder) completeCall(call *Call) {
	f.leaveSharedBackoff(call)
	lastIndex := len(f.calls) - 1
	moved := f.calls[lastIndex]
	moved.index, f.calls[call.index] = call.index, moved
	f.calls[lastIndex] = nil
	f.calls = f.calls[:lastIndex]
	f.effects.CompleteCall(call)
}
