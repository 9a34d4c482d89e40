package dataplane

import (
	"time"

	"syncset/internal/core/admission"
)

const (
	// No bulk request is started while an earlier one has waited maxBulkDelay for the bulk window.
	maxBulkDelay = 2 * time.Second
	// A bulk window of at most maxTickedBulkWindow writes is refilled only once per tick.
	maxTickedBulkWindow = 192
)

func (e *effects) IsBlocked(owner any) bool {
	request := owner.(*Request)
	if delay, _ := e.forwarder.GetBulkDelays(); request.isBulk && delay > maxBulkDelay {
		return true
	}
	for i := range request.Parts {
		if part := &request.Parts[i]; part.Read == nil && e.forwarder.IsShardOverloaded(part.Shard) {
			return true
		}
	}
	return false
}

func (e *effects) StartRequest(owner any, ticket admission.Ticket) {
	request := owner.(*Request)
	request.ticket, e.batcher.requests = ticket, append(e.batcher.requests, request)
}

func (e *effects) RefuseRequest(owner any, hasExpired bool) {
	request := owner.(*Request)
	if request.Status = StatusRefused; hasExpired {
		request.Status = StatusExpired
	}
	e.CompleteRequest(request)
}

func (p *Plane) admitRequest(request *Request) {
	request.countOperations()
	request.deadline = p.now + request.Timeout
	request.isBulk = request.WriteCount > p.options.MaxLiveOperationCount && !request.isAtomicGroup()
	if len(request.Parts) == 0 { // A catalog check alone only joins the node's next round.
		p.effects.StartRequest(request, admission.Ticket{})
		return
	}
	operationCount := request.WriteCount + request.ReadCount
	p.admission.Submit(admission.Request{
		IsInteractive: len(request.Parts) == 1 && operationCount <= p.options.MaxLiveOperationCount,
		Shard:         request.Parts[0].Shard, OperationCount: operationCount, Timeout: request.Timeout, Owner: request,
	})
}

// tickForwarder applies the current bulk window. It closes a small one between ticks, because any window
// that is refilled on each reply keeps the logs syncing all the time, which doubles a single write's latency.
func (p *Plane) tickForwarder() {
	unstartedDelay, startedDelay := p.forwarder.GetBulkDelays()
	bulkWindow := p.admission.Tick(max(unstartedDelay, startedDelay))
	p.forwarder.SetBulkWindow(bulkWindow)
	p.forwarder.Tick()
	if bulkWindow <= maxTickedBulkWindow {
		p.forwarder.SetBulkWindow(0)
	}
}
