package simulation

import (
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// forkSeedInterval selects the seeds that also simulate a cluster whose shard gets two histories.
const forkSeedInterval = 11

// forkKind is the cause of the second history.
type forkKind uint8

const (
	forkNone forkKind = iota
	// forkByAcceptance accepts a data loss while members are only down or cut off.
	forkByAcceptance
	// forkByNodeDisks gives old disks to several nodes, while the others are down.
	forkByNodeDisks
	// forkByControllerDisks gives an old state to all controllers, so both histories use the same terms and ids.
	forkByControllerDisks
)

func drawForkOptions(s *scheduler) options {
	o := drawOptions(s)
	if o.fork = drawElement(s, forkByAcceptance, forkByNodeDisks, forkByControllerDisks, forkByControllerDisks); o.fork == forkByAcceptance {
		o.faults = append(o.faults, slices.Repeat([]fault{{"early acceptance of data loss", (*world).acceptDataLossEarly}}, 1+len(o.faults)/2)...)
		return o
	}
	// Each half of the nodes can hold min_in_sync_copies copies. No fault destroys a disk.
	o.nodeCount = drawElement(s, 4, 5, 6)
	o.rackCount, o.shardCount, o.replicaCount, o.minInSyncCopies = o.nodeCount, 1, drawElement(s, 2, 3, 3), 2
	o.retention, o.startsUnfinalized, o.controllerTriggerRate = 0, false, 0
	o.faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool {
		return !slices.Contains([]string{"node crash", "node pause", "graceful stop", "slow links", "connection reset"}, f.name) && !strings.HasPrefix(f.name, "partition from")
	})
	o.faultPeriod, o.faultInterval, o.shortFaultRate = s.drawDuration(time.Second), drawElement(s, time.Second, 5*time.Second), 0.9
	return o
}

// acceptDataLossEarly stops or isolates every member of a shard, and promotes some node as soon as the control plane allows it.
// Isolated members go on with the first history.
func (w *world) acceptDataLossEarly(*node) {
	shards := slices.Collect(w.checker.state.IterateShards)
	if len(shards) == 0 {
		return
	}
	shard, chosen := drawElement(w.scheduler, shards...), drawElement(w.scheduler, w.nodes...)
	var members []*machine
	for _, member := range shard.InSync {
		members = append(members, w.nodesByID[member.NodeId].machine)
	}
	if w.drawBool(0.5) {
		w.partitionSides(members, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(members, m) }), maxFaultDuration/2)
	} else {
		for _, m := range members {
			w.restartMachine(m, nil)
		}
	}
	w.scheduleAcceptance(shard, chosen)
}

// scheduleAcceptance repeats the command until the shard has a new history.
func (w *world) scheduleAcceptance(shard *protocol.Shard, chosen *node) {
	for attempt := range time.Duration(8) {
		w.scheduleEvent(attempt*maxFaultDuration/16, nil, func() {
			current := w.checker.state.GetShard(shard.Id)
			if w.isInjectingFaults && w.findLeader() != nil && current != nil && current.HistoryId == shard.HistoryId {
				w.submitAdmin(w.buildDataLossRequest(shard.Id, chosen))
			}
		})
	}
}

// runFork lets two sets of nodes continue from one moment, one after the other. The first set then often joins the second
// history, and a recovery of the cluster chooses between them.
func (w *world) runFork() {
	if w.options.fork < forkByNodeDisks || w.checker.state.GetShard(scenarioShardID).GetPrimary() == nil {
		return
	}
	nodes := slices.Clone(w.nodes)
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	first, second := nodes[:len(nodes)/2], nodes[len(nodes)/2:]
	w.writeTrace("FAULT the histories fork")
	state, images := w.checker.state, map[*node]*disk{}
	if w.options.fork == forkByControllerDisks {
		w.disableNodes(second)
	}
	for _, n := range second {
		images[n] = n.disk.cloneDurableState()
	}
	w.runFor(w.drawDuration(4 * time.Second))

	w.writeTrace("FAULT the first history ends")
	w.disableNodes(nodes)
	if w.hasForkedControlPlane = w.options.fork == forkByControllerDisks; w.hasForkedControlPlane {
		w.eraseControllers()
	}
	w.runFor(3 * maxLateDelay) // No message of the first history reaches the second.
	if w.hasForkedControlPlane {
		w.replaceControlPlane(state)
	}
	w.checker.suspendSafetyChecks(w.checker.state, scenarioShardID, w.checker.state.GetShard(scenarioShardID).ResolveHandoff().PrimaryTerm+1)
	w.checker.getHistory(scenarioShardID).loss.hasUndetectedImages = w.options.fork == forkByNodeDisks
	for _, n := range second {
		n.disk = images[n]
		w.enableNode(n)
	}
	w.runFor(w.drawDuration(5 * time.Second))

	w.writeTrace("FAULT the nodes of the first history return")
	w.checker.endSafetyChecks(scenarioShardID)
	if w.isJoiningFork = w.drawBool(0.7); w.isJoiningFork {
		for _, n := range first {
			if n.acceptsState(w.checker.state) {
				w.enableNode(n)
			}
		}
		w.runFor(drawElement(w.scheduler, time.Second, 7*time.Second))
	}
	w.isJoiningFork = false
	for _, n := range first {
		n.startProcess = n.startNode
	}
	w.loseControlPlane()
}

// disableNodes crashes nodes. No repair starts them.
func (w *world) disableNodes(nodes []*node) {
	for _, n := range nodes {
		w.stopMachine(n.machine, false)
		n.startProcess = func() {}
	}
}

func (w *world) enableNode(n *node) {
	n.startProcess = n.startNode
	w.startMachine(n.machine)
}

// acceptsState reports whether a stopped node would start under state, instead of exiting.
func (n *node) acceptsState(state *cluster.State) bool {
	saved := n.disk.savedState
	return state.CheckContinuity(saved, n.disk.nodeID, n.disk.listInitialCopies()) == nil && (saved == nil || !state.LacksAncestor(saved) || state.CheckDivergedState(saved, n.disk.nodeID) == nil)
}
