package replication

import (
	"slices"
	"time"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
)

const (
	// While a consumer follows a shard, the tail keeps each applied entry for one to two feedRetentionPeriods.
	feedRetentionPeriod = 250 * time.Millisecond
	// A consumer counts as following for consumerTimeout after its last read in the order of the log.
	consumerTimeout = 5 * time.Second
)

// feedState lets a primary serve the consumers that follow it from memory. It only saves work: without it
// they read the log on disk, and poll.
type feedState struct {
	// watchers get one notice when an entry after watchedSeqNo is applied.
	watchers     []protocol.NodeID
	watchedSeqNo uint64
	// Until expiryTime, the tail keeps the entries after floorSeqNo. That advances to markSeqNo at rotationTime.
	floorSeqNo, markSeqNo    uint64
	expiryTime, rotationTime time.Duration
}

// serveChanges sets the result of a confirmed ReadChanges, unless that needs the disk.
func (p *primary) serveChanges(job *ReadJob) (isServed bool) {
	h, f, read, cursor := p.host, &p.feed, job.Read, job.Read.Cursor
	position := max(cursor.AfterSeqNo, cursor.ThroughSeqNo)
	if position == 0 {
		cursor.HistoryID = p.config.HistoryId
	}
	switch summary := h.effects.GetSummary(p.id); {
	case cursor.HistoryID > p.config.HistoryId: // This node's state predates the cursor.
		job.HasFailed = true
		return true
	case cursor.HistoryID < p.config.HistoryId || position > p.applied.SeqNo:
		job.Result.Outcome = protocol.OutcomeHistoryChanged
		return true
	case feed.IsExpired(cursor, &summary):
		job.Result.Outcome = protocol.OutcomeCursorExpired
		return true
	case !feed.FollowsLog(cursor):
		return false
	}
	f.expiryTime = h.now + consumerTimeout
	if position < p.log.base.SeqNo {
		job.LastLogSeqNo = p.applied.SeqNo
		return false
	}
	if read.RequestsNotice && position == p.applied.SeqNo && !slices.Contains(f.watchers, job.caller.node) {
		p.notifyWatchers()
		f.watchers, f.watchedSeqNo = append(f.watchers, job.caller.node), position
	}
	job.Result, _ = feed.ReadLog(read, p.applied.SeqNo, func(fromSeqNo uint64) []protocol.Entry { return p.log.getEntriesAfter(fromSeqNo - 1) })
	return true
}

// notifyWatchers sends the notices if an entry was applied, or if this copy is no longer the primary.
func (p *primary) notifyWatchers() {
	if f := &p.feed; p.applied.SeqNo > f.watchedSeqNo || !p.isActive() {
		for _, watcher := range f.watchers {
			p.host.effects.SendChangeNotice(watcher, p.shardID)
		}
		f.watchers = f.watchers[:0]
	}
}

// updateFeedFloor returns the seq_no through which the feed lets the tail be trimmed.
func (p *primary) updateFeedFloor() uint64 {
	h, f := p.host, &p.feed
	switch {
	case h.now >= f.expiryTime || p.log.size >= h.options.WindowSize:
		f.floorSeqNo, f.markSeqNo = p.applied.SeqNo, p.applied.SeqNo
	case h.now >= f.rotationTime:
		f.floorSeqNo, f.markSeqNo, f.rotationTime = f.markSeqNo, p.applied.SeqNo, h.now+feedRetentionPeriod
	}
	return f.floorSeqNo
}

func (p *primary) retainsFeedEntries() bool {
	return p.feed.floorSeqNo < p.applied.SeqNo
}
