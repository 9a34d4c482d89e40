package catalog

import (
	"strconv"

	"syncset/internal/core/protocol"
)

// SettingDeferredMinInSyncCopies holds a snapshot's index.min_in_sync_copies while the restored index has too few replicas for it.
const SettingDeferredMinInSyncCopies = "index.deferred_min_in_sync_copies"

// ApplyDeferredMinimum raises the minimum toward SettingDeferredMinInSyncCopies, and removes that setting once it is reached.
func ApplyDeferredMinimum(settings *protocol.IndexSettings) {
	deferred, _ := strconv.ParseUint(settings.OtherSettings[SettingDeferredMinInSyncCopies], 10, 32) // Zero if it is absent.
	settings.MinInSyncCopies = max(settings.MinInSyncCopies, min(uint32(deferred), settings.ReplicaCount+1))
	if settings.MinInSyncCopies >= uint32(deferred) {
		delete(settings.OtherSettings, SettingDeferredMinInSyncCopies)
	}
}
