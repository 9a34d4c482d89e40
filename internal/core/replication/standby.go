package replication

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// standbyMode says which writes an index accepts. The zero value is that of an ordinary index.
type standbyMode struct {
	refusesClients, acceptsPages, isTailPending bool
}

// standbyState follows the node's cluster state. A later primary never has an older one, because the state that
// assigns its term also deposes this primary. So the modes appear in the log in the order of their changes.
type standbyState struct {
	standbyMode
	// index is nil unless it is or was a standby.
	index *protocol.Index
	// modeSeqNo is the last seq_no that this primary logged in an earlier mode.
	modeSeqNo uint64
	// startTime is the driverTime at which this copy became the primary.
	startTime time.Duration
}

// applyStandbyModes gives every primary the mode of its index.
func (m *CopyManager) applyStandbyModes() {
	for p, index := range m.iteratePrimaries(func(index *protocol.Index) bool { return cluster.IsStandby(index) || cluster.IsPromoted(index) }) {
		next := standbyState{modeSeqNo: p.standby.modeSeqNo, startTime: p.standby.startTime}
		if index != nil {
			next.index, next.standbyMode = index, standbyMode{cluster.IsStandby(index), cluster.AcceptsPages(index), cluster.IsTailPending(index)}
		}
		if next.standbyMode != p.standby.standbyMode {
			next.modeSeqNo = p.log.getLast().SeqNo
		}
		p.standby = next
	}
}

// getStandbyStatus describes the shard at summary. A restored shard ignores the position in its snapshot, and continues
// the feed of the snapshot's index, unless that was a standby too.
func (p *primary) getStandbyStatus(summary *partition.Summary) *protocol.StandbyStatus {
	status, origin := &protocol.StandbyStatus{}, p.standby.index.GetOrigin()
	switch page := summary.LastPage; {
	case page.Term > p.config.RestoredTerm || page.SeqNo != 0 && origin.GetWasStandby():
		status.StandbyPosition, status.SeqNo = page.StandbyPosition, page.SeqNo
	case origin != nil && p.config.RestoredSeqNo != 0 && p.config.HistoryId == 0: // A later history may lack the snapshot.
		token := protocol.CursorToken{IndexName: p.standby.index.Name, IndexUUID: origin.SourceIndexUuid, Shards: []protocol.ShardCursor{{
			Number: p.shardID - p.standby.index.FirstShardId,
			Cursor: protocol.Cursor{HistoryID: max(p.config.RestoredHistoryNumber, 1) - 1, Term: p.config.RestoredTerm, AfterSeqNo: p.config.RestoredSeqNo},
		}}}
		status.Cursor, status.SeqNo = token.EncodeCompact(), p.config.RestoredSeqNo
	}
	status.HasLaterWrites = summary.GetLastKeySeqNo() > status.SeqNo
	return status
}

// needsTombstonesForTail reports whether the shard may receive a tail, which must not replace a later deletion, or may
// be a fenced source, whose deletions are a part of the tail.
func (p *primary) needsTombstonesForTail() bool {
	return p.standby.isTailPending || p.standby.refusesClients && (!p.standby.acceptsPages || p.getStandbyStatus(&p.retention.logged).HasLaterWrites)
}

// getClockMs returns the StandbyStatus.ClockMs. The term in its high bits, modulo a prime that keeps it an exact JSON
// number, puts the readings of other primaries outside this one's lifetime.
func (p *primary) getClockMs() uint64 {
	return p.term%8191<<40 + uint64(p.manager.driverTime.Milliseconds())
}

// getAgeMs returns the time since clockMs, or the primary's own age if clockMs is outside its lifetime.
func (p *primary) getAgeMs(clockMs uint64) uint64 {
	return min(p.getClockMs()-clockMs, uint64((p.manager.driverTime - p.standby.startTime).Milliseconds()))
}

// serveStandbyStatus sets the result of a ReadStandbyStatus. The sender repeats a failed one.
func (p *primary) serveStandbyStatus(job *ReadJob) {
	summary := p.manager.effects.GetSummary(p.id)
	status := p.getStandbyStatus(&summary)
	status.ClockMs, status.MinLagMs = p.getClockMs(), p.getAgeMs(status.CompleteClockMs)
	job.Result = protocol.ReadResult{Outcome: protocol.OutcomeOK, Standby: status}
	job.HasFailed = p.manager.state.Version < job.Read.MinStateVersion || p.applied.SeqNo < max(p.noopSeqNo, p.standby.modeSeqNo)
}

// checkPage returns the outcome that refuses the page which ends with setPosition, or OutcomeUnknown. The page is
// compared with the end of the log, so it may follow an uncommitted one.
func (p *primary) checkPage(setPosition *protocol.Write) protocol.Outcome {
	if !p.standby.acceptsPages {
		return protocol.OutcomeWrongMode
	}
	if status := p.getStandbyStatus(&p.retention.logged); status.HasLaterWrites || status.Cursor != string(setPosition.Upsert) {
		return protocol.OutcomeConflict
	}
	return protocol.OutcomeUnknown
}

// evaluateInMode is document.Evaluate with the rules of the index's mode. checkPage has admitted the writes of a page.
func (p *primary) evaluateInMode(write *protocol.Write, isOfPage bool, current *protocol.Document, merges document.MergeCache) (result protocol.WriteResult, entry protocol.Entry, hasEntry bool) {
	isTail := write.Condition.IsTail()
	switch logged := &p.retention.logged; {
	case write.Action == protocol.ActionSetPosition:
		position, _ := protocol.DecodeStandbyPosition(write.Source) // document.ValidateWrites has checked it.
		if previous, ageMs := p.getStandbyStatus(logged), p.getAgeMs(position.CompleteClockMs); ageMs < p.getAgeMs(previous.CompleteClockMs) {
			position.CompleteTimeMs -= ageMs
		} else {
			position.CompleteTimeMs, position.CompleteClockMs = previous.CompleteTimeMs, previous.CompleteClockMs
		}
		entry = protocol.Entry{Operation: protocol.OperationSetPosition, Version: p.getClockMs(), Source: position.AppendTo(nil)}
		return protocol.WriteResult{Outcome: protocol.OutcomeOK, Version: entry.Version}, entry, true
	case isTail && p.standby.isTailPending:
		return document.EvaluateTail(write, current, p.getStandbyStatus(logged).SeqNo, logged.RemovedSeqNo)
	case isTail || p.standby.refusesClients && !isOfPage && write.Action.HasKey():
		return protocol.WriteResult{Outcome: protocol.OutcomeWrongMode}, entry, false
	default:
		return document.Evaluate(write, current, merges)
	}
}
