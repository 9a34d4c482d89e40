package cluster

import (
	"fmt"
	"testing"

	"syncset/internal/core/protocol"
)

func TestUserTombstonesAreBoundedAndLastUntilTheTailIsClosed(t *testing.T) {
	settings, pending := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1}, &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}
	state := BuildState(&protocol.StateDelta{Version: 1, Indices: []*protocol.Index{{Name: "scans", Uuid: "uuid", Settings: settings, StandbyPromotion: pending}}})
	state.ClusterID, state.ClusterVersion = "west", Version5
	applyRequest := func(request *protocol.AdminRequest) {
		state, _, _ = Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
	}
	createAndDeleteUser := func(name string) {
		for _, changes := range []*protocol.UserChanges{{Users: []*protocol.User{{Name: name}}}, {DeletedNames: []string{name}}} {
			applyRequest(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}})
		}
	}
	requireCreationByTail := func(name string, expected bool) {
		t.Helper()
		applyRequest(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: &protocol.MetadataReplication{
			IndexUuid: "uuid", IsTail: true, ReadStateVersion: state.Version, ExpectedSettings: settings, Settings: settings,
			UserChanges: &protocol.UserChanges{Users: []*protocol.User{{Name: name}}},
		}}})
		if isCreated := state.Users[name] != nil; isCreated != expected {
			t.Errorf("user %s has isCreated=%t, expected %t", name, isCreated, expected)
		}
	}
	createAndDeleteUser("deleted")
	requireCreationByTail("new", true)
	requireCreationByTail("deleted", false)
	for number := range maxUserTombstoneCount + 1 {
		createAndDeleteUser(fmt.Sprint(number))
	}
	requireCreationByTail(fmt.Sprint(maxUserTombstoneCount), false)
	if count := len(state.Indices["scans"].StandbyMetadata.DeletedUserHashes); count != maxUserTombstoneCount {
		t.Errorf("the index has %d tombstones, expected %d", count, maxUserTombstoneCount)
	}
	applyRequest(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeStandbyPromotion{ChangeStandbyPromotion: &protocol.StandbyPromotionChange{
		IndexUuid: "uuid", Expected: pending, Replacement: &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_CLOSED},
	}}})
	if createAndDeleteUser("deleted"); state.HasUserTombstone("deleted") {
		t.Error("a closed tail has a tombstone")
	}
}
