package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestCanceledListingCommitsNoFailure(t *testing.T) {
	f := newExpiryFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report := &protocol.ListingReport{Result: &protocol.MaintenanceJob{Failure: ctx.Err().Error()}}
	err := f.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportListing{ReportListing: report}})
	if err == nil || len(f.node.changes) > 0 {
		t.Errorf("the job has sent %v with err=%v, expected no change and an error", f.node.changes, err)
	}
}

func TestListingIsRepeatedAfterTheFailureOfADeposedCoordinator(t *testing.T) {
	f := newExpiryFixture(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), listingInterval/2)
		defer cancel()
		attemptCount := 0
		f.repeatAttempts(ctx, (*protocol.Repository).GetListing, func(state *cluster.State, result *protocol.MaintenanceJob) error {
			record := state.Repositories[f.location.Name]
			if record.Listing = result; attemptCount == 0 {
				record.Listing = &protocol.MaintenanceJob{Failure: "context canceled"}
			}
			attemptCount++
			return nil
		})
		if attemptCount != 2 {
			t.Errorf("attemptCount=%d, expected 2", attemptCount)
		}
	})
}
