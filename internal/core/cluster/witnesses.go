package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

// GetIndexListVersion returns a number that rises with each new index, each change of aliases or mappings, and each witness epoch.
func (s *State) GetIndexListVersion() uint64 {
	return s.lastShardID + s.aliasChangeCount + s.Witnesses.GetEpoch()
}

// GetReadQuorumSize returns how many of a witness group's groupSize nodes must answer a catalog check.
func GetReadQuorumSize(groupSize int) int {
	return groupSize/2 + 1
}

// GetWriteQuorumSize returns the fewest nodes of a witness group that intersect every read quorum.
func GetWriteQuorumSize(groupSize int) int {
	return groupSize - GetReadQuorumSize(groupSize) + 1
}

// ListAwaitedWitnesses returns the nodes without hasApplied of each group that has no write quorum with it. Once there
// are none, no catalog check passes on a process that lacks what those nodes have applied.
func (s *State) ListAwaitedWitnesses(hasApplied func(protocol.NodeID) bool) (awaited []protocol.NodeID) {
	for _, group := range slices.Concat(s.Witnesses.GetGroups(), s.Witnesses.GetPreviousGroups()) {
		remaining := slices.DeleteFunc(slices.Clone(group.NodeIds), hasApplied)
		if len(group.NodeIds)-len(remaining) < GetWriteQuorumSize(len(group.NodeIds)) {
			awaited = append(awaited, remaining...)
		}
	}
	return awaited
}

func (e *editor) startWitnessEpoch(layout *protocol.WitnessLayout) *protocol.ChangeResult {
	switch current := e.Witnesses; {
	case layout.GetEpoch() != current.GetEpoch()+1:
		return refuseInvalid("witness epoch=%d, expected %d", layout.GetEpoch(), current.GetEpoch()+1)
	case len(current.GetPreviousGroups()) > 0:
		return refuseInvalid("witness epoch %d is not confirmed yet", current.Epoch)
	case len(layout.Groups) == 0 || slices.ContainsFunc(layout.Groups, func(group *protocol.WitnessGroup) bool { return len(group.GetNodeIds()) == 0 }):
		return refuseInvalid("witness epoch %d has no group, or an empty one", layout.Epoch)
	}
	e.setWitnesses(&protocol.WitnessLayout{Epoch: layout.Epoch, Groups: layout.Groups, PreviousGroups: e.Witnesses.GetGroups()})
	return nil
}

func (e *editor) confirmWitnessEpoch(epoch uint64) *protocol.ChangeResult {
	if e.Witnesses == nil || epoch != e.Witnesses.Epoch {
		return refuseInvalid("witness epoch %d is not current", epoch)
	}
	e.setWitnesses(&protocol.WitnessLayout{Epoch: epoch, Groups: e.Witnesses.Groups})
	return nil
}

func (e *editor) setWitnesses(layout *protocol.WitnessLayout) {
	e.Witnesses, e.newWitnesses = layout, layout
}
