package cluster

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func newAliasState() *State {
	settings := &protocol.IndexSettings{ShardCount: 1}
	return BuildState(&protocol.StateDelta{
		ClusterId: "cluster", Version: 10, ClusterVersion: Version5, Nodes: []*protocol.Node{{Id: 1}, {Id: 2}},
		Indices: []*protocol.Index{
			{Name: "a", Uuid: "a", FirstShardId: 1, Settings: settings, Aliases: []*protocol.Alias{{Name: "scans"}}},
			{Name: "b", Uuid: "b", FirstShardId: 2, Settings: settings},
			{Name: "c", Uuid: "c", FirstShardId: 3, Settings: settings},
		},
		Shards: []*protocol.Shard{{Id: 1, PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}}}, {Id: 2}, {Id: 3}},
	})
}

func applyAliasRequest(state *State, request *protocol.AdminRequest) (*State, protocol.AdminError) {
	next, _, results := Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
	return next, results[0].Error
}

// addAlias gives the index the alias scans, by a request that was built at baseVersion.
func addAlias(state *State, uuid string, baseVersion uint64) (*State, protocol.AdminError) {
	change := &protocol.AliasChange{Indices: []*protocol.Index{{Uuid: uuid, Aliases: []*protocol.Alias{{Name: "scans"}}}}, BaseStateVersion: baseVersion}
	return applyAliasRequest(state, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeAliases{ChangeAliases: change}})
}

func TestConcurrentChangesOfOneAliasConflict(t *testing.T) {
	state, _ := addAlias(newAliasState(), "b", 10)
	if _, code := addAlias(state, "c", 10); code != protocol.AdminError_ADMIN_ERROR_CONFLICT {
		t.Errorf("the second change has the result %v, expected a conflict", code)
	}
}

func TestFenceOfAnEarlierAliasChangeDoesNotConfirmALaterOne(t *testing.T) {
	state, _ := addAlias(newAliasState(), "b", 10)
	state, _ = addAlias(state, "c", 11)
	for stateVersion, expectedCount := range map[uint64]int{11: 2, 12: 0} {
		fences := &protocol.AliasFences{IndexUuids: []string{"a", "b"}, StateVersion: stateVersion}
		next, _ := applyAliasRequest(state, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ConfirmAliasFences{ConfirmAliasFences: fences}})
		if unfenced := next.ListUnfencedIndices(func(name string) bool { return name == "scans" }); len(unfenced) != expectedCount {
			t.Errorf("after a fence of version %d, the unfenced indices are %v, expected %d", stateVersion, unfenced, expectedCount)
		} else if expectedCount > 0 && unfenced[0].FencedStateVersion != stateVersion {
			t.Errorf("FencedStateVersion=%d, expected %d", unfenced[0].FencedStateVersion, stateVersion)
		}
	}
}

func TestNodeSavesAnAliasChangeBeforeItsPrimaryConfirmsIt(t *testing.T) {
	saved := newAliasState()
	state, _ := addAlias(saved, "b", 10)
	if needsSaving := []bool{state.NeedsSaving(saved, 1), state.NeedsSaving(saved, 2)}; !slices.Equal(needsSaving, []bool{true, false}) {
		t.Errorf("NeedsSaving is %v for the nodes of the primary and the replica, expected true and false", needsSaving)
	}
}
