package controller

import (
	"testing"
	"time"

	"syncset/internal/controller/wire"
)

func TestOnlyRepeatedReconnectsOfMostNodesAreAStall(t *testing.T) {
	const stallInterval = 1600 * time.Millisecond
	for name, test := range map[string]struct {
		nodeCount, sessionCount int
		interval                time.Duration
		restarts, expected      bool
	}{
		"most nodes stall":    {2, 4, stallInterval, false, true},
		"one node stalls":     {1, 9, stallInterval, false, false},
		"one short partition": {3, 3, stallInterval, false, false},
		"rare reconnects":     {3, 9, 10 * time.Second, false, false},
		"crash loop":          {3, 9, stallInterval, true, false},
	} {
		history, now, incarnation := reconnectHistory{}, time.Duration(0), uint64(1)
		for range test.sessionCount {
			if now += test.interval; test.restarts {
				incarnation++
			}
			for node := range uint64(test.nodeCount) {
				history.recordSession(now, node, incarnation)
			}
		}
		if isStalled := history.areMostNodesStalled(now, 3); isStalled != test.expected {
			t.Errorf("%s: isStalled=%t, expected %t", name, isStalled, test.expected)
		}
		if history.areMostNodesStalled(now+2*maxReconnectInterval, 0) {
			t.Errorf("%s: the stall outlasts the reconnects", name)
		}
	}
}

func TestStalledLeadersHandOverInACycle(t *testing.T) {
	for _, test := range []struct {
		leaderID, expectedID string
		connectedCountByID   map[string]uint32
	}{
		{"c1", "c2", map[string]uint32{"c2": 6, "c3": 6}},
		{"c2", "c3", map[string]uint32{"c1": 6, "c3": 5}},
		{"c3", "c1", map[string]uint32{"c1": 6, "c2": 6}},
		{"c1", "c3", map[string]uint32{"c2": 3, "c3": 6}},
		{"c2", "c3", map[string]uint32{"c1": 0, "c3": 0}},
	} {
		var candidates []memberProbe
		for id, connectedCount := range test.connectedCountByID {
			candidates = append(candidates, memberProbe{
				member: &wire.Member{Id: id}, StatusResult: wire.StatusResult{Status: &wire.ControllerStatus{ConnectedNodeCount: connectedCount}},
			})
		}
		if successor := chooseNextVoter(candidates, test.leaderID, 6); successor.Id != test.expectedID {
			t.Errorf("%+v: successor=%s, expected %s", test, successor.Id, test.expectedID)
		}
	}
}
