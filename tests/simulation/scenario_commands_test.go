package simulation

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// settleTime follows each command that causes messages. It covers a healthy write or registration, and
// is shorter than any failure timeout.
const settleTime = 60 * time.Millisecond

var scenarioCommands = map[string]func(*scenario){
	"create-cluster":      (*scenario).createCluster,
	"write":               (*scenario).submitWrites,
	"read":                (*scenario).submitRead,
	"await-expiry":        (*scenario).awaitExpiry,
	"read-changes":        (*scenario).readChanges,
	"run":                 func(s *scenario) { s.runFor(s.getDuration("for", settleTime)) },
	"wait-for-operations": (*scenario).waitForOperations,
	"require-service":     (*scenario).requireService,
	"converge":            (*scenario).convergeCluster,

	"crash":      forEachMachine(func(s *scenario, m *machine) { s.stopMachine(m, false) }),
	"cut-power":  forEachMachine(func(s *scenario, m *machine) { s.stopMachine(m, true) }),
	"start":      addSettleTime(forEachMachine(func(s *scenario, m *machine) { s.startMachine(m) })),
	"pause":      forEachMachine(func(_ *scenario, m *machine) { m.process.isPaused = true }),
	"resume":     addSettleTime(forEachMachine(func(_ *scenario, m *machine) { m.process.resumeEvents() })),
	"jump-clock": forEachMachine(func(s *scenario, m *machine) { s.jumpClock(m, s.getDuration("by", time.Hour)) }),

	"partition": (*scenario).addPartition,
	"heal":      func(s *scenario) { s.healPartitions() },
	"hold":      (*scenario).addHold,
	"release":   addSettleTime(func(s *scenario) { s.endHolds(true) }),
	"duplicate": addSettleTime((*scenario).duplicateMessages),
	"discard":   func(s *scenario) { s.endHolds(false) },

	"save-disk":       forEachMachine((*scenario).saveDisk),
	"restore-disk":    forEachMachine((*scenario).restoreDisk),
	"wipe-disk":       forEachNode((*node).replaceDisk),
	"stall-disk":      forEachNode(func(n *node) { n.isDiskStalled = true }),
	"fill-disk":       forEachNode(func(n *node) { n.isDiskFull = true }),
	"repair-disk":     forEachNode(func(n *node) { n.isDiskStalled, n.isDiskFull = false, false }),
	"corrupt-copy":    forEachNode((*node).corruptAllCopies),
	"fail-reads":      forEachNode((*node).failReads),
	"end-read-errors": forEachNode((*node).endReadErrors),
	"trim-log":        forEachNode(func(n *node) { n.disk.flushEngine(0) }),

	"set-replicas":      addSettleTime((*scenario).setReplicaCount),
	"set-retention":     addSettleTime((*scenario).setRetention),
	"finalize-upgrade":  addSettleTime((*scenario).finalizeUpgrade),
	"drain":             forEachNode((*node).drainNode),
	"hand-off":          addSettleTime(forEachNode((*node).takeOverPrimary)),
	"declare-slow":      addSettleTime(forEachNode((*node).declareSlow)),
	"remove-node":       addSettleTime(forEachNode((*node).removeNode)),
	"start-backup":      addSettleTime(forEachNode(func(n *node) { n.world.startBackup(n) })),
	"accept-data-loss":  addSettleTime(forEachNode((*node).acceptDataLoss)),
	"check-data-loss":   forEachNode((*node).prepareDataLossRequest),
	"override-recovery": forEachMachine(func(s *scenario, m *machine) { s.getController(m).running.overrideRecovery() }),
	"erase-controllers": func(s *scenario) { s.eraseControllers() },
	"report-copies":     forEachNode((*node).requestReport),
	"recover-cluster":   addSettleTime(func(s *scenario) { s.printLine("%s", cmp.Or(strings.Join(s.recoverCluster(), "\n"), "no risk")) }),
	"delete-index": addSettleTime(func(s *scenario) {
		s.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: s.buildIndex().Uuid}})
	}),
	"report-stamps":     func(s *scenario) { s.reportsStamps = true },
	"leave-fault-model": func(s *scenario) { s.checker.endSafetyChecks(scenarioShardID) },

	"show-shard":  (*scenario).showShard,
	"show-copies": forEachMachine((*scenario).showCopies),
	"show-leader": func(s *scenario) {
		s.printLine("%s", cmp.Or(describeIf(s.findLeader() == nil, "no leader"), "leader elected"))
	},
	"count-nodes":   func(s *scenario) { s.printLine("%d", len(s.checker.state.Nodes)) },
	"count-entries": (*scenario).countEntries,
	"count-events": func(s *scenario) {
		s.printLine("%d", s.eventCounts[strings.ReplaceAll(s.getString("name", ""), "-", " ")])
	},
}

func forEachMachine(apply func(*scenario, *machine)) func(*scenario) {
	return func(s *scenario) {
		for _, m := range s.getOperands() {
			apply(s, m)
		}
	}
}

func forEachNode(apply func(*node)) func(*scenario) {
	return forEachMachine(func(s *scenario, m *machine) { apply(s.nodes[m.index]) })
}

func addSettleTime(command func(*scenario)) func(*scenario) {
	return func(s *scenario) {
		command(s)
		s.runFor(s.getDuration("for", settleTime))
	}
}

func (c *controllerProcess) overrideRecovery() {
	c.recovery.Override(c.disk.getLastPosition())
}

func (s *scenario) getController(m *machine) *controller {
	return s.controllers[m.index-len(s.nodes)]
}

// createCluster makes m1 the leader. A single shard has its primary on a, and its replicas on the
// next nodes.
func (s *scenario) createCluster() {
	s.startCluster()
	s.submitAdmin(s.buildCreation())
	if s.options.shardCount == 1 {
		placement := &protocol.Placement{ShardId: scenarioShardID, ConfigVersion: 1}
		for _, n := range s.nodes[:s.options.replicaCount+1] {
			placement.InitialNodeIds = append(placement.InitialNodeIds, n.disk.nodeID)
		}
		s.findLeader().submitChange(&protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
	}
	s.runFor(3 * time.Second) // The leader's grace period and balancing end meanwhile.
	if s.options.maxRestoreDuration == 0 {
		s.runUntil(convergenceTimeout, s.findProblem)
	}
	s.reportedEntryCount = len(s.checker.consensusLog)
}

func (s *scenario) setReplicaCount() {
	s.operator.replicaCount = s.getInteger("count", 0)
	s.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: s.buildIndex()}})
}

func (s *scenario) setRetention() {
	s.operator.retention = s.getDuration("to", 0)
	s.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: s.buildIndex()}})
}

func (s *scenario) finalizeUpgrade() {
	s.findLeader().submitChange(clustertest.BuildFinalization())
}

func (n *node) drainNode() {
	n.world.operator.drainedNode = n
	n.world.submitAdmin(buildDrainRequest(n, true))
}

// takeOverPrimary commits the handoff that balancing would plan.
func (n *node) takeOverPrimary() {
	shard := n.world.checker.state.GetShard(scenarioShardID)
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: shard.FindIntactCopy(n.disk.nodeID).Id}
	n.world.findLeader().submitChange(&protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
}

// declareSlow commits a verdict that excludes the node's copies. The leader has no evidence for it, and withdraws it.
func (n *node) declareSlow() {
	record := n.world.checker.state.Nodes[n.disk.nodeID]
	change := &protocol.SlownessChange{NodeId: record.Id, Incarnation: record.Incarnation, Slowness: &protocol.Slowness{ExcludesCopies: true}}
	n.world.findLeader().submitChange(&protocol.Change{Operation: &protocol.Change_SetSlowness{SetSlowness: change}})
}

func (n *node) removeNode() {
	n.world.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveNode{RemoveNode: n.disk.nodeID}})
}

func (n *node) acceptDataLoss() {
	if n.world.operator.preparedRequest == nil {
		n.prepareDataLossRequest()
	}
	n.world.submitAdmin(n.world.operator.preparedRequest)
	n.world.operator.preparedRequest = nil
}

func (s *scenario) saveDisk(m *machine) {
	if m.index < len(s.nodes) {
		s.nodes[m.index].image = s.nodes[m.index].disk.cloneDurableState()
	} else {
		s.getController(m).image = s.getController(m).disk
	}
}

// restoreDisk crashes the machine and gives it the saved image.
func (s *scenario) restoreDisk(m *machine) {
	s.stopMachine(m, true)
	if m.index < len(s.nodes) {
		s.nodes[m.index].disk = s.nodes[m.index].image.cloneDurableState()
	} else {
		s.getController(m).disk = s.getController(m).image
	}
}

func (s *scenario) getKeys() (selected []protocol.Key) {
	argument, _ := s.data.Arg("key")
	for _, id := range argument.Vals {
		selected = append(selected, keys[getKeyIndex(protocol.Key(id))])
	}
	return selected
}

func (s *scenario) submitWrites() {
	var writes []protocol.Write
	for _, key := range s.getKeys() {
		write := protocol.Write{
			Key: key, Action: protocol.Action(slices.Index(actionNames[:], s.getString("action", "index"))),
			Source: buildSource(uint64(s.getInteger("value", 0))), Version: uint64(s.getInteger("external-version", 0)),
		}
		if write.Version != 0 {
			write.Condition = protocol.ConditionExternal
		}
		writes = append(writes, write)
	}
	if s.data.HasArg("atomic") {
		protocol.MarkGroup(writes)
	}
	s.submitRequest(protocol.Request{Shard: scenarioShardID, Writes: writes})
}

func (s *scenario) submitRead() {
	s.submitRequest(protocol.Request{Shard: scenarioShardID, Read: &protocol.Read{Keys: s.getKeys()}})
}

func (s *scenario) getForwarders() []*node {
	return slices.DeleteFunc(s.listForwarders(), func(n *node) bool { return !slices.Contains(s.getMachines("via"), n.machine) })
}

func (s *scenario) requireService() {
	if problem := s.probeShards(s.getForwarders()); problem != "" {
		reportViolation("P5", "%s", problem)
	}
}

// readChanges continues the shard's consumer. It prints only a result that arrives during the command.
func (s *scenario) readChanges() {
	if s.data.HasArg("without-term") {
		s.getConsumer(scenarioShardID).cursor.Term = 0
	}
	read := s.startFeedRead(s.getConsumer(scenarioShardID), s.nodes[s.getMachines("via")[0].index].running, s.getInteger("size", 100), 0)
	switch s.runFor(s.getDuration("for", settleTime)); {
	case read.result == nil:
		s.printLine("pending")
	case read.result.Outcome != protocol.OutcomeOK:
		s.printLine("%s", outcomeNames[read.result.Outcome])
	default:
		for _, change := range read.result.Documents {
			s.printLine("%s at %s%s", change.Key.GetID(), change.Position, describeIf(!change.IsLive, " deleted"))
		}
		s.printLine("caught_up=%t", read.result.Cursor.IsCaughtUp)
	}
}

func (s *scenario) submitRequest(request protocol.Request) {
	s.runOperation(s.startOperation(s.getForwarders()[0].running, request, s.getDuration("timeout", 30*time.Second)))
}

func (s *scenario) awaitExpiry() {
	s.runOperation(s.startExpiryWait(s.getForwarders()[0].running, scenarioShardID, s.getDuration("timeout", 30*time.Second)))
}

func (s *scenario) runOperation(started *operation) {
	s.pendingOperations = append(s.pendingOperations, started)
	s.runFor(s.getDuration("for", settleTime))
	if s.reportCompletedOperations(); !started.isComplete {
		s.printLine("operation %d: pending", started.number)
	}
}

func (s *scenario) waitForOperations() {
	s.runUntil(convergenceTimeout, func() string {
		s.reportCompletedOperations()
		return describeIf(len(s.pendingOperations) > 0, "an operation is pending")
	})
}

func (s *scenario) addPartition() {
	s.blockLinks(s.getMachines("first"), s.getMachines("second"), time.Hour)
	s.blockLinks(s.getMachines("second"), s.getMachines("first"), time.Hour)
}

func (s *scenario) addHold() {
	s.holds = append(s.holds, &hold{
		kind: s.getString("kind", ""), from: s.getMachines("from"), to: s.getMachines("to"), maxCount: s.getInteger("count", math.MaxInt),
	})
}

// duplicateMessages delivers the messages of the oldest hold, and keeps holding them.
func (s *scenario) duplicateMessages() {
	for _, m := range s.holds[0].messages {
		s.transmitMessage(m, false)
	}
}

// endHolds ends the holds that have the given kind and receiver, by default all of them.
func (s *scenario) endHolds(deliversMessages bool) {
	kind, receivers := s.getString("kind", ""), s.getMachines("to")
	s.holds = slices.DeleteFunc(s.holds, func(h *hold) bool {
		if (kind != "" && h.kind != kind) || !slices.Contains(receivers, h.to[0]) {
			return false
		}
		if len(h.messages) == 0 {
			s.data.Fatalf(s.t, "hold kind=%s matched no message", h.kind)
		}
		for _, m := range h.messages {
			if deliversMessages {
				s.transmitMessage(m, false)
			}
		}
		return true
	})
}

// convergeCluster ends all faults and requires a green, idle cluster with equal copies.
func (s *scenario) convergeCluster() {
	s.endHolds(true)
	s.stopFaults()
	s.runUntil(convergenceTimeout, s.waitForEqualCopies)
	s.checkConsumers()
	s.printLine("converged")
}

func (s *scenario) showShard() {
	s.printLine("%s", s.describeShard(s.checker.state.GetShard(scenarioShardID)))
}

func (s *scenario) showCopies(m *machine) {
	description := ""
	for _, status := range s.nodes[m.index].running.plane.Copies.ListCopies() {
		description += " last=" + status.Last.String() + " applied=" + status.Applied.String() +
			describeIf(status.IsDamaged, " damaged") + describeIf(status.PendingRemovalAge > 0, " awaiting-removal")
	}
	s.printLine("%s:%s", m.name, cmp.Or(description, " no copy"))
}

// countEntries compares the number of new control-plane entries with a limit.
func (s *scenario) countEntries() {
	entryCount, limit := len(s.checker.consensusLog)-s.reportedEntryCount, s.getInteger("limit", 0)
	s.reportedEntryCount += entryCount
	if entryCount > limit {
		s.data.Fatalf(s.t, "the control plane committed %d entries, expected at most %d", entryCount, limit)
	}
}

// prepareDataLossRequest builds the request that the next accept-data-loss sends.
func (n *node) prepareDataLossRequest() {
	n.world.operator.preparedRequest = n.world.buildDataLossRequest(scenarioShardID, n)
}
