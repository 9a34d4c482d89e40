package cluster

import (
	"fmt"

	"syncset/internal/core/protocol"
)

// CheckDivergedState returns an error if acting on s could discard an acknowledged write that node holds. saved
// is a state of the node that is known not to precede s, so their version numbers prove nothing.
func (s *State) CheckDivergedState(saved *State, node protocol.NodeID) error {
	if s.hasAcceptedLoss(saved, node) {
		return nil
	}
	for old := range saved.IterateShards {
		if old.FindIntactCopy(node) == nil || s.GetShard(old.Id) == nil {
			continue
		}
		if evidence := s.findUnsafeDifference(saved, old); evidence != "" {
			return buildLostChangeError(evidence)
		}
	}
	return nil
}

func (s *State) findUnsafeDifference(saved *State, old *protocol.Shard) string {
	for _, member := range s.GetShard(old.Id).InSync {
		if old.FindMember(member.Id).GetNodeId() != member.NodeId {
			return fmt.Sprintf("copy %d of shard %d is in sync, but may lack writes that were acknowledged without it", member.Id, old.Id)
		}
	}
	if index := s.FindIndexByShard(old.Id); HasShorterRetention(index, saved.FindIndexByShard(old.Id)) {
		return fmt.Sprintf("index [%s] has the shorter retention %v", index.Name, index.GetRetention())
	}
	return ""
}

// HasShorterRetention reports whether index expires documents sooner than other. Either may be nil.
func HasShorterRetention(index, other *protocol.Index) bool {
	return index.GetRetention() != 0 && (other.GetRetention() == 0 || index.GetRetention() < other.GetRetention())
}

func buildLostChangeError(evidence string) error {
	return fmt.Errorf("the control plane has lost committed changes: %s; the data directory is unchanged; "+
		"`syncset recover-cluster` restores the changes from the nodes", evidence)
}
