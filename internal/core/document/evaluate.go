// Package document evaluates write requests against stored documents, with OpenSearch's version
// semantics, and maps routing values to shards.
package document

import (
	"math"

	"syncset/internal/core/protocol"
)

// Evaluate decides what write does to current, the key's latest document or tombstone. All sources
// must be valid JSON objects without duplicate member names. merges may be nil.
//
// If hasEntry is true, entry has Operation, HasRouting, Version, Key and Source set, and the caller
// sets the position of entry and result. Otherwise result describes current. The entry and the
// result may share memory with write and current.
func Evaluate(write *protocol.Write, current *protocol.Document, merges MergeCache) (result protocol.WriteResult, entry protocol.Entry, hasEntry bool) {
	switch write.Action {
	case protocol.ActionChecksum:
		return protocol.WriteResult{Outcome: protocol.OutcomeOK}, protocol.Entry{Operation: protocol.OperationChecksum, Version: write.Version}, true
	case protocol.ActionForceMerge:
		return protocol.WriteResult{Outcome: protocol.OutcomeOK}, protocol.Entry{Operation: protocol.OperationForceMerge}, true
	case protocol.ActionAwaitState:
		return protocol.WriteResult{Outcome: protocol.OutcomeOK}, entry, false
	}
	result = protocol.WriteResult{Position: current.Position, Version: current.Version}
	if write.Action == protocol.ActionUpdate && !current.IsLive && getUpsertSource(write) == nil {
		result.Outcome = protocol.OutcomeMissing
		return result, entry, false
	}
	if hasConflict(write, current) {
		result.Outcome = protocol.OutcomeConflict
		return result, entry, false
	}
	if write.IsSeqNoLimitReached(current) {
		result.Outcome = protocol.OutcomeSuperseded
		return result, entry, false
	}

	source, hasRouting := write.Source, write.Flags&protocol.FlagHasRouting != 0
	switch {
	case write.Action == protocol.ActionDelete:
		source = nil
	case write.Action == protocol.ActionUpdate && !current.IsLive:
		source = getUpsertSource(write)
	case write.Action == protocol.ActionUpdate:
		// An update that omits a routing value equal to the id must not drop the document from its history.
		hasRouting = hasRouting || current.HasRouting
		var isChanged bool
		if source, isChanged = merges.mergeSources(current.Source, write.Source); source == nil {
			result.Outcome = protocol.OutcomeUnavailable
			return result, entry, false
		} else if !isChanged && write.Flags&protocol.FlagDetectNoop != 0 {
			result.Outcome, result.Source = protocol.OutcomeNoop, getReturnedSource(write, current.Source)
			return result, entry, false
		}
	}
	if len(source) > protocol.MaxSourceSize {
		result.Outcome = protocol.OutcomeTooLarge
		return result, entry, false
	}

	entry = protocol.Entry{
		Operation:  getOperation(write.Action, current.IsLive),
		HasRouting: hasRouting,
		Version:    getNextVersion(write, current),
		Key:        write.Key,
		Source:     source,
	}
	return protocol.WriteResult{
		Outcome: GetLoggedOutcome(entry.Operation), Version: entry.Version, Source: getReturnedSource(write, source),
	}, entry, true
}

// GetLoggedOutcome returns the outcome of the write that logged operation.
func GetLoggedOutcome(operation protocol.Operation) protocol.Outcome {
	switch operation {
	case protocol.OperationCreate:
		return protocol.OutcomeCreated
	case protocol.OperationReplace:
		return protocol.OutcomeUpdated
	case protocol.OperationDelete:
		return protocol.OutcomeDeleted
	case protocol.OperationDeleteAbsent:
		return protocol.OutcomeDeletedAbsent
	default:
		return protocol.OutcomeOK
	}
}

// hasConflict checks the write's precondition. External versions also compare with a tombstone, so
// that a late write cannot restore a deleted document.
func hasConflict(write *protocol.Write, current *protocol.Document) bool {
	if write.Action == protocol.ActionCreate && current.IsLive {
		return true
	}
	if write.IsMerge() {
		return current.IsStored() // Only package recordmerge can prove that it may replace a record.
	}
	switch write.Condition {
	case protocol.ConditionPosition:
		return !current.IsLive || current.Position != write.IfPosition
	case protocol.ConditionExternal:
		return current.IsStored() && write.Version <= current.Version
	case protocol.ConditionExternalGTE:
		return current.IsStored() && write.Version < current.Version
	default:
		return false
	}
}

// getNextVersion saturates at the highest external version, because clients decode _version as an int64.
func getNextVersion(write *protocol.Write, current *protocol.Document) uint64 {
	if write.Condition.SetsVersion() {
		return write.Version
	}
	return min(current.Version+1, math.MaxInt64)
}

func getOperation(action protocol.Action, isLive bool) protocol.Operation {
	switch {
	case action == protocol.ActionDelete && isLive:
		return protocol.OperationDelete
	case action == protocol.ActionDelete:
		return protocol.OperationDeleteAbsent
	case isLive:
		return protocol.OperationReplace
	default:
		return protocol.OperationCreate
	}
}

// getUpsertSource returns the document that an update stores under an absent key, or nil.
func getUpsertSource(write *protocol.Write) []byte {
	if write.Flags&protocol.FlagDocAsUpsert != 0 {
		return write.Source
	}
	if len(write.Upsert) == 0 {
		return nil
	}
	return write.Upsert
}

func getReturnedSource(write *protocol.Write, source []byte) []byte {
	if write.Flags&protocol.FlagReturnSource == 0 {
		return nil
	}
	return source
}
