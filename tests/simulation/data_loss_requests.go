package simulation

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// checkAcceptedCopies verifies that an acceptance of data loss, which led from previous to the current state, has considered every
// copy that was live when it committed.
func (c *checker) checkAcceptedCopies(previous *cluster.State, request *protocol.AdminRequest) {
	id, checked := request.GetAcceptDataLoss().ShardId, c.world.operator.checkedStates[request]
	if checked == nil || !previous.HasVersion(cluster.VersionPreconditions) {
		return
	}
	rankedCopies := checked.ListLiveCopies(checked.GetShard(id))
	for _, live := range previous.ListLiveCopies(previous.GetShard(id)) {
		if c.state.IsNodeAlive(live.NodeId) && !slices.ContainsFunc(rankedCopies, func(ranked *protocol.Copy) bool { return ranked.Id == live.Id }) {
			reportViolation("P1", "accept-data-loss was checked in state %d without copy %d, which was live in state %d", checked.Version, live.Id, previous.Version)
		}
	}
}
