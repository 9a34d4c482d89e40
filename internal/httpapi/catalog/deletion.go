package catalog

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const (
	// fenceQueryInterval is how long a search waits for the control plane before each query of the members.
	fenceQueryInterval = 50 * time.Millisecond
	fenceQueryTimeout  = time.Second
)

// RefreshAfterDeletion is RefreshState, but it also waits until no index of this name is being deleted.
// Until then, its shards may still serve elsewhere, so the index is neither usable nor missing.
func (c *IndexResolver) RefreshAfterDeletion(name string, deadline time.Time) (*cluster.State, error) {
	if _, err := c.RefreshState(deadline); err != nil {
		return nil, err
	}
	state, isComplete := c.WaitForState(deadline, func(state *cluster.State) bool { return state.Indices[name].GetDeletion() == nil })
	if !isComplete {
		return nil, NewDeletionPendingError(name)
	}
	return state, nil
}

// WaitUntilFenced returns once a shard of the deleted index can no longer serve. If the control plane
// does not record that promptly, it asks the shard's members.
func (c *IndexResolver) WaitUntilFenced(index *protocol.Index, id protocol.ShardID, deadline time.Time) error {
	members := cluster.FindUnfencedShard(index, id).GetMemberNodeIds()
	isFenced := func(state *cluster.State) bool {
		return cluster.FindUnfencedShard(state.Indices[index.Name], id) == nil || slices.ContainsFunc(members, func(node protocol.NodeID) bool {
			version, isKnown := c.appliedVersions.Load(node)
			return isKnown && version.(uint64) >= index.Deletion.StateVersion
		})
	}
	for time.Now().Before(deadline) {
		if _, isSatisfied := c.WaitForState(time.Now().Add(min(fenceQueryInterval, time.Until(deadline))), isFenced); isSatisfied {
			return nil
		}
		for _, node := range members {
			c.startVersionQuery(node)
		}
	}
	return NewDeletionPendingError(index.Name)
}

func (c *IndexResolver) startVersionQuery(node protocol.NodeID) {
	c.versionQueries.DoChan(strconv.FormatUint(node, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), fenceQueryTimeout)
		defer cancel()
		version, err := c.GetAppliedStateVersion(ctx, node)
		if err == nil {
			c.appliedVersions.Store(node, version)
		}
		return nil, err
	})
}

// NewDeletionPendingError returns the 503 for a request that a deletion has delayed past its timeout.
func NewDeletionPendingError(name string) *rest.Error {
	return rest.NewError(http.StatusServiceUnavailable, "unavailable_shards_exception",
		"index [%s] is being deleted, and `syncset status` names the nodes that the deletion waits for; the request was not applied", name).
		AddDetail("index", name)
}
