package cluster

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"syncset/internal/core/protocol"
)

// UnknownLogPosition is the log_position in the stamp of a damaged log, which may have lost any part of its end.
const UnknownLogPosition = math.MaxUint64

// CompareStamps orders the states of one data directory. A nil stamp is the lowest.
func CompareStamps(a, b *protocol.DiskStamp) int {
	return cmp.Or(cmp.Compare(a.GetIncarnation(), b.GetIncarnation()), cmp.Compare(a.GetLogPosition(), b.GetLogPosition()))
}

// GetRecordedStamp returns the highest committed stamp of a node, or nil. Only the states of controllers have stamps.
func (s *State) GetRecordedStamp(node protocol.NodeID) *protocol.DiskStamp {
	return s.stamps[node]
}

// BuildControllerSnapshot is BuildSnapshot with the recorded stamps, for a Raft snapshot.
func (s *State) BuildControllerSnapshot() *protocol.StateDelta {
	snapshot := s.BuildSnapshot()
	snapshot.Stamps = &protocol.NodeStamps{}
	for _, id := range slices.Sorted(maps.Keys(s.stamps)) {
		snapshot.Stamps.Stamps = append(snapshot.Stamps.Stamps, &protocol.NodeStamp{NodeId: id, Stamp: s.stamps[id]})
	}
	if len(s.stamps) == 0 {
		snapshot.Stamps = nil
	}
	return snapshot
}

// recordStamps raises the nodes' recorded stamps, and forgets those of deleted nodes. That changes neither the state's
// version nor any delta, so it costs the nodes nothing.
func (e *editor) recordStamps(request *protocol.NodeStamps) *protocol.ChangeResult {
	if e.isReplayBefore(Version5) {
		return refuseInvalid("%s", DescribeMissingVersion(Version5, "recording disk stamps"))
	}
	stamps := make(map[protocol.NodeID]*protocol.DiskStamp, len(e.Nodes))
	for id, stamp := range e.stamps {
		if e.Nodes[id] != nil {
			stamps[id] = stamp
		}
	}
	for _, reported := range request.GetStamps() {
		id, stamp := reported.NodeId, reported.Stamp
		if stamp.GetIncarnation() <= e.Nodes[id].GetIncarnation() && stamp.GetLogPosition() != UnknownLogPosition && CompareStamps(stamp, stamps[id]) > 0 {
			stamps[id] = stamp
		}
	}
	e.stamps, e.hasNewStamps = stamps, true
	return nil
}

// adoptPeerStamps records the highest stamp that any report has of each node, before the nodes register in a recovery.
func (e *editor) adoptPeerStamps(reports map[protocol.NodeID]*protocol.RecoveryReport) {
	stamps := map[protocol.NodeID]*protocol.DiskStamp{}
	for _, report := range reports {
		for _, peer := range report.GetPeerStamps().GetStamps() {
			if CompareStamps(peer.Stamp, stamps[peer.NodeId]) > 0 {
				stamps[peer.NodeId] = peer.Stamp
			}
		}
	}
	e.stamps = stamps
}

// checkRegistrationOrder refuses a registration that was sent before the node's latest one. Its stamp could be lower
// than one that the same directory has reported since. The result names the incarnation that a retry must expect.
func (s *State) checkRegistrationOrder(request *protocol.Node) *protocol.ChangeResult {
	previous := s.Nodes[request.Id]
	if s.isReplayBefore(Version5) || request.Stamp == nil || previous == nil || previous.Incarnation == request.ExpectedIncarnation {
		return nil
	}
	refusal := refuseInvalid("node %s has incarnation %d, expected %d", request.Name, previous.Incarnation, request.ExpectedIncarnation)
	refusal.CurrentIncarnation = previous.Incarnation
	return refusal
}
