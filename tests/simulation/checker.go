package simulation

import (
	"fmt"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// violation is the panic value that ends a run.
type violation struct {
	property, description string
}

func (v violation) Error() string {
	return v.property + " violated: " + v.description
}

func reportViolation(property, format string, arguments ...any) {
	panic(violation{property, fmt.Sprintf(format, arguments...)})
}

// checker observes every effect of the state machines and compares it with a global history, which no
// state machine can see.
type checker struct {
	world *world
	// consensusLog holds the committed control-plane entries, and state their result.
	consensusLog []*consensusEntry
	state        *cluster.State
	leaderTerms  map[uint64]*controllerProcess

	shards map[protocol.ShardID]*shardHistory
	// writesByAddress and writesByRequest lead from an attempt or entry to the client's writes.
	writesByAddress map[*protocol.Write][]writeRecord
	writesByRequest map[protocol.RequestID][]writeRecord
	// precedingHashes has the hash of the log before each applied write.
	precedingHashes    map[uniqueWrite]uint64
	logStarts          map[logStartKey]*logNode
	acknowledgedWrites map[acknowledgedWrite]bool
	// termCount counts the term ids that were generated.
	termCount uint64
	// placedShardID is the highest that has been placed.
	placedShardID protocol.ShardID
	// loweredMinimumVersion is the last state version that lowered a shard's min_in_sync_copies.
	loweredMinimumVersion uint64
	retentionPeriods      []retentionPeriod
	// requestTimes has the time at which each admin request reached the leader.
	requestTimes map[uint64]time.Duration
	// undetectableJumpTotal sums the clock jumps of at most maxUndetectableClockJump.
	undetectableJumpTotal time.Duration
	// nodeJumpTotal sums the time that the nodes' clocks may have gained by longer jumps.
	nodeJumpTotal time.Duration
}

func newChecker(w *world) *checker {
	return &checker{
		world: w, state: &cluster.State{}, leaderTerms: map[uint64]*controllerProcess{},
		precedingHashes:    map[uniqueWrite]uint64{},
		acknowledgedWrites: map[acknowledgedWrite]bool{},
		logStarts:          map[logStartKey]*logNode{},
		requestTimes:       map[uint64]time.Duration{},
		shards:             map[protocol.ShardID]*shardHistory{},
		writesByAddress:    map[*protocol.Write][]writeRecord{}, writesByRequest: map[protocol.RequestID][]writeRecord{},
	}
}

func (c *checker) getHistory(shard protocol.ShardID) *shardHistory {
	if c.shards[shard] == nil {
		c.shards[shard] = &shardHistory{fsyncedCopies: map[protocol.Position][]protocol.CopyID{}}
	}
	return c.shards[shard]
}

func (c *checker) checkElection(leader *controllerProcess) {
	term := leader.disk.term
	c.world.writeTrace("%s leads term %d", leader.controller.name, term)
	c.world.countEvent("controller elected")
	if other := c.leaderTerms[term]; other != nil {
		reportViolation("P6", "controllers %s and %s both lead term %d", other.controller.name, leader.controller.name, term)
	}
	c.leaderTerms[term] = leader
}

// checkConsensusCommit verifies that all controllers commit the same entries, and applies a new one.
func (c *checker) checkConsensusCommit(index int, entry *consensusEntry) {
	if index < len(c.consensusLog) {
		if committed := c.consensusLog[index]; committed != entry {
			reportViolation("P6", "control-plane entry %d is committed in term %d and in term %d", index+1, committed.term, entry.term)
		}
		return
	}
	previous := c.state
	entry.state, entry.delta, entry.results = cluster.Apply(previous, entry.command)
	c.consensusLog, c.state = append(c.consensusLog, entry), entry.state
	requestTime := c.findEarliestRequestTime(entry.command)
	c.recordRetention(previous, requestTime)
	if c.world.trace != nil {
		c.world.traceCommit(entry)
	}
	for i, change := range entry.command.GetChanges() {
		if acceptance := change.GetAdmin().GetAcceptDataLoss(); acceptance != nil && entry.results[i].Error == protocol.AdminError_ADMIN_ERROR_NONE {
			c.world.countEvent("data loss accepted")
			c.suspendSafetyChecks(c.state, acceptance.ShardId, c.state.GetShard(acceptance.ShardId).GetPrimaryTerm())
			c.checkAcceptedCopies(previous, change.GetAdmin())
			c.recordAcceptedLogCopy(previous, acceptance)
			c.recordUnsavedAcceptance(acceptance.ShardId)
		}
	}
	c.recordUnprovenTerms(previous, entry)
	c.checkMarks(entry.delta)
	c.checkSlowNodes(previous, entry)
	c.checkDroppedRacks(previous, entry)
	for _, shard := range entry.delta.GetShards() {
		c.recordRestoreChange(previous.GetShard(shard.Id), shard, requestTime)
		c.recordUnlistedCandidates(previous.GetShard(shard.Id), shard)
		c.checkConfiguration(previous.GetShard(shard.Id), shard)
		c.checkRackInvariant(previous, previous.GetShard(shard.Id), shard)
		c.checkChurn(previous.GetShard(shard.Id), shard)
		c.recordCatalogChange(previous.GetShard(shard.Id), shard)
	}
}

// findEarliestRequestTime returns the first moment at which an admin request of command may take effect.
func (c *checker) findEarliestRequestTime(command *protocol.Command) time.Duration {
	earliest := c.world.now
	for _, change := range command.GetChanges() {
		if change.GetAdmin() != nil {
			earliest = min(earliest, c.requestTimes[change.GetAdmin().RequestId])
		}
	}
	return earliest
}

func (c *checker) checkConfiguration(previous, shard *protocol.Shard) {
	if shard.ConfigVersion <= previous.GetConfigVersion() || shard.PrimaryTerm < previous.GetPrimaryTerm() {
		reportViolation("control plane", "shard went from {%v} to {%v}", previous, shard)
	}
	if shard.PrimaryCopyId == 0 {
		return
	}
	var nodeIDs []protocol.NodeID
	for _, member := range shard.InSync {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	slices.Sort(nodeIDs)
	if shard.GetPrimary() == nil || len(slices.Compact(nodeIDs)) < max(len(shard.InSync), int(shard.MinInSyncCopies)) {
		reportViolation("P7", "in_sync lacks the primary or min_in_sync_copies distinct nodes: {%v}", shard)
	}
	if shard.PrimaryTerm > max(1, previous.GetPrimaryTerm()) {
		c.world.countEvent("promotion")
		c.world.triggerFault(c.world.nodesByID[shard.GetPrimary().NodeId])
	}
	if shard.SuccessorCopyId != 0 && previous.SuccessorCopyId == 0 {
		if c.world.countEvent("planned handoff"); c.world.onHandoff != nil {
			c.world.onHandoff()
		}
		c.world.triggerFault(c.world.nodesByID[shard.FindMember(shard.SuccessorCopyId).NodeId])
	}
	c.checkLogCopies(previous, shard)
	c.checkVerifiedMembers(shard)
}

// findProcess returns the node's process if it runs under this incarnation.
func (c *checker) findProcess(node protocol.NodeID, incarnation uint64) *nodeProcess {
	if p := c.world.nodesByID[node].running; p != nil && p.incarnation == incarnation {
		return p
	}
	return nil
}

// checkVerifiedMembers verifies that the primary, and every member that could be promoted alone,
// durably holds all committed entries. Those of a snapshot count from the end of its restore.
func (c *checker) checkVerifiedMembers(shard *protocol.Shard) {
	history := c.getHistory(shard.GetId())
	if len(history.committed) == 0 || history.isSuspended || shard.GetIsRestoring() {
		return
	}
	last := history.committed[len(history.committed)-1].Position
	for _, member := range shard.GetInSync() {
		p := c.findProcess(member.NodeId, member.VerifiedIncarnation)
		if p == nil || member.VerifiedIncarnation == 0 { // Zero also matches a process that has not registered.
			continue
		}
		if stored := p.disk.findCopy(member.Id); stored == nil || !stored.holdsDurably(last) {
			reportViolation("P1", "copy %d on node %s is a verified member in term %d and lacks committed entry %s",
				member.Id, p.node.name, shard.PrimaryTerm, last)
		}
	}
}

// checkLogAppend verifies that a new primary's log takes nothing more from its predecessors. Since it
// is one of their members, they can commit only what it held when its term committed. Its own
// successor, whose term is higher and not recorded yet, may send it older entries.
func (c *checker) checkLogAppend(p *nodeProcess, shardID protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry) {
	shard := c.state.GetShard(shardID)
	isFromSuccessor := shard.GetSuccessorCopyId() != 0 && p.isHandlingAppend(copyID, shard.PrimaryTerm+1, entries[0].Position)
	if shard.GetPrimaryCopyId() == copyID && shard.PrimaryIncarnation == p.incarnation && !isFromSuccessor &&
		entries[0].Term < shard.PrimaryTerm && !c.getHistory(shardID).isSuspended {
		reportViolation("P4", "copy %d on node %s logs entry %s after its own term %d has committed",
			copyID, p.node.name, entries[0].Position, shard.PrimaryTerm)
	}
}

func (c *checker) recordFsync(stored *storedCopy, entries []protocol.Entry) {
	history := c.getHistory(stored.shard)
	for i := range entries {
		if position := entries[i].Position; position.SeqNo > uint64(len(history.committed)) || history.isSuspended {
			history.fsyncedCopies[position] = append(history.fsyncedCopies[position], stored.id)
		}
	}
}

func (c *checker) checkAppendReply(p *nodeProcess, reply *protocol.AppendReply) {
	stored := p.disk.findCopy(reply.Copy)
	if reply.Status != protocol.AppendAccepted || stored == nil { // A copy can be dropped before its reply is flushed.
		return
	}
	if last := stored.getLastDurable(); reply.LocalCheckpoint > last.SeqNo {
		reportViolation("P7", "copy %d reports local_checkpoint=%d with only %s fsynced", reply.Copy, reply.LocalCheckpoint, last)
	}
}

func (c *checker) checkSealReplies(p *nodeProcess, replies []*protocol.SealReply) {
	for _, reply := range replies {
		if last := p.disk.findCopy(reply.CopyId).getLastDurable(); reply.GetPosition() != last {
			reportViolation("P6", "copy %d answers a seal with %s, but its fsynced log ends at %s", reply.CopyId, reply.GetPosition(), last)
		}
	}
}

// checkDrop verifies that a node deletes only a copy that no shard can need again.
func (c *checker) checkDrop(p *nodeProcess, stored *storedCopy) {
	c.checkForkedDrop(p, stored)
	known := p.state.GetShard(stored.shard)
	requiredCount := known.GetTargetCopyCount()
	if stored.isLogCopy {
		requiredCount = known.GetMinInSyncCopies()
	}
	if shard := c.state.GetShard(stored.shard); shard != nil &&
		(known == nil || shard.IsCopyListed(stored.id, p.disk.nodeID) || shard.FindBaseCopy(stored.id) != nil || len(known.OmitLogCopies().InSync) < int(requiredCount)) {
		reportViolation("P1", "node %s drops copy %d of shard {%v}", p.node.name, stored.id, shard)
	}
}

// checkApply verifies that all copies apply the same entries in order. The first copy to apply an
// entry commits it, and may acknowledge it.
func (c *checker) checkApply(p *nodeProcess, stored *storedCopy, entry *protocol.Entry) {
	history := c.getHistory(stored.shard)
	if stored.isLogCopy || entry.SeqNo != stored.engine.applied.SeqNo+1 || !stored.holdsDurably(entry.Position) {
		reportViolation("P7", "copy %d applies %s with applied=%s and last fsynced=%s",
			stored.id, entry.Position, stored.engine.applied, stored.getLastDurable())
	}
	c.checkBranch(stored, entry)
	if c.resumeSafetyChecks(p, stored, entry); !c.isCopyChecked(stored) {
		return
	}
	if entry.SeqNo <= uint64(len(history.committed)) {
		if committed := &history.committed[entry.SeqNo-1]; !areEntriesEqual(committed, entry) {
			reportViolation("P2", "copy %d applies %+v where %+v is committed", stored.id, *entry, *committed)
		}
		return
	}
	config, fsyncedCopies := p.state.GetShard(stored.shard), history.fsyncedCopies[entry.Position]
	requiredMembers := slices.DeleteFunc(slices.Clone(config.InSync), func(member *protocol.Copy) bool { return isOptionalMember(p.state, config, member) })
	// A restoring primary defers applying what it has committed, so a replica can be first, under a configuration with later log copies.
	others := slices.DeleteFunc(slices.Clone(requiredMembers), (*protocol.Copy).IsPendingLogCopy)
	isRestored := c.world.options.maxRestoreDuration > 0
	if isRestored && stored.id != config.ResolveHandoff().PrimaryCopyId && entry.Term < config.PrimaryTerm && len(others) >= int(config.MinInSyncCopies) {
		requiredMembers = others
	}
	for _, member := range requiredMembers {
		if !slices.Contains(fsyncedCopies, member.Id) {
			reportViolation("P7", "copy %d commits %s, which only copies %v of {%v} have fsynced", stored.id, entry.Position, fsyncedCopies, config)
		}
	}
	if current := c.state.GetShard(stored.shard); config.PrimaryTerm < current.GetPrimaryTerm() {
		c.world.countEvent("commit by a deposed primary")
	}
	c.commitEntry(history, entry)
	c.checkVerifiedMembers(c.state.GetShard(stored.shard))
}
