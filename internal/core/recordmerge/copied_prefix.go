package recordmerge

import (
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// CopiedPrefix says that a shard's entries through TargetSeqNo copy the records of another log, as those of a standby do.
type CopiedPrefix struct {
	TargetSeqNo uint64
	// Source is the other log, as far as it was read.
	Source lineage.Lineage
	// The shard has or had each record of Source through SettledSeqNo, or a later one of its key. It has copied no
	// record of the offered key from after KeySeqNo.
	SettledSeqNo, KeySeqNo uint64
}

// DecideAfterPrefix is Decide for a shard that starts with prefix.
func DecideAfterPrefix(write *protocol.Write, current *protocol.Document, target *partition.Summary, prefix CopiedPrefix) Decision {
	decision, offered := Decide(write, current, target), decodeOrigin(write.Origin)
	commonSeqNo := lineage.Compare(offered.history, prefix.Source).CommonSeqNo
	lastSeqNo := current.SeqNo
	if !current.IsStored() {
		lastSeqNo = target.RemovedSeqNo
	}
	switch {
	case commonSeqNo == 0:
		return decision
	case offered.seqNo == purgeCheckSeqNo:
		if offered.purgeHorizon > min(commonSeqNo, prefix.SettledSeqNo) {
			return Superseded
		}
		return decision
	case !current.IsStored() && write.Flags&protocol.FlagStoresMissing != 0:
		return decision
	case offered.seqNo <= min(commonSeqNo, prefix.SettledSeqNo):
		return Superseded
	case decision != Conflict || !current.IsStored() && write.Action != protocol.ActionDelete && isOutdatedByMergedCopy(offered, target):
		return decision
	case lastSeqNo <= prefix.TargetSeqNo && prefix.KeySeqNo <= commonSeqNo && prefix.KeySeqNo < offered.seqNo:
		return Apply
	default:
		return Conflict
	}
}
