package operations

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// simulatedNode holds a real session, but counts deltas instead of decoding them: 1,000 decoded
// states in one process would measure that process.
type simulatedNode struct {
	conn       *transport.Conn
	index      int
	hello      *wire.Hello
	deltaCount atomic.Uint64
	isSilent   atomic.Bool
	// deltaTimesMs maps the count of each delta to its arrival, in Unix milliseconds.
	deltaTimesMs sync.Map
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
		for range time.Tick(detector.HeartbeatInterval) {
			if n.isSilent.Load() || n.conn.WriteMessage(&wire.NodeFrame{}) != nil {
				return
			}
		}
	}()
	var incarnation uint64
	for frame := (&wire.LeaderFrame{}); n.conn.ReadMessage(frame) == nil; {
		switch {
		case n.isSilent.Load():
		case frame.Welcome != nil:
			incarnation = frame.Welcome.Incarnation
		case frame.DeltaChunk.GetIsLast():
			n.deltaTimesMs.Store(n.deltaCount.Load()+1, time.Now().UnixMilli())
			n.deltaCount.Add(1)
		case frame.Message.GetIsProbe():
			_ = n.conn.WriteMessage(&wire.NodeFrame{}) // The next read reports a broken connection.
		case frame.Message != nil && n.conn.WriteMessage(&wire.NodeFrame{Message: buildReply(frame.Message, incarnation)}) != nil:
			return
		}
	}
}

// reportSuspicions reports ten of the suspects as a loaded node would, until the next delta arrives.
func (n *simulatedNode) reportSuspicions(suspects []*simulatedNode) {
	const suspicionDelay = 40 * time.Millisecond
	reportInterval := linkmonitor.GetReportInterval(failover.GetDefaultOptions().FailureTimeout, len(suspects)*rackCount)
	message, deltaCount := &protocol.NodeMessage{}, n.deltaCount.Load()
	for offset := range 10 {
		message.Suspicions = append(message.Suspicions, &protocol.Suspicion{NodeId: suspects[(n.index+offset)%len(suspects)].hello.Node.Id})
	}
	time.Sleep(suspicionDelay + rand.N(suspicionDelay/2))
	for n.deltaCount.Load() == deltaCount && n.conn.WriteMessage(&wire.NodeFrame{Message: message}) == nil {
		time.Sleep(reportInterval)
	}
}

// measureDistribution returns the longest time from the proposal of an entry after version until a node had it.
func measureDistribution(b *testing.B, observer *clientNode, nodes []*simulatedNode, version uint64) (longest time.Duration) {
	response, err := observer.client.ExecuteAdmin(b.Context(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	requireNoError(b, err)
	for _, event := range response.Status.Events {
		for _, n := range nodes {
			if timeMs, exists := n.deltaTimesMs.Load(event.StateVersion - n.hello.StateVersion); exists && event.StateVersion > version {
				longest = max(longest, time.Duration(timeMs.(int64)-event.TimeMs)*time.Millisecond)
			}
		}
	}
	return longest
}

// BenchmarkControlPlaneAtScale measures the leader process with 1,000 sessions and 20,000 shards.
// Run it with -benchtime=1x.
func BenchmarkControlPlaneAtScale(b *testing.B) {
	for _, fault := range []string{"rack-crash", "rack-silent"} {
		b.Run(fault, func(b *testing.B) { measureControlPlane(b, fault) })
	}
}

func measureControlPlane(b *testing.B, fault string) {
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
	measurePhase(fault, func() *cluster.State {
		lost := slices.DeleteFunc(slices.Clone(nodes), func(n *simulatedNode) bool { return n.index%rackCount != 0 })
		nodes = slices.DeleteFunc(nodes, func(n *simulatedNode) bool { return n.index%rackCount == 0 })
		for _, n := range lost {
			if n.isSilent.Store(true); fault == "rack-crash" {
				n.conn.Close()
			}
		}
		for _, n := range nodes {
			go n.reportSuspicions(lost)
		}
		state := observer.waitForRackRemoval(b, nodeCount/rackCount)
		b.ReportMetric(float64(state.Version-version), fault+"-entries")
		return state
	})
	reportMilliseconds(b, measureDistribution(b, observer, nodes, version), fault+"-distribution")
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
