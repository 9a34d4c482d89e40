package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

// standbyHarness runs a Standby against the model nodes of a harness whose leader has stopped.
type standbyHarness struct {
	*harness
	standby *failover.Standby
	// probed answer in the next step, if they work.
	probed []*modelNode
}

func newStandbyHarness(h *harness) *standbyHarness {
	s := &standbyHarness{harness: h}
	s.standby = failover.NewStandby(h.now, h.options, h.state, func(id protocol.NodeID, message *protocol.ControllerMessage) {
		if message.IsProbe {
			s.probed = append(s.probed, h.nodes[id])
		}
	})
	return s
}

func (s *standbyHarness) listObserverRecords() []*protocol.Node {
	observers := s.listObservers()
	return []*protocol.Node{{Id: observers[0].id}, {Id: observers[1].id}}
}

// runReports repeats the reports in every step, and returns whether the Standby has needed the leader.
func (s *standbyHarness) runReports(duration time.Duration, observers []*protocol.Node, suspects ...*modelNode) (hasNeededLeader bool) {
	message := &protocol.NodeMessage{}
	for _, suspect := range suspects {
		message.Suspicions = append(message.Suspicions, &protocol.Suspicion{NodeId: suspect.id, SilenceMs: uint32(suspicionDelay.Milliseconds())})
	}
	for end := s.now + duration; s.now < end; s.now += stepDuration {
		for _, node := range s.probed {
			if node.isWorking() {
				s.standby.HandleSessionlessFrame(s.now, &protocol.Node{Id: node.id}, nil, nil)
			}
		}
		s.probed = nil
		for _, observer := range observers {
			s.standby.HandleSessionlessFrame(s.now, observer, nil, message)
		}
		needsLeader, _ := s.standby.Tick(s.now)
		hasNeededLeader = hasNeededLeader || needsLeader
	}
	return hasNeededLeader
}

func (s *standbyHarness) takeOver(isAnnounced func(protocol.NodeID) bool) {
	s.deliveries, s.leader = nil, s.standby.TakeOver(s.now, s.harness, isAnnounced)
}

func isAlwaysAnnounced(protocol.NodeID) bool { return true }

func TestCutOffProcessesMakeNoStandbyNeedTheLeader(t *testing.T) {
	s := newStandbyHarness(newHarness(t, defaultOptions, 30, 10, 90))
	var gateways []*protocol.Node
	for index := range uint64(5) {
		gateways = append(gateways, &protocol.Node{Id: protocol.GatewayIDFlag | index, Rack: fmt.Sprint("gateway/", index)})
	}
	if s.runReports(time.Second, gateways, s.nodeList...) {
		t.Fatal("the suspicions of five gateways count although all nodes answer the standby")
	}
	s.runReports(time.Second, nil)
	if _, needsTicks := s.standby.Tick(s.now); needsTicks {
		t.Fatal("the standby needs ticks after the reports have ended")
	}
	silent := s.listRack("rack3")[0]
	setSilent(true, silent)
	for _, observer := range []*protocol.Node{gateways[0], s.listObserverRecords()[0]} {
		if s.runReports(time.Second, []*protocol.Node{observer}, silent) || s.runReports(time.Second, nil) {
			t.Fatalf("the report of process %d alone counts", observer.Id)
		}
	}
	if !s.runReports(40*time.Millisecond, s.listObserverRecords(), silent) {
		t.Fatal("a silent node that two racks suspect does not count")
	}
}

func TestSuccessorDeclaresARackDownBeforeAnySessionIsOpen(t *testing.T) {
	s := newStandbyHarness(newHarness(t, defaultOptions, 150, 10, 3000))
	s.now += time.Hour // An idle standby gets no ticks, which is no jitter.
	rack := s.listRack("rack3")
	setSilent(true, rack...)
	s.runReports(65*time.Millisecond, s.listObserverRecords(), rack[0], s.listRack("rack4")[0])
	s.takeOver(isAlwaysAnnounced)
	s.runUntil(2*stepDuration, "the rack is down", func() bool { return s.countEvictions() > 0 })
	for _, node := range s.nodeList {
		if s.state.IsNodeAlive(node.id) == slices.Contains(rack, node) {
			t.Fatalf("node %d has is_alive=%t, expected only rack3 to be down", node.id, s.state.IsNodeAlive(node.id))
		}
	}
	s.connectNodes(s.nodeList...)
	s.runUntil(200*time.Millisecond, "all shards are writable", s.isWritable)
}

// Their silence may only mean that they run the previous release, or that this controller has just started.
func TestSuccessorWaitsForNodesThatItCannotProbe(t *testing.T) {
	s := newStandbyHarness(newHarness(t, defaultOptions, 30, 10, 90))
	rack := s.listRack("rack3")
	setSilent(true, rack...)
	s.runReports(65*time.Millisecond, s.listObserverRecords(), rack[0])
	s.takeOver(func(id protocol.NodeID) bool { return id != rack[1].id })
	s.runSuspicions(300*time.Millisecond, s.listObservers(), rack[0])
	s.expectEntryCount(0)
}

func TestStandbyFollowsTheVerdictsOfTheLeader(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	s, crashed := newStandbyHarness(h), h.nodes[1]
	h.observeState = func(delta *protocol.StateDelta) { s.standby.HandleState(h.now, h.state, delta) }
	h.crashNode(crashed)
	h.runUntil(time.Second, "all shards are writable", h.isWritable)
	if s.runReports(100*time.Millisecond, s.listObserverRecords(), crashed) {
		t.Fatal("a node that is already down makes the standby need the leader")
	}
	h.startNode(crashed.id, crashed.id)
	h.runUntil(time.Second, "the node is up", func() bool { return h.state.IsNodeAlive(crashed.id) })
	h.observeState = nil
	s.takeOver(isAlwaysAnnounced)
	h.connectNodes(h.nodeList...)
	h.runUntil(10*time.Second, "all shards are green", h.isGreen)
}

func TestStandbyAcceptsADeltaThatDeletesOneNodeAndChangesAnother(t *testing.T) {
	const removedID, restartedID = 1, 2
	state := clustertest.BuildCluster(6, 3)
	standby := failover.NewStandby(0, defaultOptions, state, func(protocol.NodeID, *protocol.ControllerMessage) {})
	state, delta, _ := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{
		clustertest.BuildDrain(removedID, true), clustertest.BuildNodeRemoval(removedID), clustertest.BuildRegistration(restartedID, restartedID, 3, 101),
	}})
	if len(delta.DeletedNodeIds) != 1 || len(delta.Nodes) != 1 {
		t.Fatalf("delta=%v, expected one deleted and one changed node", delta)
	}
	standby.HandleState(0, state, delta)
	if version := standby.GetStateVersion(); version != state.Version {
		t.Errorf("version=%d, expected %d", version, state.Version)
	}
}

// BenchmarkTakeOver measures the work between an election and the first proposal.
func BenchmarkTakeOver(b *testing.B) {
	h := newHarness(b, defaultOptions, 1000, 10, 20_000)
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			failover.NewLeader(0, h.options, h.state, h).Tick(0)
		}
	})
	b.Run("warm", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			standby := failover.NewStandby(0, h.options, h.state, h.SendToNode)
			b.StartTimer()
			standby.TakeOver(0, h, isAlwaysAnnounced).Tick(0)
		}
	})
}

// A restored primary has lost its term although all members are started.
func TestNewLeaderPromotesAShardWhosePrimaryWasRestored(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	h.submitChange(clustertest.BuildIndexUpdate("scans", 1, 0))
	h.runUntilQuiet(time.Second)
	primaryID := h.state.GetShard(1).PrimaryCopyId
	applyChange := func(change *protocol.Change) {
		h.state, _, _ = cluster.Apply(h.state, &protocol.Command{Changes: []*protocol.Change{change}})
	}
	applyChange(&protocol.Change{Operation: &protocol.Change_ReportDamage{ReportDamage: &protocol.DamageReport{ShardId: 1, CopyId: primaryID}}})
	restoration := &protocol.Restoration{ShardId: 1, CopyId: primaryID, ConfigVersion: h.state.GetShard(1).ConfigVersion}
	applyChange(&protocol.Change{Operation: &protocol.Change_RestoreCopy{RestoreCopy: restoration}})
	if shard := h.state.GetShard(1); shard.PrimaryIncarnation != 0 || h.state.CountStartedCopies(shard) != 1 {
		t.Fatalf("shard=%v, expected one started copy and no owner of the term", shard)
	}
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.runUntil(5*time.Second, "the promotion", h.isGreen)
}
