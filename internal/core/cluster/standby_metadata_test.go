package cluster

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestMetadataIsAppliedInTheOrderOfItsReadsAndNotAfterAPromotion(t *testing.T) {
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, OtherSettings: map[string]string{SettingStandby: "true"}}
	state := BuildState(&protocol.StateDelta{Version: 1, Indices: []*protocol.Index{{Name: "scans", Uuid: "uuid", Settings: settings}}})
	state.ClusterID, state.ClusterVersion = "west", VersionStandby
	applyRequest := func(request *protocol.AdminRequest) protocol.AdminError {
		next, _, results := Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
		state = next
		return results[0].Error
	}
	requireReplication := func(userName string, readStateVersion uint64, expected protocol.AdminError) {
		t.Helper()
		actual := applyRequest(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: &protocol.MetadataReplication{
			IndexUuid: "uuid", ReadStateVersion: readStateVersion, ExpectedSettings: settings, Settings: settings,
			UserChanges: &protocol.UserChanges{Users: []*protocol.User{{Name: userName}}},
		}}})
		if isStored := state.Users[userName] != nil; actual != expected || isStored != (expected == protocol.AdminError_ADMIN_ERROR_NONE) {
			t.Errorf("user %s has the result %s and isStored=%t, expected %s", userName, actual, isStored, expected)
		}
	}
	requireReplication("first", 1, protocol.AdminError_ADMIN_ERROR_NONE)
	requireReplication("overtaken", 1, protocol.AdminError_ADMIN_ERROR_CONFLICT)
	requireReplication("second", state.Version, protocol.AdminError_ADMIN_ERROR_NONE)
	applyRequest(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeStandbyPromotion{ChangeStandbyPromotion: &protocol.StandbyPromotionChange{
		IndexUuid: "uuid", Replacement: &protocol.StandbyPromotion{},
	}}})
	requireReplication("fenced", state.Version, protocol.AdminError_ADMIN_ERROR_CONFLICT)
}
