package replication

import (
	"slices"

	"syncset/internal/core/protocol"
)

// substitutionRetryFactor, times FailureTimeout, is how long a slow member stays after its log copy has failed.
// Each such attempt can delay writes by FailureTimeout.
const substitutionRetryFactor = 8

// needsSubstitute reports whether the leader offers a log copy for a slow member, for which the primary is waiting.
// No request need be: a new term's no-op would otherwise fail the member, and start a rebuild.
func (p *primary) needsSubstitute() bool {
	return !p.config.UsesLogCopies() && p.manager.now >= p.nextSubstitutionTime && slices.ContainsFunc(p.followers, func(f *follower) bool {
		return f.member != nil && f.isOutstanding() && p.manager.state.IsCopySubstituted(p.config, f.node)
	})
}

// isUsableLogCopy is also true for a new log copy, until it has had FailureTimeout to answer.
func (f *follower) isUsableLogCopy() bool {
	m := f.primary.manager
	return f.member.GetIsLogCopy() && f.isNodeAlive && !f.isBusy &&
		(!f.hasFailed || f.member.IsPendingLogCopy() && m.now-f.failureTime < m.options.FailureTimeout)
}

// deferToSubstitute reports whether the addition or verification of a slow follower must wait, because it would unlist its log copy.
// If that log copy does not work, it postpones the request for the next one.
func (f *follower) deferToSubstitute() bool {
	p, m := f.primary, f.primary.manager
	if !p.config.UsesLogCopies() || f.member.GetIsLogCopy() || !m.state.IsCopySubstituted(p.config, f.node) && !f.isExcludedBesideSubstitute() {
		return false
	}
	if slices.ContainsFunc(p.followers, (*follower).isUsableLogCopy) {
		return true
	}
	p.postponeSubstitution()
	return false
}

func (p *primary) postponeSubstitution() {
	p.nextSubstitutionTime = p.manager.now + substitutionRetryFactor*p.manager.options.FailureTimeout
}

// isExcludedBesideSubstitute reports whether the follower is a second slow copy, which was excluded before a log copy replaced the
// first. Its addition would release that log copy. The first copy would then return and exclude it again, without end.
func (f *follower) isExcludedBesideSubstitute() bool {
	p, state := f.primary, f.primary.manager.state
	if f.member != nil || p.config.FindBaseCopy(f.id) != nil || !state.Nodes[f.node].GetSlowness().GetExcludesCopies() {
		return false
	}
	isSubstituted := func(listed *protocol.Copy) bool {
		return listed.Id != p.id && state.IsCopySubstituted(p.config, listed.NodeId)
	}
	return (slices.ContainsFunc(p.config.InSync, isSubstituted) || slices.ContainsFunc(p.config.BaseCopies, isSubstituted)) &&
		!state.NeedsRackOfNode(p.config, f.node, func(member *protocol.Copy) bool { return !isSubstituted(member) })
}
