package catalog

import (
	"errors"
	"net/http"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// ExecuteRequests calls Execute, or with checksCatalog ExecuteWithCatalogCheck, and converts a refusal
// to an HTTP error.
func (c *IndexResolver) ExecuteRequests(requests []protocol.Request, deadline time.Time, checksCatalog bool) (err error) {
	switch timeout := time.Until(deadline); {
	case timeout <= 0:
		return rest.NewError(http.StatusServiceUnavailable, "unavailable_shards_exception", "the timeout expired before the request was sent; it was not applied")
	case checksCatalog:
		err = c.ExecuteWithCatalogCheck(requests, timeout)
	default:
		err = c.Execute(requests, timeout)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, service.ErrOverloaded):
		return rest.NewOverloadedError("%v; the request was not applied", err)
	case errors.Is(err, service.ErrNotReady):
		return rest.NewError(http.StatusServiceUnavailable, "node_closed_exception", "%v; the request was not applied", err)
	case errors.Is(err, service.ErrCatalogUnconfirmed):
		return rest.NewNoControlPlaneError("%v", err)
	default:
		return rest.NewUnknownOutcomeError("%v", err)
	}
}

// ConfirmIndexList returns a state that includes the creation of every index that accepted a write
// before the call. Unlike RefreshState, it works without the control plane.
func (c *IndexResolver) ConfirmIndexList(deadline time.Time) (*cluster.State, error) {
	if err := c.ExecuteRequests(nil, time.Now().Add(min(refreshTimeout, time.Until(deadline))), true); err != nil {
		return nil, err
	}
	return c.GetState(), nil
}

// ConfirmIndices is ConfirmIndexList for an answer that no shard verifies. While the control plane answers promptly,
// GetState then also includes every earlier deletion.
func (c *IndexResolver) ConfirmIndices(deadline time.Time) error {
	c.TryRefreshState()
	_, err := c.ConfirmIndexList(deadline)
	return err
}
