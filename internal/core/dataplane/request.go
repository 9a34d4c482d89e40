package dataplane

import (
	"time"

	"syncset/internal/core/admission"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
)

// Status is the outcome of a Request as a whole.
type Status uint8

const (
	// StatusCompleted means that each part has its results.
	StatusCompleted Status = iota
	// StatusRefused and StatusExpired mean that no part was started, because of overload. The first is
	// decided on arrival, and the second after a wait in the admission queue.
	StatusRefused
	StatusExpired
	// StatusCatalogUnconfirmed means that each part has its results, but the catalog check failed.
	StatusCatalogUnconfirmed
)

// Request is one client request. A driver may reuse it after Driver.CompleteRequest.
type Request struct {
	// Parts are admitted or refused together, and then forwarded to their primaries independently.
	Parts   []protocol.Request
	Timeout time.Duration
	// ChecksCatalog also confirms that the node's state lists every index that has accepted a write.
	ChecksCatalog bool
	// Owner is for the driver's use.
	Owner any

	Status Status
	// WriteCount and ReadCount are the numbers of operations in Parts.
	WriteCount, ReadCount int
	// Latency excludes the waits for admission and for a batch. It is set unless the request was refused.
	Latency time.Duration

	isBulk              bool
	deadline, startTime time.Duration
	ticket              admission.Ticket
	calls               []forwarding.Call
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

func (p *Plane) startRequest(request *Request) {
	// The last completion returns the request to the driver, possibly within Submit.
	request.calls = append(request.calls[:0], make([]forwarding.Call, len(request.Parts))...)
	parts, calls, deadline, isBulk := request.Parts, request.calls, request.deadline, request.isBulk
	request.Status, request.remainingCount, request.startTime = StatusCompleted, len(parts), p.now
	if request.ChecksCatalog {
		request.remainingCount++
		p.verifier.StartCheck(request, deadline)
	}
	for i := range parts {
		calls[i].Request, calls[i].Deadline, calls[i].IsBulk, calls[i].Owner = &parts[i], deadline, isBulk, request
		p.forwarder.Submit(&calls[i])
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
		request.Latency = p.now - request.startTime
		clear(request.calls)
		p.admission.Complete(request.ticket)
		p.batcher.observeLatency(request.Latency)
		p.effects.CompleteRequest(request)
	}
}
