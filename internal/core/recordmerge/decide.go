// Package recordmerge merges records from another history into a shard: those of salvaged copies and of restored indices.
//
// A record replaces another if their lineages prove that it was written later in the same history. Term numbers and internal
// versions prove nothing, because each history assigns its own; options.go says when external ones do. SelectRecords chooses what to offer from a set of
// copies, NewOrigin labels each such record, and the primary calls EvaluateWrite. See journal/record-merge.md.
package recordmerge

import (
	"syncset/internal/core/document"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// Decision is the result of Decide.
type Decision uint8

const (
	// Conflict means that the shard may have changed the key independently of the offered record.
	Conflict Decision = iota
	// Apply means that the offered record follows everything that the shard has written to its key.
	Apply
	// Superseded means that the shard has or had the offered record, or a later one of the same history.
	Superseded
	// raiseTombstone stores a deletion without its origin, so that the later records of its history still conflict. Only ApplyOptions returns it.
	raiseTombstone
)

// Decide compares the record that write offers with current, the latest record of its key in the target shard.
// target summarizes that shard's whole log.
func Decide(write *protocol.Write, current *protocol.Document, target *partition.Summary) Decision {
	offered, targetHistory := decodeOrigin(write.Origin), target.GetLineage()
	if offered.seqNo == purgeCheckSeqNo && write.HasMergeOption(protocol.MergeChecksRecord) {
		return decideRecordCheck(offered, current, target, write.HasMergeOption(protocol.MergeRequiresProof))
	} else if offered.seqNo == purgeCheckSeqNo {
		return decidePurgeCheck(offered, target)
	}
	if !current.IsStored() {
		return decideForMissingKey(write, offered, lineage.Compare(offered.history, targetHistory).CommonSeqNo, target)
	}
	// A record that was merged earlier is both an entry of the target and a copy of the write that its origin names.
	stored, storedOrigin := origin{seqNo: current.SeqNo, history: targetHistory}, decodeOrigin(current.Origin)
	switch {
	case offered.isAtOrBefore(stored), offered.isAtOrBefore(storedOrigin):
		return Superseded
	case stored.isAtOrBefore(offered), storedOrigin.isAtOrBefore(offered):
		return Apply
	default:
		return Conflict
	}
}

// decideForMissingKey must allow for records that a purge or an expiry has removed, from target or from a copy that was merged into it.
func decideForMissingKey(write *protocol.Write, offered origin, commonSeqNo uint64, target *partition.Summary) Decision {
	storesMissing, wasStored := write.Flags&protocol.FlagStoresMissing != 0, offered.seqNo != 0 && offered.seqNo <= commonSeqNo
	switch removedSeqNo := target.RemovedSeqNo; {
	case storesMissing && offered.seqNo != 0 && mayLackLaterTombstone(offered, commonSeqNo, target):
		return Conflict
	case storesMissing:
		return Apply
	case wasStored:
		return Superseded
	case write.Action != protocol.ActionDelete && isOutdatedByMergedCopy(offered, target):
		return Conflict
	case removedSeqNo <= commonSeqNo:
		return Apply
	default:
		return Conflict
	}
}

// EvaluateWrite is document.Evaluate for a write for which IsMerge holds.
func EvaluateWrite(write *protocol.Write, current *protocol.Document, target *partition.Summary) (result protocol.WriteResult, entry protocol.Entry, hasEntry bool) {
	return Decide(write, current, target).ApplyOptions(write, current, target).EvaluateWrite(write, current)
}

// EvaluateWrite returns the result of the merge write, and its entry if d stores a record.
func (d Decision) EvaluateWrite(write *protocol.Write, current *protocol.Document) (result protocol.WriteResult, entry protocol.Entry, hasEntry bool) {
	result = protocol.WriteResult{Outcome: protocol.OutcomeConflict, Position: current.Position, Version: current.Version}
	switch d {
	case Apply, raiseTombstone:
		forced := *write
		forced.Condition, forced.IfPosition = protocol.ConditionForce, protocol.Position{}
		if result, entry, hasEntry = document.Evaluate(&forced, current, nil); d == Apply {
			entry.Origin = write.Origin
		}
	case Superseded:
		result.Outcome = protocol.OutcomeSuperseded
	case Conflict:
	}
	return result, entry, hasEntry
}
