package replication

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// A log copy is a replica without an engine. Its entries stay in the node's log until the copy is dropped, and its applied
// position only says how much of its tail it no longer keeps in memory.

// createLogCopy starts an empty log copy. A crash may lose it before it has entries, and it is then created again.
func (m *CopyManager) createLogCopy(shard *protocol.Shard, id protocol.CopyID) {
	c := m.addCopy(shard.Id, id)
	partial, err := lineage.NewPartialLog(shard.LogStart)
	if err != nil {
		c.isDamaged = true
		return
	}
	m.effects.CreateLogCopy(shard.Id, id, partial.Start)
	c.partialLog = partial
	c.resetTo(partial.Start.Last)
}

// planLogStart returns ShardChange.LogStart. Without a waiting request, a rebuild restores the shard at a lower cost. A shard
// without committed entries needs no log copy, because an empty complete copy is as quick to add.
//
// A failed log copy is replaced without a waiting request: none reaches a primary that is cut off, and only a second
// unreachable node shows the leader that the primary is at fault.
func (p *primary) planLogStart() []byte {
	m := p.manager
	hasBusyLogCopy := slices.ContainsFunc(p.followers, (*follower).isBusyLogCopy) // The leader replaces it if its disk is full.
	needsSubstitute := p.needsSubstitute() || p.hasMinHealthyMembers() && p.needsLogCopyInOtherRack()
	if p.hasEnoughHealthyMembers() && !hasBusyLogCopy && !needsSubstitute || p.config.IsRestoring || p.committed == 0 {
		return nil
	}
	if !p.config.UsesLogCopies() && !needsSubstitute && m.now >= p.refusalEndTime && len(p.queuedWrites)+len(p.uncommitted)+len(p.inheritedReads) == 0 {
		return nil
	}
	return p.getLineage().TruncateAfter(p.committed).EncodeLogStart()
}

// tryResumeAtLogStart probes for the entry at log_start, after which the log is kept, and reports whether it did. A follower
// resumes after its applied position, which can precede that entry although the follower has it.
func (f *follower) tryResumeAtLogStart() bool {
	if f.hasTriedLogStart || !f.primary.config.UsesLogCopies() {
		return false
	}
	partial, err := lineage.NewPartialLog(f.primary.config.LogStart)
	if err != nil || partial.Start.Last.SeqNo <= f.sent.SeqNo {
		return false
	}
	f.hasTriedLogStart = true
	f.rewindTo(partial.Start.Last)
	f.startProbing()
	return true
}

// isBusyLogCopy also holds back the follower's verification, which would release no write and would unlist its replacement.
func (f *follower) isBusyLogCopy() bool {
	return f.isBusy && f.member.GetIsLogCopy() && !f.hasFailed
}

// isObsoleteLogCopy reports whether the shard has enough complete copies to do without this log copy. It need not have all of them.
func (c *shardCopy) isObsoleteLogCopy() bool {
	return c.partialLog != nil && !c.config.UsesLogCopies() && !c.config.IsCopyKept(c.id, c.manager.nodeID) &&
		c.manager.state.CountStartedCopies(c.config) >= max(1, int(c.config.GetMinInSyncCopies()))
}

// acceptSeal ignores the seal of a recovering copy that cannot continue from a log copy yet. Its primary may still work, and would
// stop at that seal although no other copy can be promoted. The leader repeats the seal.
func (c *shardCopy) acceptSeal(configVersion uint64) {
	shard := c.config
	if shard.UsesLogCopies() && shard.ConfigVersion == configVersion && shard.FindMember(c.id) == nil && shard.FindBaseCopy(c.id) == nil &&
		!cluster.ReachesLogStart(shard, c.log.getLast()) {
		return
	}
	c.handleSeal(configVersion)
}

// logFetch is a candidate's progress in fetching the entries of a log copy.
type logFetch struct {
	sourceNode protocol.NodeID
	// request is the latest, and isRequestDue means that it is not sent yet.
	request      protocol.LogFetch
	isRequestDue bool
}

// startFetch handles a seal that names a source, and repeats the request of a fetch that is running already.
func (c *shardCopy) startFetch(seal *protocol.Seal) {
	request := protocol.LogFetch{
		Source: seal.Source.CopyId, Target: c.id, ConfigVersion: seal.ConfigVersion, Last: seal.Source.GetPosition(), AfterSeqNo: c.committed,
	}
	if seal.ConfigVersion != c.sealedVersion || c.log.getLast().Compare(request.Last) >= 0 {
		c.handleSeal(seal.ConfigVersion)
		return
	}
	if running := c.fetch; running == nil || running.request.Source != request.Source || running.request.Last != request.Last {
		c.fetch = &logFetch{sourceNode: seal.SourceNodeId, request: request}
	}
	c.fetch.isRequestDue = true
	c.markDirty()
}

// canFetch reports whether the copy is still where its seal has left it: no later configuration or primary has reached it.
func (c *shardCopy) canFetch() bool {
	if c.fetch == nil || c.primary != nil || c.partialLog != nil || c.isDamaged || c.isInstalling || c.manager.isStopped() {
		return false
	}
	version := c.fetch.request.ConfigVersion
	return c.config.GetConfigVersion() == version && c.replica.configVersion <= version
}

// sendFetchRequest waits for the previous entries' fsync and for the engine, which bounds the fetch's memory.
func (c *shardCopy) sendFetchRequest() {
	if c.canFetch() && c.fetch.isRequestDue && c.persisted == c.log.getLast().SeqNo && !c.manager.isBusy {
		c.fetch.isRequestDue = false
		c.manager.effects.SendLogFetch(c.fetch.sourceNode, &c.fetch.request)
	}
}

// HandleLogFetch answers a request, or processes a reply.
func (m *CopyManager) HandleLogFetch(from protocol.NodeID, message protocol.LogFetch) {
	if target := m.copies[message.Target]; message.IsReply && target != nil {
		target.acceptFetchedEntries(from, &message)
	} else if source := m.copies[message.Source]; !message.IsReply && source != nil && source.canAnswerFetch(&message) {
		source.answerFetch(from, message)
	}
}

// canAnswerFetch needs no seal: a log that ends at the position of the seal reply has the same entries.
func (c *shardCopy) canAnswerFetch(request *protocol.LogFetch) bool {
	return c.partialLog != nil && !c.isDamaged && !c.isDropped && c.log.getLast() == request.Last && request.AfterSeqNo < request.Last.SeqNo
}

func (c *shardCopy) answerFetch(to protocol.NodeID, reply protocol.LogFetch) {
	m, own := c.manager, c.getLineage()
	previous := own.TruncateAfter(max(reply.AfterSeqNo, c.partialLog.Start.Last.SeqNo))
	reply.IsReply, reply.Previous, reply.PreviousTerm, reply.CommittedSeqNo = true, previous.Last, previous.GetLastTerm(), c.committed
	if start := c.partialLog.Start.Last; reply.Previous.Term == 0 {
		reply.Previous.Term = start.Term // The start has no element in a lineage of release 0.4.0, and its term lasts until the first one.
	}
	if reply.Previous.SeqNo >= c.log.base.SeqNo {
		reply.Entries = protocol.SelectEntryPrefix(c.log.getEntriesAfter(reply.Previous.SeqNo), m.options.MaxAppendSize)
		m.effects.SendLogFetch(to, &reply)
		return
	}
	if slices.Contains(c.fetchReaders, reply.Target) {
		return
	}
	c.fetchReaders = append(c.fetchReaders, reply.Target)
	m.effects.StartLogRead(&LogReadJob{
		Copy: c.id, Target: reply.Target, FromSeqNo: reply.Previous.SeqNo + 1, MaxSize: m.options.MaxAppendSize,
		committed: c.applied.SeqNo, fetchRead: &fetchRead{c, to, reply},
	})
}

// fetchRead is the reply that waits for a LogReadJob.
type fetchRead struct {
	source     *shardCopy
	targetNode protocol.NodeID
	reply      protocol.LogFetch
}

// sendEntries sends the entries of job that were final when it started. The log never trims them, so their absence is damage.
func (r *fetchRead) sendEntries(job *LogReadJob) {
	c := r.source
	c.fetchReaders = slices.DeleteFunc(c.fetchReaders, func(id protocol.CopyID) bool { return id == job.Target })
	if len(job.Entries) == 0 {
		c.manager.MarkDamaged(c.id)
		return
	}
	r.reply.Entries = job.Entries[:min(uint64(len(job.Entries)), job.committed-r.reply.Previous.SeqNo)]
	c.manager.effects.SendLogFetch(r.targetNode, &r.reply)
}

// acceptFetchedEntries treats a reply like an Append. A candidate that lacks the source's start gives up.
func (c *shardCopy) acceptFetchedEntries(from protocol.NodeID, reply *protocol.LogFetch) {
	if !c.canFetch() {
		return
	}
	request := &c.fetch.request
	if from != c.fetch.sourceNode || reply.Source != request.Source || reply.ConfigVersion != request.ConfigVersion ||
		reply.Last != request.Last || reply.AfterSeqNo != request.AfterSeqNo {
		return
	}
	newEntries, status := c.mergeEntries(reply.Previous, reply.PreviousTerm, reply.Entries)
	if status == protocol.AppendNotReady {
		return // The copy is saving the entries that it must replace, and the next seal repeats the request.
	} else if status != protocol.AppendAccepted {
		c.fetch = nil
		return
	}
	if len(newEntries) > 0 {
		c.replica.matched = min(c.replica.matched, newEntries[0].SeqNo-1)
	}
	request.AfterSeqNo, c.fetch.isRequestDue = reply.Previous.SeqNo+uint64(len(reply.Entries)), true
	c.committed = max(c.committed, min(reply.CommittedSeqNo, request.AfterSeqNo))
	c.markDirty()
	if request.AfterSeqNo == request.Last.SeqNo {
		c.handleSeal(request.ConfigVersion)
	}
}
