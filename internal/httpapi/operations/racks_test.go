package operations_test

import (
	"fmt"
	"strings"
	"testing"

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
