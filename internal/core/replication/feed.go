package replication

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
)

const (
	// While a consumer follows a shard, the tail keeps each applied entry for at least one feedRetentionPeriod.
	feedRetentionPeriod = 250 * time.Millisecond
	// A consumer counts as following for consumerTimeout after its last notice, or read in the order of the log.
	consumerTimeout = 5 * time.Second
)

// feedState lets a primary serve the consumers that follow it from memory. Without it they would read the
// log on disk, and poll.
type feedState struct {
	// watchers get one notice when an entry after watchedSeqNo is applied.
	watchers     []protocol.NodeID
	watchedSeqNo uint64
	// Until expiryTime, the tail keeps the entries after floorSeqNo. That advances to markSeqNo at rotationTime.
	floorSeqNo, markSeqNo    uint64
	expiryTime, rotationTime time.Duration
	// isSwept is set while the stripe's feedSweep lists the primary.
	isSwept bool
}

// skipsConfirmation reports whether read may be answered at once. A deposed primary has only committed entries
// to return, but it must not refuse a cursor that a later primary has issued.
func (p *primary) skipsConfirmation(read *protocol.Read) bool {
	cursor := read.Cursor
	return read.FeedFlags&protocol.FeedSkipsConfirmation != 0 && p.isNoopCommitted() &&
		cursor.Term == p.term && cursor.HistoryID == p.config.HistoryId && cursor.GetPosition() <= p.applied.SeqNo
}

// serveChanges sets the result of a ReadChanges, unless that needs the disk.
func (p *primary) serveChanges(job *ReadJob) (isServed bool) {
	m, flags, cursor := p.manager, job.Read.FeedFlags, job.Read.Cursor
	summary, position := m.effects.GetSummary(p.id), cursor.GetPosition()
	if position == 0 {
		cursor.HistoryID = p.config.HistoryId
	}
	if flags&protocol.FeedReportsProgress != 0 {
		job.progress = feed.NewProgress(&summary, flags)
	}
	isLost, survivingSeqNo := feed.CompareCursor(cursor, p.getLineage().TruncateAfter(p.applied.SeqNo))
	switch {
	case cursor.HistoryID > p.term: // A history's id is its first term, so this node's state predates the cursor.
		job.HasFailed = true
		return true
	case cursor.HistoryID != p.config.HistoryId || isLost:
		job.Result.Outcome = protocol.OutcomeHistoryChanged
		if job.progress != nil && survivingSeqNo != 0 {
			job.Result.Cursor = &protocol.Cursor{HistoryID: p.config.HistoryId, AfterSeqNo: survivingSeqNo}
		}
		return true
	case feed.IsExpired(cursor, &summary):
		job.Result.Outcome = protocol.OutcomeCursorExpired
		return true
	}
	if flags&protocol.FeedRequestsNotice != 0 && (job.progress != nil || cursor.AfterSeqNo == p.applied.SeqNo) {
		p.addWatcher(job.caller.node)
	}
	// The entries before a force merge have the documents that it erases, so only the engine may answer for them.
	followsLog := feed.FollowsLog(cursor) && position+1 >= summary.ForceMergeSeqNo
	if followsLog {
		p.feed.expiryTime, job.LastLogSeqNo = m.now+consumerTimeout, p.applied.SeqNo
	}
	switch {
	case followsLog && position >= p.log.base.SeqNo:
		job.Result, _ = feed.ReadLog(job.Read, p.applied.SeqNo, func(fromSeqNo uint64) []protocol.Entry { return p.log.getEntriesAfter(fromSeqNo - 1) })
	case flags&protocol.FeedIsMemoryOnly != 0:
		cursor.IsCaughtUp = false
		job.Result = protocol.ReadResult{Outcome: protocol.OutcomeOK, Cursor: cursor}
	default:
		return false
	}
	return true
}

// attachProgress completes the result of a read with FeedReportsProgress. A scan describes the later position that it read.
func (job *ReadJob) attachProgress() {
	job.Result.Progress = cmp.Or(job.Result.Progress, job.progress)
}

func (p *primary) addWatcher(node protocol.NodeID) {
	f := &p.feed
	p.notifyWatchers()
	if f.watchedSeqNo = p.applied.SeqNo; !slices.Contains(f.watchers, node) {
		f.watchers = append(f.watchers, node)
	}
}

// notifyWatchers sends the notices if an entry was applied, or if this copy is no longer the primary. A
// commit leaves that to the next tick, so that the notices of all shards share a packet.
func (p *primary) notifyWatchers() {
	if f := &p.feed; p.applied.SeqNo > f.watchedSeqNo || !p.isActive() {
		for _, watcher := range f.watchers {
			p.manager.effects.SendChangeNotice(watcher, p.shardID)
			f.expiryTime = p.manager.now + consumerTimeout
		}
		f.watchers = f.watchers[:0]
	}
}

// updateFeedFloor returns the seq_no through which the feed lets the tail be trimmed.
func (p *primary) updateFeedFloor() uint64 {
	m, f := p.manager, &p.feed
	switch {
	case m.now >= f.expiryTime && len(f.watchers) == 0 || !p.canRetainEntries():
		f.floorSeqNo, f.markSeqNo = p.applied.SeqNo, p.applied.SeqNo
	case m.now >= f.rotationTime:
		f.floorSeqNo, f.markSeqNo, f.rotationTime = f.markSeqNo, p.applied.SeqNo, m.now+feedRetentionPeriod
	}
	if forceMergeSeqNo := p.retention.logged.ForceMergeSeqNo; forceMergeSeqNo > f.floorSeqNo {
		f.floorSeqNo = min(forceMergeSeqNo-1, p.applied.SeqNo) // A new copy must not receive erased documents from the tail.
	}
	if f.floorSeqNo < p.applied.SeqNo && !f.isSwept {
		f.isSwept, m.feedSweep.primaries = true, append(m.feedSweep.primaries, p)
	}
	return f.floorSeqNo
}

// feedSweep trims the tails that keep entries for consumers and get no further write. Ticking each of them
// would cost more than all reads of a consumer of thousands of shards.
type feedSweep struct {
	primaries []*primary
	nextTime  time.Duration
}

func (m *StripeManager) sweepFeedEntries() {
	if m.now < m.feedSweep.nextTime {
		return
	}
	m.feedSweep.nextTime = m.now + feedRetentionPeriod
	m.feedSweep.primaries = slices.DeleteFunc(m.feedSweep.primaries, func(p *primary) bool {
		p.feed.isSwept = p.isActive() && p.feed.floorSeqNo < p.applied.SeqNo
		if p.feed.isSwept {
			p.markDirty()
		}
		return !p.feed.isSwept
	})
}

func (p *primary) hasDueNotice() bool {
	return len(p.feed.watchers) > 0 && p.feed.watchedSeqNo < p.applied.SeqNo
}
