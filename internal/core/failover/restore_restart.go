package failover

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// needsRestoreRestart reports whether a restoring shard has no member that can become its primary, now or within
// the rebuild delay. Any other shard would then wait for the operator, but this one's data is in its repository.
func (p *promoter) needsRestoreRestart(shard *protocol.Shard) bool {
	if !shard.GetIsRestoring() || shard.PrimaryCopyId == 0 || !p.state.HasVersion(cluster.VersionRestoreRestart) ||
		p.detector.IsPrimaryUp(shard) || p.shouldPromote(shard) {
		return false
	}
	return !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		status := p.detector.GetNode(member.NodeId).Status
		return !member.IsDamaged && !status.IsUp && !status.NeedsRebuild
	})
}
