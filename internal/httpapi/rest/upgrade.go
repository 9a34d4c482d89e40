package rest

import "syncset/internal/core/cluster"

// RequireFinalizedUpgrade returns nil if state allows the features of the latest cluster version. Otherwise
// it returns a 400 that names feature and the command that enables it.
func RequireFinalizedUpgrade(state *cluster.State, feature string) error {
	if state.IsUpgradeFinalized() {
		return nil
	}
	return NewArgumentError("%s", cluster.DescribeUnfinalizedUpgrade(feature))
}
