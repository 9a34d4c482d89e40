package controller

import (
	"testing"

	"syncset/internal/controller/wire"
)

func buildQueriedProbe(id string, searchingNodeCount uint32, syncLatencyUs uint64) memberProbe {
	status := &wire.ControllerStatus{SearchingNodeCount: searchingNodeCount, SyncLatencyUs: syncLatencyUs}
	return memberProbe{member: &wire.Member{Id: id}, StatusResult: wire.StatusResult{Status: status}}
}

func TestUnreachableLeaderPrefersTheFastestOfEquallyQueriedVoters(t *testing.T) {
	const sessionCount, nodeCount, fastLatencyUs, slowLatencyUs = 1, 6, 1_000, 600_000
	for name, test := range map[string]struct {
		first, second memberProbe
		expectedID    string
	}{
		"slow disk first":       {buildQueriedProbe("c1", 5, slowLatencyUs), buildQueriedProbe("c2", 5, fastLatencyUs), "c2"},
		"slow disk second":      {buildQueriedProbe("c1", 5, fastLatencyUs), buildQueriedProbe("c2", 5, slowLatencyUs), "c1"},
		"unknown latency":       {buildQueriedProbe("c1", 5, fastLatencyUs), buildQueriedProbe("c2", 5, 0), "c1"},
		"more nodes, slow disk": {buildQueriedProbe("c1", 5, slowLatencyUs), buildQueriedProbe("c2", 4, fastLatencyUs), "c1"},
		"as many as the leader": {buildQueriedProbe("c1", 1, slowLatencyUs), buildQueriedProbe("c2", 1, fastLatencyUs), ""},
	} {
		if successor, _, _ := chooseMostQueriedVoter([]memberProbe{test.first, test.second}, sessionCount, 0, nodeCount); successor.GetId() != test.expectedID {
			t.Errorf("%s: successor=%q, expected %q", name, successor.GetId(), test.expectedID)
		}
	}
}

func TestLeaderYieldsToAVoterThatItsOwnNodesReachToo(t *testing.T) {
	const sessionCount, nodeCount = 4, 6
	for name, test := range map[string]struct {
		searchingCount, connectedCount uint32
		ownQueryCount                  int
		expectsTransfer                bool
	}{
		"all nodes reach the voter":               {2, 6, 0, true},
		"as many nodes reach the voter":           {2, 4, 0, false},
		"two nodes have just crashed":             {0, 6, 0, false},
		"the searching nodes ask the leader too":  {2, 6, 2, false},
		"a refused node reaches both controllers": {3, 5, 1, false},
	} {
		probe := buildQueriedProbe("c1", test.searchingCount, 0)
		probe.Status.ConnectedNodeCount = test.connectedCount
		if successor, _, _ := chooseMostQueriedVoter([]memberProbe{probe}, sessionCount, test.ownQueryCount, nodeCount); (successor != nil) != test.expectsTransfer {
			t.Errorf("%s: successor=%v, expectsTransfer=%t", name, successor, test.expectsTransfer)
		}
	}
}

func TestNodesThatAlsoQueryTheLeaderAreNotCutOff(t *testing.T) {
	candidates := []memberProbe{buildQueriedProbe("c1", 4, 0), buildQueriedProbe("c2", 1, 0)}
	for ownQueryCount, expectedCount := range map[int]int{0: 4, 3: 1, 4: 0, 6: 0} {
		if nodeCount := countCutOffNodes(candidates, ownQueryCount); nodeCount != expectedCount {
			t.Errorf("ownQueryCount=%d: nodeCount=%d, expected %d", ownQueryCount, nodeCount, expectedCount)
		}
	}
}
