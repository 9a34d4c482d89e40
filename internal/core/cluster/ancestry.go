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
	expected, actual := previous.findLeadership(previous.Version), s.findLeadership(previous.Version)
	if expected == nil || actual == nil && len(s.leaderships) == maxHistoryLength {
		return false
	}
	return previous.Version > s.Version || actual.GetId() != expected.Id
}

// GetLeaderships returns the last leaderships, oldest first. They must not be modified.
func (s *State) GetLeaderships() []*protocol.Leadership { return s.leaderships }

// FindCommonVersion returns the version of the last common ancestor of an earlier and a later state of one cluster, which
// are given by their leaderships and versions. Like LacksAncestor, it assumes no fork where the leaderships prove none.
func FindCommonVersion(earlier []*protocol.Leadership, earlierVersion uint64, later []*protocol.Leadership, laterVersion uint64) uint64 {
	version := min(earlierVersion, laterVersion)
	for len(earlier) > 0 && len(later) > 0 {
		earlierLast, laterLast := earlier[len(earlier)-1], later[len(later)-1]
		switch {
		case laterLast.FirstVersion > version:
			later = later[:len(later)-1]
		case earlierLast.FirstVersion > version:
			earlier = earlier[:len(earlier)-1]
		case earlierLast.Id == laterLast.Id || version == 0:
			return version
		default:
			version = max(earlierLast.FirstVersion, laterLast.FirstVersion, 1) - 1
		}
	}
	return version
}

// StateID identifies a state among all histories of all clusters.
type StateID struct {
	ClusterID             string
	Version, LeadershipID uint64
}

// GetID returns the zero value if s has no record of the leadership that produced it.
func (s *State) GetID() StateID {
	if leadership := s.findLeadership(s.Version); leadership != nil {
		return StateID{s.ClusterID, s.Version, leadership.Id}
	}
	return StateID{}
}

// HasLostState is LacksAncestor for the state with id. It is false for a state of another cluster.
func (s *State) HasLostState(id StateID) bool {
	return id.ClusterID == s.ClusterID && s.LacksAncestor(&State{Version: id.Version, leaderships: []*protocol.Leadership{{Id: id.LeadershipID}}})
}
