package catalog

import (
	"context"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// CommitConditionalChange commits the request that buildRequest derives from the current state, and
// repeats both steps after a conflict. The request must have an expected value for what it depends on.
func (c *IndexResolver) CommitConditionalChange(call *rest.Call, buildRequest func(*cluster.State) (*protocol.AdminRequest, error)) error {
	deadline := call.GetDeadline()
	// This precedes the queue, so that an unreachable control plane fails all callers at once.
	if _, err := c.RefreshState(deadline); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if c.conditionalChangePermit.Acquire(ctx, 1) == nil {
		defer c.conditionalChangePermit.Release(1)
	}
	return c.RepeatAfterConflicts(call, buildRequest)
}

// RepeatAfterConflicts is CommitConditionalChange after a refresh, and without the queue.
func (c *IndexResolver) RepeatAfterConflicts(call *rest.Call, buildRequest func(*cluster.State) (*protocol.AdminRequest, error)) error {
	for time.Now().Before(call.GetDeadline()) {
		request, err := buildRequest(c.GetState())
		if err == nil {
			err = c.SendChange(call, request)
		}
		if !IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return err
		}
	}
	return rest.NewNoControlPlaneError("the timeout expired during concurrent changes; this change was not applied")
}
