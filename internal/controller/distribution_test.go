package controller

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func buildLeadership(nodeCount int) (*leadership, *bytes.Buffer) {
	output := &bytes.Buffer{}
	l := &leadership{
		controller: &Controller{options: Options{Logger: slog.New(slog.NewTextHandler(output, nil))}},
		state:      clustertest.BuildCluster(nodeCount, 1), sessions: map[protocol.NodeID]*session{}, distributor: newDistributor(),
	}
	for id := range l.state.Nodes {
		l.sessions[id] = &session{hasOutput: make(chan struct{}, 100)}
	}
	return l, output
}

func TestDeltasAfterABurstShareOneLaterNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 1000
		l, _ := buildLeadership(nodeCount)
		for range 20 {
			l.distributor.recordDelta(0)
			l.distributeDeltas()
		}
		immediateCount := len(l.sessions[1].hasOutput)
		for range 3 {
			time.Sleep(time.Second)
			l.distributeDeltas()
		}
		if totalCount, expected := len(l.sessions[1].hasOutput), maxNotificationBurst/nodeCount; immediateCount != expected || totalCount != expected+1 {
			t.Fatalf("immediateCount=%d totalCount=%d, expected %d and %d", immediateCount, totalCount, expected, expected+1)
		}
	})
}

func TestDistributionTimeIsThatOfTheSlowestLiveNode(t *testing.T) {
	l, output := buildLeadership(3)
	l.state.Nodes[3].IsAlive = false
	l.distributor.recordDelta(time.Second)
	l.distributor.recordDelta(2 * time.Second)
	for id := range uint64(2) {
		l.sessions[id+1].stateVersion, l.sessions[id+1].stateTime = l.state.Version, time.Duration(3+id)*time.Second
		l.logDistribution()
		l.logDistribution()
	}
	const expected = "node_count=2 entry_count=2 after_first_entry=3s after_last_entry=2s"
	if logged := output.String(); strings.Count(logged, "\n") != 1 || !strings.Contains(logged, expected) {
		t.Fatalf("logged %q, expected one line with %q", logged, expected)
	}
}
