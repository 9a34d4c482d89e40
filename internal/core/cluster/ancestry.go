package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

// A history can fork only when a controller with an old disk becomes the leader. So two states of one version are
// equal if one leadership produced both, and the list of leaderships identifies all ancestors of a state.

// findLeadership returns the leadership that produced version, or nil if s has no record of it.
func (s *State) findLeadership(version uint64) *protocol.Leadership {
	for _, leadership := range slices.Backward(s.leaderships) {
		if leadership.FirstVersion <= version {
			return leadership
		}
	}
	return nil
}

// LacksAncestor reports whether the leaderships prove that previous is neither s nor one of its ancestors. They prove
// nothing if previous precedes Version4 or the last maxHistoryLength leaderships of s.
func (s *State) LacksAncestor(previous *State) bool {
	return s.lacksOrigin(previous.BuildTermOrigin())
}

// BuildTermOrigin returns the origin of a term that starts under s, or nil if s precedes Version4.
func (s *State) BuildTermOrigin() *protocol.TermOrigin {
	leadership := s.findLeadership(s.Version)
	if leadership == nil {
		return nil
	}
	return &protocol.TermOrigin{StateVersion: s.Version, LeadershipId: leadership.Id, LeadershipFirstVersion: leadership.FirstVersion}
}

// lacksOrigin is LacksAncestor for the state that origin identifies. origin may be nil.
func (s *State) lacksOrigin(origin *protocol.TermOrigin) bool {
	actual := s.findLeadership(origin.GetStateVersion())
	if origin == nil || actual == nil && len(s.leaderships) == maxHistoryLength {
		return false
	}
	return origin.StateVersion > s.Version || actual.GetId() != origin.LeadershipId
}

// lacksUnsavedTerm reports whether stored ends in a term that is later than in saved, the state of its node, and that
// began in another history than that of s. The term may also have begun after s, which is no divergence.
func (s *State) lacksUnsavedTerm(saved *State, stored *protocol.CopyReport) bool {
	origin := stored.TermOrigin
	if origin == nil || s.GetRecoveryID() > origin.StateVersion || s.GetShard(stored.ShardId) == nil ||
		stored.LastTerm <= saved.GetShard(stored.ShardId).ResolveHandoff().GetPrimaryTerm() {
		return false
	}
	if origin.StateVersion <= s.Version {
		return s.lacksOrigin(origin)
	}
	return origin.LeadershipFirstVersion <= s.Version && s.findLeadership(s.Version).GetId() != origin.LeadershipId
}
