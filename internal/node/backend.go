package node

import (
	"context"
	"slices"
	"sync"
	"time"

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

// waitUntilStateIsSaved lets an acknowledged change of users or settings survive the loss of all controllers.
// The control plane has committed the change, so a hung disk does not fail it. A gateway asks any live node.
func (n *Node) waitUntilStateIsSaved(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stateSaveInterval)
	defer cancel()
	state := n.GetState()
	for id, node := range state.Nodes {
		if id == n.GetNodeID() || protocol.IsGateway(n.GetNodeID()) && node.IsAlive {
			if _, err := n.queryNode(ctx, id, nodeQuery{SavedStateVersion: state.Version}); err == nil || ctx.Err() != nil {
				return
			}
		}
	}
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
	if n.GetState() == nil || n.isStopping.Load() {
		return service.ErrNotReady
	}
	if len(requests) == 0 && !checksCatalog {
		return nil
	}
	startTime, request := time.Now(), requestPool.Get().(*dataplane.Request)
	defer requestPool.Put(request)
	request.Parts, request.Timeout, request.ChecksCatalog = requests, timeout, checksCatalog
	n.inbox.postRequest(request)
	<-request.Owner.(chan struct{})
	request.Parts = nil
	if request.WriteCount > 0 && !n.load.hasClientWrite.Load() { // The load keeps the cache line shared.
		n.load.hasClientWrite.Store(true)
	}
	if request.Status == dataplane.StatusCompleted && len(requests) > 0 {
		n.options.Recorder.ObserveRequest(request.WriteCount, request.ReadCount, time.Since(startTime))
	}
	n.responses.acquirePermit() // Thousands of requests can complete at once, and their responses would fill the run queue.
	// The pooled request's next use reports this delay, which spares a second post to the event loop.
	request.DriverDelay = 0
	if request.Status == dataplane.StatusCompleted {
		request.DriverDelay = max(0, time.Since(startTime)-request.Latency)
	}
	return errorsByStatus[request.Status]
}

// fullDiskList holds the nodes that the leader has most recently named as full.
type fullDiskList struct {
	nodeIDs     []protocol.NodeID
	receiveTime time.Time
}

// IsDiskFull implements service.Backend.
func (n *Node) IsDiskFull(id protocol.NodeID) bool {
	if id == n.GetNodeID() {
		return n.isLocalDiskFull()
	}
	list := n.fullDisks.Load()
	return list != nil && time.Since(list.receiveTime) < fullDiskListDuration && slices.Contains(list.nodeIDs, id)
}
