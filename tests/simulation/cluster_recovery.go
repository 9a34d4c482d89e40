package simulation

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// recoverySeedInterval selects the seeds that lose all controllers at the end of their fault period.
	recoverySeedInterval = 8
	stateSaveInterval    = time.Second
)

// recoveryCollection holds the nodes' answers to recover-cluster.
type recoveryCollection struct {
	reports     map[protocol.NodeID]*protocol.RecoveryReport
	newestState *cluster.State
	// states has each node's newest, and logs the log of each reported copy.
	states map[protocol.NodeID]*cluster.State
	logs   map[qualifiedCopyID]copyLog
}

func (r *recoveryCollection) listStates() []*cluster.State {
	return slices.Collect(maps.Values(r.states))
}

// acceptState makes the checks and the write that precede each ApplyState.
func (p *nodeProcess) acceptState(state *cluster.State) {
	if p.state == nil {
		if err := state.CheckContinuity(p.disk.savedState, p.disk.nodeID, p.disk.listInitialCopies()); err != nil {
			reportViolation("control plane", "node %s refuses a state within the fault model: %v", p.node.name, err)
		}
	}
	if state.NeedsSaving(p.disk.savedState, p.disk.nodeID) {
		p.disk.savedState = state
	}
	p.disk.appliedState = state
}

// listInitialCopies reads the disk again, which still has the log of each damaged copy.
func (d *disk) listInitialCopies() (reports []*protocol.CopyReport) {
	for _, recovered := range d.listRecoveredCopies(true) {
		reports = append(reports, recovered.BuildReport(true))
	}
	return reports
}

// eraseControllers destroys every controller. None starts until recoverCluster.
func (w *world) eraseControllers() {
	for _, c := range w.controllers {
		w.stopMachine(c.machine, true)
		c.startProcess = func() {}
	}
	w.collection = &recoveryCollection{
		reports: map[protocol.NodeID]*protocol.RecoveryReport{}, newestState: &cluster.State{},
		states: map[protocol.NodeID]*cluster.State{}, logs: map[qualifiedCopyID]copyLog{},
	}
}

// requestReport stops the node, and records its report if its log is fsynced.
func (n *node) requestReport() {
	p, collection := n.running, n.world.collection
	if p == nil || p.isPaused || p.disk.savedState == nil || collection.reports[p.disk.nodeID] != nil {
		return
	}
	p.client, p.incarnation = controlClient{registrationID: n.world.allocateID(), startIncarnation: p.client.startIncarnation}, 0
	p.handleInput(func() {
		copies, isDurable := p.plane.Copies.StopServing(p.disk.listInitialCopies())
		if !isDurable {
			return
		}
		for _, report := range copies {
			if last := p.disk.findCopy(report.CopyId).getLastDurable(); !report.IsDamaged && report.GetPosition() != last {
				reportViolation("P7", "copy %d reports %s for a recovery, but its fsynced log ends at %s", report.CopyId, report.GetPosition(), last)
			}
			collection.logs[qualifiedCopyID{report.CopyId, p.disk.nodeID}] = p.disk.findCopy(report.CopyId).buildLog(report.CommittedSeqNo)
		}
		collection.reports[p.disk.nodeID] = &protocol.RecoveryReport{Node: p.buildRegistration(), Copies: copies, PeerStamps: p.disk.peerStamps}
		state := p.disk.savedState
		if p.state != nil && p.state.Version > state.Version {
			state = p.state
		}
		if collection.states[p.disk.nodeID] = state; state.Version > collection.newestState.Version {
			collection.newestState = state
		}
	})
}

// recoverCluster starts new controllers with the recovered state. It accepts any data loss that the recovery
// names, and returns that list.
func (w *world) recoverCluster() []string {
	recovery := cluster.RecoverFromSavedStates(w.collection.states, w.collection.reports, 0)
	risks := recovery.Risks
	for _, name := range recovery.MissingNodes {
		risks = append(risks, "node "+name+" has not reported")
	}
	w.writeTrace("cluster recovered from state version=%d with risks %q", w.collection.newestState.Version, risks)
	if slices.ContainsFunc(risks, func(risk string) bool { return strings.HasPrefix(risk, "the cluster state on") }) {
		if w.countEvent("recovery of diverged states"); !w.hasForkedControlPlane {
			reportViolation("P7", "recovery reports a divergence of the states of one control plane: risks=%q", risks)
		}
	}
	w.checker.checkRecovery(recovery.State, risks)
	w.replaceControlPlane(recovery.State)
	return risks
}

// replaceControlPlane starts the erased controllers as a new group with state.
func (w *world) replaceControlPlane(state *cluster.State) {
	first := &consensusEntry{term: 1, state: state}
	w.checker.consensusLog, w.checker.state, w.checker.leaderTerms = []*consensusEntry{first}, state, map[uint64]*controllerProcess{}
	w.checker.recordRecoveredState()
	w.collection, w.oldController = nil, nil
	w.recoveryCount++
	for _, n := range w.listForwarders() {
		if p := n.running; p != nil {
			p.client = controlClient{registrationID: p.client.registrationID, startIncarnation: p.client.startIncarnation}
		}
	}
	for _, c := range w.controllers {
		c.disk = consensusDisk{term: 1, log: []*consensusEntry{first}}
		c.image, c.hasStarted, c.startProcess = c.disk, false, c.startController
		w.startMachine(c.machine)
	}
}

// recordRecoveredState forgets the changes that a recovery may lose: a reset of ages, and the progress of a restore.
func (c *checker) recordRecoveredState() {
	lastIndex := len(c.retentionPeriods) - 1
	c.retentionPeriods[lastIndex].endTime = c.world.now
	c.retentionPeriods = append(c.retentionPeriods, retentionPeriod{endTime: math.MaxInt64, resetTime: unknownWriteTime})
	c.recordRetention(c.state, c.world.now)
	// The ages stand still across the recovery if its state has the removal of a retention.
	if pause := c.state.Indices[indexName].GetAgePause(); pause.GetFollowsRemoval() && !pause.HasEnded && c.state.Indices[indexName].GetRetention() == 0 {
		c.retentionPeriods[lastIndex].pauseEnd, c.retentionPeriods[len(c.retentionPeriods)-1].pauseStart = c.world.now, c.world.now
	}
}

// isRevivedByOldDisks reports whether all copies of a deleted shard lack a committed entry, and several are on old disks. rollBackNode limits
// the old disks only of the shards that exist, and no recovery can tell that every copy is old.
func (c *checker) isRevivedByOldDisks(id protocol.ShardID) bool {
	committed := c.getHistory(id).committed
	if c.state.GetShard(id) != nil || len(committed) == 0 {
		return false
	}
	holders := map[protocol.NodeID]bool{}
	for nodeID, report := range c.world.collection.reports {
		for _, stored := range report.GetCopies() {
			if stored.ShardId != id {
				continue
			}
			if stored.GetPosition().Compare(committed[len(committed)-1].Position) >= 0 {
				return false
			}
			if c.world.nodesByID[nodeID].wasRolledBack {
				holders[nodeID] = true
			}
		}
	}
	return len(holders) >= 2
}

// checkRecovery verifies that a recovery loses and revives no index, and that it loses no committed entry
// unless it has named a risk.
func (c *checker) checkRecovery(recovered *cluster.State, risks []string) {
	w, hasRisks := c.world, len(risks) > 0
	hasAllDisks := len(w.oldNodes) == 0 && len(w.nodesByID) == len(w.nodes) && len(w.collection.reports) == len(w.nodes)
	for shard := range c.state.IterateShards {
		if recovered.GetShard(shard.Id) == nil && !shard.IsRestoring && len(c.getHistory(shard.Id).committed) > 0 && (hasAllDisks || !hasRisks) {
			reportViolation("P1", "recovery loses shard %d, which has committed entries", shard.Id)
		}
	}
	for shard := range recovered.IterateShards {
		// No member saves the deletion of a shard that was never placed. The node that answers the request does.
		if hasAllDisks && shard.Id <= c.placedShardID && c.state.FindIndexByShard(shard.Id) == nil {
			reportViolation("P3", "recovery revives shard %d, whose deletion was complete", shard.Id)
		}
		c.checkRecoveredBranch(recovered, shard, risks)
		// The checker no longer has the history of an obsolete copy.
		if history := c.getHistory(shard.Id); hasRisks || history.isSuspended || c.isRevivedByOldDisks(shard.Id) || slices.ContainsFunc(slices.Collect(shard.IterateCopies), func(listed *protocol.Copy) bool {
			return history.isObsolete(listed.Id, listed.NodeId)
		}) {
			c.suspendSafetyChecks(recovered, shard.Id, shard.PrimaryTerm)
		}
		if shard.MinInSyncCopies < c.state.GetShard(shard.Id).GetMinInSyncCopies() {
			c.checkLostMinimum(shard)
			c.loweredMinimumVersion = recovered.Version
		}
		history := c.getHistory(shard.Id)
		c.checkVerifiedMembers(shard)
		if primary := findRecoverySource(shard); len(history.committed) > 0 && !history.isSuspended && !shard.IsRestoring {
			report := w.collection.reports[primary.GetNodeId()]
			if !slices.ContainsFunc(report.GetCopies(), func(stored *protocol.CopyReport) bool {
				return stored.CopyId == primary.Id && stored.GetPosition().Compare(history.committed[len(history.committed)-1].Position) >= 0
			}) {
				reportViolation("P1", "the recovered primary of {%v} reported a position before the last committed entry", shard)
			}
		}
	}
	w.countEvent("cluster recovered" + describeIf(hasRisks, " with data loss"))
}

// checkLostMinimum verifies that a recovery loses a raised min_in_sync_copies only if it was still pending, or had reached no
// member that reported.
func (c *checker) checkLostMinimum(recovered *protocol.Shard) {
	for _, n := range c.world.nodes {
		applied := n.disk.appliedState
		if c.world.collection.reports[n.disk.nodeID] == nil || applied.Version < c.world.collection.newestState.Version ||
			!slices.ContainsFunc(applied.GetShard(recovered.Id).GetInSync(), func(member *protocol.Copy) bool { return member.NodeId == n.disk.nodeID }) {
			continue
		}
		if shown := applied.GetEffectiveMinInSyncCopies(applied.FindIndexByShard(recovered.Id)); recovered.MinInSyncCopies < shown {
			reportViolation("P7", "recovery gives shard %d min_in_sync_copies=%d, but node %s has shown %d", recovered.Id, recovered.MinInSyncCopies, n.name, shown)
		}
	}
}

// loseControlPlane erases the controllers and recovers the cluster, while the other faults and the workload continue.
func (w *world) loseControlPlane() {
	w.writeTrace("FAULT all controllers are erased")
	w.eraseControllers()
	if w.drawBool(0.5) {
		w.crashAllNodes(nil)
	}
	for deadline := w.now + 2*maxFaultDuration; len(w.collection.reports) < len(w.nodes) && (w.now < deadline || len(w.collection.reports) == 0); {
		w.runFor(w.drawSkewedDuration(100 * time.Millisecond))
		n := drawElement(w.scheduler, w.nodes...)
		w.startMachine(n.machine)
		if n.requestReport(); !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disk.savedState != nil }) {
			w.collection.newestState, w.collection.states[n.disk.nodeID] = w.checker.state, w.checker.state // No disk is left to recover from.
			break
		}
	}
	w.recoverCluster()
	w.runFor(w.drawDuration(time.Second))
}
