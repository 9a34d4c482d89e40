package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/forwarding"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

var _ service.Backend = (*Node)(nil)

// callGroup is one client request on its way through the event loop.
type callGroup struct {
	requests   []protocol.Request
	timeout    time.Duration
	submitTime time.Duration
	calls      []forwarding.Call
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
	if len(requests) == 0 && checksCatalog {
		// A check alone only joins the node's next round, so it needs no admission.
		group := &callGroup{timeout: timeout, checksCatalog: true, done: make(chan error, 1)}
		n.loop.postGroup(group)
		return <-group.done
	} else if len(requests) == 0 {
		return nil
	}
	startTime := time.Now()
	writeCount, readCount := countOperations(requests)
	ticket, err := n.admission.admitRequests(startTime, requests, writeCount+readCount, timeout)
	if err != nil {
		return err
	}
	group := callGroupPool.Get().(*callGroup)
	group.requests, group.timeout, group.isBulk = requests, timeout, writeCount > maxInteractiveOperationCount
	group.checksCatalog, group.err = checksCatalog, nil
	group.calls = append(group.calls[:0], make([]forwarding.Call, len(requests))...)
	n.loop.postGroup(group)
	err = <-group.done
	latency := time.Since(startTime)
	n.admission.completeRequests(startTime.Add(latency), ticket)
	if err == nil {
		n.options.Recorder.ObserveRequest(writeCount, readCount, latency)
	}
	clear(group.calls)
	group.requests = nil
	callGroupPool.Put(group)
	if errors.Is(err, errBulkBacklog) {
		// A client that resends at once would make the node parse more than it writes.
		time.Sleep(min(maxBulkDelay/2, timeout))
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
	if delay, _ := l.forwarder.GetBulkDelays(); group.isBulk && delay > maxBulkDelay {
		group.done <- errBulkBacklog
		return
	}
	for i := range group.requests {
		if request := &group.requests[i]; request.Read == nil && l.forwarder.IsShardOverloaded(request.Shard) {
			group.done <- service.ErrOverloaded
			return
		}
	}
	// The last completion hands the group back to its caller, possibly within Submit.
	requests, calls, deadline := group.requests, group.calls, l.now+group.timeout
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
		l.gate.observeLatency(l.now - group.submitTime)
		l.load.observeLatency(l.now - group.submitTime)
		group.done <- group.err
	}
}
