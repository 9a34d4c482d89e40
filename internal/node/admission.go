package node

import (
	"fmt"
	"time"

	"syncset/internal/core/admission"
	"syncset/internal/service"
)

const (
	// A request with more than maxInteractiveOperationCount writes is a bulk request.
	maxInteractiveOperationCount = 16
	// No bulk request is started while an earlier one has waited maxBulkDelay for the bulk window.
	maxBulkDelay = 2 * time.Second
	// A bulk window of at most maxTickedBulkWindow writes is refilled only once per tick.
	maxTickedBulkWindow = 192
)

var errQueueTimeout = fmt.Errorf("%w: the request timed out in the admission queue", service.ErrOverloaded)

// The event loop implements admission.Effects.

func (l *eventLoop) IsBlocked(owner any) bool {
	group := owner.(*callGroup)
	if delay, _ := l.forwarder.GetBulkDelays(); group.isBulk && delay > maxBulkDelay {
		return true
	}
	for i := range group.requests {
		if request := &group.requests[i]; request.Read == nil && l.forwarder.IsShardOverloaded(request.Shard) {
			return true
		}
	}
	return false
}

func (l *eventLoop) StartRequest(owner any, ticket admission.Ticket) {
	group := owner.(*callGroup)
	group.ticket, l.gate.groups = ticket, append(l.gate.groups, group)
}

func (l *eventLoop) RefuseRequest(owner any, hasExpired bool) {
	err := service.ErrOverloaded
	if hasExpired {
		err = errQueueTimeout
	}
	owner.(*callGroup).done <- err
}

func (l *eventLoop) admitGroup(group *callGroup) {
	group.deadline = l.now + group.timeout
	if len(group.requests) == 0 { // A catalog check alone only joins the node's next round.
		l.StartRequest(group, admission.Ticket{})
		return
	}
	l.admission.Submit(admission.Request{
		IsInteractive: len(group.requests) == 1 && group.operationCount <= maxInteractiveOperationCount,
		Shard:         group.requests[0].Shard, OperationCount: group.operationCount, Timeout: group.timeout, Owner: group,
	})
}

// tickForwarder applies the current bulk window. It closes a small one between ticks, because any window
// that is refilled on each reply keeps the logs syncing all the time, which doubles a single write's latency.
func (l *eventLoop) tickForwarder() {
	unstartedDelay, startedDelay := l.forwarder.GetBulkDelays()
	bulkWindow := l.admission.Tick(max(unstartedDelay, startedDelay))
	l.forwarder.SetBulkWindow(bulkWindow)
	l.forwarder.Tick()
	if bulkWindow <= maxTickedBulkWindow {
		l.forwarder.SetBulkWindow(0)
	}
}
