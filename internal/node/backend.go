package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"syncset/internal/core/admission"
	"syncset/internal/core/cluster"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

var _ service.Backend = (*Node)(nil)

// callGroup is one client request on its way through the event loop.
type callGroup struct {
	requests                      []protocol.Request
	operationCount                int
	timeout, deadline, submitTime time.Duration
	ticket                        admission.Ticket
	calls                         []forwarding.Call
	// remainingCount is the number of incomplete calls and catalog checks.
	remainingCount int
	isBulk         bool
	checksCatalog  bool
	err            error
	done           chan error
}

var callGroupPool = sync.Pool{New: func() any { return &callGroup{done: make(chan error, 1)} }}

// GetNodeID implements service.Backend.
func (n *Node) GetNodeID() protocol.NodeID {
	return n.directory.identity.NodeID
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
	return n.control.ExecuteAdmin(ctx, request)
}

// WaitForTurn implements service.Backend.
func (n *Node) WaitForTurn() {
	n.turns.requests.waitForTurn()
}

// WaitForConnectionTurn implements service.Backend.
func (n *Node) WaitForConnectionTurn() {
	n.turns.connections.waitForTurn()
}

// Execute implements service.Backend. A call that is in progress at Close never returns, since
// shutdown must not release a write.
func (n *Node) Execute(requests []protocol.Request, timeout time.Duration) error {
	return n.executeGroup(requests, timeout, false)
}

// ExecuteWithCatalogCheck implements service.Backend.
func (n *Node) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	return n.executeGroup(requests, timeout, true)
}

func (n *Node) executeGroup(requests []protocol.Request, timeout time.Duration, checksCatalog bool) error {
	if n.GetState() == nil || n.health.isStopping.Load() {
		return service.ErrNotReady
	}
	if len(requests) == 0 && !checksCatalog {
		return nil
	}
	startTime := time.Now()
	writeCount, readCount := countOperations(requests)
	group := callGroupPool.Get().(*callGroup)
	group.requests, group.timeout, group.isBulk = requests, timeout, writeCount > maxInteractiveOperationCount
	group.operationCount, group.checksCatalog, group.err = writeCount+readCount, checksCatalog, nil
	group.calls = append(group.calls[:0], make([]forwarding.Call, len(requests))...)
	n.loop.postGroup(group)
	err := <-group.done
	if err == nil && len(requests) > 0 {
		n.options.Recorder.ObserveRequest(writeCount, readCount, time.Since(startTime))
	}
	clear(group.calls)
	group.requests = nil
	callGroupPool.Put(group)
	if errors.Is(err, errQueueTimeout) {
		n.WaitForTurn() // Requests that arrived together expire together, and would fill the run queue.
	}
	return err
}

func countOperations(requests []protocol.Request) (writeCount, readCount int) {
	for i := range requests {
		writeCount += len(requests[i].Writes)
		if read := requests[i].Read; read != nil {
			readCount += max(1, len(read.Keys))
		}
	}
	return writeCount, readCount
}

func (l *eventLoop) submitGroup(group *callGroup) {
	// The last completion hands the group back to its caller, possibly within Submit.
	requests, calls, deadline := group.requests, group.calls, group.deadline
	group.remainingCount, group.submitTime = len(requests), l.now
	if group.checksCatalog {
		group.remainingCount++
		l.verifier.StartCheck(group, deadline)
	}
	for i := range requests {
		calls[i].Request, calls[i].Deadline, calls[i].IsBulk, calls[i].Owner = &requests[i], deadline, group.isBulk, group
		l.forwarder.Submit(&calls[i])
	}
}

func (l *eventLoop) CompleteCall(call *forwarding.Call) {
	l.completeGroupMember(call.Owner.(*callGroup))
}

func (l *eventLoop) completeGroupMember(group *callGroup) {
	if group.remainingCount--; group.remainingCount == 0 {
		l.admission.Complete(group.ticket)
		l.gate.observeLatency(l.now - group.submitTime)
		l.load.observeLatency(l.now - group.submitTime)
		group.done <- group.err
	}
}
