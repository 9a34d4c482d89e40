package replication

import (
	"bytes"
	"slices"
	"strings"
	"time"
)

// A decoded entry, write or read refers to the frame that carried it, which also has the messages of other shards. Only its own
// size is charged to a budget, so one that waits gets memory of its own. Most are gone before that. See journal/frame-references.md.
const (
	// detachInterval separates the passes over the waiting messages. Each is copied in its second pass.
	detachInterval = 50 * time.Millisecond
	// minSharedSourceSize exempts a document that is at least half of its frame.
	minSharedSourceSize = 1 << 20
)

// frameReferences is a copy's progress in detaching its log entries from their frames.
type frameReferences struct {
	// isListed is set while StripeManager.referringCopies has the copy.
	isListed bool
	// detachedSeqNo is the last entry with memory of its own, and dueSeqNo the last one that the previous pass has seen.
	detachedSeqNo, dueSeqNo uint64
}

// recordFrameReference follows the arrival of a message that the copy keeps.
func (c *shardCopy) recordFrameReference() {
	if m := c.manager; !c.frames.isListed {
		c.frames.isListed, m.referringCopies = true, append(m.referringCopies, c)
	}
}

// recordReferringEntries precedes the append of entries from firstSeqNo on, which can replace detached ones.
func (c *shardCopy) recordReferringEntries(firstSeqNo uint64) {
	c.frames.detachedSeqNo = min(c.frames.detachedSeqNo, firstSeqNo-1)
	c.recordFrameReference()
}

func (m *StripeManager) isDetachDue() bool {
	return len(m.referringCopies) > 0 && m.now >= m.detachTime+detachInterval
}

// detachWaitingMessages copies what has been waiting since the previous pass.
func (m *StripeManager) detachWaitingMessages() {
	m.referringCopies = slices.DeleteFunc(m.referringCopies, func(c *shardCopy) bool {
		c.frames.isListed = c.detachEntries()
		if c.primary != nil && c.primary.detachRequests(m.detachTime) {
			c.frames.isListed = true
		}
		return !c.frames.isListed
	})
	m.detachTime = m.now
}

// detachEntries reports whether later entries still refer to frames.
func (c *shardCopy) detachEntries() (hasReferences bool) {
	f, last := &c.frames, c.log.getLast().SeqNo
	for f.detachedSeqNo = min(max(f.detachedSeqNo, c.log.base.SeqNo), last); f.detachedSeqNo < min(f.dueSeqNo, last); f.detachedSeqNo++ {
		entry := c.log.getEntry(f.detachedSeqNo + 1)
		entry.Key, entry.Source, entry.Origin = cloneText(entry.Key), detachSource(entry.Source), cloneText(entry.Origin)
		if p := c.primary; p != nil && p.latestSeqNos[entry.Key] == entry.SeqNo {
			p.latestSeqNos[entry.Key] = entry.SeqNo // The assignment replaces the map's key too.
		}
	}
	f.dueSeqNo = last
	return f.detachedSeqNo < last
}

// detachRequests copies the requests that arrived before dueTime, and reports whether later ones remain.
func (p *primary) detachRequests(dueTime time.Duration) (hasReferences bool) {
	detachBatch := func(batch *writeBatch, arrivalTime time.Duration) (isDue bool) {
		hasReferences = hasReferences || arrivalTime >= dueTime
		if batch.isDetached || arrivalTime >= dueTime {
			return false
		}
		batch.isDetached, batch.writes = true, slices.Clone(batch.writes) // A running lookup reads the old slice.
		for i := range batch.writes {
			write := &batch.writes[i]
			write.Key, write.Source, write.Upsert, write.Origin = cloneText(write.Key), detachSource(write.Source), detachSource(write.Upsert), cloneText(write.Origin)
		}
		for i := range batch.results {
			batch.results[i].Source = detachSource(batch.results[i].Source)
		}
		return true
	}
	for _, batches := range [...][]writeBatch{p.queuedWrites, p.uncommitted} {
		for i := range batches {
			detachBatch(&batches[i], batches[i].queueTime)
		}
	}
	for _, checks := range [...][]pendingPrimaryCheck{p.unconfirmed, p.inheritedReads} {
		for i := range checks {
			if waiting := &checks[i]; detachBatch(&waiting.batch, waiting.arrivalTime) && waiting.read != nil {
				waiting.read = waiting.read.Clone()
			}
		}
	}
	return hasReferences
}

func cloneText[Text ~string](text Text) Text {
	return Text(strings.Clone(string(text)))
}

func detachSource(source []byte) []byte {
	if len(source) >= minSharedSourceSize {
		return source
	}
	return bytes.Clone(source)
}
