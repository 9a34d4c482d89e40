package node

import (
	"context"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

var _ service.Backend = (*Node)(nil)

// requestPool holds requests whose Owner is the channel that signals their completion.
var requestPool = sync.Pool{New: func() any { return &dataplane.Request{Owner: make(chan struct{}, 1)} }}

var errorsByStatus = [...]error{
	dataplane.StatusRefused:            service.ErrOverloaded,
	dataplane.StatusCatalogUnconfirmed: service.ErrCatalogUnconfirmed,
}

// GetNodeID implements service.Backend.
func (n *Node) GetNodeID() protocol.NodeID {
	return n.local.Id
}

// GetLocalNode implements service.Backend.
func (n *Node) GetLocalNode() *protocol.Node {
	return n.local
}

// GetState implements service.Backend.
func (n *Node) GetState() *cluster.State {
	return n.published.Load().state
}

// GetStateChanged implements service.Backend.
func (n *Node) GetStateChanged() <-chan struct{} {
	return n.published.Load().changed
}

// GetLeaderName implements service.Backend.
func (n *Node) GetLeaderName() string {
	return n.control.GetLeaderName()
}

// ExecuteAdmin implements service.Backend.
func (n *Node) ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	response, err := n.control.ExecuteAdmin(ctx, request)
	if err == nil && response.Error == protocol.AdminError_ADMIN_ERROR_NONE && !request.GetGetStatus() && !request.GetGetStateVersion() {
		n.waitUntilStateIsSaved(ctx)
	}
	return response, err
}

// AcquirePermit implements service.Backend.
func (n *Node) AcquirePermit() {
	n.permits.requests.acquirePermit()
}

// AcquireConnectionPermit implements service.Backend.
func (n *Node) AcquireConnectionPermit() {
	n.permits.connections.acquirePermit()
}

// Execute implements service.Backend. A call that is in progress at Close never returns, since
// shutdown must not release a write.
func (n *Node) Execute(requests []protocol.Request, timeout time.Duration) error {
	return n.executeRequest(requests, timeout, false)
}

// ExecuteWithCatalogCheck implements service.Backend.
func (n *Node) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	return n.executeRequest(requests, timeout, true)
}

func (n *Node) executeRequest(requests []protocol.Request, timeout time.Duration, checksCatalog bool) error {
	if n.GetState() == nil || n.health.isStopping.Load() {
		return service.ErrNotReady
	}
	if len(requests) == 0 && !checksCatalog {
		return nil
	}
	startTime, request := time.Now(), requestPool.Get().(*dataplane.Request)
	defer requestPool.Put(request)
	request.Parts, request.Timeout, request.ChecksCatalog = requests, timeout, checksCatalog
	n.loop.postRequest(request)
	<-request.Owner.(chan struct{})
	request.Parts = nil
	if request.Status == dataplane.StatusCompleted && len(requests) > 0 {
		n.options.Recorder.ObserveRequest(request.WriteCount, request.ReadCount, time.Since(startTime))
	}
	n.permits.responses.acquirePermit() // Thousands of requests can complete at once, and their responses would fill the run queue.
	return errorsByStatus[request.Status]
}

func (l *eventLoop) CompleteRequest(request *dataplane.Request) {
	if request.Status == dataplane.StatusCompleted {
		l.load.observeLatency(request.Latency)
	}
	request.Owner.(chan struct{}) <- struct{}{}
}
