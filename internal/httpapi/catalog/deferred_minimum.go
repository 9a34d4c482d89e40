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

// CompleteAdminRequest returns request, or a copy with the deferred minimum applied if it raises number_of_replicas.
// The leader calls it before a proposal, because a node of an earlier release only keeps that setting.
func CompleteAdminRequest(state *cluster.State, request *protocol.AdminRequest) *protocol.AdminRequest {
	index := request.GetUpdateIndex()
	if index.GetSettings().GetOtherSettings()[SettingDeferredMinInSyncCopies] == "" ||
		index.Settings.ReplicaCount <= state.FindIndexByUUID(index.Uuid).GetSettings().GetReplicaCount() {
		return request
	}
	request = proto.CloneOf(request)
	ApplyDeferredMinimum(request.GetUpdateIndex().Settings)
	return request
}
