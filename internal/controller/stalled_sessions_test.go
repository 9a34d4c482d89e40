package controller

import (
	"crypto/rand"
	"encoding/hex"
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

func TestFailedHandoverIsRetriedWithTheNextVoter(t *testing.T) {
	var candidates []memberProbe
	for _, id := range []string{"c2", "c3"} {
		candidates = append(candidates, buildQueriedProbe(id, 0, 0))
	}
	for name, test := range map[string]struct {
		elapsed, contactDelay time.Duration
		retryCount            int
		isAborted             bool
		expectedID            string
	}{
		"successor lost":             {stalledRetryInterval, time.Second, 0, false, "c3"},
		"successor was paused":       {stalledRetryInterval, -time.Hour, 0, false, "c3"},
		"before the retry interval":  {stalledRetryInterval / 2, time.Second, 0, false, ""},
		"each voter lost twice":      {time.Minute, time.Second, 3, false, ""},
		"next series of attempts":    {stalledTransferInterval, time.Second, 3, false, "c3"},
		"no election took place":     {stalledRetryInterval, -time.Hour, 9, true, "c3"},
		"every controller has led":   {time.Minute, 10 * time.Second, 0, false, ""},
		"next cycle of all of three": {stalledTransferInterval, 10 * time.Second, 0, false, "c2"},
	} {
		last := &stalledTransfer{successor: &wire.Member{Id: "c2"}, startTime: time.Now(), retryCount: test.retryCount, isAborted: test.isAborted}
		successorID := ""
		if next := last.planNextTransfer(last.startTime.Add(test.elapsed), last.startTime.Add(test.contactDelay), candidates, "c1", 6); next != nil {
			successorID = next.successor.Id
		}
		if successorID != test.expectedID {
			t.Errorf("%s: successorID=%q, expected %q", name, successorID, test.expectedID)
		}
	}
}

func TestStatusReportsStalledSessions(t *testing.T) {
	const maxSize = 2000
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	g.proxies[0].maxNodeReplySize.Store(maxSize)
	value := make([]byte, 2*maxSize)
	rand.Read(value) // A repeated byte would give a small frame.
	go func() { _, _ = node.ExecuteAdmin(t.Context(), buildSettingRequest("key", hex.EncodeToString(value))) }()
	g.waitForProblem(0, "most nodes keep reconnecting")
	g.proxies[0].maxNodeReplySize.Store(0)
	g.waitForVoters()
}
