package node

import (
	"fmt"
	"sync"
	"time"

	"syncset/internal/core/admission"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

const (
	// A request with more than maxInteractiveOperationCount writes is a bulk request.
	maxInteractiveOperationCount = 16
	// New bulk requests are refused while earlier ones have been queued for maxBulkDelay.
	maxBulkDelay = 2 * time.Second
	// A bulk window of at most maxTickedBulkWindow writes is refilled only once per tick.
	maxTickedBulkWindow = 192
	// maxRefusalDelay is how long a refusal has a lower priority than new requests.
	maxRefusalDelay = time.Second
)

var errBulkBacklog = fmt.Errorf("%w: earlier bulk requests have been queued for over %s", service.ErrOverloaded, maxBulkDelay)

// admissionControl shares an admission.Controller among the HTTP handlers, so that a refusal never
// reaches the event loop.
type admissionControl struct {
	startTime  time.Time
	turns      *turnScheduler
	mutex      sync.Mutex
	controller *admission.Controller
}

func newAdmissionControl(maxQueueDelay time.Duration, turns *turnScheduler) *admissionControl {
	return &admissionControl{startTime: time.Now(), turns: turns, controller: admission.NewController(maxQueueDelay)}
}

// WaitForTurn implements service.Backend.
func (n *Node) WaitForTurn() {
	n.admission.turns.requests.waitForTurn(0)
}

// admitRequests returns the zero Ticket for requests that are large or have several shards.
func (a *admissionControl) admitRequests(
	now time.Time, requests []protocol.Request, operationCount int, timeout time.Duration,
) (ticket admission.Ticket, err error) {
	var isAdmitted bool
	a.mutex.Lock()
	if len(requests) == 1 && operationCount <= maxInteractiveOperationCount {
		// The wait for a turn counts as queueing.
		ticket, isAdmitted = a.controller.Admit(now.Sub(a.startTime)-a.turns.requests.getDelay(), requests[0].Shard)
	} else {
		isAdmitted = !a.controller.IsAtLimit()
	}
	a.mutex.Unlock()
	if !isAdmitted {
		a.turns.waitForRefusalTurn(min(maxRefusalDelay, timeout))
		err = service.ErrOverloaded
	}
	return ticket, err
}

func (a *admissionControl) completeRequests(now time.Time, ticket admission.Ticket) {
	if ticket != (admission.Ticket{}) {
		a.mutex.Lock()
		a.controller.Complete(now.Sub(a.startTime), ticket)
		a.mutex.Unlock()
	}
}

func (a *admissionControl) updateLimits(now time.Time, bulkDelay time.Duration) (bulkWindow int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.controller.Tick(now.Sub(a.startTime), bulkDelay)
}

// tickForwarder applies the current bulk window. It closes a small one between ticks, because any window
// that is refilled on each reply keeps the logs syncing all the time, which doubles a single write's latency.
func (l *eventLoop) tickForwarder() {
	unstartedDelay, startedDelay := l.forwarder.GetBulkDelays()
	bulkWindow := l.node.admission.updateLimits(l.wallTime, max(unstartedDelay, startedDelay))
	l.forwarder.SetBulkWindow(bulkWindow)
	l.forwarder.Tick()
	if bulkWindow <= maxTickedBulkWindow {
		l.forwarder.SetBulkWindow(0)
	}
}
