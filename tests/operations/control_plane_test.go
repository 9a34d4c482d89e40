package operations

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/controller"
	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/transport"
	"syncset/tests/testcluster"
)

const (
	rackCount    = 10
	phaseTimeout = 30 * time.Second
)

var requireNoError = testutil.RequireNoError

// measureWait returns the time from start until condition holds.
func measureWait(b *testing.B, start time.Time, condition func() bool) time.Duration {
	b.Helper()
	for !condition() {
		if time.Since(start) > phaseTimeout {
			b.Fatal("timeout")
		}
		time.Sleep(2 * time.Millisecond)
	}
	return time.Since(start)
}

func reportMilliseconds(b *testing.B, duration time.Duration, name string) {
	b.ReportMetric(duration.Seconds()*1000, name+"-ms")
}

// controlPlane is five controller processes with TLS and without nodes.
type controlPlane struct {
	b            *testing.B
	tlsDirectory string
	endpoint     *transport.Endpoint
	processes    []*devcluster.Process
	addresses    []string
}

func startControlPlane(b *testing.B) *controlPlane {
	host, port := testcluster.PickAddress()
	tlsDirectory := b.TempDir()
	requireNoError(b, certificates.CreateMemberDirectory(b.TempDir(), tlsDirectory, []string{host}, time.Hour))
	tlsConfig, err := certificates.LoadMemberDirectory(tlsDirectory)
	requireNoError(b, err)
	endpoint, err := transport.Listen(transport.Options{ListenAddress: net.JoinHostPort(host, "0"), TLS: tlsConfig}) // Only a gateway does not listen.
	requireNoError(b, err)
	b.Cleanup(func() { endpoint.Close() })
	p := &controlPlane{b: b, tlsDirectory: tlsDirectory, endpoint: endpoint}
	for index := range 5 {
		name, address, directory := fmt.Sprint("controller", index), net.JoinHostPort(host, fmt.Sprint(port+index)), b.TempDir()
		command := []string{
			testcluster.GetExecutable(b), "controller", "--name", name, "--listen", address,
			"--data-dir", filepath.Join(directory, "data"), "--tls-dir", tlsDirectory,
		}
		p.processes = append(p.processes, devcluster.NewProcess(devcluster.Spec{Name: name}, command, filepath.Join(directory, "log")))
		p.addresses = append(p.addresses, address)
	}
	b.Cleanup(func() {
		devcluster.KillAll(p.processes...)
		for _, process := range p.processes {
			if b.Failed() {
				b.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
			}
		}
	})
	requireNoError(b, devcluster.StartAll(p.processes...))
	ctx, cancel := context.WithTimeout(b.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, _, err = controller.Initialize(ctx, endpoint, p.addresses, cluster.LatestVersion)
	requireNoError(b, err)
	return p
}

func (p *controlPlane) findLeader(node *clientNode) *devcluster.Process {
	index := slices.IndexFunc(p.processes, func(process *devcluster.Process) bool { return process.Name == node.client.GetLeaderName() })
	if index < 0 {
		p.b.Fatal("the node has no leader")
	}
	return p.processes[index]
}

func buildNode(index int) *protocol.Node {
	name := fmt.Sprint("node", index)
	id := rand.NewPCG(uint64(index), 1).Uint64() &^ protocol.GatewayIDFlag // A production id is random, so it does not compress.
	return &protocol.Node{Id: id, Name: name, Rack: fmt.Sprint("rack", index%rackCount), TransportAddress: name + ":9300", RegistrationId: 1, MaxClusterVersion: cluster.LatestVersion}
}

// buildReply answers for copies that hold one entry.
func buildReply(message *protocol.ControllerMessage, incarnation uint64) *protocol.NodeMessage {
	replies := &protocol.NodeMessage{AppliedStateVersion: message.AwaitedStateVersion}
	for _, seal := range message.Seals {
		replies.SealReplies = append(replies.SealReplies, &protocol.SealReply{
			ShardId: seal.ShardId, CopyId: seal.CopyId, ConfigVersion: seal.ConfigVersion, Incarnation: incarnation, LastTerm: 1, LastSeqNo: 1,
		})
	}
	return replies
}

// clientNode is the production client without a data plane.
type clientNode struct {
	client   *client.Client
	state    atomic.Pointer[cluster.State]
	isSilent atomic.Bool
}

func (p *controlPlane) startClientNode(index int) *clientNode {
	n := &clientNode{}
	started := make(chan struct{})
	defer close(started)
	blockIfSilent := func() {
		if <-started; n.isSilent.Load() {
			<-p.b.Context().Done()
		}
	}
	var incarnation uint64
	n.client = client.Start(client.Options{
		Endpoint: p.endpoint, Addresses: p.addresses, Node: buildNode(index), Logger: slog.New(slog.DiscardHandler),
		GetHealth: func() *protocol.NodeHealth {
			blockIfSilent()
			return nil
		},
		OnState: func(state *cluster.State, current uint64, _ []protocol.ShardID, _ bool) {
			incarnation = current
			n.state.Store(state)
		},
		OnMessage: func(message *protocol.ControllerMessage) {
			blockIfSilent()
			n.client.Send(buildReply(message, incarnation))
		},
		OnFailure: func(err error) { p.b.Error(err) },
	})
	p.b.Cleanup(n.client.Close)
	return n
}

// waitForState returns the node's first state that satisfies condition.
func (n *clientNode) waitForState(b *testing.B, condition func(*cluster.State) bool) (state *cluster.State) {
	b.Helper()
	measureWait(b, time.Now(), func() bool {
		previous := state
		state = n.state.Load()
		return state != previous && condition(state)
	})
	return state
}

// createIndex returns the first state in which all shards are placed.
func (n *clientNode) createIndex(b *testing.B, shardCount uint32) *cluster.State {
	response, err := n.client.ExecuteAdmin(b.Context(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: &protocol.Index{
		Name: "scans", Uuid: "scans", Settings: &protocol.IndexSettings{ShardCount: shardCount, RoutingShardCount: shardCount, ReplicaCount: 2, MinInSyncCopies: 2},
	}}})
	if err != nil || response.ErrorReason != "" {
		b.Fatal(response, err)
	}
	return n.waitForState(b, isEveryShardWritable)
}

// isEveryShardWritable reports whether each shard has a primary, and no member on a dead node.
func isEveryShardWritable(state *cluster.State) bool {
	for shard := range state.IterateShards {
		if !state.IsPrimaryAvailable(shard) || state.CountStartedCopies(shard) != len(shard.InSync) {
			return false
		}
	}
	return true
}

func countDeadNodes(state *cluster.State) (count int) {
	for _, node := range state.Nodes {
		if !node.IsAlive {
			count++
		}
	}
	return count
}

// waitForRackRemoval fails if a node outside the rack is declared down.
func (n *clientNode) waitForRackRemoval(b *testing.B, rackSize int) *cluster.State {
	return n.waitForState(b, func(state *cluster.State) bool {
		if countDeadNodes(state) > rackSize {
			b.Fatalf("%d nodes are down, expected %d", countDeadNodes(state), rackSize)
		}
		return countDeadNodes(state) == rackSize && isEveryShardWritable(state)
	})
}

// BenchmarkLeaderAndRackLoss measures the time from the simultaneous loss of the leader and of one
// rack until every surviving node has all removals and promotions. Run it with -benchtime=1x.
func BenchmarkLeaderAndRackLoss(b *testing.B) {
	const nodeCount, shardCount = 150, 3000
	for _, fault := range []string{"crash", "silent"} {
		b.Run(fault, func(b *testing.B) {
			p := startControlPlane(b)
			var lost, survivors []*clientNode
			for index := range nodeCount {
				if node := p.startClientNode(index); index%rackCount == 0 {
					lost = append(lost, node)
				} else {
					survivors = append(survivors, node)
				}
			}
			observer := survivors[0]
			observer.waitForState(b, func(state *cluster.State) bool { return len(state.Nodes) == nodeCount })
			observer.createIndex(b, shardCount)
			time.Sleep(2 * time.Second)
			leader, version := p.findLeader(observer), observer.state.Load().Version

			start := time.Now()
			if fault == "crash" {
				leader.Kill()
			} else {
				requireNoError(b, leader.Pause())
			}
			for _, node := range lost {
				if node.isSilent.Store(true); fault == "crash" {
					node.client.Close()
				}
			}
			reportMilliseconds(b, measureWait(b, start, func() bool { return hasEveryNodeNewLeader(survivors, leader.Name) }), "reconnected")
			state := observer.waitForRackRemoval(b, len(lost))
			reportMilliseconds(b, measureWait(b, start, func() bool {
				return !slices.ContainsFunc(survivors, func(node *clientNode) bool { return node.state.Load().Version < state.Version })
			}), "writable")
			b.ReportMetric(float64(state.Version-version), "entries")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkLeaderChangeAtScale starts 1,000 nodes at once, pauses the leader, kills its successor, and
// restarts all controllers. No node fails, so none should be declared down. Run it with -benchtime=1x.
func BenchmarkLeaderChangeAtScale(b *testing.B) {
	const nodeCount, settleDuration = 1000, 3 * time.Second
	p := startControlPlane(b)
	var nodes []*clientNode
	measureReconnection := func(phase, previousLeader string, start time.Time) {
		reportMilliseconds(b, measureWait(b, start, func() bool { return hasEveryNodeNewLeader(nodes, previousLeader) }), phase)
		time.Sleep(settleDuration)
	}
	start := time.Now()
	for index := range nodeCount {
		nodes = append(nodes, p.startClientNode(index))
	}
	var maxDeadCount atomic.Int64
	go func() {
		for timeutil.SleepFor(b.Context(), 5*time.Millisecond) {
			if state := nodes[0].state.Load(); state != nil {
				maxDeadCount.Store(max(maxDeadCount.Load(), int64(countDeadNodes(state))))
			}
		}
	}()
	measureReconnection("start", "", start)

	leader, start := p.findLeader(nodes[0]), time.Now()
	requireNoError(b, leader.Pause())
	measureReconnection("pause", leader.Name, start)

	leader, start = p.findLeader(nodes[0]), time.Now()
	leader.Kill()
	measureReconnection("crash", leader.Name, start)
	b.ReportMetric(float64(maxDeadCount.Swap(0)), "declared-down")

	devcluster.KillAll(p.processes...)
	measureWait(b, time.Now(), func() bool { return nodes[0].client.GetLeaderName() == "" })
	requireNoError(b, devcluster.StartAll(p.processes...))
	measureReconnection("restart", "", time.Now())
	b.ReportMetric(float64(maxDeadCount.Load()), "restart-declared-down")
	b.ReportMetric(0, "ns/op")
}

func hasEveryNodeNewLeader(nodes []*clientNode, previousLeader string) bool {
	return !slices.ContainsFunc(nodes, func(node *clientNode) bool {
		name := node.client.GetLeaderName()
		return name == "" || name == previousLeader
	})
}
