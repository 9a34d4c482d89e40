package repository

import (
	"context"
	"fmt"
	"path"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// locationMarkerName is an empty object that distinguishes a location without snapshots from an unmounted directory.
const locationMarkerName = "initialized"

// GetLocationSetting returns the name of the cluster setting that exists once the location of definition is initialized.
// It does not depend on the repository's name or rate limits.
func GetLocationSetting(definition *protocol.Repository) string {
	settings, _ := ParseSettings(definition) // Registration has validated them.
	return fmt.Sprintf("%slocation_%016x", cluster.InternalSettingPrefix, xxh3.HashString(settings.Bucket+":"+path.Clean(settings.Location)))
}

// WriteLocationMarker creates the location if necessary, and makes IsInitialized true.
func (r *Repository) WriteLocationMarker(ctx context.Context) error {
	if err := r.CreateLocation(ctx); err != nil {
		return err
	}
	return r.writeObject(ctx, locationMarkerName, nil)
}

// IsInitialized reports whether the location has its marker, or a snapshot was ever started in it.
func (r *Repository) IsInitialized(ctx context.Context) (bool, error) {
	objects, err := r.listObjects(ctx, recordDirectory, "")
	if err == nil && len(objects) == 0 {
		objects, err = r.listObjects(ctx, ".", locationMarkerName)
	}
	return len(objects) > 0, err
}
