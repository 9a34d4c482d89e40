package catalog

import (
	"context"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const propagationQueryInterval = 10 * time.Millisecond

// WaitForPropagation returns once every live node has applied this process's current state, or after
// NodeQueryTimeout. A node that is blocked or paused for so long confirms its state before it authenticates a user.
func (c *IndexResolver) WaitForPropagation() {
	state := c.GetState()
	QueryNodes(state.ListLiveNodeIDs(), func(ctx context.Context, node protocol.NodeID) (uint64, error) {
		for {
			version, err := c.GetAppliedStateVersion(ctx, node)
			if version >= state.Version || !timeutil.SleepFor(ctx, propagationQueryInterval) {
				return version, err
			}
		}
	})
}
