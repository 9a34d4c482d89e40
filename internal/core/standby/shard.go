// Package standby has the decisions by which an index follows another cluster's change feed, and is promoted.
//
// A replicator keeps no state. It reads a standby shard's position, reads the source's feed from there, and sends a page: the
// changes and the next position, which the shard commits together if it is still at the first one. NextPosition is the
// replicator's half of that, and Shard the primary's. See journal/standby.md.
package standby

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// Shard is a primary's view of its shard. The index may be of any kind.
//
// A later primary never has an older Index, because the state that assigns its term also deposes this one. So the modes
// appear in the log in the order of their changes.
type Shard struct {
	Index  *protocol.Index
	Config *protocol.Shard
	// Summary has the committed entries for GetStatus, and the whole log for every other method.
	Summary *partition.Summary
}

// GetStatus returns the shard's position, without the readings of the clock. A restored shard ignores the position in its
// snapshot, and continues the feed of the snapshot's index, unless that was a standby too.
func (s Shard) GetStatus() *protocol.StandbyStatus {
	status, origin := &protocol.StandbyStatus{}, s.Index.GetOrigin()
	switch page := s.Summary.LastPage; {
	case page.Term > s.Config.RestoredTerm || page.SeqNo != 0 && origin.GetWasStandby():
		status.StandbyPosition, status.SeqNo = page.StandbyPosition, page.SeqNo
	case origin != nil && s.Config.RestoredSeqNo != 0 && s.Config.HistoryId == 0: // A later history may lack the snapshot.
		status.SeqNo, status.SourceTerm = s.Config.RestoredSeqNo, s.Summary.GetLineage().FindTerm(s.Config.RestoredSeqNo)
		status.Cursor = EncodeCursor(s.Index.Name, origin.SourceIndexUuid, protocol.ShardCursor{
			Number: s.Config.Id - s.Index.FirstShardId,
			Cursor: protocol.Cursor{
				HistoryID: max(s.Config.RestoredHistoryNumber, 1) - 1, AfterSeqNo: s.Config.RestoredSeqNo,
				Term: s.Config.RestoredTerm, TermFingerprint: status.SourceTerm.ID.GetFingerprint(),
			},
		})
	}
	status.HasLaterWrites = s.Summary.GetLastWriteSeqNo() > status.SeqNo
	return status
}

// CheckPage returns OutcomeOK if the shard accepts a page that continues previousCursor, and otherwise the refusal.
func (s Shard) CheckPage(previousCursor string) protocol.Outcome {
	if !cluster.AcceptsPages(s.Index) {
		return protocol.OutcomeWrongMode
	}
	if status := s.GetStatus(); status.HasLaterWrites || status.Cursor != previousCursor {
		return protocol.OutcomeConflict
	}
	return protocol.OutcomeOK
}

// RefusesClientWrite reports whether write, which is not part of a page, must get OutcomeWrongMode.
func (s Shard) RefusesClientWrite(write *protocol.Write) bool {
	return cluster.IsStandby(s.Index) && write.Action.HasKey()
}

// KeepsTombstones reports whether the shard may receive a tail, which must not replace a later deletion, or may be a
// fenced source, whose deletions are a part of the tail.
func (s Shard) KeepsTombstones() bool {
	return cluster.IsTailPending(s.Index) || cluster.IsStandby(s.Index) && (!cluster.AcceptsPages(s.Index) || s.GetStatus().HasLaterWrites)
}

// EvaluateNoop returns the entry of an update that has left current unchanged. A tail recognizes a later write only
// by its entry, so a record that the tail could replace is logged again, with its version.
func (s Shard) EvaluateNoop(current *protocol.Document) (entry protocol.Entry, hasEntry bool) {
	if !cluster.IsTailPending(s.Index) || current.SeqNo > s.GetStatus().SeqNo && current.Origin == "" {
		return entry, false
	}
	return protocol.Entry{Operation: protocol.OperationReplace, HasRouting: current.HasRouting, Version: current.Version, Key: current.Key, Source: current.Source}, true
}

// EvaluatePosition returns the result and the entry of the ActionSetPosition that ends an accepted page.
func (s Shard) EvaluatePosition(write *protocol.Write, clock Clock) (protocol.WriteResult, protocol.Entry) {
	position, _ := protocol.DecodeStandbyPosition(write.Source) // document.ValidateWrites has checked it.
	previous := s.GetStatus()
	ageMs, isValid := clock.getAgeMs(position.CompleteClockMs)
	if previousAgeMs, wasValid := clock.getAgeMs(previous.CompleteClockMs); isValid && (!wasValid || ageMs < previousAgeMs) {
		position.CompleteTimeMs -= ageMs
	} else {
		position.CompleteTimeMs, position.CompleteClockMs = previous.CompleteTimeMs, previous.CompleteClockMs
	}
	entry := protocol.Entry{Operation: protocol.OperationSetPosition, Version: clock.readMs(), Source: position.AppendTo(nil)}
	return protocol.WriteResult{Outcome: protocol.OutcomeOK, Version: entry.Version}, entry
}
