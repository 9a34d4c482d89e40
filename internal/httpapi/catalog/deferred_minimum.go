package catalog

import (
	"strconv"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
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

// ListOmittedAdminRequests returns the updates that apply a deferred minimum to the indices whose replicas were raised through
// a node and a leader of an earlier release. Those have the default minimum; any other was set explicitly.
func ListOmittedAdminRequests(state *cluster.State) (requests []*protocol.AdminRequest) {
	for _, index := range state.Indices {
		if index.Settings.GetOtherSettings()[SettingDeferredMinInSyncCopies] == "" || index.Settings.MinInSyncCopies != 2 || index.Deletion != nil {
			continue
		}
		settings := proto.CloneOf(index.Settings)
		if ApplyDeferredMinimum(settings); settings.MinInSyncCopies > index.Settings.MinInSyncCopies {
			requests = append(requests, &protocol.AdminRequest{
				Operation:        &protocol.AdminRequest_UpdateIndex{UpdateIndex: &protocol.Index{Uuid: index.Uuid, Settings: settings}},
				ExpectedSettings: index.Settings,
			})
		}
	}
	return requests
}
