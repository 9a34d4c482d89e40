package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// After a data loss, a shard's logs form a tree. The checker then suspends the checks that need one history, and resumes them
// from the log of the new primary when its no-op commits. The checks in this file hold on every branch. They compare
// whole logs, and never use a lineage, so they are a reference for it.

// logNode is a log that ends with entry. nil is the empty log.
type logNode struct {
	entry    protocol.Entry
	previous *logNode
	// hash covers all entries.
	hash uint64
}

func (n *logNode) getHash() uint64 {
	if n == nil {
		return 0
	}
	return n.hash
}

func (n *logNode) appendEntry(entry *protocol.Entry) *logNode {
	var buffer [128]byte
	return &logNode{entry: *entry, previous: n, hash: xxh3.HashSeed(protocol.AppendEntries(buffer[:0], []protocol.Entry{*entry}), n.getHash())}
}

// startsWith reports whether prefix, which may be empty, is a prefix of the log.
func (n *logNode) startsWith(prefix *logNode) bool {
	for n != nil && prefix != nil && n.entry.SeqNo > prefix.entry.SeqNo {
		n = n.previous
	}
	return prefix == nil || n.getHash() == prefix.hash
}

// findLastWrite returns the log through the last document or tombstone at or before seqNo.
func (n *logNode) findLastWrite(seqNo uint64) *logNode {
	for n != nil && (n.entry.SeqNo > seqNo || !n.entry.Operation.HasKey()) {
		n = n.previous
	}
	return n
}

// copyLog is a copy's fsynced log, and its prefix through the last write that the copy knows to be committed.
type copyLog struct {
	last, lastWrite *logNode
}

func (c *storedCopy) buildLog(committedSeqNo uint64) copyLog {
	last := c.engine.log
	for _, entry := range c.getLogAfter(c.engine.applied.SeqNo) {
		last = last.appendEntry(&entry)
	}
	lastWrite := last.findLastWrite(max(committedSeqNo, c.engine.applied.SeqNo))
	if c.isLogCopy && lastWrite != nil && lastWrite.entry.SeqNo <= c.flushed.applied.SeqNo {
		lastWrite = nil // It precedes the log copy's start, so that copy never had it.
	}
	return copyLog{last, lastWrite}
}

// qualifiedCopyID includes the node, because two histories can issue one id.
type qualifiedCopyID struct {
	id   protocol.CopyID
	node protocol.NodeID
}

// dataLoss describes a shard's latest loss. The zero value means that there was none.
type dataLoss struct {
	// epoch rises with each suspension and resumption of the checks.
	epoch int
	// firstTerm is the lowest of the next history, and firstSeqNo that of its first no-op.
	firstTerm, firstSeqNo uint64
	// The copies through lastCopyID belong to earlier histories, except for the survivors.
	lastCopyID protocol.CopyID
	survivors  []qualifiedCopyID
	// hasUndetectedImages is set if several survivors are on old disks that the control plane cannot detect.
	hasUndetectedImages bool
	// isUnsaved is set by recordUnsavedAcceptance.
	isUnsaved bool
	// source is set if the next history must include a log copy's entries.
	source *acceptedSource
}

// suspendSafetyChecks exempts a shard until a no-op of firstTerm or later commits. state lists the copies that the shard continues with.
func (c *checker) suspendSafetyChecks(state *cluster.State, id protocol.ShardID, firstTerm uint64) {
	history := c.getHistory(id)
	history.isSuspended = true
	history.loss = dataLoss{epoch: history.loss.epoch + 1, firstTerm: firstTerm, lastCopyID: state.BuildSnapshot().LastCopyId}
	for listed := range state.GetShard(id).IterateCopies {
		history.loss.survivors = append(history.loss.survivors, qualifiedCopyID{listed.Id, listed.NodeId})
	}
}

// recordUnlistedCandidates follows the promotion that continues a shard from an attached log copy. The recovering candidates
// that it unlists belong to the earlier history, and can have committed entries beyond that log copy's.
func (c *checker) recordUnlistedCandidates(previous, shard *protocol.Shard) {
	if previous == nil || !cluster.AwaitsAttachedLogCopy(previous) || shard.PrimaryTerm == previous.PrimaryTerm {
		return
	}
	loss := &c.getHistory(shard.Id).loss
	loss.survivors = slices.DeleteFunc(loss.survivors, func(survivor qualifiedCopyID) bool {
		return previous.FindMember(survivor.id) == nil && !shard.IsCopyListed(survivor.id, survivor.node)
	})
}

// endSafetyChecks exempts a shard until its next recovery or acceptance of data loss.
func (c *checker) endSafetyChecks(id protocol.ShardID) {
	c.suspendSafetyChecks(c.state, id, math.MaxUint64)
}

// isObsolete reports whether a copy belongs to a restore that was started again, or to a history before a loss.
func (h *shardHistory) isObsolete(id protocol.CopyID, node protocol.NodeID) bool {
	return id < h.firstCopyID || id <= h.loss.lastCopyID && !slices.Contains(h.loss.survivors, qualifiedCopyID{id, node})
}

// isCopyChecked reports whether the copy must agree with the shard's committed entries.
func (c *checker) isCopyChecked(stored *storedCopy) bool {
	history := c.getHistory(stored.shard)
	return !history.isSuspended && slices.ContainsFunc(c.world.nodes, func(n *node) bool {
		return !history.isObsolete(stored.id, n.disk.nodeID) && slices.Contains(n.disk.copies, stored)
	})
}

// getEpoch returns the epoch of a request that p starts now, or -1 if the request may reach a primary from before a loss.
func (c *checker) getEpoch(p *nodeProcess, id protocol.ShardID) int {
	if loss := &c.getHistory(id).loss; p.state.GetShard(id).GetPrimaryTerm() >= loss.firstTerm {
		return loss.epoch
	}
	return -1
}

// isRequestChecked reports whether a request ran entirely within the shard's current history.
func (c *checker) isRequestChecked(id protocol.ShardID, startEpoch int) bool {
	history := c.getHistory(id)
	return !history.isSuspended && startEpoch == history.loss.epoch
}

// resumeSafetyChecks makes the log that precedes entry the shard's history, if entry is the first no-op after a loss.
func (c *checker) resumeSafetyChecks(p *nodeProcess, stored *storedCopy, entry *protocol.Entry) {
	history := c.getHistory(stored.shard)
	if shard := c.state.GetShard(stored.shard); !history.isSuspended || entry.Operation != protocol.OperationNoop ||
		entry.Term < history.loss.firstTerm || shard == nil || shard.IsRestoring {
		return
	}
	// A restore that was started again leaves unlisted copies, which apply their deferred no-ops when it ends.
	isAbandoned := func(candidate qualifiedCopyID) bool {
		return candidate.id < history.firstCopyID && !c.state.GetShard(stored.shard).IsCopyListed(candidate.id, candidate.node)
	}
	if isAbandoned(qualifiedCopyID{stored.id, p.disk.nodeID}) {
		return
	}
	history.loss.survivors = slices.DeleteFunc(history.loss.survivors, isAbandoned)
	c.world.writeTrace("checks of shard %d resume at %s", stored.shard, entry.Position)
	c.world.countEvent("checks resumed after a loss")
	c.checkAcceptedSource(history.loss.source, stored.engine.log)
	for i := range history.committed {
		c.setCommittedPosition(&history.committed[i], protocol.Position{})
	}
	*history = shardHistory{fsyncedCopies: history.fsyncedCopies, loss: history.loss}
	history.loss.epoch, history.loss.firstSeqNo = history.loss.epoch+1, entry.SeqNo
	for n := stored.engine.log; n != nil; n = n.previous {
		history.committed = append(history.committed, n.entry)
	}
	slices.Reverse(history.committed)
	for i := range history.committed {
		c.setCommittedPosition(&history.committed[i], history.committed[i].Position)
		history.replayEntry(&history.committed[i])
	}
	if history.loss.hasUndetectedImages {
		history.loss.survivors = slices.DeleteFunc(history.loss.survivors, func(survivor qualifiedCopyID) bool {
			return c.hasCommitOutside(survivor, stored.engine.log)
		})
	}
}

// hasCommitOutside reports whether a copy knows of a committed entry that log lacks. Images that predate their members let
// a shard continue from an empty log, and such a copy must then raise an alarm.
func (c *checker) hasCommitOutside(id qualifiedCopyID, log *logNode) bool {
	stored := c.world.nodesByID[id.node].disk.findCopy(id.id)
	return stored != nil && !log.startsWith(stored.buildLog(0).last.truncateAfter(max(stored.committed, stored.engine.applied.SeqNo)))
}

// setCommittedPosition updates the record of the write that entry stores. Two control planes issue the same request ids, so
// it does nothing once they have forked.
func (c *checker) setCommittedPosition(entry *protocol.Entry, position protocol.Position) {
	if records := c.writesByRequest[entry.Request]; int(entry.Item) < len(records) && (position.SeqNo == 0 || !c.world.hasForkedControlPlane) {
		records[entry.Item].committed = position
	}
}

// replayEntry is commitEntry for an entry whose write and time the checker does not know.
func (h *shardHistory) replayEntry(entry *protocol.Entry) {
	for index, versions := range h.versions {
		h.writeTimes[index] = unknownWriteTime
		if entry.Key == keys[index] {
			h.versions[index] = append(versions, entry.ToDocument())
		} else if count := len(versions); entry.Operation == protocol.OperationExpirePartitions && count > 0 && versions[count-1].IsLive && versions[count-1].SeqNo <= entry.TargetSeqNo {
			h.versions[index] = append(versions, protocol.Document{Position: protocol.Position{SeqNo: entry.SeqNo}})
		}
	}
	if entry.Operation == protocol.OperationPurge {
		h.purgedThrough = max(h.purgedThrough, entry.Version)
	}
}

// uniqueWrite identifies an entry on all branches.
type uniqueWrite struct {
	shard    protocol.ShardID
	position protocol.Position
	source   string
}

// checkBranch verifies that no copy mixes two logs: every copy applies a write after the same entries.
func (c *checker) checkBranch(stored *storedCopy, entry *protocol.Entry) {
	if !entry.Operation.HasKey() || len(entry.Source) <= len(buildSource(0)) { // Only a longer source is unique.
		return
	}
	write, hash := uniqueWrite{stored.shard, entry.Position, string(entry.Source)}, stored.engine.log.getHash()
	if expected, isKnown := c.precedingHashes[write]; isKnown && expected != hash {
		reportViolation("P2", "copy %d applies %s after other entries than the copy that committed it", stored.id, entry.Position)
	}
	c.precedingHashes[write] = hash
}

// checkAlarm allows an alarm only from a copy that can have diverged.
func (c *checker) checkAlarm(p *nodeProcess, description string) {
	var copyID, shardID uint64
	_, _ = fmt.Sscanf(description, "copy %d of shard %d", &copyID, &shardID) // An unknown text allows no alarm.
	if stored := p.disk.findCopy(copyID); stored == nil || c.isCopyChecked(stored) {
		reportViolation("P2", "node %s raised an alarm within the fault model: %s", p.node.name, description)
	}
	c.world.countEvent("alarm" + describeIf(strings.Contains(description, "no longer listed"), " of an unlisted copy"))
}

// checkForkedDrop verifies that a node deletes no copy whose committed writes the shard has lost, unless that was accepted.
// Only a fork's last phase is free of other lost disks.
func (c *checker) checkForkedDrop(p *nodeProcess, stored *storedCopy) {
	shard := p.state.GetShard(stored.shard)
	if !c.world.isJoiningFork || stored.getLastDurable().Term < shard.GetHistoryId() {
		return
	}
	lastWrite := stored.buildLog(stored.committed).lastWrite
	if !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		other := c.world.nodesByID[member.NodeId].disk.findCopy(member.Id)
		return other != nil && other.buildLog(0).last.startsWith(lastWrite)
	}) && lastWrite != nil {
		reportViolation("P1", "node %s drops copy %d, whose committed write %s no member has", p.node.name, stored.id, lastWrite.entry.Position)
	}
}

// checkRecoveredBranch verifies that a recovery names and keeps exactly the copies whose committed writes the new primary lacks.
func (c *checker) checkRecoveredBranch(recovered *cluster.State, shard *protocol.Shard, risks []string) {
	collection := c.world.collection
	source := findRecoverySource(shard)
	chosen, isReported := collection.logs[qualifiedCopyID{source.GetId(), source.GetNodeId()}]
	if !isReported || !recovered.IsNodeAlive(shard.GetPrimary().NodeId) {
		return
	}
	index, isDiverged := recovered.FindIndexByShard(shard.Id), map[string]bool{}
	for _, n := range c.world.nodes {
		for _, report := range collection.reports[n.disk.nodeID].GetCopies() {
			log := collection.logs[qualifiedCopyID{report.CopyId, n.disk.nodeID}]
			if report.ShardId == shard.Id && len(risks) == 0 {
				c.checkUnnamedCopy(report, log, chosen)
			}
			if report.ShardId != shard.Id || chosen.last.startsWith(log.lastWrite) {
				continue
			}
			isDiverged[n.name] = true
			isAccepted := slices.ContainsFunc(collection.listStates(), func(saved *cluster.State) bool { return report.LastTerm < saved.GetShard(shard.Id).GetHistoryId() })
			if report.IsDamaged || isAccepted || !recovered.IsNodeAlive(n.disk.nodeID) {
				continue
			}
			c.world.countEvent("recovery of diverged copies")
			// A shard without a complete copy to continue from keeps its members. Such a log copy is kept once it is unlisted.
			isKept := shard.IsCopyKept(report.CopyId, n.disk.nodeID) || len(report.LogStart) > 0 && report.CopyId <= shard.LastKeptCopyId
			if len(risks) == 0 || !isKept {
				reportViolation("P1", "recovery loses the committed write %s of copy %d on node %s, with risks=%q and shard {%v}", log.lastWrite.entry.Position, report.CopyId, n.name, risks, shard)
			}
		}
		prefix := fmt.Sprintf("%s/%d: the copy on node %s has diverged", index.Name, shard.Id-index.FirstShardId, n.name)
		if collection.reports[n.disk.nodeID] != nil && !isDiverged[n.name] && slices.ContainsFunc(risks, func(risk string) bool { return strings.HasPrefix(risk, prefix) }) {
			reportViolation("P7", "recovery reports a divergence of node %s, whose committed writes the primary has: risks=%q", n.name, risks)
		}
	}
}
