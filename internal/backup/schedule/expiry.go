package schedule

import (
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// maxFailedCount bounds the failed snapshots that a policy keeps until one completes, which adopts their files.
const maxFailedCount = 8

// FirstHistoryNumber is the ShardManifest.HistoryNumber of a shard that has never accepted a data loss.
const FirstHistoryNumber = 1

// FindNewestBackups maps the uuid of each index in state to its newest complete snapshot, if it has one. snapshots
// must be ordered oldest first.
func FindNewestBackups(state *cluster.State, snapshots []*service.Backup) map[string]*service.Backup {
	newest := map[string]*service.Backup{}
	for _, snapshot := range snapshots {
		for _, index := range snapshot.Indices {
			if snapshot.IsComplete() && state.Indices[index.Name].GetUuid() == index.UUID {
				newest[index.UUID] = snapshot
			}
		}
	}
	return newest
}

// listEndedHistoryBackups returns the id of the newest complete snapshot of each history that an acceptance of data loss
// has ended in a shard of index. Later snapshots lack the lost documents. All unknown histories of a shard count as one.
// The source of a restored index has another uuid, and counts as the oldest snapshot of the first history.
func listEndedHistoryBackups(state *cluster.State, index *protocol.Index, snapshots []*service.Backup) (ids []string) {
	isSameIndex := func(listed service.SnapshotIndex) bool { return listed.UUID == index.Uuid }
	for shardNumber := range int(index.GetSettings().GetShardCount()) {
		historyID := state.GetShard(index.FirstShardId + uint64(shardNumber)).GetHistoryId()
		if historyID == 0 {
			continue
		}
		isHistoryVisited := map[uint64]bool{1 + historyID: true}
		for _, snapshot := range slices.Backward(snapshots) {
			if !snapshot.IsComplete() {
				continue
			}
			var historyNumber uint64
			if numbers := snapshot.Result.HistoryNumbers[index.Uuid]; shardNumber < len(numbers) {
				historyNumber = numbers[shardNumber]
			}
			if !isHistoryVisited[historyNumber] && slices.ContainsFunc(snapshot.Indices, isSameIndex) {
				isHistoryVisited[historyNumber], ids = true, append(ids, snapshot.ID)
			}
		}
		if index.Origin != nil && !isHistoryVisited[FirstHistoryNumber] {
			ids = append(ids, index.Origin.SnapshotId)
		}
	}
	return ids
}

// listProtectedIDs returns the snapshots that no policy deletes: the newest of each existing index, the source of each
// restored index that has none yet, and each policy's latest if it is complete, which a wrong clock may have dated too early.
// It includes those of listEndedHistoryBackups.
func listProtectedIDs(state *cluster.State, snapshots []*service.Backup) map[string]bool {
	isProtected, newest := map[string]bool{}, FindNewestBackups(state, snapshots)
	for _, index := range state.Indices {
		if snapshot := newest[index.Uuid]; snapshot != nil {
			isProtected[snapshot.ID] = true
		} else {
			isProtected[index.Origin.GetSnapshotId()] = true
		}
		for _, id := range listEndedHistoryBackups(state, index, snapshots) {
			isProtected[id] = true
		}
	}
	for id := range state.ListRestoredSnapshots() {
		isProtected[id] = true
	}
	for _, record := range state.Repositories {
		for _, policy := range record.Policies {
			if policy.LastRun.GetFailure() == "" {
				isProtected[policy.LastRun.GetSnapshotId()] = true
			}
		}
	}
	return isProtected
}

// HasTaken reports whether the policy policyName has started snapshot in the cluster of state.
func (d *Definition) HasTaken(state *cluster.State, policyName string, snapshot *service.Backup) bool {
	return snapshot.ClusterID == state.ClusterID && gjson.Get(snapshot.UserMetadata, PolicyKey).Str == policyName && snapshot.PolicyID == d.ID
}

// ListExpiredIDs returns the snapshots that the policy policyName deletes, of a repository's snapshots in order of age,
// oldest first. These are only snapshots that it took in this cluster. Whatever the conditions, it keeps its newest
// complete snapshot, and those of listProtectedIDs.
func (d *Definition) ListExpiredIDs(state *cluster.State, policyName string, snapshots []*service.Backup, now time.Time) (ids []string) {
	// A snapshot that a wrong clock has dated in the future must not count as newer than those that follow it.
	snapshots = slices.DeleteFunc(slices.Clone(snapshots), func(snapshot *service.Backup) bool { return snapshot.StartTime.After(now) })
	isProtected := listProtectedIDs(state, snapshots)
	completeCount, failedCount, extraCount := 0, 0, 0
	for _, snapshot := range slices.Backward(snapshots) {
		if !d.HasTaken(state, policyName, snapshot) || state.IsSnapshotRunning(snapshot.ID) {
			continue
		}
		var isExpired bool
		switch {
		case snapshot.IsCorrupt: // Its record may become readable again, and show that it is complete.
		case !snapshot.IsComplete():
			failedCount++
			isExpired = completeCount > 0 || failedCount > maxFailedCount
		default:
			// The newest snapshot replaces none if it omits an index, since the later runs of a policy that names that index fail.
			if completeCount == 0 && len(snapshot.Result.OmittedIndexUUIDs) > 0 {
				extraCount = 1
			}
			completeCount++
			isExpired = completeCount-extraCount > max(d.MinCount, 1) && (d.MaxCount > 0 && completeCount-extraCount > d.MaxCount || d.MaxAge > 0 && now.Sub(snapshot.StartTime) > d.MaxAge)
		}
		if isExpired && !isProtected[snapshot.ID] {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}
