package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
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
	// A snapshot raises thousands of floors, and a recovery that loses one still compares all copies.
	needsSaving := !request.GetGetStatus() && !request.GetGetStateVersion() && request.GetRaiseSnapshotFloor() == nil
	if err == nil && response.Error == protocol.AdminError_ADMIN_ERROR_NONE && needsSaving {
		if err := n.WaitUntilStateIsSaved(ctx); err != nil {
			return nil, fmt.Errorf("the change is committed, but no node has saved it; repeat the request: %w", err)
		}
		if update := request.GetUpdateIndex(); update != nil && cluster.HasShorterRetention(&protocol.Index{Settings: request.ExpectedSettings}, update) {
			n.saveStateOnLiveNodes(ctx)
		}
	}
	return response, err
}

// saveStateOnLiveNodes lets each node refuse a control plane that loses the current state. A node that cannot save
// it within stateSaveInterval is skipped, like one that is down.
func (n *Node) saveStateOnLiveNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stateSaveInterval)
	defer cancel()
	var queries sync.WaitGroup
	state := n.GetState()
	for _, id := range state.ListLiveNodeIDs() {
		queries.Go(func() { _, _ = n.queryNode(ctx, id, nodeQuery{SavedStateVersion: state.Version}) })
	}
	queries.Wait()
}

// WaitUntilStateIsSaved implements service.Backend.
// If this node has no disk or cannot save the state, it asks the other live nodes.
func (n *Node) WaitUntilStateIsSaved(ctx context.Context) error {
	query := nodeQuery{SavedStateVersion: n.GetState().Version}
	return timeutil.RetryUntilSuccess(ctx, stateSaveInterval/10, func(ctx context.Context) error {
		nodeIDs := slices.DeleteFunc(n.GetState().ListLiveNodeIDs(), func(id protocol.NodeID) bool { return id == n.GetNodeID() })
		if !protocol.IsGateway(n.GetNodeID()) {
			nodeIDs = slices.Insert(nodeIDs, 0, n.GetNodeID())
		}
		err := errors.New("no node is alive")
		for _, id := range nodeIDs {
			queryContext, cancel := context.WithTimeout(ctx, stateSaveInterval)
			_, err = n.queryNode(queryContext, id, query)
			cancel()
			if err == nil || ctx.Err() != nil {
				break
			}
		}
		return err
	})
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
	request.SendDeadline = time.Duration(getUptime(startTime)) + timeout
	n.inbox.postRequest(request)
	<-request.Owner.(chan struct{})
	request.Parts = nil
	if request.Status == dataplane.StatusCompleted && len(requests) > 0 {
		n.options.Recorder.ObserveRequest(request.WriteCount, request.ReadCount, time.Since(startTime))
	}
	n.responses.acquirePermit() // Thousands of requests can complete at once, and their responses would fill the run queue.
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
