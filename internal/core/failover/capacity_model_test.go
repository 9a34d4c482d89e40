package failover_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

// The constants follow a run of 24 virtual machines with 8 cores each. See journal/stable-slow-node-handling.md.
const (
	modelNodeCount, modelShardCount, modelCoreCount = 24, 1200, 8
	// A node needs followerCores for its copies, and primaryCores for an even share of the primaries.
	followerCores, primaryCores = 1.5, 1.0
	// A node's link is saturated at linkCapacity times that share.
	linkCapacity = 2.1
	// A node with bursts of steal has one of 1 to 4 s after meanBurstGap on average.
	meanBurstGap = 10 * time.Second
	returnWindow = 20 * time.Second
)

// modelMachine delays all replication of its node by a queueing time, which grows with its load and its steal.
type modelMachine struct {
	meanSteal, steal float64
	// burstSteal is added to steal until burstEndTime.
	burstSteal   float64
	burstEndTime time.Duration
	// extraDelay is in seconds, and does not depend on the load.
	extraDelay float64
	// backlog and delay are in seconds.
	backlog, delay float64
}

// capacityModel closes the loop between the leader's decisions and the latency reports.
type capacityModel struct {
	*harness
	random   *rand.Rand
	machines map[protocol.NodeID]*modelMachine
	// departureTimes holds when each copy last handed off its primary.
	departureTimes map[protocol.CopyID]time.Duration
}

// modelResult covers one phase.
type modelResult struct {
	verdictCount, handoffCount, removalCount, newCopyCount, maxPrimaryCount int
	// returnCount counts the handoffs to a copy that was the primary within returnWindow.
	returnCount int
	// meanLatency is that of a write, which waits for the primary and the slowest other member.
	meanLatency, maxBacklog time.Duration
}

// newCapacityModel gives randomly chosen nodes the mean steals in cores. The others have little.
func newCapacityModel(t *testing.T, seed uint64, meanSteals ...float64) *capacityModel {
	m := &capacityModel{
		harness: newHarness(t, failover.GetDefaultOptions(), modelNodeCount, 3, modelShardCount),
		random:  rand.New(rand.NewPCG(seed, 0)), machines: map[protocol.NodeID]*modelMachine{},
		departureTimes: map[protocol.CopyID]time.Duration{},
	}
	order := m.random.Perm(modelNodeCount)
	for index, nodeIndex := range order {
		steal := 1.5 * m.random.Float64()
		if index < len(meanSteals) {
			steal = meanSteals[index]
		}
		m.machines[m.nodeList[nodeIndex].id] = &modelMachine{meanSteal: steal, steal: steal}
	}
	return m
}

func (m *capacityModel) updateMachines(primaryCounts map[protocol.NodeID]int) {
	const interval = float64(linkmonitor.LatencyReportInterval) / float64(time.Second)
	for _, node := range m.nodeList {
		machine, share := m.machines[node.id], float64(primaryCounts[node.id]*modelNodeCount)/modelShardCount
		// The steal drifts by about half a core, with a time constant of 20 s.
		machine.steal = min(max(0, machine.steal+(machine.meanSteal-machine.steal)/100+0.07*m.random.NormFloat64()), 5.5)
		steal := machine.steal
		if m.now < machine.burstEndTime {
			steal += machine.burstSteal
		} else if machine.burstSteal > 0 && m.random.Float64() < interval/meanBurstGap.Seconds() {
			machine.burstEndTime = m.now + time.Second + time.Duration(m.random.Int64N(int64(3*time.Second)))
		}
		utilization := max((followerCores+primaryCores*share)/(modelCoreCount-steal), share/linkCapacity)
		machine.backlog = max(0, machine.backlog+(utilization-1)*interval)
		machine.delay = machine.extraDelay + machine.backlog + 0.005*(1+steal*steal/4)/(1-min(utilization, 0.95))
	}
}

func (m *capacityModel) reportLatencies() {
	var isLinked [modelNodeCount + 1][modelNodeCount + 1]bool
	for shard := range m.state.IterateShards {
		for listed := range shard.IterateCopies {
			isLinked[shard.GetPrimary().NodeId][listed.NodeId] = true
		}
	}
	for _, node := range m.nodeList {
		report := &protocol.LatencyReport{}
		for _, peer := range m.nodeList {
			if peer != node && peer.isWorking() && isLinked[node.id][peer.id] {
				latency := (m.machines[node.id].delay + m.machines[peer.id].delay) * math.Exp(0.3*m.random.NormFloat64())
				report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: peer.id, LatencyUs: uint32(latency * 1e6)})
			}
		}
		if node.isWorking() {
			// A sync waits for the node's queue too.
			report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: node.id, LatencyUs: uint32(m.machines[node.id].delay * 0.7e6)})
			m.leader.HandleNodeMessage(m.now, node.id, &protocol.NodeMessage{LatencyReport: report})
		}
	}
}

func (m *capacityModel) getWriteLatency(shard *protocol.Shard) float64 {
	primary, replicaDelay := shard.GetPrimary(), 0.0
	for _, member := range shard.InSync {
		if member != primary {
			replicaDelay = max(replicaDelay, m.machines[member.NodeId].delay)
		}
	}
	return m.machines[primary.NodeId].delay + replicaDelay
}

// runPhase sends no reports unless sendsReports, which shows the cluster without any reaction to slowness.
func (m *capacityModel) runPhase(duration time.Duration, sendsReports bool) (result modelResult) {
	stepCount, latencySum := int(duration/linkmonitor.LatencyReportInterval), 0.0
	for range stepCount {
		previous := m.state
		_, primaryCounts := clustertest.CountLoads(m.state)
		if m.updateMachines(primaryCounts); sendsReports {
			m.reportLatencies()
		}
		m.runFor(linkmonitor.LatencyReportInterval)
		for _, node := range m.nodeList {
			if m.state.Nodes[node.id].Slowness != nil && previous.Nodes[node.id].Slowness == nil {
				result.verdictCount++
			}
			if node.isWorking() {
				result.maxPrimaryCount = max(result.maxPrimaryCount, primaryCounts[node.id])
				result.maxBacklog = max(result.maxBacklog, time.Duration(m.machines[node.id].backlog*float64(time.Second)))
			}
		}
		for shard := range m.state.IterateShards {
			latencySum += m.getWriteLatency(shard)
			result.addShardChange(previous.GetShard(shard.Id), shard)
			if previousID := previous.GetShard(shard.Id).PrimaryCopyId; previousID != shard.PrimaryCopyId {
				if departureTime, exists := m.departureTimes[shard.PrimaryCopyId]; exists && m.now-departureTime < returnWindow {
					result.returnCount++
				}
				m.departureTimes[previousID] = m.now
			}
		}
	}
	result.meanLatency = time.Duration(latencySum / float64(stepCount*modelShardCount) * float64(time.Second))
	return result
}

func (r *modelResult) addShardChange(previous, shard *protocol.Shard) {
	if shard.PrimaryCopyId != previous.PrimaryCopyId {
		r.handoffCount++
	}
	r.removalCount += max(0, len(previous.InSync)-len(shard.InSync))
	for listed := range shard.IterateCopies {
		if previous.FindCopy(listed.Id) == nil {
			r.newCopyCount++
		}
	}
}

// runOutage returns the results of three minutes with all nodes, and of 100 s that begin 3 s after the loss of a rack.
func (m *capacityModel) runOutage(sendsReports bool) (steady, outage modelResult) {
	steady = m.runPhase(3*time.Minute, sendsReports)
	setSilent(true, m.listRack("rack2")...)
	m.runPhase(3*time.Second, sendsReports)
	return steady, m.runPhase(100*time.Second, sendsReports)
}

func TestReactionToUnevenCapacityIsStableAndHelps(t *testing.T) {
	t.Parallel()
	meanSteals := []float64{5, 4.6, 4.2, 4, 3.8, 3.5, 3.2, 3, 2.6, 2.3}
	const evenCount = modelShardCount / modelNodeCount
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			passiveSteady, passiveOutage := newCapacityModel(t, seed, meanSteals...).runOutage(false)
			steady, outage := newCapacityModel(t, seed, meanSteals...).runOutage(true)
			t.Logf("\nsteady %+v\nwithout reports %+v\noutage %+v\nwithout reports %+v", steady, passiveSteady, outage, passiveOutage)
			for _, check := range []struct {
				name         string
				value, limit int
			}{
				{"verdicts", steady.verdictCount + outage.verdictCount, 2 * len(meanSteals)},
				{"handoffs with all nodes", steady.handoffCount, 3 * modelShardCount},
				{"handoffs in the outage", outage.handoffCount, modelShardCount},
				{"new copies", steady.newCopyCount + outage.newCopyCount, 3 * evenCount},
				{"primaries of a node with all nodes", steady.maxPrimaryCount, evenCount*3/2 + 1},
				{"primaries of a node in the outage", outage.maxPrimaryCount, evenCount * 3 / 2 * 6 / 5},
				{"mean latency with all nodes, ms", int(steady.meanLatency.Milliseconds()), int(passiveSteady.meanLatency.Milliseconds())},
				{"mean latency in the outage, ms", int(outage.meanLatency.Milliseconds()), int(passiveOutage.meanLatency.Milliseconds())},
				{"backlog in the outage, ms", int(outage.maxBacklog.Milliseconds()), 1000},
			} {
				if check.value > check.limit {
					t.Errorf("%s: %d, expected at most %d", check.name, check.value, check.limit)
				}
			}
		})
	}
}

func TestPrimariesReturnSoonAfterTheCapacity(t *testing.T) {
	t.Parallel()
	m := newCapacityModel(t, 0, 5, 4.6, 4.2, 4, 3.8, 3.5)
	m.runPhase(2*time.Minute, true)
	for _, machine := range m.machines {
		*machine = modelMachine{}
	}
	m.runPhase(75*time.Second, true)
	for _, node := range m.nodeList {
		if primaryCount := m.countPrimaries(node.id); primaryCount < modelShardCount/modelNodeCount-2 {
			t.Errorf("node %d has %d primaries 75 s after the steal has ended, expected about %d", node.id, primaryCount, modelShardCount/modelNodeCount)
		}
	}
}

func TestBurstsOfStealMoveFewPrimariesBackAndForth(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newCapacityModel(t, seed)
			for _, index := range m.random.Perm(modelNodeCount)[:8] {
				m.machines[m.nodeList[index].id].burstSteal = 3.5
			}
			steady, outage := m.runOutage(true)
			t.Logf("\nsteady %+v\noutage %+v", steady, outage)
			if steady.returnCount > modelShardCount/2 || outage.returnCount > modelShardCount/8 {
				t.Errorf("returnCount=%d with all nodes and %d in the outage, expected at most %d and %d",
					steady.returnCount, outage.returnCount, modelShardCount/2, modelShardCount/8)
			}
		})
	}
}

func TestLongDelayIsNamedAtOnceBesideOtherSlowNodes(t *testing.T) {
	t.Parallel()
	m := newCapacityModel(t, 0, make([]float64, modelNodeCount)...)
	m.runPhase(5*time.Second, true)
	// Three verdicts in several racks reach the limit for moderate delays.
	for _, rack := range []string{"rack0", "rack1", "rack2"} {
		m.machines[m.listRack(rack)[0].id].extraDelay = 0.08
	}
	if result := m.runPhase(10*time.Second, true); result.verdictCount != 3 {
		t.Fatalf("verdictCount=%d, expected 3", result.verdictCount)
	}
	late, startTime := m.listRack("rack1")[3], m.now
	m.machines[late.id].extraDelay = 0.3
	for !m.state.Nodes[late.id].GetSlowness().GetExcludesCopies() && m.now-startTime < 10*time.Second {
		m.runPhase(linkmonitor.LatencyReportInterval, true)
	}
	if elapsed := m.now - startTime; elapsed > 3*linkmonitor.LatencyReportInterval {
		t.Errorf("the copies were excluded after %s, expected within three reports", elapsed)
	}
}
