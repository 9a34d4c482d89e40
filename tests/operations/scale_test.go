package operations

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/transport"
)

// simulatedNode holds a real session, but counts deltas instead of decoding them: 1,000 decoded
// states in one process would measure that process.
type simulatedNode struct {
	conn       *transport.Conn
	index      int
	hello      *wire.Hello
	deltaCount atomic.Uint64
}

func (p *controlPlane) startSimulatedNode(address string, index int, stateVersion uint64) *simulatedNode {
	conn, err := p.endpoint.Dial(p.b.Context(), address, transport.ServiceControl)
	requireNoError(p.b, err)
	n := &simulatedNode{conn: conn, index: index, hello: &wire.Hello{Node: buildNode(index), StateVersion: stateVersion}}
	go n.readFrames()
	return n
}

func (n *simulatedNode) readFrames() {
	if n.conn.WriteMessage(&wire.NodeFrame{IsLeaderQuery: true}) != nil || n.conn.ReadMessage(&wire.LeaderFrame{}) != nil ||
		n.conn.WriteMessage(&wire.NodeFrame{Hello: n.hello}) != nil {
		return
	}
	go func() {
		for range time.Tick(failover.HeartbeatInterval) {
			if n.conn.WriteMessage(&wire.NodeFrame{}) != nil {
				return
			}
		}
	}()
	var incarnation uint64
	for frame := (&wire.LeaderFrame{}); n.conn.ReadMessage(frame) == nil; {
		switch {
		case frame.Welcome != nil:
			incarnation = frame.Welcome.Incarnation
		case frame.DeltaChunk.GetIsLast():
			n.deltaCount.Add(1)
		case frame.Message != nil && n.conn.WriteMessage(&wire.NodeFrame{Message: buildReply(frame.Message, incarnation)}) != nil:
			return
		}
	}
}

// BenchmarkControlPlaneAtScale measures the leader process with 1,000 sessions and 20,000 shards.
// Run it with -benchtime=1x.
func BenchmarkControlPlaneAtScale(b *testing.B) {
	const nodeCount, shardCount, idleDuration = 1000, 20_000, 10 * time.Second
	p := startControlPlane(b)
	observer := p.startClientNode(nodeCount - 1)
	firstVersion := observer.waitForState(b, func(*cluster.State) bool { return true }).Version
	leader := p.findLeader(observer)
	address := p.addresses[slices.Index(p.processes, leader)]
	var nodes []*simulatedNode

	// measurePhase runs phase, then waits until every node has received the state that it returns.
	measurePhase := func(name string, phase func() *cluster.State) {
		cpuBefore, err := leader.GetCPUSeconds()
		requireNoError(b, err)
		start := time.Now()
		state := phase()
		duration := measureWait(b, start, func() bool {
			return !slices.ContainsFunc(nodes, func(n *simulatedNode) bool {
				count := n.deltaCount.Load()
				return count == 0 || n.hello.StateVersion != 0 && n.hello.StateVersion+count < state.Version
			})
		})
		cpuAfter, err := leader.GetCPUSeconds()
		requireNoError(b, err)
		reportMilliseconds(b, duration, name)
		b.ReportMetric(cpuAfter-cpuBefore, name+"-cpu-s")
	}

	measurePhase("register", func() *cluster.State {
		for index := range nodeCount - 1 {
			nodes = append(nodes, p.startSimulatedNode(address, index, firstVersion))
		}
		return observer.waitForState(b, func(state *cluster.State) bool { return len(state.Nodes) == nodeCount })
	})
	measurePhase("create", func() *cluster.State { return observer.createIndex(b, shardCount) })
	time.Sleep(3 * time.Second)
	measurePhase("idle", func() *cluster.State {
		time.Sleep(idleDuration)
		return observer.state.Load()
	})
	version := observer.state.Load().Version
	measurePhase("rack-loss", func() *cluster.State {
		nodes = slices.DeleteFunc(nodes, func(n *simulatedNode) bool { return n.index%rackCount == 0 && n.conn.Close() == nil })
		state := observer.waitForRackRemoval(b, nodeCount/rackCount)
		b.ReportMetric(float64(state.Version-version), "rack-loss-entries")
		return state
	})
	measurePhase("full-state", func() *cluster.State {
		for position, n := range nodes {
			nodes[position] = p.startSimulatedNode(address, n.index, 0)
		}
		return observer.state.Load()
	})
	if name := observer.client.GetLeaderName(); name != leader.Name {
		b.Fatalf("the leader changed from %s to %q", leader.Name, name)
	}
	b.ReportMetric(0, "ns/op")
}
