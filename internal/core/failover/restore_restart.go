package failover

import (
	"syncset/internal/core/protocol"
)

// needsRestoreRestart reports whether a restoring shard has no member that can become its primary, now or within
// the rebuild delay. Any other shard would then wait for the operator, but this one's data is in its repository.
func (p *promoter) needsRestoreRestart(shard *protocol.Shard) bool {
	if !shard.GetIsRestoring() || shard.PrimaryCopyId == 0 || p.detector.IsPrimaryUp(shard) {
		return false
	}
	witnessCount, hasUnmarkedWitness := 0, false
	for _, member := range shard.InSync {
		status := p.detector.GetNode(member.NodeId).Status
		switch {
		case member.IsDamaged || member.VerifiedIncarnation == 0 || !status.IsUp && status.NeedsRebuild:
		case p.state.IsCopyVerified(member):
			return false
		default:
			witnessCount++
			hasUnmarkedWitness = hasUnmarkedWitness || !p.state.IsCopyMarked(member)
		}
	}
	return witnessCount < min(2, len(shard.InSync)) || !hasUnmarkedWitness // See cluster.State.CheckPromotion.
}
