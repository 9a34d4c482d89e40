package cluster_test

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster/clustertest"
)

func TestRemovedMemberCannotConfirmIndexDeletion(t *testing.T) {
	f := newFixture(t, 2)
	deletion := clustertest.BuildIndexDeletion("scans")
	f.expectApplied(f.buildRemoval(3))
	f.expectApplied(deletion)
	actual := f.state.Indices["scans"].GetDeletion().GetUnfencedShards()
	if len(actual) != 1 || !slices.Equal(actual[0].MemberNodeIds, []uint64{1, 2}) {
		t.Fatalf("unfenced shards=%v, expected one with member_node_ids=[1 2]", actual)
	}
}
