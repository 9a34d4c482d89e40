package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/backup/schedule"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// maintenanceRetryDelay follows a failed listing or cleanup, unless a new request arrives first.
	maintenanceRetryDelay = 10 * time.Second
	// listingInterval bounds the time until the state shows a change that was made in the location from elsewhere.
	listingInterval = time.Hour
)

// maintenanceJob executes the listings or the cleanups that a repository's record requests.
type maintenanceJob struct {
	*Service
	location *protocol.Repository
}

// addRepositoryJobs adds the jobs that only the coordinator runs.
func (s *Service) addRepositoryJobs(jobs jobSet, state *cluster.State) {
	for _, definition := range state.Repositories {
		job, key := maintenanceJob{s, definition.CopyLocation()}, fmt.Sprintf("%q %q %q", definition.Name, definition.Type, definition.Settings)
		jobs[jobKey{name: "listing " + key}] = job.runListings
		if definition.Cleanup.IsDue() {
			jobs[jobKey{name: "cleanup " + key}] = job.runCleanups
		}
		for _, policy := range definition.Policies {
			jobs[jobKey{name: "abandoned runs " + policy.Name + " " + key, revision: policy.Revision}] = policyJob{s, job.location, policy}.runAbandonmentCheck
			if policy.IsEnabled && definition.FindPolicyTask(policy.Name) == nil {
				jobs[jobKey{name: "policy " + policy.Name + " " + key, revision: policy.Revision}] = policyJob{s, job.location, policy}.runPolicy
			}
		}
	}
}

// waitForRecord returns once the repository's record satisfies condition, or after timeout.
func (j maintenanceJob) waitForRecord(ctx context.Context, timeout time.Duration, condition func(*protocol.Repository) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	service.WaitForState(ctx, j.Node, func(state *cluster.State) bool {
		record := state.Repositories[j.location.Name]
		return record.HasLocation(j.location) && condition(record)
	})
}

// repeatAttempts calls attempt whenever the job that getJob selects has a new request, after a failure, and after
// listingInterval. attempt completes and commits result, and returns the error of that commit.
func (j maintenanceJob) repeatAttempts(ctx context.Context, getJob func(*protocol.Repository) *protocol.MaintenanceJob,
	attempt func(state *cluster.State, result *protocol.MaintenanceJob) error) {
	for timeutil.SleepFor(ctx, pollInterval) {
		state, timeout := j.Node.GetState(), listingInterval
		if record := state.Repositories[j.location.Name]; !record.HasLocation(j.location) {
			continue // Run cancels this job, unless the registration changes back first.
		}
		result := &protocol.MaintenanceJob{AttemptedCount: getJob(state.Repositories[j.location.Name]).GetRequestCount()}
		if attempt(state, result) != nil {
			timeutil.SleepFor(ctx, time.Second)
			continue
		} else if result.Failure != "" {
			timeout = maintenanceRetryDelay
		}
		j.waitForRecord(ctx, timeout, func(record *protocol.Repository) bool {
			job := getJob(record)
			// A deposed coordinator can commit its failure after this attempt's success.
			return job == nil || job.RequestCount > job.AttemptedCount || result.Failure == "" && job.Failure != ""
		})
	}
}

func (j maintenanceJob) runCleanups(ctx context.Context) {
	j.repeatAttempts(ctx, (*protocol.Repository).GetCleanup, func(_ *cluster.State, result *protocol.MaintenanceJob) error {
		err := j.useRepository(j.location, func(r *repository.Repository) error {
			removed, err := r.RemoveGarbage(ctx)
			result.DeletedObjectCount, result.DeletedSize = int64(removed.Count), removed.Size
			return err
		})
		if err != nil {
			result.Failure = j.describeFailure(err)
		}
		return j.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportCleanup{ReportCleanup: result}})
	})
}

func (j maintenanceJob) runListings(ctx context.Context) {
	listings := make(chan listing, 1)
	var expiry sync.WaitGroup
	defer expiry.Wait()
	expiry.Go(func() { expiryJob{j, &sync.Map{}}.runExpiries(ctx, listings) })
	j.repeatAttempts(ctx, (*protocol.Repository).GetListing, func(state *cluster.State, result *protocol.MaintenanceJob) error {
		record, report := state.Repositories[j.location.Name], &protocol.ListingReport{Result: result, BackupTimesMs: map[string]int64{}}
		var snapshots []*service.Backup
		err := j.useRepository(j.location, func(r *repository.Repository) (err error) {
			ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
			defer cancel()
			if err := checkLocation(ctx, state, r, record.Name); err != nil {
				return err
			}
			for _, id := range record.DeletingIds {
				if err := r.DeleteSnapshot(ctx, id); err != nil {
					return err
				}
				report.DeletedIds = append(report.DeletedIds, id)
			}
			snapshots, err = r.ListSnapshots(ctx, "")
			if len(snapshots) == 0 {
				return err
			}
			return j.recordLocation(ctx, r)
		})
		if err != nil {
			result.Failure = j.describeFailure(err)
		}
		snapshots = excludeDeleting(state, snapshots)
		for uuid, snapshot := range schedule.FindNewestBackups(state, snapshots) {
			report.BackupTimesMs[uuid] = snapshot.StartTime.UnixMilli()
		}
		select {
		case <-listings: // This listing replaces one that the expiry has not started.
		default:
		}
		listings <- listing{state, snapshots}
		if err == nil && record.Listing != nil && !record.Listing.IsDue() && maps.Equal(record.BackupTimesMs, report.BackupTimesMs) {
			return nil
		}
		return j.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportListing{ReportListing: report}})
	})
}

func excludeDeleting(state *cluster.State, snapshots []*service.Backup) []*service.Backup {
	return slices.DeleteFunc(snapshots, func(snapshot *service.Backup) bool { return state.IsSnapshotDeleting(snapshot.ID) })
}

func (j maintenanceJob) commitSnapshotChange(ctx context.Context, change *protocol.SnapshotChange) error {
	// The cancellation of a job is no failure of the repository, and another node has taken over.
	if err := ctx.Err(); err != nil {
		return err
	}
	return j.sendRequest(ctx, j.location.NewSnapshotChange(change))
}
