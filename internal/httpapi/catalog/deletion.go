package catalog

import (
	"net/http"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// GetOpenIndex returns the index in this node's state, or nil if it is missing or being deleted.
func (c *Catalog) GetOpenIndex(name string) *protocol.Index {
	if index := c.GetState().Indices[name]; index.GetDeletion() == nil {
		return index
	}
	return nil
}

// RefreshAfterDeletion is RefreshState, but it also waits until no index of this name is being deleted.
// Until then, its shards may still serve elsewhere, so the index is neither usable nor missing.
func (c *Catalog) RefreshAfterDeletion(name string, deadline time.Time) (*cluster.State, error) {
	if _, err := c.RefreshState(deadline); err != nil {
		return nil, err
	}
	state, isComplete := c.WaitForState(deadline, func(state *cluster.State) bool { return state.Indices[name].GetDeletion() == nil })
	if !isComplete {
		return nil, NewDeletionPendingError(name)
	}
	return state, nil
}

// NewDeletionPendingError returns the 503 for a request that a deletion has delayed past its timeout.
func NewDeletionPendingError(name string) *rest.Error {
	return rest.NewError(http.StatusServiceUnavailable, "unavailable_shards_exception",
		"index [%s] is being deleted, and `syncset status` names the nodes that the deletion waits for; the request was not applied", name).
		AddDetail("index", name)
}
