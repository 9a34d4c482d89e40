package backup

import (
	"context"
	"errors"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// isLocationKnown reports whether the cluster has seen the marker or a snapshot in r, which is registered, or about to be, as repositoryName.
func isLocationKnown(state *cluster.State, r *repository.Repository, repositoryName string) bool {
	record := state.Repositories[repositoryName]
	return state.Settings[r.LocationSetting] != "" || len(record.GetBackupTimesMs()) > 0 && repository.GetLocationSetting(record) == r.LocationSetting
}

// checkLocation keeps snapshots and deletions out of the empty directory under a missing mount, which would later hide
// them. A known location is never empty, because its marker and the deletion markers stay.
func checkLocation(ctx context.Context, state *cluster.State, r *repository.Repository, repositoryName string) error {
	if !isLocationKnown(state, r, repositoryName) {
		return nil
	} else if isInitialized, err := r.IsInitialized(ctx); isInitialized || err != nil {
		return err
	}
	return errors.New("the location has lost all its snapshots; check its mount, or register another location")
}

// initializeLocation makes the location known. It never writes the marker of a known location again, since that may be unmounted.
func (s *Service) initializeLocation(ctx context.Context, r *repository.Repository, repositoryName string) error {
	if !isLocationKnown(s.Node.GetState(), r, repositoryName) {
		if err := r.WriteLocationMarker(ctx); err != nil {
			return err
		}
	}
	return s.recordLocation(ctx, r)
}

// recordLocation stores in the cluster state that the location is not empty.
func (s *Service) recordLocation(ctx context.Context, r *repository.Repository) error {
	if s.Node.GetState().Settings[r.LocationSetting] != "" {
		return nil
	}
	settings := &protocol.ClusterSettings{Values: map[string]string{r.LocationSetting: "true"}}
	response, err := s.Node.ExecuteAdmin(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutClusterSettings{PutClusterSettings: settings}})
	if err == nil && response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
		// A cluster state at its size limit must not stop backups. The next snapshot or listing tries again.
		s.Logger.Warn("the location of a repository was not recorded", "location", r.Settings.Location, "error", response.ErrorReason)
	}
	return err
}
