package wire

import "fmt"

// HaveDiverged reports whether two states of one version, with these command ids, are known to differ.
func HaveDiverged(commandID, otherCommandID uint64) bool {
	return commandID != otherCommandID && commandID != 0 && otherCommandID != 0
}

// DescribeLostChanges says why a node stops when the leader's history lacks the node's state.
func DescribeLostChanges(leaderVersion, nodeVersion uint64) string {
	return fmt.Sprintf("the control plane has lost committed changes: its state version %d does not follow the version %d that the node has seen; "+
		"restart the node, which rejoins unless the loss affects its data", leaderVersion, nodeVersion)
}
