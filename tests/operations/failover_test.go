package operations

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
)

// fleet is production clients without data planes. They decode each delta once for all, because 1,000 decoders
// would measure their process.
type fleet struct {
	*controlPlane
	nodes, gateways []*fleetMember
	// results maps a base version and a delta to a function that applies it once, and states a version to its state.
	results, states   sync.Map
	suspicions, seals timeRange
}

// fleetMember is a node or a gateway.
type fleetMember struct {
	clientNode
	record   *protocol.Node
	mutex    sync.Mutex
	arrivals []stateArrival
}

type stateArrival struct {
	state *cluster.State
	time  time.Time
}

// findArrivalTime returns when the member got its first state that satisfies condition.
func (m *fleetMember) findArrivalTime(condition func(*cluster.State) bool) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.arrivals[slices.IndexFunc(m.arrivals, func(arrival stateArrival) bool { return condition(arrival.state) })].time
}

// timeRange holds the first and the last time of an event, in Unix nanoseconds.
type timeRange struct {
	first, last atomic.Int64
}

func (r *timeRange) recordEvent() {
	now := time.Now().UnixNano()
	r.first.CompareAndSwap(0, now)
	r.last.Store(now)
}

func (f *fleet) applyDelta(base *cluster.State, encoded []byte) (*client.DeltaResult, error) {
	type key struct {
		hasBase bool
		encoded string
	}
	apply, _ := f.results.LoadOrStore(key{base != nil, string(encoded)}, sync.OnceValues(func() (*client.DeltaResult, error) {
		return client.ApplyDelta(base, encoded)
	}))
	return apply.(func() (*client.DeltaResult, error))()
}

func (f *fleet) startMember(record *protocol.Node) *fleetMember {
	m := &fleetMember{record: record}
	started := make(chan struct{})
	defer close(started)
	blockIfSilent := func() {
		if <-started; m.isSilent.Load() {
			<-f.b.Context().Done()
		}
	}
	var incarnation uint64
	m.client = client.Start(client.Options{
		Endpoint: f.endpoint, Addresses: f.addresses, Node: record, Logger: slog.New(slog.DiscardHandler), ApplyDelta: f.applyDelta,
		GetHealth: func() *protocol.NodeHealth {
			blockIfSilent()
			return &protocol.NodeHealth{}
		},
		OnState: func(state *cluster.State, current uint64, _ []protocol.ShardID, _ bool) {
			blockIfSilent()
			incarnation = current
			f.states.LoadOrStore(state.Version, state)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.arrivals = append(m.arrivals, stateArrival{state, time.Now()})
			m.state.Store(state)
		},
		OnMessage: func(message *protocol.ControllerMessage) {
			blockIfSilent()
			if len(message.Seals) > 0 {
				f.seals.recordEvent()
			}
			if len(message.Seals) > 0 || message.AwaitedStateVersion != 0 {
				m.client.Send(buildReply(message, incarnation))
			}
		},
		OnFailure: func(err error) { f.b.Error(err) },
	})
	f.b.Cleanup(m.client.Close)
	return m
}

// sendDiskReports is the periodic work of an idle node beside its heartbeats.
func (f *fleet) sendDiskReports(m *fleetMember) {
	for delay := rand.N(time.Second); timeutil.SleepFor(f.b.Context(), delay) && !m.isSilent.Load(); delay = time.Second {
		m.client.Send(&protocol.NodeMessage{DiskReport: &protocol.DiskReport{AvailableSize: 1 << 40}})
	}
}

// sendLatencyReports is the periodic work of a loaded node, until it falls silent.
func (f *fleet) sendLatencyReports(m *fleetMember, peers []protocol.NodeID) {
	const interval = linkmonitor.LatencyReportInterval
	for delay := rand.N(interval); timeutil.SleepFor(f.b.Context(), delay) && !m.isSilent.Load(); delay = interval {
		report := &protocol.LatencyReport{Load: 1 << 20}
		for _, id := range peers {
			report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: id, LatencyUs: 5000 + rand.Uint32N(5000)})
		}
		m.client.Send(&protocol.NodeMessage{LatencyReport: report})
	}
}

// listReplicaNodes returns, for each node, those that hold the copies of its primaries.
func listReplicaNodes(state *cluster.State) map[protocol.NodeID][]protocol.NodeID {
	peers := map[protocol.NodeID][]protocol.NodeID{}
	for shard := range state.IterateShards {
		for _, member := range shard.InSync {
			if primary := shard.GetPrimary().NodeId; !slices.Contains(peers[primary], member.NodeId) {
				peers[primary] = append(peers[primary], member.NodeId)
			}
		}
	}
	return peers
}

// reportSuspicions does what the linkmonitor.Monitor of a loaded process does, until suspects are down in its state.
func (f *fleet) reportSuspicions(m *fleetMember, suspects []protocol.NodeID, faultTime time.Time) {
	const suspicionDelay = 40 * time.Millisecond
	interval := linkmonitor.GetRepeatInterval(failover.GetDefaultOptions().FailureTimeout, len(f.nodes))
	for delay := suspicionDelay + rand.N(suspicionDelay/2); timeutil.SleepFor(f.b.Context(), delay); delay = interval {
		message, state := &protocol.NodeMessage{}, m.state.Load()
		for _, id := range suspects {
			if state.IsNodeAlive(id) {
				message.Suspicions = append(message.Suspicions, &protocol.Suspicion{NodeId: id, SilenceMs: uint32(time.Since(faultTime).Milliseconds())})
			}
		}
		if len(message.Suspicions) == 0 {
			return
		}
		f.suspicions.recordEvent()
		m.client.Send(message)
	}
}

// listSuspects returns the lost nodes that each process sends requests to: a primary to its replicas, and a gateway to all.
func (f *fleet) listSuspects(state *cluster.State, lost []*fleetMember) map[protocol.NodeID][]protocol.NodeID {
	suspects := listReplicaNodes(state)
	for id, peers := range suspects {
		suspects[id] = slices.DeleteFunc(peers, func(peer protocol.NodeID) bool { return state.Nodes[peer].Rack != lost[0].record.Rack })
	}
	for _, gateway := range f.gateways {
		for _, m := range lost {
			suspects[gateway.record.Id] = append(suspects[gateway.record.Id], m.record.Id)
		}
	}
	return suspects
}

// processUsage is what a process has used so far.
type processUsage struct {
	cpuSeconds, writtenSize, writeCount float64
}

var writeCountersPattern = regexp.MustCompile(`(?s)wchar: (\d+).*syscw: (\d+)`)

// readUsage counts the writes to files too, which are few beside those to sockets.
func readUsage(b *testing.B, process *devcluster.Process) (usage processUsage) {
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.GetPID()))
	requireNoError(b, err)
	usage.cpuSeconds, err = process.GetCPUSeconds()
	requireNoError(b, err)
	match := writeCountersPattern.FindSubmatch(counters)
	usage.writtenSize, _ = strconv.ParseFloat(string(match[1]), 64) // The pattern matches only digits.
	usage.writeCount, _ = strconv.ParseFloat(string(match[2]), 64)
	return usage
}

func reportUsage(b *testing.B, name string, before, after processUsage, divisor float64) {
	b.ReportMetric(1000*(after.cpuSeconds-before.cpuSeconds)/divisor, name+"-cpu-ms")
	b.ReportMetric((after.writtenSize-before.writtenSize)/1000/divisor, name+"-kB")
	b.ReportMetric((after.writeCount-before.writeCount)/divisor, name+"-writes")
}

// BenchmarkFailoverAtScale loses a rack of 1,000 nodes with 20,000 shards, with or without the leader. It reports when
// each phase has ended, numbered in their usual order, and what the leader uses in an idle second, in a loaded
// one and in the failover. It needs Linux. Run it with -benchtime=1x. See journal/failover-at-1000-nodes.md.
func BenchmarkFailoverAtScale(b *testing.B) {
	b.Run("rack-silent", func(b *testing.B) { measureFailover(b, true, 0) })
	b.Run("rack-crash", func(b *testing.B) { measureFailover(b, false, 0) })
	b.Run("leader-silent", func(b *testing.B) { measureFailover(b, true, 1) })
	b.Run("leader-crash", func(b *testing.B) { measureFailover(b, false, 1) })
	b.Run("two-controllers-silent", func(b *testing.B) { measureFailover(b, true, 2) })
}

func startFleet(b *testing.B, nodeCount, gatewayCount int, shardCount uint32) *fleet {
	f := &fleet{controlPlane: startControlPlane(b)}
	for index := range nodeCount {
		f.nodes = append(f.nodes, f.startMember(buildNode(index)))
		go f.sendDiskReports(f.nodes[index])
	}
	for index := range gatewayCount {
		f.gateways = append(f.gateways, f.startMember(&protocol.Node{Id: rand.Uint64() | protocol.GatewayIDFlag, Name: fmt.Sprint("gateway", index)}))
	}
	observer := f.gateways[0]
	observer.waitForState(b, func(state *cluster.State) bool { return len(state.Nodes) == nodeCount && countDeadNodes(state) == 0 })
	observer.createIndex(b, shardCount)
	return f
}

// measureFailover loses the leader first, if lostControllerCount is positive.
func measureFailover(b *testing.B, isSilent bool, lostControllerCount int) {
	// The timeouts have returned to their minimum after settleDuration.
	const settleDuration, idleDuration = 5 * time.Second, 4 * time.Second
	f := startFleet(b, 1000, 20, 20_000)
	observer := f.gateways[0]
	time.Sleep(settleDuration)
	leader := f.findLeader(&observer.clientNode)
	idleStart := readUsage(b, leader)
	time.Sleep(idleDuration)
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would stall all nodes at once.
	loadStart, peers := readUsage(b, leader), listReplicaNodes(observer.state.Load())
	for _, m := range f.nodes {
		go f.sendLatencyReports(m, peers[m.record.Id])
	}
	time.Sleep(idleDuration)
	usages := map[*devcluster.Process]processUsage{}
	for _, process := range f.processes {
		usages[process] = readUsage(b, process)
	}
	reportUsage(b, "idle", idleStart, loadStart, idleDuration.Seconds())
	reportUsage(b, "loaded", loadStart, usages[leader], idleDuration.Seconds())

	initial := observer.state.Load()
	isLost := func(m *fleetMember) bool { return m.record.Rack == f.nodes[0].record.Rack }
	lost := slices.DeleteFunc(slices.Clone(f.nodes), func(m *fleetMember) bool { return !isLost(m) })
	survivors := slices.DeleteFunc(slices.Concat(f.nodes, f.gateways), isLost)
	suspects, faultTime := f.listSuspects(initial, lost), time.Now()
	for offset := range lostControllerCount {
		if process := f.processes[(slices.Index(f.processes, leader)+offset)%len(f.processes)]; isSilent {
			requireNoError(b, process.Pause())
		} else {
			go process.Kill()
		}
	}
	for _, m := range lost {
		if m.isSilent.Store(isSilent); !isSilent {
			go m.client.Close()
		}
	}
	for _, m := range survivors {
		go f.reportSuspicions(m, suspects[m.record.Id], faultTime)
	}
	if lostControllerCount > 0 {
		reportMilliseconds(b, measureWait(b, faultTime, func() bool {
			return !slices.ContainsFunc(survivors, func(m *fleetMember) bool { return slices.Contains([]string{"", leader.Name}, m.client.GetLeaderName()) })
		}), "1-reconnected")
	}
	final := observer.waitForRackRemoval(b, len(lost))
	measureWait(b, faultTime, func() bool {
		return !slices.ContainsFunc(survivors, func(m *fleetMember) bool { return m.state.Load().Version < final.Version })
	})
	leader = f.findLeader(&observer.clientNode)
	reportUsage(b, "failover", usages[leader], readUsage(b, leader), 1)
	f.reportTimeline(survivors, initial, final, faultTime)
	b.ReportMetric(float64(final.Version-initial.Version), "entries")
	b.ReportMetric(0, "ns/op")
}

func (f *fleet) reportTimeline(survivors []*fleetMember, initial, final *cluster.State, faultTime time.Time) {
	endTimes := map[string]time.Time{
		"0-first-suspicion": time.Unix(0, f.suspicions.first.Load()),
		"3-first-seal":      time.Unix(0, f.seals.first.Load()), "4-last-seal": time.Unix(0, f.seals.last.Load()),
	}
	extendPhase := func(phase string, m *fleetMember, condition func(*cluster.State) bool) {
		if arrivalTime := m.findArrivalTime(condition); arrivalTime.After(endTimes[phase]) {
			endTimes[phase] = arrivalTime
		}
	}
	isFinal := func(state *cluster.State) bool { return state.Version >= final.Version }
	response, err := survivors[0].client.ExecuteAdmin(f.b.Context(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	requireNoError(f.b, err)
	for _, event := range response.Status.Events {
		phase := map[string]string{"leader_elected": "1-elected", "node_down": "2-verdict-proposed", "promotion": "6-promotions-proposed"}[event.Kind]
		if phase != "" && event.StateVersion >= initial.Version && event.StateVersion <= final.Version {
			endTimes[phase] = time.UnixMilli(event.TimeMs)
		}
	}
	members := map[protocol.NodeID]*fleetMember{}
	for _, m := range survivors {
		members[m.record.Id] = m
		if protocol.IsGateway(m.record.Id) {
			extendPhase("8-gateways", m, isFinal)
		} else {
			extendPhase("9-all-nodes", m, isFinal)
		}
	}
	for previous := initial; previous.Version < final.Version; {
		stored, _ := f.states.Load(previous.Version + 1)
		state := stored.(*cluster.State)
		for shard := range state.IterateShards {
			old, primary := previous.GetShard(shard.Id), members[shard.GetPrimary().NodeId]
			hasShard := func(known *cluster.State) bool {
				return known.GetShard(shard.Id).GetConfigVersion() >= shard.ConfigVersion
			}
			if primary != nil && shard.PrimaryTerm != old.PrimaryTerm {
				extendPhase("7-promotions", primary, hasShard)
			} else if primary != nil && len(shard.InSync) < len(old.InSync) {
				extendPhase("5-removals", primary, hasShard)
			}
		}
		previous = state
	}
	for phase, endTime := range endTimes {
		if endTime.After(faultTime) {
			reportMilliseconds(f.b, endTime.Sub(faultTime), phase)
		}
	}
}
