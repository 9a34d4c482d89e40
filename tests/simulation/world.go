// Package simulation is a seeded deterministic simulator of a whole cluster. It drives the production
// state machines of internal/core, and supplies only the network, disks, clocks and a consensus log.
// tests/README.md lists its faults and checks.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// world is one simulated cluster with its clients, operator and checker.
type world struct {
	fenceHistory fenceHistory
	*network
	options options
	checker *checker
	// machines lists nodes first, then controllers, then gateways.
	nodes           []*node
	nodesByID       map[protocol.NodeID]*node
	gateways        []*node
	gatewaysByID    map[protocol.NodeID]*node
	controllers     []*controller
	controllerNames []string
	operator        operator
	consumers       []*consumer
	// initialMembership has every controller as a voter.
	initialMembership membership
	// snapshots is the repository, by shard number.
	snapshots []shardSnapshot

	isInjectingFaults bool
	lastFaultTime     time.Duration
	// onHandoff, if not nil, runs when a planned handoff commits, before any process is sent that state.
	onHandoff func()
	// oldNodes got an old disk, and had not caught up at the latest rollback. oldController was the latest to get one.
	oldNodes      []*node
	oldController *controller
	floors        floorState

	// collection is set between the loss of all controllers and the recovery.
	collection    *recoveryCollection
	recoveryCount int
	// isJoiningFork is set while the nodes of a fork's first history run in its second.
	isJoiningFork, hasForkedControlPlane bool
	// Without savesStatesPeriodically, a node saves only the states that it must.
	savesStatesPeriodically bool

	// decoded is scratch space.
	decoded protocol.Frame

	lastID                  uint64
	operationCount          int
	readCounts, writeCounts [len(outcomeNames)]int
	eventCounts             map[string]int
	stampHistories          map[protocol.NodeID]stampHistory
	// Without reportsStamps, every image stands for one that is too recent to be detected.
	reportsStamps bool
}

func newScheduler(seed uint64, trace io.Writer) *scheduler {
	return &scheduler{random: rand.New(rand.NewPCG(seed, 0)), trace: trace}
}

// newWorld creates the machines, with nodes named a, b, c and controllers named m1, m2, m3.
func newWorld(s *scheduler, o options) *world {
	w := &world{
		network: &network{scheduler: s, latency: o.latency}, options: o,
		operator:  operator{replicaCount: o.replicaCount, retention: o.retention, finalizesUpgrade: !o.startsUnfinalized},
		nodesByID: map[protocol.NodeID]*node{}, gatewaysByID: map[protocol.NodeID]*node{}, eventCounts: map[string]int{},
		stampHistories: map[protocol.NodeID]stampHistory{},
	}
	w.checker, w.floors.byNode = newChecker(w), map[*node]groupFloor{}
	for i := range o.nodeCount {
		w.addNode(string(rune('a'+i)), "rack"+strconv.Itoa(i%o.rackCount))
	}
	for i := range o.controllerCount {
		w.addController("m" + strconv.Itoa(i+1))
	}
	w.addGateways(o.gatewayCount)
	return w
}

func (w *world) allocateID() uint64 {
	w.lastID++
	return w.lastID
}

// countEvent records that the run reached a situation that the simulator must keep reaching.
func (w *world) countEvent(name string) {
	w.eventCounts[name]++
}

// startCluster elects a leader, creates the cluster and registers every node.
func (w *world) startCluster() {
	for _, c := range w.controllers {
		w.startMachine(c.machine)
	}
	w.runUntil(time.Second, w.findLeaderProblem)
	w.findLeader().submitChange(&protocol.Change{Operation: &protocol.Change_CreateCluster{CreateCluster: "simulation"}})
	w.findLeader().submitChange(clustertest.BuildVersionChange(cluster.PreviousVersion))
	if w.operator.finalizesUpgrade {
		w.findLeader().submitChange(clustertest.BuildFinalization())
	}
	for _, n := range w.listForwarders() {
		w.startMachine(n.machine)
	}
	w.runUntil(time.Second, w.findNodeProblem)
}

// scenarioShardID is the shard that scripted operations and forks use.
const scenarioShardID = 1

// RunSeed simulates one cluster through a period of faults and its recovery. It returns how often
// each notable event occurred, and an error if a check failed. trace may be nil; it does not affect
// the run.
func RunSeed(seed uint64, trace io.Writer) (eventCounts map[string]int, err error) {
	s := newScheduler(seed, trace)
	o := drawOptions(s)
	if seed%gatewaySeedInterval == 0 {
		o.drawGateways(s)
	}
	if seed%restoreSeedInterval == 0 {
		o.drawRestores(s)
	}
	if seed%slowNodeSeedInterval == 0 {
		o.addSlowNodeFaults(s)
	}
	eventCounts, err = runCluster(s, o, seed)
	runAnotherCluster := func(seedInterval uint64, draw func(*scheduler) options) {
		if err != nil || seed%seedInterval != 0 {
			return
		}
		var addedCounts map[string]int
		s = newScheduler(seed, trace)
		addedCounts, err = runCluster(s, draw(s), seed)
		for name, count := range addedCounts {
			eventCounts[name] += count
		}
	}
	runAnotherCluster(membershipSeedInterval, drawMembershipOptions)
	runAnotherCluster(floorSeedInterval, drawFloorOptions)
	runAnotherCluster(forkSeedInterval, drawForkOptions)
	runAnotherCluster(logCopySeedInterval, drawLogCopyOptions)
	runAnotherCluster(substitutionSeedInterval, drawSubstitutionOptions)
	runAnotherCluster(twoRackSeedInterval, drawTwoRackOptions)
	runAnotherCluster(postingsSeedInterval, drawPostingsOptions)
	return eventCounts, err
}

func runCluster(s *scheduler, o options, seed uint64) (eventCounts map[string]int, err error) {
	w := newWorld(s, o)
	w.savesStatesPeriodically = seed%(2*recoverySeedInterval) != 0 && (o.fork == forkNone || s.drawBool(0.3))
	w.reportsStamps = o.fork != forkByNodeDisks
	if s.trace != nil {
		w.traceOptions()
	}
	err = w.catchViolation(func() {
		w.startCluster()
		w.runOperator()
		w.runFor(w.drawDuration(150 * time.Millisecond))
		w.isInjectingFaults, w.networkFaults = true, w.options.networkFaults
		w.runWorkload()
		if seed%feedSeedInterval == 0 {
			w.runConsumers()
		}
		if seed%barrierReadSeedInterval == 0 {
			w.runBarrierReads()
		}
		if seed%fenceSeedInterval == 0 && o.fork == forkNone {
			w.runFenceChanges()
		}
		if o.postingsReportInterval > 0 {
			w.runPostingsReports()
		}
		w.runFaults()
		w.runFor(w.options.faultPeriod)
		if w.runFork(); seed%recoverySeedInterval == 0 {
			w.loseControlPlane()
		}
		w.checkSalvage()
		if w.stopFaults(); seed%oldDiskSeedInterval == 0 && o.fork == forkNone {
			w.runSeveralOldDisks()
		}
		w.checkConvergence()
		w.checkSalvage()
	})
	for outcome, name := range outcomeNames {
		w.eventCounts["read "+name] += w.readCounts[outcome]
		w.eventCounts["write "+name] += w.writeCounts[outcome]
	}
	return w.eventCounts, err
}

// catchViolation returns a failed check, or a panic of a state machine, as an error.
func (w *world) catchViolation(run func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %w", w.now, value)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, value, debug.Stack())
		}
	}()
	run()
	return nil
}
