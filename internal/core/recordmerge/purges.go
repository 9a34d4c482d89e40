package recordmerge

import (
	"math"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// A deletion whose tombstone was purged has no line, so it cannot remove the document that an older copy still has. Each origin
// therefore names its copy's purges, and a shard remembers the copies that were merged into it. If the older copy comes
// second, its documents are conflicts. If it came first, or the shard continues it, the later copy's purge check reports that.

// purgeCheckSeqNo marks the origin of a merge that only asks about its copy's purges.
const purgeCheckSeqNo = math.MaxUint64

// NewPurgeCheck returns the origin of a merge that writes nothing. That merge is superseded if the shard may hold documents
// whose tombstones the copy of offered has purged, and is otherwise a conflict. The result is the same for all
// records of one copy, and empty if that copy has purged nothing.
func NewPurgeCheck(offered protocol.Origin) protocol.Origin {
	check := decodeOrigin(offered)
	if check.seqNo = purgeCheckSeqNo; check.purgeHorizon == 0 {
		return ""
	}
	return check.encodeOrigin()
}

func decidePurgeCheck(check origin, target *partition.Summary) Decision {
	commonSeqNo := lineage.Compare(check.history, target.GetLineage()).CommonSeqNo
	if check.purgeHorizon <= commonSeqNo {
		return Conflict // The shard has applied those deletions itself.
	}
	isOutdated := func(merged []byte) bool { return check.mayHavePurgedDeletionOf(decodeOrigin(protocol.Origin(merged))) }
	if countSharedEntries(target.GetLineage(), check.history) >= protocol.FirstWriteSeqNo || slices.ContainsFunc(target.MergedOrigins, isOutdated) {
		return Superseded
	}
	return Conflict
}

// mayLackLaterTombstone reports whether the key of offered may have had a later deletion, of which target has no record. A shard can
// get a document without its entry, from a page or an import. A standby's first copy omits the tombstones that its source has purged.
func mayLackLaterTombstone(offered origin, commonSeqNo uint64, target *partition.Summary) bool {
	return target.PurgeHorizon > commonSeqNo || commonSeqNo == 0 && target.LastPage.SeqNo != 0 || isOutdatedByMergedCopy(offered, target)
}

func isOutdatedByMergedCopy(offered origin, target *partition.Summary) bool {
	return slices.ContainsFunc(target.MergedOrigins, func(merged []byte) bool {
		return decodeOrigin(protocol.Origin(merged)).mayHavePurgedDeletionOf(offered)
	})
}

// mayHavePurgedDeletionOf reports whether the copy of o may have had the record of other, and has purged a tombstone that the
// copy of other lacks. SelectRecords has already compared the copies of one export.
func (o origin) mayHavePurgedDeletionOf(other origin) bool {
	if o.purgeHorizon == 0 || other.seqNo == 0 || o.exportID == other.exportID {
		return false
	}
	sharedSeqNo := countSharedEntries(other.history, o.history)
	return other.seqNo <= sharedSeqNo && sharedSeqNo < o.purgeHorizon
}

// countSharedEntries is an upper bound: it includes the entries of terms without ids, unless the logs are proven to differ there.
func countSharedEntries(a, b lineage.Lineage) uint64 {
	return a.Last.SeqNo - lineage.CountMissingEntries(a, a.Last.SeqNo, b)
}
