package cluster

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

func TestMetadataIsAppliedInTheOrderOfItsReadsAndNotAfterAPromotion(t *testing.T) {
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, OtherSettings: map[string]string{SettingStandby: "true"}}
	state := BuildState(&protocol.StateDelta{Version: 1, Indices: []*protocol.Index{{Name: "scans", Uuid: "uuid", Settings: settings}}})
	state.ClusterID, state.ClusterVersion = "west", Version5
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

func TestSettingsOfDifferentStandbysAreReplicatedConcurrently(t *testing.T) {
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, OtherSettings: map[string]string{SettingStandby: "true"}}
	delta := &protocol.StateDelta{Version: 1}
	for _, name := range []string{"first", "second", "third"} {
		delta.Indices = append(delta.Indices, &protocol.Index{Name: name, Uuid: name, Settings: settings, StandbyMetadata: &protocol.StandbyMetadata{HasUserStamps: true}})
	}
	state := BuildState(delta)
	state.ClusterID, state.ClusterVersion = "west", LatestVersion
	for _, step := range []struct {
		indexUUID   string
		aliasChange *protocol.AliasChange
		expected    protocol.AdminError
	}{
		{"first", nil, protocol.AdminError_ADMIN_ERROR_NONE},
		{"second", nil, protocol.AdminError_ADMIN_ERROR_NONE},
		{"second", nil, protocol.AdminError_ADMIN_ERROR_CONFLICT},
		{"third", &protocol.AliasChange{BaseStateVersion: 1}, protocol.AdminError_ADMIN_ERROR_CONFLICT},
	} {
		change := &protocol.MetadataReplication{IndexUuid: step.indexUUID, ReadStateVersion: 1, ExpectedSettings: settings, Settings: settings, AliasChange: step.aliasChange}
		request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: change}}
		next, _, results := Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
		if state = next; results[0].Error != step.expected {
			t.Errorf("%+v has the result %s", step, results[0].Error)
		}
	}
}

func TestStandbyExpiresOnlyThroughItsConfirmedClock(t *testing.T) {
	const retention = 10 * time.Second
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, RetentionNs: int64(retention)}
	state := BuildState(&protocol.StateDelta{Version: 1, Indices: []*protocol.Index{{Name: "scans", Uuid: "uuid", Settings: settings}}, Shards: []*protocol.Shard{{}}})
	state.ClusterID, state.ClusterVersion, state.RetentionClock = "west", Version5, time.Minute
	requireExpiredSeconds := func(expected time.Duration, request *protocol.AdminRequest) {
		t.Helper()
		tick := &protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(state.RetentionClock + time.Minute)}}
		state, _, _ = Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}, tick}})
		if actual := time.Duration(state.GetMaxExpiredStamp(state.Indices["scans"])).Round(time.Second); actual != expected*time.Second {
			t.Fatalf("after %v the highest expired stamp is %v, expected %d s", request, actual, expected)
		}
	}
	buildReplication := func(newRetention time.Duration) *protocol.AdminRequest {
		current := state.Indices["scans"].Settings
		next := proto.CloneOf(current)
		next.RetentionNs = int64(newRetention)
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: &protocol.MetadataReplication{
			IndexUuid: "uuid", ReadStateVersion: state.Version, ExpectedSettings: current, Settings: next, RetentionClockNs: int64(state.RetentionClock),
		}}}
	}
	fenced := proto.CloneOf(settings)
	fenced.OtherSettings = map[string]string{SettingStandby: "true"}
	requireExpiredSeconds(50, &protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: &protocol.Index{Uuid: "uuid", Settings: fenced}}})
	requireExpiredSeconds(110, buildReplication(retention))
	requireExpiredSeconds(110, buildReplication(100*time.Second))
	requireExpiredSeconds(140, buildReplication(100*time.Second))
}
