package failover

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// needsRestoreRestart reports whether a restoring shard has no member that can become its primary, now or within
// the rebuild delay. Any other shard would then wait for the operator, but this one's data is in its repository.
func (p *promoter) needsRestoreRestart(shard *protocol.Shard) bool {
	if !shard.GetIsRestoring() || shard.PrimaryCopyId == 0 || !p.state.HasVersion(cluster.VersionRestoreRestart) || p.detector.IsPrimaryUp(shard) {
		return false
	}
	witnessCount := 0
	for _, member := range shard.InSync {
		status := p.detector.GetNode(member.NodeId).Status
		switch {
		case member.IsDamaged || member.VerifiedIncarnation == 0 || !status.IsUp && status.NeedsRebuild:
		case p.state.IsCopyVerified(member):
			return false
		default:
			witnessCount++
		}
	}
	return witnessCount < min(2, len(shard.InSync)) // See cluster.State.CheckPromotion.
}

// isRestoreBlockedByRebuild reports whether a restoring shard needs a replacement for a failed member, and its primary
// cannot bring that copy up to date. The primary has then trimmed the entries that follow the snapshot, so each further
// copy would load the snapshot in vain.
func (v *clusterView) isRestoreBlockedByRebuild(shard *protocol.Shard, change *protocol.ShardChange) bool {
	return shard.IsRestoring && v.state.HasVersion(cluster.VersionRestoreRestart) && slices.ContainsFunc(shard.InSync, (*protocol.Copy).GetIsFailed) &&
		slices.ContainsFunc(change.Rebuilds, func(id protocol.CopyID) bool { return shard.FindMember(id) == nil })
}

func buildRestoreRestart(shard *protocol.Shard) *protocol.Change {
	return buildPlacementChange(&protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, RestartsRestore: true})
}
