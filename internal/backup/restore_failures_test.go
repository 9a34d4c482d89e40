package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// reportingNode passes each RestoreReport to onReport.
type reportingNode struct {
	*fakeNode
	onReport func(*protocol.RestoreReport)
}

func (n reportingNode) ExecuteAdmin(_ context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	n.onReport(request.GetReportRestore())
	return &protocol.AdminResponse{}, nil
}

func TestRestoreWithdrawsItsFailure(t *testing.T) {
	for _, isReadable := range []bool{false, true} {
		f := newExpiryFixture(t)
		restore, hasWithdrawn := &protocol.IndexRestore{Repository: f.location, SnapshotId: f.snapshots[0].ID}, false
		f.node.state.ClusterVersion, f.node.state.Indices["scans"].Restore = cluster.Version4, restore
		ctx, cancel := context.WithCancel(t.Context())
		f.Node = reportingNode{f.node, func(report *protocol.RestoreReport) {
			if restore.Failure, hasWithdrawn = report.Failure, report.WithdrawsFailure; hasWithdrawn {
				cancel()
			}
		}}
		job := restoreJob{Service: f.Service, restore: restore, source: repository.Shard{IndexUUID: "scans"}, status: &restoreStatus{}}
		job.reportFailure(ctx, errors.New("access denied"))
		if !isReadable {
			f.corruptObject(t, "manifests/"+restore.SnapshotId+"/scans-0")
		}
		// Other shards hold all slots, so the attempt ends with its context.
		testutil.RequireNoError(t, f.downloads.getLimits(f.repository.LocationSetting).slots.Acquire(ctx, maxTransferCount))
		timeout := map[bool]time.Duration{false: 100 * time.Millisecond, true: 30 * time.Second}[isReadable]
		timer := time.AfterFunc(timeout, cancel)
		err := job.attemptRestore(ctx, f.repository)
		timer.Stop()
		if hasWithdrawn != isReadable {
			t.Errorf("isReadable=%t: hasWithdrawn=%t after err=%v", isReadable, hasWithdrawn, err)
		}
	}
}
