package replication

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// ServiceCheck finds out whether primaries serve, for health reports. Each runs the round that confirms a read,
// because an idle primary does not notice the failure of a member.
type ServiceCheck struct {
	pending []checkedPrimary
	// Reports has an element for each primary whose whole required set has replied since the start of the check.
	Reports []cluster.PrimaryReport
}

type checkedPrimary struct {
	*primary
	checkedRound uint64
}

// StartServiceCheck ignores the shards whose primary is not on this node.
func (m *CopyManager) StartServiceCheck(shardIDs []protocol.ShardID) *ServiceCheck {
	check := &ServiceCheck{}
	for _, id := range shardIDs {
		if p := m.findPrimary(id); p != nil && p.canConfirmRound() {
			check.pending, p.needsRound = append(check.pending, checkedPrimary{p, p.round + 1}), true
			p.markDirty()
		}
	}
	return check
}

// CollectReplies extends c.Reports, and reports whether no primary still waits for a reply. It must run on the CopyManager's goroutine.
func (c *ServiceCheck) CollectReplies() (isComplete bool) {
	c.pending = slices.DeleteFunc(c.pending, func(p checkedPrimary) bool {
		if !p.canConfirmRound() {
			return true
		}
		if slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isRequired() && f.confirmedRound < p.checkedRound }) {
			return false
		}
		hasFailedFollower := slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isRequired() && f.hasFailed })
		acceptsWrites := !hasFailedFollower && p.isNoopCommitted() && p.checkAdmission(true) == protocol.AttemptCompleted
		c.Reports = append(c.Reports, cluster.PrimaryReport{ShardID: p.shardID, Term: p.term, AcceptsWrites: acceptsWrites})
		return true
	})
	return len(c.pending) == 0
}

// canConfirmRound is false while a required follower has failed and not replied since. One with a hung disk
// replies to its probes, so it confirms reads although it stays failed.
func (p *primary) canConfirmRound() bool {
	return p.isActive() && !p.isSealed() && !slices.ContainsFunc(p.followers, func(f *follower) bool {
		return f.isRequired() && f.hasFailed && f.mode != modeStreaming
	})
}
