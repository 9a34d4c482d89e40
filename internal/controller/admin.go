package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// executeAdmin returns an error if the outcome is unknown. The node then repeats the request.
func (l *leadership) executeAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if request.GetAddController() != nil || request.GetRemoveController() != "" || request.GetFinalizeUpgrade() { // The state machine checks all others.
		if refusal := l.controller.stateMachine.getState().CheckRequester(request.Requester); refusal != nil {
			return refuseAdmin(refusal.Error, "%s", refusal.ErrorReason)
		}
	}
	switch operation := request.Operation.(type) {
	case *protocol.AdminRequest_GetStatus:
		return &protocol.AdminResponse{Status: l.buildStatus(ctx), StateVersion: l.controller.stateMachine.getState().Version}, nil
	case *protocol.AdminRequest_GetStateVersion:
		if !l.quorum.confirmQuorum(ctx) {
			return nil, errOutcomeUnknown
		}
		status := &protocol.ControlPlaneStatus{UnhealthyNodes: l.listUnhealthyNodes()}
		return &protocol.AdminResponse{Status: status, StateVersion: l.controller.stateMachine.getState().Version}, nil
	case *protocol.AdminRequest_AddController:
		return l.addController(ctx, operation.AddController.GetAddress())
	case *protocol.AdminRequest_RemoveController:
		return l.removeController(ctx, operation.RemoveController)
	case *protocol.AdminRequest_FinalizeUpgrade:
		return l.finalizeUpgrade(ctx)
	case nil:
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "the control-plane leader does not know this operation; upgrade the controllers")
	}
	state := l.controller.stateMachine.getState()
	if version := cluster.GetOperationVersion(request); !state.HasVersion(version) {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "%s", cluster.DescribeMissingVersion(version, "this operation"))
	}
	if validate := l.controller.options.ValidateAdminRequest; validate != nil {
		if err := validate(state, request); err != nil {
			return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "%v", err)
		}
	}
	return l.submitWithinLimit(ctx, request)
}

// executeOmittedRequests ignores failures: the next leader lists those requests again.
func (l *leadership) executeOmittedRequests() {
	if listRequests := l.controller.options.ListOmittedAdminRequests; listRequests != nil {
		for _, request := range listRequests(l.controller.stateMachine.getState()) {
			_, _ = l.executeAdmin(l.ctx, request)
		}
	}
}

// submitWithinLimit checks each request that enlarges the metadata against the result of all earlier ones.
func (l *leadership) submitWithinLimit(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	options, getState := l.controller.options, l.controller.stateMachine.getState
	change := &protocol.Change{Operation: &protocol.Change_Admin{Admin: request}}
	if options.AddsMetadata == nil || !options.AddsMetadata(getState(), request) {
		return l.submitAdminChange(ctx, change)
	}
	l.growthMutex.Lock()
	if !options.AddsMetadata(getState(), request) { // Many nodes can request the same index at once.
		l.growthMutex.Unlock()
		return l.submitAdminChange(ctx, change)
	}
	defer l.growthMutex.Unlock()
	// The barrier applies a proposal that has timed out, which may be an earlier attempt of request.
	if ctx.Err() != nil || waitForFuture(ctx, l.member.raft.Barrier(0)) != nil {
		return nil, errOutcomeUnknown
	}
	if err := options.CheckMetadataGrowth(getState(), request); err != nil {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "%v", err)
	}
	return l.submitAdminChange(l.ctx, change) // The change stays queued after ctx ends.
}

func (l *leadership) submitAdminChange(ctx context.Context, change *protocol.Change) (*protocol.AdminResponse, error) {
	outcome, err := l.submitChange(ctx, change)
	if err != nil {
		return nil, err
	}
	return &protocol.AdminResponse{Error: outcome.result.Error, ErrorReason: outcome.result.ErrorReason, StateVersion: outcome.stateVersion}, nil
}

func refuseAdmin(code protocol.AdminError, format string, arguments ...any) (*protocol.AdminResponse, error) {
	return &protocol.AdminResponse{Error: code, ErrorReason: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "?")}, nil
}

// addController adds a non-voter, which runMembership promotes. Repeating it succeeds.
func (l *leadership) addController(ctx context.Context, address string) (*protocol.AdminResponse, error) {
	if err := ValidateAddress(address); err != nil {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "%v", err)
	}
	// A repeated request finds the controller storing its initialization, which delays its status.
	result := l.controller.management.GetStatuses(ctx, []string{address}, 3*diskCallTimeout)[0]
	if result.Err != nil {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "no usable controller at %s; start it first: %v", address, result.Err)
	}
	added := &wire.Member{Id: result.Status.GetMember().GetId(), Address: address}

	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	if result.Status.ClusterId != "" && !wire.ContainsMember(slices.Concat(l.member.getMembers()), added.Id) {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "the controller at %s is a former member; restart it with an empty data directory", address)
	}
	for _, probe := range l.probeMembers(ctx) {
		if probe.member.GetName() == added.GetName() && probe.isPresent() && probe.member.Id != added.Id {
			return refuseAdmin(protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS, "controller name %s is in use at %s", added.GetName(), probe.member.Address)
		}
	}
	// For an existing member this only updates the address.
	return &protocol.AdminResponse{}, l.addNonVoter(added)
}

// removeController also succeeds for a former member, since a node repeats a request whose response is late or lost.
func (l *leadership) removeController(ctx context.Context, name string) (*protocol.AdminResponse, error) {
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	var removed []*wire.Member
	voterCount, availableCount := 0, 0
	for _, probe := range l.probeMembers(ctx) {
		if probe.member.GetName() == name {
			removed = append(removed, probe.member)
		} else if probe.isVoter {
			voterCount++
			if probe.isPresent() && probe.Status.IsRecovered {
				availableCount++
			}
		}
	}
	switch _, isKnown := l.member.knownNames.Load(name); {
	case len(removed) == 0 && isKnown:
		// The configuration without it may be uncommitted.
		if waitForFuture(l.ctx, l.member.raft.Barrier(0)) != nil || !l.member.isLeaderIn(l.term) {
			return nil, errOutcomeUnknown
		}
	case len(removed) == 0:
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_NOT_FOUND, "controller %q does not exist", name)
	case availableCount <= voterCount/2:
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID,
			"removing controller %s would leave no majority: %d of the other %d voters are available", name, availableCount, voterCount)
	case wire.ContainsMember(removed, l.member.self.Id):
		// The node repeats the request to the next leader, whose response cannot be lost with it.
		l.controller.TransferLeadership()
		return nil, errOutcomeUnknown
	}
	for _, member := range removed {
		if err := l.removeMember(member); err != nil {
			return nil, err
		}
	}
	return &protocol.AdminResponse{}, nil
}
