package dataplane

import (
	"time"

	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
)

// Status is the outcome of a Request as a whole.
type Status uint8

const (
	// StatusCompleted means that each part has its results.
	StatusCompleted Status = iota
	// StatusRefused means that no part was started, because of overload.
	StatusRefused
	// StatusCatalogUnconfirmed means that each part has its results, but the catalog check failed.
	StatusCatalogUnconfirmed
)

// Request is one client request. A driver may reuse it after Driver.CompleteRequest.
type Request struct {
	// Parts are admitted or refused together, and then forwarded to their primaries independently.
	Parts   []protocol.Request
	Timeout time.Duration
	// SendDeadline is that of forwarding.Call.
	SendDeadline time.Duration
	// ChecksCatalog also confirms that the node's state lists every index that has accepted a write.
	ChecksCatalog bool
	// Owner is for the driver's use.
	Owner any

	Status Status
	// WriteCount and ReadCount are the numbers of operations in Parts.
	WriteCount, ReadCount int
	// Latency excludes the waits for admission and for a batch. It is set unless the request was refused.
	Latency time.Duration

	deadline time.Duration
	ticket   flowcontrol.Ticket
	calls    []forwarding.Call
	// remainingCount is the number of incomplete calls and catalog checks.
	remainingCount int
}

func (r *Request) countOperations() {
	r.WriteCount, r.ReadCount = 0, 0
	for i := range r.Parts {
		r.WriteCount += len(r.Parts[i].Writes)
		if read := r.Parts[i].Read; read != nil {
			r.ReadCount += max(1, len(read.Keys))
		}
	}
}

func (r *Request) isAtomicGroup() bool {
	return len(r.Parts) == 1 && len(r.Parts[0].Writes) > 0 && r.Parts[0].Writes[0].ContinuesGroup()
}

func (p *Plane) submitRequest(request *Request) {
	request.countOperations()
	p.linkMonitor.AddLoad(1, 0)
	isLive := len(request.Parts) == 1 && request.WriteCount+request.ReadCount <= p.options.MaxLiveOperationCount
	request.deadline, request.ticket = p.now+request.Timeout, flowcontrol.Ticket{Owner: request, IsSmallRequest: isLive}
	if isLive {
		request.ticket.Shard = request.Parts[0].Shard
	}
	p.admission.Submit(&request.ticket, request.Timeout)
}

// startBatch starts the admitted requests and the held attempts if a batch is due, and the attempts that
// have got their credits.
func (p *Plane) startBatch() {
	if p.admission.StartBatch(len(p.heldAttempts)) {
		for i := range p.heldAttempts {
			p.startTiming(&p.heldAttempts[i])
			p.Copies.HandleAttempt(p.heldAttempts[i].from, &p.heldAttempts[i].attempt)
		}
		clear(p.heldAttempts)
		p.heldAttempts = p.heldAttempts[:0]
	}
	p.forwarder.Flush()
}

func (e *effects) RefuseRequest(ticket *flowcontrol.Ticket) {
	request := ticket.Owner.(*Request)
	request.Status = StatusRefused
	e.CompleteRequest(request)
}

func (e *effects) StartRequest(ticket *flowcontrol.Ticket) {
	request := ticket.Owner.(*Request)
	request.calls = append(request.calls[:0], make([]forwarding.Call, len(request.Parts))...)
	request.Status, request.remainingCount = StatusCompleted, len(request.Parts)
	// The last completion returns the request to the driver, possibly within Submit.
	parts, calls, deadline, sendDeadline := request.Parts, request.calls, request.deadline, request.SendDeadline
	isBulk := request.WriteCount > e.options.MaxLiveOperationCount && !request.isAtomicGroup()
	if request.ChecksCatalog {
		request.remainingCount++
		e.verifier.StartCheck(request, deadline)
	}
	for i := range parts {
		calls[i].Request, calls[i].Deadline, calls[i].IsBulk, calls[i].Owner = &parts[i], deadline, isBulk, request
		calls[i].SendDeadline = sendDeadline
		e.forwarder.Submit(&calls[i])
	}
}

func (e *effects) CompleteCall(call *forwarding.Call) {
	e.completePart(call.Owner.(*Request))
}

func (e *effects) CompleteCheck(owner any, isConfirmed bool) {
	request := owner.(*Request)
	if !isConfirmed {
		request.Status = StatusCatalogUnconfirmed
	}
	e.completePart(request)
}

func (p *Plane) completePart(request *Request) {
	if request.remainingCount--; request.remainingCount == 0 {
		clear(request.calls)
		if request.Latency = p.admission.Complete(&request.ticket); request.ticket.IsSmallRequest {
			p.credits.ObserveLiveLatency(request.Latency)
		}
		p.effects.CompleteRequest(request)
	}
}
