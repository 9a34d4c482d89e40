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
func (c *IndexResolver) CommitConditionalChange(deadline time.Time, buildRequest func(*cluster.State) (*protocol.AdminRequest, error)) error {
	// This precedes the queue, so that an unreachable control plane fails all callers at once.
	if _, err := c.RefreshState(deadline); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if c.conditionalChangePermit.Acquire(ctx, 1) == nil {
		defer c.conditionalChangePermit.Release(1)
	}
	for ctx.Err() == nil {
		request, err := buildRequest(c.GetState())
		if err == nil {
			_, err = c.SendAdminRequest(deadline, request)
		}
		if !IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return err
		}
	}
	return rest.NewNoControlPlaneError("the timeout expired during concurrent changes; this change was not applied")
}
