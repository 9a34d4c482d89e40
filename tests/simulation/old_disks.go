package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

const (
	// oldDiskSeedInterval selects the seeds whose faults end with several old disks at once.
	oldDiskSeedInterval = 7
	// detectionBound is the time after a write from which a working control plane detects every image that lacks it.
	detectionBound = failover.StampInterval + 500*time.Millisecond
)

// stampHistory is what the checker knows about one node's directories.
type stampHistory struct {
	// lastDisk is that of the latest process.
	lastDisk *disk
	// hasRegressed is set once a process has started on a disk that lacks something of its predecessor's.
	hasRegressed bool
}

func (d *disk) getStamp() *protocol.DiskStamp {
	stamp := &protocol.DiskStamp{LogPosition: d.initialPosition + uint64(d.syncedCount)}
	if d.savedState != nil {
		stamp.Incarnation = d.savedState.Nodes[d.nodeID].GetIncarnation()
	}
	return stamp
}

// loadStartStamp is the node's start. During the faults, a log with a corrupt copy counts as damaged, and loses its end.
func (p *nodeProcess) loadStartStamp() {
	d, stamp := p.disk, p.disk.getStamp()
	history := p.world.stampHistories[d.nodeID]
	// An image from before a damaged log's start has a higher position, but lacks that start's stamp.
	if last := history.lastDisk; last != nil && (cluster.CompareStamps(stamp, last.getStamp()) < 0 || d.startStamp != last.startStamp) {
		history.hasRegressed = true
	}
	history.lastDisk = d
	p.world.stampHistories[d.nodeID] = history

	if p.world.isInjectingFaults && slices.ContainsFunc(d.copies, func(stored *storedCopy) bool { return stored.isCorrupt }) {
		stamp.LogPosition, d.initialPosition = cluster.UnknownLogPosition, 0
	}
	if p.client.startIncarnation = stamp.Incarnation; stamp.Incarnation != d.startStamp.GetIncarnation() {
		d.startStamp = stamp
	}
}

// getCurrentStamp returns nil until the process has saved an incarnation of its own.
func (p *nodeProcess) getCurrentStamp() *protocol.DiskStamp {
	if stamp := p.disk.getStamp(); stamp.Incarnation != p.client.startIncarnation && p.world.reportsStamps {
		return stamp
	}
	return nil
}

// addStamp leaves out the stamp of a session that only resumes, because a real one does not register again.
func (p *nodeProcess) addStamp(registration *protocol.Node) *protocol.Node {
	if p.state != nil && p.state.Nodes[registration.Id].GetRegistrationId() == registration.RegistrationId {
		return registration
	}
	if registration.Stamp = p.disk.getStamp(); registration.Stamp.Incarnation == p.client.startIncarnation {
		registration.Stamp = p.disk.startStamp
	}
	registration.SavedIncarnation = registration.Stamp.GetIncarnation()
	registration.ExpectedIncarnation = max(p.client.expectedIncarnation, p.incarnation, p.client.startIncarnation)
	return registration
}

// repeatRegistration answers a registration that expected another incarnation than current.
func (s *session) repeatRegistration(current uint64) {
	s.client.world.countEvent("registration out of order")
	s.sendToNode(connectionReset{}, func(p *nodeProcess) {
		p.client.expectedIncarnation = current
		p.openSession()
	})
}

// recordUnsavedAcceptance notes that accept-data-loss has verified a sole member under an incarnation that its node has not saved.
// That may happen only before finalize-upgrade, or on a directory that is known to be old.
func (c *checker) recordUnsavedAcceptance(id protocol.ShardID) {
	shard := c.state.GetShard(id)
	if len(shard.GetInSync()) != 1 {
		return
	}
	primary := shard.InSync[0]
	record := c.state.Nodes[primary.NodeId]
	c.getHistory(id).loss.isUnsaved = primary.VerifiedIncarnation > c.world.nodesByID[primary.NodeId].disk.getStamp().GetIncarnation() &&
		(record.OldDisk != nil || record.FirstOutdatedIncarnation != 0)
}

// hasUnsavedAcceptance reports whether the shard is still in the term of such an acceptance. If its node stops before it has
// saved that incarnation, the directory counts as old, and the operator must repeat the command.
func (c *checker) hasUnsavedAcceptance(shard *protocol.Shard) bool {
	return len(shard.InSync) == 1 && shard.HistoryId == shard.PrimaryTerm && c.getHistory(shard.Id).loss.isUnsaved
}

// checkMarks verifies that no crash, damage or delayed message makes the control plane take a disk for an old one.
func (c *checker) checkMarks(delta *protocol.StateDelta) {
	for _, record := range delta.GetNodes() {
		if record.OldDisk.GetFirstIncarnation() != record.Incarnation {
			continue
		}
		isExplained := c.world.stampHistories[record.Id].hasRegressed || c.world.hasShard(func(shard *protocol.Shard) bool {
			return c.hasUnsavedAcceptance(shard) && shard.InSync[0].NodeId == record.Id &&
				shard.InSync[0].VerifiedIncarnation > c.world.nodesByID[record.Id].disk.getStamp().GetIncarnation()
		})
		if c.world.countEvent("old disk detected"); !isExplained {
			reportViolation("P1", "the copies of node %s are marked, although its disk was never replaced: {%v}", record.Name, record.OldDisk)
		}
	}
}

// runSeveralOldDisks gives several nodes images that are older than detectionBound, while the others are down. No shard
// may serve then. The caller's check of convergence shows that each recovers every write from one intact copy.
func (w *world) runSeveralOldDisks() {
	w.waitForExpiry()
	w.runFor(maxLateDelay)
	w.runUntil(convergenceTimeout, w.findProblem)
	w.operator.acceptsDataLoss = false
	nodes := slices.Clone(w.nodes)
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	oldNodes, images, displaced := nodes[:2+w.random.IntN(len(nodes)-1)], map[*node]*disk{}, map[*node]*disk{}
	for _, n := range oldNodes {
		images[n] = n.disk.cloneDurableState()
	}
	w.runUntil(serviceTimeout, func() string { return w.probeShards(w.nodes) })
	// The image of a new member falls behind only when its copy arrives.
	for hasChanged := true; hasChanged; {
		previous := w.checker.state
		w.runFor(detectionBound)
		hasChanged = w.hasShard(func(shard *protocol.Shard) bool { return shard != previous.GetShard(shard.Id) })
	}

	w.writeTrace("FAULT %d nodes get old disks", len(oldNodes))
	w.countEvent("several old disks")
	for _, n := range nodes {
		w.stopMachine(n.machine, w.drawBool(0.5))
	}
	w.restartControllersSometimes()
	for _, n := range oldNodes {
		n.disk, displaced[n] = images[n], n.disk
	}
	state := w.checker.state
	for range 1 + w.random.IntN(4) { // Some processes stop before they have saved their incarnation.
		for _, n := range oldNodes {
			w.startMachine(n.machine)
		}
		w.runFor(w.drawSkewedDuration(3 * time.Second))
		w.checkTermsUnchanged(state)
		w.stopMachine(drawElement(w.scheduler, oldNodes...).machine, false)
	}

	// A leader can remove an intact member before it notices that the primary is down too. Only a member ends the wait.
	w.runFor(detectionBound)
	w.checkTermsUnchanged(state)
	w.writeTrace("FAULT the intact disks return")
	for _, n := range oldNodes {
		isAwaited := w.hasShard(func(shard *protocol.Shard) bool {
			return n.hasCopy(shard) && !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return displaced[w.nodesByID[member.NodeId]] == nil })
		})
		if isAwaited {
			w.countEvent("displaced directory returned")
			w.stopMachine(n.machine, false)
			n.disk, displaced[n] = displaced[n], nil
		}
	}
	for _, n := range nodes {
		w.startMachine(n.machine)
	}
}

func (w *world) restartControllersSometimes() {
	if w.drawBool(0.5) {
		for _, c := range w.controllers {
			w.stopMachine(c.machine, true)
			w.startMachine(c.machine)
		}
	}
}

// checkTermsUnchanged verifies that no copy has become a primary under an incarnation that is newer than previous.
func (w *world) checkTermsUnchanged(previous *cluster.State) {
	for shard := range w.checker.state.IterateShards {
		if id := shard.GetPrimary().NodeId; shard.PrimaryIncarnation > previous.Nodes[id].Incarnation {
			reportViolation("P1", "node %s serves from an image that is older than the detection bound: {%v}", w.nodesByID[id].name, shard)
		}
	}
}
