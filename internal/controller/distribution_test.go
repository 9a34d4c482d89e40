package controller

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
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
		l.sessions[id] = &session{nodeID: id, hasOutput: make(chan struct{}, 100)}
	}
	return l, output
}

func TestDeltasAfterABurstShareOneLaterNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 1000
		l, _ := buildLeadership(nodeCount)
		for range 20 {
			l.announceDelta(0, &protocol.StateDelta{})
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

func TestStartingGatewaysDelayNoOtherSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount, stateSize = 1000, 600 << 10
		d, startTime := newDistributor(), time.Now()
		sendState := func(isStartingGateway bool) {
			for range stateSize / deltaChunkSize {
				requireNoError(t, d.waitForBytes(t.Context(), deltaChunkSize, isStartingGateway))
			}
		}
		var gateways sync.WaitGroup
		for range gatewayCount {
			gateways.Go(func() { sendState(true) })
		}
		time.Sleep(time.Second)
		sendState(false)
		if delay := time.Since(startTime) - time.Second; delay > 0 {
			t.Errorf("a node's state waited for %s, expected no delay", delay)
		}
		gateways.Wait()
		if elapsed, expected := time.Since(startTime), time.Second*gatewayCount*stateSize/maxDeltaRate; elapsed > expected {
			t.Errorf("the gateways took %s, expected at most %s", elapsed, expected)
		}
	})
}

func TestGatewaysThatStartTogetherShareEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, startTime, batchTimes := &leadership{}, time.Now(), map[time.Duration]bool{}
		for range 500 {
			batchTimes[time.Since(startTime)+l.scheduleGatewayRegistration()] = true
			time.Sleep(gatewayRegistrationInterval / 100)
		}
		if len(batchTimes) != 6 || !batchTimes[0] {
			t.Fatalf("batchTimes=%v, expected one at once and five more", batchTimes)
		}
	})
}

func TestDistributionTimeIsThatOfTheSlowestLiveNode(t *testing.T) {
	l, output := buildLeadership(3)
	l.state.Nodes[3].IsAlive = false
	l.distributor.nodeProgress.recordDelta(time.Second)
	l.distributor.nodeProgress.recordDelta(2 * time.Second)
	for id := range uint64(2) {
		l.sessions[id+1].stateVersion, l.sessions[id+1].stateTime = l.state.Version, time.Duration(3+id)*time.Second
		l.logDistribution(0)
		l.logDistribution(0)
	}
	const expected = "node_count=2 entry_count=2 after_first_entry=3s after_last_entry=2s"
	if logged := output.String(); strings.Count(logged, "\n") != 1 || !strings.Contains(logged, expected) {
		t.Fatalf("logged %q, expected one line with %q", logged, expected)
	}
}
