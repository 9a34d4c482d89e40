package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// convergenceTimeout exceeds the longest hold and backoff of any state machine.
	convergenceTimeout = 90 * time.Second
	// serviceTimeout bounds the time until every shard reads and writes again.
	serviceTimeout = 20 * time.Second
	probeTimeout   = 3 * time.Second
	// maxStateLossDuration is too short for a node that receives no state to count as failed.
	maxStateLossDuration = 50 * time.Millisecond
)

// checkConvergence verifies that a cluster without faults becomes green and idle, serves every shard,
// and ends with equal copies. Some runs then serve the shards without a controller majority, or with
// one failed node.
func (w *world) checkConvergence() {
	w.waitForExpiry()
	if w.drawBool(0.5) {
		// The other runs show that recovery needs no traffic.
		w.runUntil(serviceTimeout, func() string { return w.probeShards(w.listForwarders()) })
	}
	w.runUntil(convergenceTimeout, w.findProblem)
	// Late messages can still cause a failover.
	w.runUntil(convergenceTimeout, func() string { return cmp.Or(w.probeShards(w.listForwarders()), w.waitForEqualCopies()) })
	w.checkConsumers()
	// The choice favors the check that gateways make harder.
	switch choice := w.random.IntN(10); {
	case choice == 0 || choice >= 5 && len(w.gateways) > 0:
		w.checkServiceWithoutMajority()
	case choice <= 2:
		w.checkServiceWithFailedNode()
	}
}

// checkServiceWithFailedNode verifies that shards with a spare copy survive one permanent failure.
func (w *world) checkServiceWithFailedNode() {
	if w.operator.replicaCount < w.options.minInSyncCopies {
		return
	}
	w.runFor(maxLateDelay)
	w.runUntil(convergenceTimeout, w.findProblem)
	failed, kind := w.drawTarget(), w.random.IntN(5)
	w.writeTrace("FAULT permanent failure %d target=%s", kind, failed.name)
	switch kind {
	case 0, 1:
		w.stopMachine(failed.machine, kind == 0)
	case 2:
		failed.isDiskStalled, w.options.reportsDiskStalls = true, true
	case 3:
		w.partitionSides([]*machine{failed.machine}, w.machines[:len(w.nodes)], time.Hour)
	default:
		w.partitionSides([]*machine{failed.machine}, w.listControllerMachines(), time.Hour)
	}
	w.countEvent("service with a failed node")
	survivors := slices.DeleteFunc(w.listForwarders(), func(n *node) bool { return n == failed })
	w.runUntil(serviceTimeout, func() string { return cmp.Or(w.probeShards(survivors), w.probeCatalog(survivors)) })
}

func (w *world) waitForEqualCopies() string {
	w.runUntil(convergenceTimeout, w.findProblem)
	for shard := range w.checker.state.IterateShards {
		expected := &w.nodesByID[shard.GetPrimary().NodeId].disk.findCopy(shard.PrimaryCopyId).engine
		for _, member := range shard.InSync {
			actual := &w.nodesByID[member.NodeId].disk.findCopy(member.Id).engine
			if actual.applied != expected.applied {
				return fmt.Sprintf("copy %d has applied=%s, expected %s", member.Id, actual.applied, expected.applied)
			}
			checkEqualMarks(member.Id, actual, expected)
			for i := range actual.documents {
				if !areDocumentsEqual(&actual.documents[i], &expected.documents[i]) {
					reportViolation("P2", "copy %d has %+v, and its primary %+v", member.Id, actual.documents[i], expected.documents[i])
				}
			}
		}
	}
	return ""
}

// checkServiceWithoutMajority verifies P5. In most runs the majority fails during a drain or a rebalancing,
// and its last states reach only some nodes. No node has failed, so every node must serve every shard.
func (w *world) checkServiceWithoutMajority() {
	w.runFor(maxLateDelay)
	w.runUntil(convergenceTimeout, w.findProblem)
	if w.drawBool(0.8) {
		if w.operator.drainedNode == nil {
			w.operator.drainedNode = w.drawTarget()
		} else {
			w.operator.drainedNode = nil
		}
		if len(w.gateways) > 0 && w.drawBool(0.8) {
			w.loseStatesFromNextHandoff()
		} else {
			entryCount, deadline := len(w.checker.consensusLog)+1+w.random.IntN(5), w.now+time.Second
			for len(w.checker.consensusLog) < entryCount && w.now < deadline {
				w.runFor(w.latency)
			}
			for _, m := range w.listControllerMachines() {
				m.blockedTargets = w.random.Uint32N(1 << len(w.nodes))
			}
		}
		w.runFor(w.drawSkewedDuration(maxStateLossDuration))
	}
	for _, c := range w.controllers[:len(w.controllers)/2+1] {
		w.stopMachine(c.machine, true)
	}
	w.runFor(2 * minElectionTimeout)
	w.countEvent("service without a majority")
	for shard := range w.checker.state.IterateShards {
		if shard.SuccessorCopyId != 0 {
			w.countEvent("handoff without a majority")
		}
	}
	w.countStateOnlyOnGateways()
	w.putGatewayWritesInDoubt()
	forwarders := w.listForwarders()
	for _, index := range w.random.Perm(len(forwarders)) {
		if problem := cmp.Or(w.probeCatalog(forwarders[index:index+1]), w.probeShards(forwarders[index:index+1])); problem != "" {
			reportViolation("P5", "without a controller majority: %s", problem)
		}
	}
}

// probeShards reads all keys of every shard, and writes to each, through one of the nodes.
func (w *world) probeShards(nodes []*node) string {
	var probes []*operation
	for shard := range w.checker.state.IterateShards {
		p := drawElement(w.scheduler, nodes...).running
		if p.state == nil {
			return "node " + p.node.name + " is not registered"
		}
		probes = append(probes,
			w.startOperation(p, protocol.Request{Shard: shard.Id, Read: &protocol.Read{Keys: keys[:]}}, probeTimeout),
			w.startOperation(p, protocol.Request{Shard: shard.Id, Writes: []protocol.Write{{Key: keys[0], Source: buildSource(0)}}}, probeTimeout))
	}
	for _, probe := range probes {
		w.runUntil(2*probeTimeout, func() string { return describeIf(!probe.isComplete, "an operation has outlived its deadline") })
		request := &probe.request
		if request.ReadResult.Outcome != protocol.OutcomeOK && (request.Read != nil || !isAcknowledgement(request.WriteResults[0].Outcome)) {
			return fmt.Sprintf("operation %d on shard %d ends with %s", probe.number, request.Shard, describeResults(request))
		}
	}
	return ""
}

func describeIf(condition bool, problem string) string {
	if condition {
		return problem
	}
	return ""
}

// findProblem returns why the cluster is not green and idle, or "".
func (w *world) findProblem() string {
	for _, find := range [...]func() string{w.findLeaderProblem, w.findMembershipProblem, w.findNodeProblem, w.findGatewayProblem, w.findOperatorProblem, w.findShardProblem, w.findCopyProblem} {
		if problem := find(); problem != "" {
			return problem
		}
	}
	return ""
}

func (w *world) findLeaderProblem() string {
	if slices.ContainsFunc(w.controllers, func(c *controller) bool { return !c.running.recovery.IsCaughtUp() }) {
		return "a controller has not caught up"
	}
	return describeIf(w.findLeader() == nil, "the control plane has no leader")
}

func (w *world) findOperatorProblem() string {
	return describeIf(w.isFinalizationDue() || len(w.listOperatorRequests()) > 0, "an operator request is not committed")
}

func (w *world) findNodeProblem() string {
	state := w.checker.state
	for _, n := range w.nodes {
		if p := n.running; !state.IsNodeAlive(n.disk.nodeID) || p.state == nil || p.state.Version != state.Version {
			return "node " + n.name + " is not alive, or lacks the latest state"
		}
	}
	return describeIf(len(state.Nodes) > len(w.nodes), "a replaced node is still listed")
}

func (w *world) findShardProblem() string {
	state := w.checker.state
	for shard := range state.IterateShards {
		isOnDrainedNode := slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return state.Nodes[member.NodeId].IsDraining })
		if state.GetShardHealth(shard) != cluster.HealthGreen || len(shard.InSync) != int(shard.TargetCopyCount) ||
			len(shard.Recovering) > 0 || isOnDrainedNode {
			return "shard is not settled: " + w.describeShard(shard)
		}
		if state.SharesRackNeedlessly(shard, state.CountRacks()) {
			return "members share a rack: " + w.describeShard(shard)
		}
	}
	return ""
}

func (w *world) findCopyProblem() string {
	for _, n := range w.nodes {
		if n.running.plane.HasTimers() || n.running.isFlushScheduled || n.running.isSyncing {
			return "node " + n.name + " is not idle"
		}
		for _, stored := range n.disk.copies {
			shard := w.checker.state.GetShard(stored.shard)
			isKept := !w.checker.state.HasIssuedCopy(stored.shard, stored.id) || shard.IsCopyKept(stored.id, n.disk.nodeID)
			if !stored.isDropped && !isKept && (stored.isCorrupt || shard.FindMemberOnNode(stored.id, n.disk.nodeID) == nil) {
				return fmt.Sprintf("node %s keeps the corrupt or unlisted copy %d", n.name, stored.id)
			}
		}
	}
	return ""
}
