package replication

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
)

// A log copy that substitutes for a slow member can end up in its primary's rack, mostly by the promotion of that member.
// The primary then asks for a replacement in another rack. Writes wait until that has every entry since log_start, so only
// substitutes are relocated, whose age is bounded. See journal/log-copies-for-slow-members.md.

// relocationTimeoutFactor, times FailureTimeout, is how long writes wait for the replacement before the old log copy returns.
const relocationTimeoutFactor = 4

// relocation is the state of a primary's attempts to replace its log copy by one in another rack.
type relocation struct {
	endTime, retryTime time.Duration
	attemptCount       int
}

func (r *relocation) startAttempt(now, failureTimeout time.Duration) {
	r.endTime = now + relocationTimeoutFactor*failureTimeout
	r.retryTime = now + substitutionRetryFactor*failureTimeout<<min(r.attemptCount, maxBackoffShift)
	r.attemptCount++
}

// isRelocationDue reports whether all members work and share one rack, and a complete copy is on a slow node.
func (p *primary) isRelocationDue() bool {
	m := p.manager
	if !p.config.UsesLogCopies() || m.now < p.relocation.retryTime {
		return false
	}
	own := m.state.Nodes[m.nodeID]
	hasSlowCopy := own.GetSlowness() != nil
	for _, f := range p.followers {
		node := m.state.Nodes[f.node]
		if f.member != nil && (f.hasFailed || f.member.IsFailed || node.GetRack() != own.GetRack()) {
			return false
		}
		hasSlowCopy = hasSlowCopy || node.GetSlowness() != nil && p.config.FindBaseCopy(f.id) != nil
	}
	return hasSlowCopy
}

// needsRelocation also requires a live node in another rack that could take the log copy.
func (p *primary) needsRelocation() bool {
	if !p.isRelocationDue() {
		return false
	}
	state := p.manager.state
	for id, node := range state.Nodes {
		if node.IsAlive && node.Rack != state.Nodes[p.manager.nodeID].GetRack() && cluster.CanPlaceLogCopy(p.config, id) {
			return true
		}
	}
	return false
}

// deferToRelocation reports whether the verification of a working log copy must wait, because it would unlist its replacement.
func (f *follower) deferToRelocation() bool {
	p := f.primary
	return p.manager.now < p.relocation.endTime && f.member.GetIsLogCopy() && !f.member.IsPendingLogCopy() &&
		slices.ContainsFunc(p.followers, func(other *follower) bool { return other.member.IsPendingLogCopy() && other.isUsableLogCopy() })
}
