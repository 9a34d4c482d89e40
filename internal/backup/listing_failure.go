package backup

import (
	"context"
	"time"

	"syncset/internal/core/protocol"
)

// listingReportTimeout bounds the delay that reportListingFailure adds to the client's error.
const listingReportTimeout = 2 * time.Second

// reportListingFailure records the failure of a client's listing like one of the coordinator's, which would otherwise
// notice it only after listingInterval. The coordinator then lists the repository until that succeeds.
func (s *Service) reportListingFailure(ctx context.Context, location *protocol.Repository, cause error) {
	record := s.Node.GetState().Repositories[location.GetName()]
	if !record.HasLocation(location) || record.Listing.GetFailure() != "" || s.Node.GetLeaderName() == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, listingReportTimeout)
	defer cancel()
	report := &protocol.ListingReport{Result: &protocol.MaintenanceJob{AttemptedCount: record.Listing.GetAttemptedCount(), Failure: s.describeFailure(cause)}}
	// If the report is lost, the next failed listing repeats it.
	_ = maintenanceJob{s, record}.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportListing{ReportListing: report}})
}
