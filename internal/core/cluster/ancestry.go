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

// RecordAncestry makes the metadata of a snapshot that begins in s identify its history, for HasLostSnapshotHistory.
// It names the next version, because the snapshot's start is the first change that an image of the disks can lack.
func (s *State) RecordAncestry(metadata *protocol.StateDelta) {
	if leadership := s.findLeadership(s.Version); leadership != nil {
		metadata.Version, metadata.Leaderships = s.Version+1, []*protocol.Leadership{leadership}
	}
}

// HasLostSnapshotHistory reports whether this cluster took the snapshot with metadata, and s may descend from older disks.
// Its shards can then have used the snapshot's seq_nos for other writes, under the same history id.
func (s *State) HasLostSnapshotHistory(metadata *protocol.StateDelta) bool {
	return s.HasVersion(VersionTermLineage) && metadata.ClusterId == s.ClusterID && s.LacksAncestor(&State{Version: metadata.Version, leaderships: metadata.Leaderships})
}
