package schedule

import (
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/service"
)

// FindNewestBackups maps the uuid of each index in state to its newest complete snapshot, if it has one. snapshots
// must be ordered oldest first.
func FindNewestBackups(state *cluster.State, snapshots []*service.Snapshot) map[string]*service.Snapshot {
	newest := map[string]*service.Snapshot{}
	for _, snapshot := range snapshots {
		for _, index := range snapshot.Indices {
			if snapshot.IsComplete() && state.Indices[index.Name].GetUuid() == index.UUID {
				newest[index.UUID] = snapshot
			}
		}
	}
	return newest
}

// ListExpiredIDs returns the snapshots that the policy policyName deletes, of a repository's snapshots in order of age,
// oldest first. These are only snapshots that it took in this cluster. Whatever the conditions, it keeps its newest
// complete snapshot, the newest of each existing index, and those in use.
func (d *Definition) ListExpiredIDs(state *cluster.State, policyName string, snapshots []*service.Snapshot, now time.Time) (ids []string) {
	if d.MaxAge == 0 && d.MaxCount == 0 {
		return nil
	}
	isLastBackup, restores := map[string]bool{}, state.ListRestoredSnapshots()
	for _, snapshot := range FindNewestBackups(state, snapshots) {
		isLastBackup[snapshot.ID] = true
	}
	completeCount, newerCount := 0, 0
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.ClusterID != state.ClusterID || gjson.Get(snapshot.UserMetadata, PolicyKey).Str != policyName || state.IsSnapshotRunning(snapshot.ID) {
			continue
		}
		// Of the failed snapshots only the newest is kept, until one completes. One without a result may be about to start.
		isExpired := completeCount > 0 || newerCount > 0 && snapshot.Result != nil
		if snapshot.IsComplete() {
			completeCount++
			isExpired = completeCount > max(d.MinCount, 1) && (d.MaxCount > 0 && completeCount > d.MaxCount || d.MaxAge > 0 && now.Sub(snapshot.StartTime) > d.MaxAge)
		}
		if isExpired && !isLastBackup[snapshot.ID] && restores[snapshot.ID] == "" {
			ids = append(ids, snapshot.ID)
		}
		newerCount++
	}
	return ids
}
