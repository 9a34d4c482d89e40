package document

import (
	"bytes"

	"syncset/internal/core/protocol"
)

// EvaluateTail is Evaluate for a write with a tail condition, on a shard that was promoted at promotedSeqNo and has
// removed no record above removedSeqNo. An absent key may have had such a record, which must not be overwritten either.
func EvaluateTail(write *protocol.Write, current *protocol.Document, promotedSeqNo, removedSeqNo uint64) (result protocol.WriteResult, entry protocol.Entry, hasEntry bool) {
	result = protocol.WriteResult{Position: current.Position, Version: current.Version}
	lastSeqNo := current.SeqNo
	if !current.IsStored() {
		lastSeqNo = removedSeqNo
	}
	comparesVersions := write.Condition == protocol.ConditionExternalTail && current.IsStored()
	switch {
	case isIdentical(write, current):
		result.Outcome = protocol.OutcomeNoop
	case lastSeqNo <= promotedSeqNo || comparesVersions && write.Version > current.Version:
		return Evaluate(write, current, nil)
	case comparesVersions && write.Version < current.Version:
		result.Outcome = protocol.OutcomeSuperseded
	case current.IsLive:
		result.Outcome, result.Source = protocol.OutcomeConflict, current.Source
	default:
		result.Outcome = protocol.OutcomeMissing
	}
	return result, entry, false
}

func isIdentical(write *protocol.Write, current *protocol.Document) bool {
	if !current.IsStored() || write.Version != current.Version || current.IsLive == (write.Action == protocol.ActionDelete) {
		return false
	}
	return !current.IsLive || bytes.Equal(write.Source, current.Source)
}
