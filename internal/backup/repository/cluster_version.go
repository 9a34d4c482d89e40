package repository

import (
	"syncset/internal/core/cluster"
	"syncset/internal/service"
)

// SelectFormatVersion returns the lowest Snapshot.FormatVersion whose readers know every format that state allows.
func SelectFormatVersion(state *cluster.State) int {
	if state.HasVersion(cluster.Version6) {
		return formatClusterVersion6
	}
	return FormatLargeParts
}

// GetRequiredClusterVersion returns the version from which a cluster may restore snapshot. A restore installs the
// records unchanged, so a cluster below it would store formats that a rollback makes unreadable.
func GetRequiredClusterVersion(snapshot *service.Backup) uint32 {
	if snapshot.FormatVersion >= formatClusterVersion6 {
		return cluster.Version6
	}
	return cluster.Version5
}
