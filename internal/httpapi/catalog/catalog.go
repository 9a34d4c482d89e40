// Package catalog is the HTTP API's access to the cluster state: it resolves index names and
// patterns, creates indices from settings and templates, and relays changes to the control plane.
package catalog

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const (
	// refreshTimeout bounds one linearizable check of the state. It covers a leader election.
	refreshTimeout = 5 * time.Second
	// optionalRefreshTimeout bounds the check for answers that may be stale.
	optionalRefreshTimeout = 250 * time.Millisecond
)

// IndexResolver is safe for concurrent use.
type IndexResolver struct {
	service.Backend
	creations  singleflight.Group
	aliasTable atomic.Pointer[aliasTable]
	// appliedVersions maps a node's id to the last result of its query in versionQueries.
	appliedVersions sync.Map
	versionQueries  singleflight.Group
	// conditionalChangePermit keeps this node's conditional changes from conflicting with each other.
	conditionalChangePermit *semaphore.Weighted
	// pendingMetadataGrowth is the size of the changes that this node has sent and GetState may lack.
	pendingMetadataGrowth atomic.Int64

	// refreshedStatus is from the last successful refresh, and has only the unhealthy nodes.
	refreshedStatus    atomic.Pointer[protocol.ControlPlaneStatus]
	silenceCache       silenceCache
	primaryReportCache primaryReportCache

	// refreshes has the check that has not started yet. The running one holds refreshMutex.
	refreshes    singleflight.Group
	refreshMutex sync.Mutex
}

// New returns a catalog over backend.
func New(backend service.Backend) *IndexResolver {
	return &IndexResolver{Backend: backend, conditionalChangePermit: semaphore.NewWeighted(1)}
}

// RefreshState returns a state that includes every change committed before the call, or a 503.
// Concurrent callers share one request to the control plane.
func (c *IndexResolver) RefreshState(deadline time.Time) (*cluster.State, error) {
	select {
	case result := <-c.refreshes.DoChan("", c.runRefresh):
		if result.Err == nil {
			return c.GetState(), nil
		}
	case <-time.After(time.Until(deadline)):
	}
	return nil, rest.NewNoControlPlaneError("this request needs the control plane, which is unreachable; nothing was applied")
}

func (c *IndexResolver) runRefresh() (any, error) {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	c.refreshes.Forget("") // A later caller needs a check that starts after its call.
	response, err := c.SendAdminRequest(time.Now().Add(refreshTimeout),
		&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
	if err == nil {
		c.refreshedStatus.Store(response.Status)
	}
	return nil, err
}

// GetRequestedState is RefreshState, unless the call asks for the node's own state with local=true.
func (c *IndexResolver) GetRequestedState(call *rest.Call) (*cluster.State, error) {
	if call.GetBool("local", false) {
		return c.GetState(), nil
	}
	return c.RefreshState(call.GetDeadline())
}

// GetRecentState is RefreshState for diagnostics that must not depend on the control plane. If that
// does not answer promptly, or the call has local=true, it returns the node's own state.
func (c *IndexResolver) GetRecentState(call *rest.Call) *cluster.State {
	if !call.GetBool("local", false) {
		c.TryRefreshState()
	}
	return c.GetState()
}

// TryRefreshState is RefreshState if the control plane answers promptly, and otherwise has no effect.
func (c *IndexResolver) TryRefreshState() {
	if c.GetLeaderName() != "" {
		_, _ = c.RefreshState(time.Now().Add(optionalRefreshTimeout))
	}
}

// WaitForState returns the first state that satisfies condition, or the latest one at deadline.
func (c *IndexResolver) WaitForState(deadline time.Time, condition func(*cluster.State) bool) (_ *cluster.State, isSatisfied bool) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return service.WaitForState(ctx, c.Backend, condition)
}

// SendAdminRequest gives request an id and relays it. A refusal is an *AdminRefusal; after any
// other error the outcome is unknown. A caller that changes the state calls RefreshState first, so
// that an unreachable control plane is reported as "not applied".
func (c *IndexResolver) SendAdminRequest(deadline time.Time, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	// The state machine repeats this check only from cluster.VersionPreconditions on.
	if refusal := c.GetState().CheckPreconditions(request); refusal != nil {
		return nil, &AdminRefusal{Code: refusal.Error, Reason: refusal.ErrorReason}
	}
	if err := checkDefinitionSize(c.GetState(), request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if growth := ComputeMetadataGrowth(c.GetState(), request); growth > 0 {
		defer c.pendingMetadataGrowth.Add(-growth)
		pendingGrowth := c.pendingMetadataGrowth.Add(growth)
		if err := CheckMetadataSize(c.GetState(), pendingGrowth); err != nil {
			return nil, err
		}
	}
	response, err := c.ExecuteAdmin(ctx, request)
	if err != nil {
		return nil, rest.NewUnknownOutcomeError("the control plane did not confirm the change, which may still be applied: %v", err)
	}
	if response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
		return nil, &AdminRefusal{Code: response.Error, Reason: response.ErrorReason}
	}
	return response, nil
}

// AdminRefusal is the control plane's definite refusal of a request.
type AdminRefusal struct {
	Code   protocol.AdminError
	Reason string
}

// Error implements error.
func (r *AdminRefusal) Error() string {
	return r.Reason
}

// Unwrap returns the refusal as an HTTP error.
func (r *AdminRefusal) Unwrap() error {
	switch r.Code {
	case protocol.AdminError_ADMIN_ERROR_NOT_FOUND:
		return rest.NewError(http.StatusNotFound, "resource_not_found_exception", "%s", r.Reason)
	case protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS:
		return rest.NewError(http.StatusBadRequest, "resource_already_exists_exception", "%s", r.Reason)
	case protocol.AdminError_ADMIN_ERROR_REQUESTER_DELETED:
		return rest.NewError(http.StatusUnauthorized, "security_exception", "%s", r.Reason)
	case protocol.AdminError_ADMIN_ERROR_REQUESTER_CHANGED: // The repeated request is authorized anew, and may still be allowed.
		return rest.NewNoControlPlaneError("%s; this change was not applied", r.Reason)
	default:
		return rest.NewArgumentError("%s", r.Reason)
	}
}

// IsRefusal reports whether err is an *AdminRefusal with this code.
func IsRefusal(err error, code protocol.AdminError) bool {
	refusal, isRefusal := errors.AsType[*AdminRefusal](err)
	return isRefusal && refusal.Code == code
}

// IterateShards yields the number and configuration of each shard that index has in state.
func IterateShards(state *cluster.State, index *protocol.Index) iter.Seq2[uint32, *protocol.Shard] {
	return func(yield func(uint32, *protocol.Shard) bool) {
		for number := range index.Settings.ShardCount {
			if shard := state.GetShard(index.FirstShardId + uint64(number)); shard != nil && !yield(number, shard) {
				return
			}
		}
	}
}
