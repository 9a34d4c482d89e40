package metrics

import (
	"time"

	"syncset/internal/core/cluster"
)

// collectBackups has no series per index, since every node would export up to 10,000 of them.
func collectBackups(w sampleWriter, state *cluster.State) {
	now := time.Now().UnixMilli()
	for name, record := range state.Repositories {
		w.writeGauge("cluster_backup_failed", "1 from the failure of a snapshot until a complete one supersedes it.",
			convertToNumber(len(record.ListFailedTasks()) > 0), "repository", name)
		w.writeGauge("cluster_repository_failed", "1 while a listing, deletion or cleanup of the repository fails.",
			convertToNumber(record.GetMaintenanceFailure() != ""), "repository", name)
		for _, policy := range record.Policies {
			w.writeGauge("cluster_backup_overdue", "1 while a policy has no complete snapshot within its time limit after a scheduled start.",
				convertToNumber(policy.IsOverdue(now)), "policy", policy.Name)
		}
	}
	missingCount, oldestTime := 0, now
	for _, index := range state.Indices {
		if backupTime, _ := state.GetBackupTime(index); backupTime == 0 {
			missingCount++
		} else {
			oldestTime = min(oldestTime, backupTime)
		}
	}
	w.writeGauge("cluster_indices_without_backup", "Indices that are in no complete snapshot of a repository that can be listed.", float64(missingCount))
	if missingCount < len(state.Indices) {
		w.writeGauge("cluster_backup_age_seconds", "The highest age of an index's newest complete snapshot.", float64(now-oldestTime)/1000)
	}
}
