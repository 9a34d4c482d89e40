package operations_test

import (
	"fmt"
	"strings"
	"testing"
	"unicode"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
)

func TestStatusReportsASharedRackOnlyIfAnotherRackExists(t *testing.T) {
	for rackCount, isExpected := range map[int]bool{1: false, 2: false, 3: true, 4: false} {
		state, _, _ := cluster.Apply(clustertest.BuildCluster(4, rackCount), &protocol.Command{Changes: []*protocol.Change{
			clustertest.BuildIndexCreation("scans", 1, 2),
			{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1, 2, 4}}}},
		}})
		problems := fmt.Sprint(operations.BuildStatus(state, &protocol.ControlPlaneStatus{}).Problems)
		if strings.Contains(problems, "two in-sync copies in one rack") != isExpected {
			t.Errorf("rackCount=%d: problems are %s, but isExpected=%t for a shared rack", rackCount, problems, isExpected)
		}
	}
}

func TestStatusReportsRackLayoutsThatNoPlacementRepairs(t *testing.T) {
	const survival, load = "cannot survive the loss of a rack", "cannot share the load"
	for _, test := range []struct {
		// racks has one letter per node. An upper-case one is draining.
		racks                         string
		replicaCount, minInSyncCopies uint32
		expected                      string
	}{
		{"abc", 2, 2, ""}, {"aabc", 2, 2, ""}, {"aabcC", 2, 2, ""}, {"aabb", 1, 2, ""}, {"aaa", 0, 1, ""}, {"aabb", 2, 1, ""},
		{"a", 2, 1, ""}, {"ab", 2, 2, ""}, {"aabbccd", 2, 2, ""}, {"aabbcc", 4, 3, ""},
		{"aaa", 2, 2, survival}, {"aab", 2, 2, survival}, {"aabC", 2, 2, survival}, {"aa", 1, 2, survival},
		{"aaabbbc", 2, 2, load}, {"aaaaaabcd", 2, 2, load},
	} {
		delta := &protocol.StateDelta{Version: 1, Indices: []*protocol.Index{
			{Name: "scans", Settings: &protocol.IndexSettings{ReplicaCount: test.replicaCount, MinInSyncCopies: test.minInSyncCopies}},
		}}
		for i, rack := range test.racks {
			delta.Nodes = append(delta.Nodes, &protocol.Node{Id: uint64(i + 1), Rack: string(unicode.ToLower(rack)), IsDraining: unicode.IsUpper(rack), IsAlive: true})
		}
		status := operations.BuildStatus(cluster.BuildState(delta), nil)
		if warnings := strings.Join(status.RackWarnings, ""); !strings.Contains(warnings, test.expected) || (warnings == "") != (test.expected == "") ||
			!strings.Contains(fmt.Sprint(status.Problems), warnings) {
			t.Errorf("%+v: the warnings are %q, and the problems %v", test, warnings, status.Problems)
		}
	}
}
