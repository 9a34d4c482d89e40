package replication

import (
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
)

// An entry that a copy does not know to be committed may have been acknowledged all the same. So the copy neither truncates
// it nor is dropped with it before the node's quarantine has it durably.

// QuarantineJob makes Suffix durable outside the log. The driver repeats a failed attempt, so the job ends only with success.
type QuarantineJob struct {
	Suffix *suffix.Suffix

	copy  *shardCopy
	scope suffixScope
	// afterSeqNo precedes the first entry of Suffix.
	afterSeqNo uint64
}

// suffixScope is the copy's term and last position. What is known about a suffix holds while both stay the same.
type suffixScope struct {
	term uint64
	last protocol.Position
}

// quarantineState is a copy's progress toward discarding its unmarked entries.
type quarantineState struct {
	// job is the latest, or nil. isSaved means that it has finished.
	job     *QuarantineJob
	isSaved bool
	// isInPrimaryLog is the primary's answer about the unmarked writes of an unlisted copy, which holds in checkedScope.
	isInPrimaryLog bool
	checkedScope   suffixScope
}

func (c *shardCopy) getSuffixScope() suffixScope {
	return suffixScope{c.term, c.log.getLast()}
}

// GetLineage returns the lineage of the copy's whole log, or that of an empty log unless the copy is listed and intact.
func (m *CopyManager) GetLineage(id protocol.CopyID) lineage.Lineage {
	if c := m.copies[id]; c != nil && c.isListed && !c.isDamaged && !c.isInstalling {
		return c.getLineage()
	}
	return lineage.Lineage{}
}

// saveSuffix reports whether the quarantine has all writes after afterSeqNo, and otherwise starts to save them.
// class is suffix.Pending unless the caller has evidence that the cluster state lacks.
func (c *shardCopy) saveSuffix(afterSeqNo uint64, class suffix.Class) (isSaved bool) {
	q, state := &c.quarantine, c.manager.state
	if q.job != nil && (!q.isSaved || q.job.scope == c.getSuffixScope() && q.job.afterSeqNo <= afterSeqNo) {
		return q.isSaved
	}
	saved := suffix.New(c.shardID, c.id, c.log.getEntriesAfter(afterSeqNo))
	if saved == nil {
		return true
	}
	saved.Lineage, saved.ReplacingTerm = c.getLineage(), c.term
	if c.canFetch() {
		saved.ReplacingTerm++ // A candidate replaces entries before its promotion.
	}
	if class == suffix.Pending && c.isProvenUnacknowledged(saved.First, saved.ReplacingTerm) {
		class = suffix.Routine
	}
	saved.Header = saved.SetClass(class, state).Classify(state)
	q.job, q.isSaved = &QuarantineJob{Suffix: saved, copy: c, scope: c.getSuffixScope(), afterSeqNo: afterSeqNo}, false
	c.manager.effects.StartQuarantine(q.job)
	return false
}

// finishJob truncates nothing itself: the primary sends its entries again after AppendNotReady.
func (job *QuarantineJob) finishJob() {
	c := job.copy
	c.quarantine.isSaved, job.Suffix = true, nil
	if !c.isListed && !c.manager.isStopped() {
		c.manager.dropObsoleteCopies()
	}
}

// truncateSavedSuffix discards the entries after seqNo, unless it must first save them. nextTerm is that of the entry that
// replaces the first of them.
func (c *shardCopy) truncateSavedSuffix(seqNo, nextTerm uint64) (isTruncated bool) {
	class := suffix.Pending
	// Two logs of one term conflict only if a control plane has lost changes, and has issued that term again.
	if slices.ContainsFunc(c.log.getEntriesAfter(seqNo), func(entry protocol.Entry) bool { return entry.Term == nextTerm }) {
		class = suffix.Unproven
	}
	if !c.saveSuffix(seqNo, class) {
		return false
	}
	c.quarantine = quarantineState{}
	c.truncateAfter(seqNo)
	return true
}

// listUnmarkedEntries returns the entries of an unlisted copy that its shard may lack without the copy's knowledge, through the
// last write. A log that ends in the current term is a prefix of the primary's, and a deleted shard needs nothing.
func (c *shardCopy) listUnmarkedEntries() []protocol.Entry {
	if c.isListed || c.config == nil || c.log.getLast().Term >= c.term {
		return nil
	}
	return c.log.getRange(c.applied.SeqNo, max(c.applied.SeqNo, c.getUnmarkedWriteSeqNo()))
}

// getUnmarkedWriteSeqNo returns the last entry with a key that the copy has not applied, or zero. Only an applied
// entry is certain to get a commit mark, and a damaged copy applies none.
func (c *shardCopy) getUnmarkedWriteSeqNo() uint64 {
	for _, entry := range slices.Backward(c.log.getEntriesAfter(c.applied.SeqNo)) {
		if entry.Operation.HasKey() {
			return entry.SeqNo
		}
	}
	return 0
}

// needsSuffixCheck reports whether the copy's unmarked writes would be unproven, and the primary has not said whether it has them.
// It usually does, because the last entries of every crashed copy are unmarked.
func (c *shardCopy) needsSuffixCheck() bool {
	unmarked := c.listUnmarkedEntries()
	return len(unmarked) > 0 && suffix.MayHoldLostWrites(c.config, unmarked[0].Term) && !c.isLossAccepted() &&
		c.quarantine.checkedScope != c.getSuffixScope() && c.config.GetPrimary() != nil
}

// acceptSuffixCheck ignores a reply about any other entry than the copy's last unmarked write.
func (c *shardCopy) acceptSuffixCheck(reply *protocol.LineageCheck) {
	if unmarked := c.listUnmarkedEntries(); c.needsSuffixCheck() && unmarked[len(unmarked)-1].Position == reply.LastWrite {
		c.quarantine.isInPrimaryLog, c.quarantine.checkedScope = !reply.HasMissingWrites, c.getSuffixScope()
		c.manager.dropObsoleteCopies()
	}
}

// saveBeforeDrop reports whether the unlisted copy may be dropped, and otherwise starts what that waits for.
func (c *shardCopy) saveBeforeDrop() (isSaved bool) {
	if len(c.listUnmarkedEntries()) == 0 {
		return true
	}
	class := suffix.Pending
	if c.quarantine.isInPrimaryLog && c.quarantine.checkedScope == c.getSuffixScope() || c.isLossAccepted() {
		class = suffix.Routine
	}
	return !c.needsSuffixCheck() && c.saveSuffix(c.applied.SeqNo, class)
}
