package cluster

import (
	"testing"

	"syncset/internal/core/protocol"
)

// Controllers of the previous release refuse such a change, so all must refuse it until the upgrade is finalized.
func TestSnapshotChangeWithOtherRatesNeedsVersion5(t *testing.T) {
	for version, expected := range map[uint32]protocol.AdminError{Version4: protocol.AdminError_ADMIN_ERROR_NOT_FOUND, Version5: protocol.AdminError_ADMIN_ERROR_NONE} {
		f := newSnapshotFixture(t)
		f.state.ClusterVersion = version
		location := &protocol.Repository{Name: "backups", Settings: map[string]string{protocol.SettingSnapshotRate: "1mb"}}
		f.requireResult(expected, location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_RequestCleanup{}}))
	}
}
