package replication

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// rackView is what the primary derives from each cluster state about the rack invariant. See journal/two-racks.md.
type rackView struct {
	// needsOtherRack means that a rack other than the primary's has an eligible node.
	needsOtherRack bool
	// isInOneRack ignores pending log copies.
	isInOneRack bool
	// isEnforced means that the control plane refuses a removal that would leave one rack.
	isEnforced bool
}

func (p *primary) updateRackView() {
	state := p.manager.state
	rack := state.Nodes[p.manager.nodeID].GetRack()
	view := rackView{
		needsOtherRack: state.NeedsMemberOutsideRack(p.config, rack), isInOneRack: state.IsInOneRack(p.config),
		isEnforced: state.HasVersion(cluster.VersionTwoRacks),
	}
	if view != p.racks {
		p.racks = view
		p.markDirty()
	}
	for _, f := range p.followers {
		f.isInOtherRack = state.Nodes[f.node].GetRack() != rack
	}
}

// isRequiredMember is false for a pending log copy that gives a shard in one rack its second one. Such a copy is no witness, and may
// need every entry since log_start. So it catches up without delaying writes, and joins the required set as a recovering copy does.
func (f *follower) isRequiredMember() bool {
	isOptional := f.primary.racks.isInOneRack && f.isInOtherRack && f.member.IsPendingLogCopy()
	return f.member != nil && !isOptional
}

// isBlockedByRackInvariant reports whether the members in other racks have all failed, and cannot be removed without a replacement.
func (p *primary) isBlockedByRackInvariant() bool {
	return !p.racks.isInOneRack && p.awaitsOtherRack()
}

// awaitsOtherRack reports whether the rack invariant calls for a member in another rack, and none makes progress.
func (p *primary) awaitsOtherRack() bool {
	return p.racks.isEnforced && p.racks.needsOtherRack &&
		!slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isInOtherRack && f.isHealthyMember() })
}

// listStalledNodes returns ShardChange.StalledNodeIds. Under overload, a stall says nothing about the follower.
func (p *primary) listStalledNodes() (nodeIDs []protocol.NodeID) {
	m := p.manager
	if !p.awaitsOtherRack() || m.isCongested || m.isShortOfCPU {
		return nil
	}
	for _, f := range p.followers {
		if f.isInOtherRack && f.isNodeAlive && f.hasFailed && f.mode <= modeProbing && m.now-max(f.failureTime, f.returnTime) >= m.options.FailureTimeout &&
			(f.member != nil || p.config.FindBaseCopy(f.id) != nil) {
			nodeIDs = append(nodeIDs, f.node)
		}
	}
	return nodeIDs
}

// needsLogCopyInOtherRack reports whether no member outside the primary's rack works, or is about to. Below VersionTwoRacks, a log copy
// can only replace a failed member, so a shard gets one for its rack only in place of another log copy.
func (p *primary) needsLogCopyInOtherRack() bool {
	if !p.racks.needsOtherRack || !p.racks.isEnforced && (!p.config.UsesLogCopies() || p.manager.now < p.nextSubstitutionTime) {
		return false
	}
	return !slices.ContainsFunc(p.followers, func(f *follower) bool {
		return f.member != nil && f.isInOtherRack && f.isNodeAlive && (!f.hasFailed || f.isUsableLogCopy())
	})
}

// deferToOtherRack stands in for the control plane below VersionTwoRacks. It reports whether the follower's addition or verification
// must wait, because it would unlist the log copy that gives the shard its second rack.
func (f *follower) deferToOtherRack() bool {
	p := f.primary
	if p.racks.isEnforced || !p.racks.needsOtherRack || f.isInOtherRack || !p.config.UsesLogCopies() || !p.hasEnoughHealthyMembers() {
		return false
	}
	hasLogCopy, hasUsableLogCopy := false, false
	for _, other := range p.followers {
		if other.member != nil && other.isInOtherRack {
			if !other.member.IsLogCopy && !other.member.IsFailed {
				return false
			}
			hasLogCopy, hasUsableLogCopy = hasLogCopy || other.member.IsLogCopy, hasUsableLogCopy || other.isUsableLogCopy()
		}
	}
	if hasLogCopy && !hasUsableLogCopy {
		p.postponeSubstitution()
	}
	return hasUsableLogCopy
}
