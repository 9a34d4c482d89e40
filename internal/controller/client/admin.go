package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

const (
	maxPendingRequestCount = 1024
	// maxPendingChangeCount leaves room at the leader for queries and repeated requests.
	maxPendingChangeCount = wire.MaxAdminRequestCount * 3 / 4
	// adminResendInterval applies while the session lasts. A new session resends at once.
	adminResendInterval = time.Second
	// leaderStatusTimeout covers the leader's own wait for unreachable controllers.
	leaderStatusTimeout = 3 * wire.StatusTimeout
)

var errClosed = errors.New("control-plane client is closed")

type pendingRequest struct {
	frame     *wire.NodeFrame
	responses chan *protocol.AdminResponse
}

// ExecuteAdmin repeats request until the leader answers or ctx ends. It chooses a request_id if that
// is zero. When it returns a response, OnState has been called with at least its state_version.
// After an error the outcome is unknown.
//
// Without a leader, get_status is answered with each controller's own view, the events that this client
// has received, and no shard waits.
func (c *Client) ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if _, isStatus := request.Operation.(*protocol.AdminRequest_GetStatus); !isStatus {
		return c.askLeader(ctx, request)
	}
	if c.GetLeaderName() != "" {
		leaderContext, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
		defer cancel()
		if response, err := c.askLeader(leaderContext, request); err == nil || ctx.Err() != nil {
			return response, err
		}
	}
	controllers := listControllers(ctx, c.management, *c.addresses.Load(), wire.StatusTimeout)
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	return &protocol.AdminResponse{Status: &protocol.ControlPlaneStatus{Controllers: controllers, Events: c.eventLog.ListEvents()}}, nil
}

// ListControllers asks each address, and each other voter that they name, for its own view. It needs
// neither a leader nor a node.
func ListControllers(ctx context.Context, endpoint *transport.Endpoint, addresses []string) []*protocol.ControllerInfo {
	caller := wire.NewOperatorCaller(endpoint)
	timeout := computeCallTimeout(ctx, 2)
	results := caller.GetStatuses(ctx, addresses, timeout)
	answeredIDs := map[string]bool{} // An address can be an alias of the advertised one.
	for _, result := range results {
		answeredIDs[result.Status.GetMember().GetId()] = true
	}
	addresses = slices.Clone(addresses)
	for _, result := range results {
		for _, voter := range result.Status.GetVoters() {
			if !answeredIDs[voter.Id] && !slices.Contains(addresses, voter.Address) {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	return listControllers(ctx, caller, addresses, timeout)
}

// computeCallTimeout returns wire.OperatorCallTimeout, or less if callCount such calls would pass the deadline of ctx.
func computeCallTimeout(ctx context.Context, callCount int) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(wire.OperatorCallTimeout, time.Until(deadline)/time.Duration(max(1, callCount)))
	}
	return wire.OperatorCallTimeout
}

func listControllers(ctx context.Context, caller *wire.Caller, addresses []string, timeout time.Duration) []*protocol.ControllerInfo {
	results := caller.GetStatuses(ctx, addresses, timeout)
	voterIDs := map[string]string{} // by address
	for _, result := range results {
		for _, voter := range result.Status.GetVoters() {
			voterIDs[voter.Address] = voter.Id
		}
	}
	controllers := make([]*protocol.ControllerInfo, len(addresses))
	for i, address := range addresses {
		controllers[i] = results[i].BuildInfo(&wire.Member{Id: voterIDs[address], Address: address})
		if results[i].Err != nil {
			controllers[i].IsVoter = voterIDs[address] != ""
		}
	}
	return controllers
}

// ExecuteAdminOnce is ExecuteAdmin for a process that is not a node. It asks the addresses in turn
// until the leader answers or ctx ends. The request is applied at most once.
func ExecuteAdminOnce(ctx context.Context, endpoint *transport.Endpoint, addresses []string, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	request, refusal := prepareRequest(request)
	if refusal != nil {
		return refusal, nil
	}
	caller := wire.NewOperatorCaller(endpoint)
	if !request.GetGetStatus() && !request.GetGetStateVersion() {
		response, err := callLeader(ctx, caller, addresses, &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
		if err != nil {
			return nil, err
		}
		request.PrecedingStateVersion = response.StateVersion
	}
	return callLeader(ctx, caller, addresses, request)
}

func callLeader(ctx context.Context, caller *wire.Caller, addresses []string, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	timeout := max(leaderStatusTimeout, computeCallTimeout(ctx, len(addresses)))
	var answer *protocol.AdminResponse
	err := timeutil.RetryUntilSuccess(ctx, retryInterval, func(ctx context.Context) error {
		failures := []error{errors.New("no response from the control-plane leader")}
		for _, address := range addresses {
			var response wire.ManagementResponse
			callContext, cancel := context.WithTimeout(ctx, timeout)
			err := caller.Call(callContext, address, &wire.ManagementRequest{AdminRequest: request}, &response)
			cancel()
			if err == nil && response.AdminResponse != nil {
				answer = response.AdminResponse
				return nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", address, cmp.Or(err, errors.New(response.Error))))
		}
		return errors.Join(failures...)
	})
	if err != nil {
		return nil, err
	}
	return checkOutcomeKnown(answer)
}

// checkOutcomeKnown keeps callers from taking an unknown outcome for a refusal.
func checkOutcomeKnown(response *protocol.AdminResponse) (*protocol.AdminResponse, error) {
	if response.GetError() == protocol.AdminError_ADMIN_ERROR_OUTCOME_UNKNOWN {
		return nil, errors.New(response.ErrorReason)
	}
	return response, nil
}

// prepareRequest returns a copy of request that has a request_id, or a refusal. Sending a request
// that cannot be encoded would end the session, which the leader takes for a crash.
func prepareRequest(request *protocol.AdminRequest) (prepared *protocol.AdminRequest, refusal *protocol.AdminResponse) {
	encoded, err := proto.Marshal(request)
	if err == nil && len(encoded) > wire.MaxAdminRequestSize {
		err = fmt.Errorf("request has %d bytes, expected at most %d", len(encoded), wire.MaxAdminRequestSize)
	}
	if err != nil {
		return nil, &protocol.AdminResponse{Error: protocol.AdminError_ADMIN_ERROR_INVALID, ErrorReason: err.Error()}
	}
	prepared = proto.CloneOf(request)
	prepared.RequestId = cmp.Or(request.RequestId, rand.Uint64()|1)
	return prepared, nil
}

func (c *Client) askLeader(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	request, refusal := prepareRequest(request)
	if refusal != nil {
		return refusal, nil
	}
	// A change waits here, before its first attempt. If the leader dropped it, others would overtake it until its outcome is unknown.
	if !request.GetGetStatus() && !request.GetGetStateVersion() {
		if err := c.changeSemaphore.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("no response from the control-plane leader to %d earlier requests: %w", maxPendingChangeCount, err)
		}
		defer c.changeSemaphore.Release(1)
	}
	if applied := c.applied.Load(); applied != nil {
		request.PrecedingStateVersion = applied.state.Version
	}
	pending := &pendingRequest{frame: &wire.NodeFrame{AdminRequest: request}, responses: make(chan *protocol.AdminResponse, 1)}
	if err := c.addPendingRequest(request.RequestId, pending); err != nil {
		return nil, err
	}
	defer func() {
		c.adminMutex.Lock()
		defer c.adminMutex.Unlock()
		delete(c.adminRequests, request.RequestId)
	}()
	for {
		c.active.Load().sendFrame(pending.frame)
		select {
		case response := <-pending.responses:
			return checkOutcomeKnown(response)
		case <-ctx.Done():
			return nil, fmt.Errorf("no response from the control-plane leader: %w", ctx.Err())
		case <-c.ctx.Done():
			return nil, errClosed
		case <-time.After(adminResendInterval):
		}
	}
}

func (c *Client) addPendingRequest(requestID uint64, pending *pendingRequest) error {
	c.adminMutex.Lock()
	defer c.adminMutex.Unlock()
	if len(c.adminRequests) >= maxPendingRequestCount {
		return fmt.Errorf("%d admin requests are already pending", maxPendingRequestCount)
	}
	if c.adminRequests[requestID] != nil {
		return fmt.Errorf("request_id %d is already pending", requestID)
	}
	c.adminRequests[requestID] = pending
	return nil
}

func (c *Client) resendAdminRequests() {
	c.adminMutex.Lock()
	defer c.adminMutex.Unlock()
	for _, pending := range c.adminRequests {
		c.current.sendFrame(pending.frame)
	}
}

func (c *Client) completeAdminRequest(reply *wire.AdminReply) {
	c.adminMutex.Lock()
	defer c.adminMutex.Unlock()
	if pending := c.adminRequests[reply.RequestId]; pending != nil {
		channels.SendOrDrop(pending.responses, reply.Response) // A repeated request can be answered twice.
	}
}
