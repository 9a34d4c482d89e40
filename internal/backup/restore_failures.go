package backup

import (
	"context"
	"fmt"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// withdrawalTimeout bounds the delay of a download while the control plane has no leader.
const withdrawalTimeout = 5 * time.Second

// restoreStatus changes only while the job downloads no file.
type restoreStatus struct {
	// hasReadManifest is false if the latest attempt has failed before any download.
	hasReadManifest bool
	// lacksSpace is set if the disk had no space for the latest attempt's download.
	lacksSpace bool
	// failure is the latest one that was reported. isAccessFailure is set if its attempt had not read the manifest.
	failure         string
	isAccessFailure bool
}

func (j restoreJob) buildFailureReport(cause error) *protocol.RestoreReport {
	return &protocol.RestoreReport{ShardId: j.shardID, Failure: j.describeFailure(fmt.Errorf("shard %d: %w", j.source.Number, cause))}
}

func (j restoreJob) reportFailure(ctx context.Context, cause error) {
	report := j.buildFailureReport(cause)
	j.status.failure, j.status.isAccessFailure = report.Failure, !j.status.hasReadManifest
	j.commitChange(ctx, func(*cluster.State) *protocol.AdminRequest { return newReportRequest(report) })
}

// canWithdrawFailure reports whether the index shows this job's failure. A copy that still fails repeats its own report.
func (j restoreJob) canWithdrawFailure() bool {
	state := j.Node.GetState()
	return j.status.failure != "" && state.FindIndexByShard(j.shardID).GetRestore().GetFailure() == j.status.failure
}

// withdrawFailure ignores errors, because the next table, or the end of the shard's restore, withdraws the failure too.
func (j restoreJob) withdrawFailure(ctx context.Context) {
	if j.canWithdrawFailure() {
		ctx, cancel := context.WithTimeout(ctx, withdrawalTimeout)
		defer cancel()
		_ = j.sendRequest(ctx, newReportRequest(&protocol.RestoreReport{ShardId: j.shardID, Failure: j.status.failure, WithdrawsFailure: true}))
	}
}

// withdrawAccessFailure precedes the wait for a slot, which can last as long as the whole restore.
func (j restoreJob) withdrawAccessFailure(ctx context.Context, r *repository.Repository) {
	if !j.status.isAccessFailure || !j.canWithdrawFailure() {
		return
	} else if _, err := r.ReadManifest(ctx, j.restore.SnapshotId, j.source); err == nil {
		j.withdrawFailure(ctx)
	}
}
